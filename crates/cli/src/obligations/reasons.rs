//! Why an obligation that is due has not settled. It is a hint: each is judged alone, and a set may settle it
//! all the same.

use std::collections::HashMap;

use serde::Serialize;
use tallyrun_protocol::{
    Account, AccountId, AssetId, Mark, Obligation, Obligor, PartyId, api::PartyStatus,
};

#[derive(Serialize)]
pub(super) struct Reason {
    /// As in the export.
    reason: &'static str,
    account: AccountId,
    member: PartyId,
    pub text: String,
}

/// The text is from the side of the member `own`, if there is one.
pub(super) fn of(
    obligation: &Obligation,
    own: Option<PartyId>,
    accounts: &HashMap<AccountId, Account>,
    parties: &[PartyStatus],
) -> Vec<Reason> {
    let mut reasons = Vec::new();
    let mut blame = |Obligor { account, member, .. }, reason, [ours, theirs]: [&str; 2]| {
        let text = match own {
            Some(own) if own == member => format!("we {ours}"),
            Some(_) => format!("counterparty {theirs}"),
            None => format!("member {member} {theirs}"),
        };
        reasons.push(Reason { reason, account, member, text });
    };
    for side in obligation.sides() {
        if side.mark == Mark::Stopped {
            blame(side, "stopped", ["have stopped it", "has stopped it"]);
        }
        if parties.get(side.member.0 as usize).is_some_and(|party| party.suspended) {
            blame(side, "suspended", ["are suspended", "is suspended"]);
        }
        if accounts.get(&side.account).is_some_and(|account| account.frozen) {
            blame(side, "frozen", ["have frozen the account", "has frozen its account"]);
        }
    }
    for (side, asset, gain) in obligation.gains(obligation.remaining()) {
        let has = accounts.get(&side.account).map_or(0, |account| account.available(asset));
        if gain >= -i128::from(has) {
            continue;
        }
        if asset == AssetId::CASH || asset != obligation.asset {
            blame(side, "lacks_cash", ["lack cash", "lacks cash"]);
        } else {
            blame(side, "lacks_securities", ["lack securities", "lacks securities"]);
        }
    }
    reasons
}
