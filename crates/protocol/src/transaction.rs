//! What a party can ask of the ledger.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Appointment, AssetId, Booking, Cancellation, ConsentRule, Credentials, Dated,
    DatedInstruction, Decision, Instruction, KeyUse, LineRule, LineTerms, Malformed, MandateLimits,
    MotionId, Once, Outcome, PartyId, Pledge, PledgeRelease, PosterAppointment, PriceUpdate,
    ProvenKey, Reconfiguration, SettlementSet, Symbol, Turn, ValidatorId, Waiver, Withholding,
    codec, json::Decimal,
};

/// What is large and rare is boxed, because every trade takes the room of the largest variant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Transaction {
    Transfer {
        from: AccountId,
        to: AccountId,
        asset: AssetId,
        #[serde(with = "Decimal")]
        quantity: u64,
    },
    /// `from` delivers `quantity` of the security `asset` to `to`, who pays `cash`.
    Trade {
        from: AccountId,
        to: AccountId,
        asset: AssetId,
        #[serde(with = "Decimal")]
        quantity: u64,
        #[serde(with = "Decimal")]
        cash: u64,
    },
    /// Moves the whole balance, even if that is zero.
    Sweep {
        from: AccountId,
        to: AccountId,
        asset: AssetId,
    },
    /// One side of a trade, to be matched with the other.
    Instruct(Box<Instruction>),
    Cancel(Box<Cancellation>),
    OpenAccount {
        member: PartyId,
    },
    Freeze {
        account: AccountId,
    },
    Unfreeze {
        account: AccountId,
    },
    CreateAsset {
        issuer: PartyId,
        symbol: Symbol,
        decimals: u8,
    },
    Issue {
        to: AccountId,
        asset: AssetId,
        #[serde(with = "Decimal")]
        quantity: u64,
    },
    Redeem {
        from: AccountId,
        asset: AssetId,
        #[serde(with = "Decimal")]
        quantity: u64,
    },
    /// Opens a motion, which the governors that sign approve.
    Propose {
        decision: Box<Decision>,
    },
    /// Signed by the party's key or by its recovery key.
    RotateKey {
        party: PartyId,
        key: Box<ProvenKey>,
    },
    /// It replaces the limits of a mandate that is in force, but not what that has used today.
    GrantMandate {
        member: PartyId,
        venue: PartyId,
        #[serde(default)]
        limits: Box<MandateLimits>,
    },
    RevokeMandate {
        member: PartyId,
        venue: PartyId,
    },
    /// It repeats the decision, so that a governor takes nobody's word for what the motion says.
    Approve {
        motion: MotionId,
        decision: Box<Decision>,
    },
    /// Takes back the approvals of the governors that sign.
    Withdraw {
        motion: MotionId,
    },
    /// Signed by the party's key the first time, and by the recovery key itself from then on.
    SetRecoveryKey {
        party: PartyId,
        key: Box<ProvenKey>,
    },
    /// Gives a seat other keys or another address from the next epoch on. Signed by its identity key.
    ReplaceCredentials {
        validator: ValidatorId,
        credentials: Box<Credentials>,
    },
    /// States the newest protocol version that a seat's software supports. Signed by its identity key.
    DeclareProtocol {
        validator: ValidatorId,
        protocol: u32,
    },
    /// Adds a trade to a net. It is signed like a `Trade`, but a venue must be appointed to book.
    Book(
        #[serde(with = "codec::sized")]
        #[schemars(with = "Booking")]
        Box<Booking>,
    ),
    /// Signed for each leg by one of its members or a settler, and for each member that has a settler.
    Settle(
        #[serde(with = "codec::sized")]
        #[schemars(with = "SettlementSet")]
        SettlementSet,
    ),
    /// Gives an obligation up or stops it, or takes that back.
    Waive(
        #[serde(with = "codec::sized")]
        #[schemars(with = "Waiver")]
        Box<Waiver>,
    ),
    /// Replaces what a mandated venue may do about the member's obligations.
    Appoint(
        #[serde(with = "codec::sized")]
        #[schemars(with = "Appointment")]
        Appointment,
    ),
    /// One side of a trade that settles on a date.
    InstructDated(
        #[serde(with = "codec::sized")]
        #[schemars(with = "DatedInstruction")]
        Box<DatedInstruction>,
    ),
    /// Makes the envelope the next of a series. It is the first entry, and is linked to nothing.
    Turn(
        #[serde(with = "codec::sized")]
        #[schemars(with = "Turn")]
        Box<Turn>,
    ),
    /// Lets the linked group that it heads run only if its id is unused.
    Once(
        #[serde(with = "codec::sized")]
        #[schemars(with = "Once")]
        Box<Once>,
    ),
    /// Keeps an obligation from settling, or releases it.
    Withhold(
        #[serde(with = "codec::sized")]
        #[schemars(with = "Withholding")]
        Box<Withholding>,
    ),
    /// Makes an account refuse the deliveries that its member has not signed, or take them again.
    RequireConsent(
        #[serde(with = "codec::sized")]
        #[schemars(with = "ConsentRule")]
        ConsentRule,
    ),
    /// Gives another member a line, changes its credit, or removes it.
    Line(
        #[serde(with = "codec::sized")]
        #[schemars(with = "LineTerms")]
        Box<LineTerms>,
    ),
    /// Makes a member take dated trades only on its lines, or from anybody again.
    RequireLines(
        #[serde(with = "codec::sized")]
        #[schemars(with = "LineRule")]
        LineRule,
    ),
    /// Lets a venue post a member's prices.
    AppointPoster(
        #[serde(with = "codec::sized")]
        #[schemars(with = "PosterAppointment")]
        PosterAppointment,
    ),
    /// Signed by the member or by its poster.
    Prices(
        #[serde(with = "codec::sized")]
        #[schemars(with = "PriceUpdate")]
        Box<PriceUpdate>,
    ),
    /// Adds to the cover of a line. The debtor signs.
    Pledge(
        #[serde(with = "codec::sized")]
        #[schemars(with = "Pledge")]
        Box<Pledge>,
    ),
    /// Gives a pledge back to the debtor or, after a close-out, to the survivor.
    Release(
        #[serde(with = "codec::sized")]
        #[schemars(with = "PledgeRelease")]
        Box<PledgeRelease>,
    ),
}

