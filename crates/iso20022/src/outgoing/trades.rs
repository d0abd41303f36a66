//! Dated instructions as the export has them, each with its obligation.

use std::collections::BTreeSet;

use serde::Deserialize;
use tallyrun_client::FailReason;
use tallyrun_protocol::{
    AccountId, AssetId, Digest, Height, Mark, Obligor, PartyId, Reference, Side, Timestamp,
    TradeId, api::ObligationFilter,
};

use super::{Source, opening};
use crate::Error;

/// An instruction that was refused may have an id too large for its column, which is then NULL.
const TERMS: &str = "
    side.id, side.height, side.index, side.reference, side.trade, side.side, side.member, side.counterparty,
    side.account, side.asset, side.quantity, side.currency, side.cash, side.status, side.withheld,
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
    /// It was instructed on hold.
    pub withheld: bool,
    pub owed: Option<Owed>,
}

#[derive(Deserialize)]
pub(super) struct Owed {
    pub id: Digest,
    pub state: String,
    is_net: bool,
    pub own_mark: Mark,
    pub other_mark: Mark,
    pub is_withheld: bool,
    pub is_withheld_by_the_other: bool,
    accounts: [AccountId; 2],
    /// Why it has not settled, if it is due.
    #[serde(skip)]
    pub reasons: Vec<(Obligor, FailReason)>,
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
                 'own_mark', CASE sign WHEN 1 THEN low_mark ELSE high_mark END,
                 'other_mark', CASE sign WHEN 1 THEN high_mark ELSE low_mark END,
                 'is_withheld', CASE sign WHEN 1 THEN low_withheld ELSE high_withheld END,
                 'is_withheld_by_the_other', CASE sign WHEN 1 THEN high_withheld ELSE low_withheld END,
                 'accounts', ARRAY[low_account, high_account]) END AS owed
             FROM {sides} AS side
             LEFT JOIN LATERAL (SELECT * FROM written_obligations WHERE id = side.obligation LIMIT 1) AS owed ON true,
             LATERAL (SELECT CASE low_account WHEN side.account THEN 1 ELSE -1 END) AS own (sign)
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

    /// One member's export has no other's balances, so all reasons are read from the network. A trade that has
    /// ended since the export's last block gets none.
    pub(super) async fn explain_fails(&self, trades: &mut [Trade]) -> Result<(), Error> {
        let owed = trades.iter_mut().filter_map(|trade| trade.owed.as_mut());
        let due = Vec::from_iter(owed.filter(|owed| owed.state == "due"));
        if due.is_empty() {
            return Ok(());
        }
        let accounts = BTreeSet::from_iter(due.iter().flat_map(|owed| owed.accounts));
        let own = ObligationFilter { member: Some(self.member), ..ObligationFilter::default() };
        let fails = self.client.fails(accounts, own, None, self.timeout).await?.list;
        for owed in due {
            owed.reasons.extend(fails.get(&owed.id).into_iter().flat_map(|fail| &fail.reasons));
        }
        Ok(())
    }
}
