//! Dated instructions as the export has them, each with its obligation.

use std::collections::{BTreeSet, HashMap};

use futures::{StreamExt, stream};
use serde::Deserialize;
use tallyrun_protocol::{
    Account, AccountId, AssetId, Digest, Height, Mark, PartyId, Reference, Side, Timestamp, TradeId,
};

use super::{Source, opening};
use crate::Error;

/// An instruction that was refused may have an id too large for its column, which is then NULL.
const TERMS: &str = "
    side.id, side.height, side.index, side.reference, side.trade, side.side, side.member, side.counterparty,
    side.account, side.asset, side.quantity, side.currency, side.cash, side.status,
    (extract(epoch FROM least(side.settle_at, '9999-01-01')) * 1000)::bigint AS settle_at";

#[derive(Deserialize)]
pub(super) struct Trade {
    /// Absent unless the ledger has kept it.
    pub id: Option<String>,
    pub reference: Option<Reference>,
    pub trade: TradeId,
    pub side: Side,
    pub member: PartyId,
    pub counterparty: Option<PartyId>,
    pub account: Option<AccountId>,
    pub asset: Option<AssetId>,
    pub quantity: u64,
    pub currency: Option<AssetId>,
    pub cash: u64,
    pub settle_at: Timestamp,
    pub status: String,
    pub owed: Option<Owed>,
}

#[derive(Deserialize)]
pub(super) struct Owed {
    pub id: Digest,
    pub state: String,
    is_net: bool,
    pub own_mark: Mark,
    pub other_mark: Mark,
    /// As the view `obligations` has them.
    pub reason: Option<String>,
    pub short_account: Option<AccountId>,
    /// The view blames one account at most. This is the counterparty's, unless that is the one.
    pub second_account: AccountId,
    pub second_reason: Option<String>,
    /// What it owes, or else zero or less.
    second_quantity: i128,
    second_cash: i128,
}

impl Trade {
    /// The ids under which an earlier advice may be recorded, the best first. That of a trade's own obligation is
    /// the only one that a snapshot has.
    pub(super) fn ids(&self) -> impl Iterator<Item = String> {
        let own = self.owed.as_ref().filter(|owed| !owed.is_net);
        own.map(|owed| format!(r"\x{}", owed.id)).into_iter().chain(self.id.clone())
    }
}

impl Source<'_> {
    /// The member's own that meet a condition on `side`, oldest first.
    pub(super) async fn own_trades(&self, condition: &str) -> Result<Vec<Trade>, Error> {
        self.own_among("dated_instructions", condition).await
    }

    /// Those that had matched before the export's opening, and had not ended before this height.
    pub(super) async fn inherited_trades(&self, height: Height) -> Result<Vec<Trade>, Error> {
        let sides = format!("({})", opening::INHERITED_SIDES);
        self.own_among(&sides, &opening::unfinished_at(height)).await
    }

    async fn own_among(&self, sides: &str, condition: &str) -> Result<Vec<Trade>, Error> {
        let query = format!(
            "SELECT {TERMS}, CASE WHEN owed.id IS NOT NULL THEN json_build_object(
                 'id', encode(owed.id, 'hex'), 'state', state, 'is_net', owed.trade IS NULL,
                 'reason', reason, 'short_account', short_account,
                 'own_mark', CASE sign WHEN 1 THEN low_mark ELSE high_mark END,
                 'other_mark', CASE sign WHEN 1 THEN high_mark ELSE low_mark END,
                 'second_account', CASE first WHEN 1 THEN high_account ELSE low_account END,
                 'second_quantity', -first * owed.quantity, 'second_cash', first * owed.cash) END AS owed
             FROM {sides} AS side
             LEFT JOIN LATERAL (SELECT * FROM obligations WHERE id = side.obligation LIMIT 1) AS owed ON true,
             LATERAL (SELECT CASE low_account WHEN side.account THEN 1 ELSE -1 END) AS own (sign),
             LATERAL (SELECT CASE low_account WHEN coalesce(short_account, side.account) THEN 1 ELSE -1 END) AS blamed (first)
             WHERE side.member = {} AND side.height IS NOT NULL AND {condition}
             ORDER BY side.height, side.index, side.reference",
            self.member
        );
        Ok(self.export.rows(&query).await?)
    }

    /// What waits for the member, and the others' failed attempts to match its pending instructions.
    pub(super) async fn others_trades(&self) -> Result<Vec<Trade>, Error> {
        let query = format!(
            "SELECT {TERMS} FROM dated_instructions AS side WHERE counterparty = {0} AND status = 'pending'
             UNION ALL
             SELECT {TERMS} FROM dated_instructions AS side
             WHERE counterparty = {0} AND status LIKE 'mismatch%' AND (
                 -- As a join this takes minutes while the planner's statistics lag behind a large file.
                 SELECT bool_or(status = 'pending' AND (height, index) < (side.height, side.index))
                 FROM written_dated_instructions
                 WHERE (trade, member, counterparty) = (side.trade, {0}, side.member))
             ORDER BY height, index",
            self.member
        );
        Ok(self.export.rows(&query).await?)
    }

    /// One member's export has no other's balances, so they are read from the network. If that fails, only
    /// the export's reasons are given.
    pub(super) async fn find_what_the_others_lack(&self, trades: &mut [Trade]) {
        let is_due = |owed: &Owed| owed.state == "due";
        let fails =
            trades.iter().filter_map(|trade| trade.owed.as_ref()).filter(|owed| is_due(owed));
        let accounts: HashMap<AccountId, Account> =
            stream::iter(BTreeSet::from_iter(fails.map(|owed| owed.second_account)))
                .map(|id| self.client.account_from(id, self.export.end.height, self.timeout))
                .buffer_unordered(64)
                .take_until(tokio::time::sleep(self.timeout))
                .filter_map(async |read| {
                    read.ok().and_then(|read| Some((read.state.id, read.state.account?)))
                })
                .collect()
                .await;
        for trade in trades {
            if let Trade { owed: Some(owed), asset: Some(asset), currency: Some(currency), .. } =
                trade
                && is_due(owed)
                && let Some(account) = accounts.get(&owed.second_account)
            {
                let lacks = |asset, debt| debt > i128::from(account.available(asset));
                let reasons = [
                    ("frozen", account.frozen),
                    ("lacks_securities", lacks(*asset, owed.second_quantity)),
                    ("lacks_cash", lacks(*currency, owed.second_cash)),
                ];
                owed.second_reason =
                    reasons.iter().find(|(_, applies)| *applies).map(|&(reason, _)| reason.into());
            }
        }
    }
}