impl Transaction {
    /// Refuses what makes no sense in any state of the ledger.
    #[inline(always)]
    pub fn check(&self) -> Result<(), Malformed> {
        use Transaction::*;
        match *self {
            Transfer { from, to, .. } | Trade { from, to, .. } | Sweep { from, to, .. }
                if from == to =>
            {
                Err(Malformed::SameAccount)
            }
            Transfer { .. } if self.is_made_up() => Ok(()),
            Transfer { quantity: 0, .. }
            | Trade { quantity: 0, .. }
            | Trade { cash: 0, .. }
            | Issue { quantity: 0, .. }
            | Redeem { quantity: 0, .. } => Err(Malformed::ZeroAmount),
            Trade { asset: AssetId::CASH, .. } => Err(Malformed::CashAsSecurity),
            Instruct(ref it) if it.member == it.counterparty => Err(Malformed::SameMember),
            Instruct(ref it) if it.quantity == 0 => Err(Malformed::ZeroAmount),
            Instruct(ref it) if it.asset == AssetId::CASH => Err(Malformed::CashAsSecurity),
            InstructDated(ref instruction) => instruction.check(),
            Book(ref booking) => booking.check(),
            Settle(ref set) => set.check(),
            Turn(ref turn) => turn.check(),
            Line(ref terms) if terms.member == terms.other => Err(Malformed::OwnLine),
            Prices(ref update) => update.check(),
            Pledge(ref pledge) if pledge.quantity == 0 => Err(Malformed::ZeroAmount),
            Release(ref release) if release.quantity == 0 => Err(Malformed::ZeroAmount),
            CreateAsset { decimals, .. } if decimals > Self::MAX_DECIMALS => {
                Err(Malformed::Decimals)
            }
            ReplaceCredentials { ref credentials, .. } => credentials.check(),
            Propose { ref decision } | Approve { ref decision, .. } => decision.check(),
            Transfer { .. }
            | Trade { .. }
            | Sweep { .. }
            | Instruct(_)
            | Cancel(_)
            | OpenAccount { .. }
            | Freeze { .. }
            | Unfreeze { .. }
            | CreateAsset { .. }
            | Issue { .. }
            | Redeem { .. }
            | RotateKey { .. }
            | GrantMandate { .. }
            | RevokeMandate { .. }
            | Withdraw { .. }
            | SetRecoveryKey { .. }
            | DeclareProtocol { .. }
            | Waive(_)
            | Appoint(_)
            | Once(_)
            | Withhold(_)
            | RequireConsent(_)
            | Line(_)
            | RequireLines(_)
            | AppointPoster(_)
            | Pledge(_)
            | Release(_) => Ok(()),
        }
    }

    /// Whether it is sound, and of a common kind that needs no further check: it has no place of its own
    /// in an envelope, and no new key.
    #[inline(always)]
    pub(crate) fn is_plain(&self) -> bool {
        matches!(self, Self::Transfer { .. } | Self::Trade { .. } | Self::Instruct(_))
            && self.check().is_ok()
    }

