//! The first protocol version that has each kind of transaction.
//!
//! Under an earlier version, an envelope with such a transaction is malformed, as it is for software that
//! cannot parse it: it has no result, counts only as its bytes, and its signatures are not looked at.
//! Anything else would split validators of two releases, or change what old blocks came to. A new field
//! or form of an old kind needs an arm of its own here, as a new kind does.

#![deny(clippy::wildcard_enum_match_arm)]

use crate::{Decision, RELEASED_PROTOCOL, Reconfiguration, Transaction};

impl Transaction {
    #[inline(always)]
    pub fn first_protocol(&self) -> u32 {
        if self.is_made_up() {
            return RELEASED_PROTOCOL + 1;
        }
        match self {
            Self::Transfer { .. }
            | Self::Trade { .. }
            | Self::Sweep { .. }
            | Self::Instruct(_)
            | Self::Cancel(_)
            | Self::OpenAccount { .. }
            | Self::Freeze { .. }
            | Self::Unfreeze { .. }
            | Self::CreateAsset { .. }
            | Self::Issue { .. }
            | Self::Redeem { .. }
            | Self::RotateKey { .. }
            | Self::GrantMandate { .. }
            | Self::RevokeMandate { .. }
            | Self::Withdraw { .. }
            | Self::SetRecoveryKey { .. }
            | Self::ReplaceCredentials { .. }
            | Self::DeclareProtocol { .. } => 1,
            Self::InstructDated(side) if side.dated.withheld => 3,
            Self::Book(_)
            | Self::Settle(_)
            | Self::Waive(_)
            | Self::Appoint(_)
            | Self::InstructDated(_) => 2,
            Self::Turn(_) | Self::Once(_) | Self::Withhold(_) | Self::RequireConsent(_) => 3,
            Self::Line(_)
            | Self::RequireLines(_)
            | Self::AppointPoster(_)
            | Self::Prices(_)
            | Self::Pledge(_)
            | Self::Release(_) => 3,
            Self::Propose { decision } | Self::Approve { decision, .. } => {
                decision.first_protocol()
            }
        }
    }

    /// The version that is made up for rehearsals adds a transfer of nothing, which no release can parse.
    #[inline]
    pub(crate) fn is_made_up(&self) -> bool {
        cfg!(feature = "next-protocol") && matches!(self, Self::Transfer { quantity: 0, .. })
    }
}

impl Decision {
    fn first_protocol(&self) -> u32 {
        match self {
            Self::AdmitParty { .. }
            | Self::SetQuotas { .. }
            | Self::Suspend { .. }
            | Self::Reinstate { .. }
            | Self::ChangeGovernors { .. } => 1,
            Self::Reconfigure { change } => change.first_protocol(),
            Self::CloseOut { .. } => 3,
        }
    }
}

impl Reconfiguration {
    fn first_protocol(&self) -> u32 {
        match self {
            Self::AdmitObserver { .. }
            | Self::ChangeValidators { .. }
            | Self::Expel { .. }
            | Self::SetParameters { .. }
            | Self::RaiseProtocol { .. }
            | Self::SetClock { .. } => 1,
            Self::ChangeValidatorsLoweringF { .. } | Self::ExpelLoweringF { .. } => 3,
        }
    }
}
