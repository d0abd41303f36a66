//! Who held an asset at some time, and who had yet to deliver it to whom. Dividends and splits go by that.

use serde::Deserialize;
use tallyrun_protocol::{AccountId, AssetId, Digest, Timestamp};

use crate::{Error, Reading, cells::Time};

/// One member's part has that member's accounts, and the debts of which it is a side.
pub struct Register {
    pub holders: Vec<Holder>,
    pub debts: Vec<Debt>,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Holder {
    pub account: AccountId,
    pub amount: u128,
}

/// An obligation in the asset, seen from the record time. Each amount is what `low` owes or gave to `high`, and is
/// negative for the other way.
#[derive(Deserialize)]
pub struct Debt {
    pub obligation: Digest,
    /// Absent for a net.
    pub trade: Option<String>,
    pub low: AccountId,
    pub high: AccountId,
    pub settle_at: Timestamp,
    /// When its last trade matched, if that was after the record time.
    pub matched_late: Option<Timestamp>,
    /// What had not been delivered by the record time, of all its trades.
    pub undelivered: i128,
    /// The same of the trades that had matched by the record time.
    pub at_record_time: i128,
    /// The same of those that had matched before the ex-date.
    pub before_ex_date: i128,
    /// What had been delivered by the record time. Absent if the export begins after it was agreed.
    pub delivered: Option<i128>,
}

/// A claim that the ledger has taken: a transfer that settled, or a dated payment that matched.
#[derive(Deserialize)]
pub struct TakenClaim {
    pub reference: String,
    pub from: AccountId,
    pub to: AccountId,
    pub agreed: u64,
    pub moved: u64,
    /// Its obligation, if that has not ended.
    pub standing: Option<Digest>,
}

/// An array of text, whatever characters that has.
fn text_array(texts: &[String]) -> String {
    let digits = |text: &String| String::from_iter(text.bytes().map(|byte| format!("{byte:02x}")));
    let list = Vec::from_iter(texts.iter().map(digits)).join(",");
    format!(
        "ARRAY(SELECT convert_from(decode(digits, 'hex'), 'UTF8') FROM unnest('{{{list}}}'::text[]) AS digits)"
    )
}

impl Reading {
    /// Fails unless the export began by the record time and before the ex-date, and has passed the record time.
    ///
    /// The debts are those that were undelivered at the record time, those that were to settle by then and matched
    /// later, and those whose trade id or obligation id is `named`.
    pub async fn register(
        &self,
        asset: AssetId,
        time: Timestamp,
        ex_date: Option<Timestamp>,
        named: &[String],
    ) -> Result<Register, Error> {
        let ex_date = ex_date.unwrap_or(time + 1);
        if time < self.opening.time || ex_date <= self.opening.time {
            return Err(Error::BeforeOpening);
        }
        if time >= self.end.time {
            return Err(Error::NotPassed(time));
        }
        let (time, ex_date, named) = (Time(time), Time(ex_date), text_array(named));
        let holders = format!(
            "SELECT account, amount FROM balances_at('{time}')
             WHERE asset = {asset} AND amount > 0 ORDER BY account"
        );
        // What `low` owes now, with what it has delivered since, and less the trades that came later.
        // A member's part may have the postings of only one side, and either will do.
        let gain = "coalesce(sum(amount) FILTER (WHERE account < counterparty), -sum(amount))";
        let debts = format!(
            "SELECT encode(id, 'hex') AS obligation, trade, low_account AS low, high_account AS high,
                    (extract(epoch FROM settle_at) * 1000)::bigint AS settle_at,
                    (extract(epoch FROM matched_late) * 1000)::bigint AS matched_late,
                    undelivered, at_record_time, before_ex_date,
                    CASE WHEN opening_quantity IS NULL THEN -coalesce(gained_before, 0) END AS delivered
             FROM written_obligations AS owed
             LEFT JOIN (
                 SELECT id, sum(gained) FILTER (WHERE is_later) AS gained_since,
                        sum(gained) FILTER (WHERE NOT is_later) AS gained_before
                 FROM (SELECT obligation AS id, time > '{time}' AS is_later, {gain} AS gained
                       FROM leg_postings WHERE asset = {asset} GROUP BY 1, 2) AS halves
                 GROUP BY id) AS legs USING (id)
             CROSS JOIN LATERAL (
                 SELECT state NOT IN ('open', 'due') AND NOT EXISTS (
                            SELECT FROM obligation_events WHERE obligation = owed.id AND time > '{time}'),
                        coalesce(trade = ANY ({named}), false) OR encode(id, 'hex') = ANY ({named}),
                        CASE asset WHEN {asset} THEN quantity ELSE -cash END - coalesce(gained_since, 0)
                 ) AS facts (had_ended, is_named, remaining)
             CROSS JOIN LATERAL (
                 SELECT max(time) FILTER (WHERE time > '{time}') AS matched_late,
                        CASE WHEN had_ended THEN 0 ELSE remaining END AS undelivered,
                        CASE WHEN had_ended THEN 0
                             ELSE remaining - coalesce(sum(amount) FILTER (WHERE time > '{time}'), 0)
                        END AS at_record_time,
                        CASE WHEN had_ended THEN 0 ELSE remaining - coalesce(sum(amount), 0) END AS before_ex_date
                 FROM (SELECT time, CASE from_account WHEN low_account THEN 1 ELSE -1 END
                                    * CASE later.asset WHEN {asset} THEN later.quantity ELSE -later.cash END AS amount
                       FROM obligation_trades AS later
                       WHERE obligation = owed.id AND time >= '{ex_date}' AND NOT had_ended) AS later) AS amounts
             WHERE {asset} IN (asset, currency) AND (
                 is_named OR (at_record_time, before_ex_date) <> (0, 0) OR settle_at <= '{time}' AND undelivered <> 0)
             ORDER BY id"
        );
        Ok(Register { holders: self.rows(&holders).await?, debts: self.rows(&debts).await? })
    }

    /// Those in this asset that have one of these references. Anybody can use any, so check their accounts.
    pub async fn taken_claims(
        &self,
        asset: AssetId,
        references: &[String],
    ) -> Result<Vec<TakenClaim>, Error> {
        let references = text_array(references);
        // Adding 0 keeps the planner from going through the index of heights for each reference.
        let query = format!(
            "SELECT wanted AS reference, taken.* FROM unnest({references}) AS wanted, LATERAL (
                 SELECT from_account AS from, to_account AS to, quantity AS agreed, quantity AS moved,
                        NULL AS standing
                 FROM written_transactions
                 WHERE reference = wanted AND (kind, outcome, asset) = ('transfer', 'settled', {asset})
                   AND height + 0 <= (SELECT height FROM progress)
             UNION ALL
                 SELECT account, CASE account WHEN low_account THEN high_account ELSE low_account END,
                        sale.quantity, sale.quantity - abs(owed.quantity),
                        CASE WHEN state IN ('open', 'due') THEN encode(owed.id, 'hex') END
                 FROM written_dated_instructions AS sale JOIN written_obligations AS owed ON owed.id = obligation
                 WHERE reference = wanted AND (side, status, sale.asset) = ('deliver', 'matched', {asset})
                   AND owed.trade IS NOT NULL) AS taken"
        );
        self.rows(&query).await
    }
}