    /// The instruction that it gives, and the further terms of a dated one.
    #[inline]
    pub fn instruction(&self) -> Option<(&Instruction, Option<&Dated>)> {
        match self {
            Self::Instruct(instruction) => Some((instruction, None)),
            Self::InstructDated(side) => Some((&side.instruction, Some(&side.dated))),
            _ => None,
        }
    }

    fn reconfiguration(&self) -> Option<&Reconfiguration> {
        match self.decision()? {
            Decision::Reconfigure { change } => Some(change),
            _ => None,
        }
    }

    /// Those that it would give to a seat, old or new.
    pub fn credentials(&self) -> Option<&Credentials> {
        match (self, self.reconfiguration()) {
            (Self::ReplaceCredentials { credentials, .. }, _)
            | (_, Some(Reconfiguration::AdmitObserver { credentials, .. })) => Some(credentials),
            _ => None,
        }
    }

    /// The governors' decision that this proposes or approves.
    #[inline]
    pub fn decision(&self) -> Option<&Decision> {
        match self {
            Self::Propose { decision } | Self::Approve { decision, .. } => Some(decision),
            _ => None,
        }
    }

    /// Whether, with this outcome, it has an id among its envelope's
    /// [`created`](crate::EnvelopeResult::created). That of a turn is the height of the turn before.
    pub fn creates_an_id(&self, outcome: Outcome) -> bool {
        use Transaction::*;
        let admits = || {
            matches!(self.decision(), Some(Decision::AdmitParty { .. }))
                || matches!(self.reconfiguration(), Some(Reconfiguration::AdmitObserver { .. }))
        };
        match self {
            Propose { .. } if outcome == Outcome::Pending => true,
            Propose { .. } | Approve { .. } => outcome == Outcome::Settled && admits(),
            OpenAccount { .. } | CreateAsset { .. } | Turn(_) => outcome == Outcome::Settled,
            Transfer { .. }
            | Trade { .. }
            | Sweep { .. }
            | Instruct(_)
            | Cancel(_)
            | Freeze { .. }
            | Unfreeze { .. }
            | Issue { .. }
            | Redeem { .. }
            | RotateKey { .. }
            | GrantMandate { .. }
            | RevokeMandate { .. }
            | Withdraw { .. }
            | SetRecoveryKey { .. }
            | ReplaceCredentials { .. }
            | DeclareProtocol { .. }
            | Book(_)
            | Settle(_)
            | Waive(_)
            | Appoint(_)
            | InstructDated(_)
            | Once(_)
            | Withhold(_)
            | RequireConsent(_)
            | Line(_)
            | RequireLines(_)
            | AppointPoster(_)
            | Prices(_)
            | Pledge(_)
            | Release(_) => false,
        }
    }

    /// The keys that this would bring onto the ledger, and what the proof of each must say.
    #[inline]
    pub fn new_keys(&self) -> Vec<(&ProvenKey, KeyUse)> {
        match *self {
            Self::RotateKey { party, ref key } => vec![(key, KeyUse::Signing { party })],
            Self::SetRecoveryKey { party, ref key } => vec![(key, KeyUse::Recovery { party })],
            Self::ReplaceCredentials { validator, ref credentials } => {
                vec![credentials.new_key(Some(validator))]
            }
            Self::Propose { .. } | Self::Approve { .. } => match self.decision() {
                Some(Decision::AdmitParty { role, key, .. }) => {
                    vec![(key, KeyUse::Admission { role: *role })]
                }
                Some(Decision::Reconfigure {
                    change: Reconfiguration::AdmitObserver { credentials, .. },
                }) => vec![credentials.new_key(None)],
                Some(Decision::ChangeGovernors { add, .. }) => {
                    add.iter().map(|key| (key, KeyUse::Governor)).collect()
                }
                _ => Vec::new(),
            },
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
            | Self::GrantMandate { .. }
            | Self::RevokeMandate { .. }
            | Self::Withdraw { .. }
            | Self::DeclareProtocol { .. }
            | Self::Book(_)
            | Self::Settle(_)
            | Self::Waive(_)
            | Self::Appoint(_)
            | Self::InstructDated(_)
            | Self::Turn(_)
            | Self::Once(_)
            | Self::Withhold(_)
            | Self::RequireConsent(_)
            | Self::Line(_)
            | Self::RequireLines(_)
            | Self::AppointPoster(_)
            | Self::Prices(_)
            | Self::Pledge(_)
            | Self::Release(_) => Vec::new(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Role {
    Member,
    Venue,
    Issuer,
}
