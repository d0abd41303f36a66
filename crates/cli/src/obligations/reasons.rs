//! The words for why an obligation that is due has not settled.

use serde::Serialize;
use tallyrun_client::FailReason;
use tallyrun_protocol::{AccountId, Obligor, PartyId};

#[derive(Serialize)]
pub(super) struct Reason {
    /// As in the export.
    reason: FailReason,
    account: AccountId,
    member: PartyId,
    pub text: String,
}

impl Reason {
    /// The text is from the side of the member `own`, if there is one.
    pub(super) fn new(side: Obligor, reason: FailReason, own: Option<PartyId>) -> Self {
        let Obligor { account, member, .. } = side;
        let [ours, theirs] = match reason {
            FailReason::Stopped => ["have stopped it", "has stopped it"],
            FailReason::Suspended => ["are suspended", "is suspended"],
            FailReason::Withheld => ["withhold it", "withholds it"],
            FailReason::Frozen => ["have frozen the account", "has frozen its account"],
            FailReason::LacksSecurities => ["lack securities", "lacks securities"],
            FailReason::LacksCash => ["lack cash", "lacks cash"],
            FailReason::ClosedOut => ["are closed out", "is closed out"],
            FailReason::LacksCover => ["lack cover", "lacks cover"],
            FailReason::PricesExpired => {
                ["have let our prices expire", "has let its prices expire"]
            }
        };
        let text = match own {
            Some(own) if own == member => format!("we {ours}"),
            Some(_) => format!("counterparty {theirs}"),
            None => format!("member {member} {theirs}"),
        };
        Self { reason, account, member, text }
    }
}
