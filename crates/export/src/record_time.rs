//! Who held an asset at some time, and who still owed it to whom. Dividends and splits go by that.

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

#[derive(Deserialize)]
pub struct Debt {
    pub obligation: Digest,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: u128,
}

impl Reading {
    /// Fails unless the export began by that time, and has passed it.
    pub async fn register(&self, asset: AssetId, time: Timestamp) -> Result<Register, Error> {
        if time < self.opening.time {
            return Err(Error::BeforeOpening);
        }
        if time >= self.end.time {
            return Err(Error::NotPassed(time));
        }
        let time = Time(time);
        let holders = format!(
            "SELECT account, amount FROM balances_at('{time}')
             WHERE asset = {asset} AND amount > 0 ORDER BY account"
        );
        // What `low` owes now, with what it has delivered since, and less the trades that came later.
        // A member's part may have the postings of only one side, and either will do.
        let debts = format!(
            "SELECT encode(id, 'hex') AS obligation, abs(amount) AS amount,
                    CASE WHEN amount > 0 THEN low_account ELSE high_account END AS from,
                    CASE WHEN amount > 0 THEN high_account ELSE low_account END AS to
             FROM written_obligations AS owed
             LEFT JOIN (
                 SELECT obligation AS id,
                        coalesce(sum(amount) FILTER (WHERE account < counterparty), -sum(amount)) AS gained
                 FROM leg_postings WHERE asset = {asset} AND time > '{time}' GROUP BY 1) AS since USING (id)
             CROSS JOIN LATERAL (
                 SELECT CASE owed.asset WHEN {asset} THEN owed.quantity ELSE -owed.cash END - coalesce(gained, 0)
                      - coalesce(sum(CASE from_account WHEN low_account THEN 1 ELSE -1 END
                                     * CASE later.asset WHEN {asset} THEN later.quantity ELSE -later.cash END), 0) AS amount
                 FROM obligation_trades AS later
                 WHERE obligation = owed.id AND time > '{time}') AS at_the_time
             WHERE {asset} IN (asset, currency) AND amount <> 0 AND NOT EXISTS (
                 SELECT FROM obligation_events
                 WHERE obligation = owed.id AND time <= '{time}'
                   AND (change IN ('waived', 'lapsed') OR change = 'settled' AND (quantity, cash) = (0, 0)))
             ORDER BY id"
        );
        Ok(Register { holders: self.rows(&holders).await?, debts: self.rows(&debts).await? })
    }
}
