//! Why an obligation that is due has not settled. It is a hint: each is judged alone, and a set may settle it
//! all the same. The export's view `obligations` and the console follow the same rules.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tallyrun_protocol::{
    Account, AccountId, AssetId, Digest, DuePlace, Mark, Obligation, Obligor,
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
        let fail = |&ListedObligation { obligation, .. }: &ListedObligation| {
            let [low, high] = obligation.sides().map(|side| accounts.get(&side.account)?.as_ref());
            let reasons = reasons(&obligation, [low?, high?], &parties);
            Some((obligation.id, Fail { obligation, reasons }))
        };
        let filter = ObligationFilter { due: Some(true), ..filter };
        let mut fails = HashMap::new();
        let is_far_enough = |place| last.is_some_and(|last| place >= last);
        let take = |page: Vec<_>| fails.extend(page.iter().filter_map(fail));
        let height = self.page_through_obligations(filter, is_far_enough, take, within).await?;
        Ok(Listed { height, list: fails })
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
