//! Why an obligation that is due has not settled. It is a hint: each is judged alone, and a set may settle it
//! all the same. The console follows the same rules, and so does the export's view `obligations` but for cover.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tallyrun_protocol::{
    Account, AccountId, AssetId, Digest, DuePlace, Line, Mark, Obligation, Obligor, PartyId,
    PriceList, Timestamp,
    api::{ListedObligation, ObligationFilter, PartyStatus},
};

use crate::{Client, Listed, ReadError};

const ACCOUNTS_AT_ONCE: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FailReason {
    Stopped,
    Withheld,
    Suspended,
    Frozen,
    LacksSecurities,
    LacksCash,
    /// The member is the defaulter of a close-out with the other.
    ClosedOut,
    /// It is a gain of the member's for which the line that the member has been given has no room.
    LacksCover,
    /// It is a gain of the other's, and the prices of the line that this member gives are not current.
    PricesExpired,
}

pub struct Fail {
    pub obligation: Obligation,
    /// Each with the side that it is true of.
    pub reasons: Vec<(Obligor, FailReason)>,
}

impl Client {
    /// The obligations between these accounts that are due, by id, up to the place `last` if there is one. They are
    /// one validator's word. `within` is for each read.
    ///
    /// They are read after the balances. What is due can only shrink, so nobody is said to lack what it has delivered.
    pub async fn fails(
        &self,
        accounts: BTreeSet<AccountId>,
        filter: ObligationFilter,
        last: Option<DuePlace>,
        within: Duration,
    ) -> Result<Listed<HashMap<Digest, Fail>>, ReadError> {
        let height = self.min_height();
        let accounts: HashMap<_, _> = stream::iter(accounts)
            .map(|id| self.account_from(id, height, within))
            .buffer_unordered(ACCOUNTS_AT_ONCE)
            .map_ok(|read| (read.state.id, read.state.account))
            .try_collect()
            .await?;
        let parties = self.list::<Vec<PartyStatus>>("/v1/parties", within).await?.list;
        let members = accounts.values().flatten().map(|account| account.member).collect();
        let terms = self.terms_among(members, filter.member, within).await?;
        let fail = |&ListedObligation { obligation, .. }: &ListedObligation| {
            let [low, high] = obligation.sides().map(|side| accounts.get(&side.account)?.as_ref());
            let mut reasons = reasons(&obligation, [low?, high?], &parties);
            reasons.extend(terms.reasons(&obligation, self.now()));
            Some((obligation.id, Fail { obligation, reasons }))
        };
        let filter = ObligationFilter { due: Some(true), ..filter };
        let mut fails = HashMap::new();
        let is_far_enough = |place| last.is_some_and(|last| place >= last);
        let take = |page: Vec<_>| fails.extend(page.iter().filter_map(fail));
        let height = self.page_through_obligations(filter, is_far_enough, take, within).await?;
        Ok(Listed { height, list: fails })
    }

    async fn terms_among(
        &self,
        members: BTreeSet<PartyId>,
        of: Option<PartyId>,
        within: Duration,
    ) -> Result<Terms, ReadError> {
        if self.committee().record().protocol < 3 {
            return Ok(Terms::default());
        }
        let mut lines = self.lines(of, within).await?.list;
        lines.retain(|line| members.contains(&line.creditor) && members.contains(&line.debtor));
        let prices = stream::iter(BTreeSet::from_iter(lines.iter().map(|line| line.creditor)))
            .map(|creditor| self.prices(creditor, within))
            .buffer_unordered(ACCOUNTS_AT_ONCE)
            .map_ok(|read| (read.prices.member, read.prices))
            .try_collect()
            .await?;
        let lines = lines.into_iter().map(|line| ((line.creditor, line.debtor), line)).collect();
        Ok(Terms { lines, prices })
    }
}

/// Some lines by creditor and debtor, and the prices of each of their creditors.
#[derive(Default)]
struct Terms {
    lines: HashMap<(PartyId, PartyId), Line>,
    prices: HashMap<PartyId, PriceList>,
}

impl Terms {
    fn reasons(&self, owed: &Obligation, now: Timestamp) -> Vec<(Obligor, FailReason)> {
        let mut reasons = Vec::new();
        for [creditor, debtor] in [[owed.low, owed.high], [owed.high, owed.low]] {
            let Some(line) = self.lines.get(&(creditor.member, debtor.member)) else { continue };
            if let Some(survivor) = line.survivor {
                let defaulter = if survivor == creditor.member { debtor } else { creditor };
                return vec![(defaulter, FailReason::ClosedOut)];
            }
            let prices = &self.prices[&line.creditor];
            let room = prices.room(line, now);
            let taken = room.units_for(prices.worth(owed, owed.remaining()));
            if line.credit.is_some() && taken > room.units {
                reasons.push(match prices.terms.is_current(now) {
                    true => (debtor, FailReason::LacksCover),
                    false => (creditor, FailReason::PricesExpired),
                });
            }
        }
        reasons
    }
}

fn reasons(
    obligation: &Obligation,
    [low, high]: [&Account; 2],
    parties: &[PartyStatus],
) -> Vec<(Obligor, FailReason)> {
    let account = |side| if side == obligation.low { low } else { high };
    let mut reasons = Vec::new();
    for side in obligation.sides() {
        let is_suspended = parties.get(side.member.0 as usize).is_some_and(|party| party.suspended);
        let blocks = [
            (FailReason::Stopped, side.mark == Mark::Stopped),
            (FailReason::Withheld, side.withheld),
            (FailReason::Suspended, is_suspended),
            (FailReason::Frozen, account(side).frozen),
        ];
        reasons.extend(blocks.iter().filter(|(_, holds)| *holds).map(|&(block, _)| (side, block)));
    }
    for (side, asset, gain) in obligation.gains(obligation.remaining()) {
        if gain < -i128::from(account(side).available(asset)) {
            let is_cash = asset == AssetId::CASH || asset != obligation.asset;
            let lack = if is_cash { FailReason::LacksCash } else { FailReason::LacksSecurities };
            reasons.push((side, lack));
        }
    }
    reasons
}
