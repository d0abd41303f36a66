//! The bodies of the HTTP API.
//!
//! Each is JSON, or its canonical bytes under the content type [`BINARY`]. Errors are always JSON.
//!
//! | Request | Query | Answer |
//! |---|---|---|
//! | `POST /v1/envelopes` | `wait`, `timeout_ms`, `hold` | [`Fate`] |
//! | `GET /v1/envelopes/{id}` | `wait`, `timeout_ms`, `expiry` | [`Fate`] |
//! | `POST /v1/submissions` | `timeout_ms`, `hold` | [reports](group) on many envelopes |
//! | `POST /v1/inquiries` | | the same, without sending them |
//! | `POST /v1/shares` | | the members' [shares](share) |
//! | `GET /v1/accounts/{id}` | `min_height`, `timeout_ms` | [`CertifiedAccount`](crate::CertifiedAccount) |
//! | `GET /v1/endings/{id}` | `timeout_ms` | a [`CertifiedNotice`](crate::CertifiedNotice), or none yet |
//! | `GET /v1/members/{id}/notices` | `from`, `timeout_ms` | a list of [`CertifiedNotice`](crate::CertifiedNotice) |
//! | `GET /v1/members/{id}/instructions` | `whose`, `dated`, `height`, `index`, `min_height`, `timeout_ms` | a list of [`PendingInstruction`], or with `dated` of [`PendingSide`] |
//! | `GET /v1/obligations` | `id`, `member`, `due`, `after`, `min_height`, `timeout_ms` | a list of [`ListedObligation`] |
//! | `GET /v1/appointments` | `min_height`, `timeout_ms` | a list of [`Appointment`](crate::Appointment)s |
//! | `GET /v1/lines` | `member`, `after`, `min_height`, `timeout_ms` | a list of [`Line`](crate::Line)s |
//! | `GET /v1/members/{id}/lines/{debtor}` | `min_height`, `timeout_ms` | [`CertifiedLine`](crate::CertifiedLine) |
//! | `GET /v1/members/{id}/prices` | `min_height`, `timeout_ms` | [`CertifiedPrices`](crate::CertifiedPrices) |
//! | `GET /v1/blocks` | `height`, `index`, `limit`, `timeout_ms` | a list of [`CertifiedBlock`](crate::CertifiedBlock) |
//! | `GET /v1/blocks/stream` | `height`, `index` | the same without end: a line of JSON each, or a little-endian `u32` length and the bytes |
//! | `GET /v1/status` | | [`Status`] |
//! | `GET /v1/health` | | [`Health`] |
//! | `GET /v1/genesis` | | [`Genesis`](crate::Genesis) |
//! | `GET /v1/epochs` | `after` | a list of the [`EpochChange`](crate::EpochChange)s that follow that epoch; ask again until it is empty |
//! | `GET /v1/parties` | `min_height`, `timeout_ms` | a list of [`PartyStatus`], by id |
//! | `GET /v1/governors` | `min_height`, `timeout_ms` | the present [`Governors`](crate::Governors) |
//! | `GET /v1/motions` | `min_height`, `timeout_ms` | a list of the governors' open [`Motion`](crate::Motion)s |
//! | `GET /v1/assets` | `min_height`, `timeout_ms` | [`CertifiedAssets`](crate::CertifiedAssets) |
//! | `GET /v1/validators` | | a list of [`ValidatorStatus`] |
//! | `GET /v1/roster` | | an optional [`RosterStatus`] |
//! | `GET /v1/declaration` | | an optional [`Envelope`](crate::Envelope): a healthy observer's `declare_protocol`, if the ledger lacks it |
//! | `GET /v1/keys` | | a list of the identity [`PublicKey`]s whose files the validator can read: its present one and its next |
//! | `GET /v1/evidence` | | a list of proofs that a validator equivocated |

pub mod group;
pub mod share;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    CertifiedResult, Dated, Digest, DuePlace, Epoch, ExpiryStatement, Height, Instruction,
    MandateLimits, Obligation, PartyId, PartyName, PublicKey, Quotas, Reference, Release, Role,
    SeatStatus, Timestamp, ValidatorId, View,
    json::{Count, Decimal},
};

pub const BINARY: &str = "application/octet-stream";

/// A read that has no proof states in this header the executed height that it reflects.
pub const HEIGHT_HEADER: &str = "tallyrun-height";

/// A page of blocks ends with the one that takes the sum of their [sizes](crate::CertifiedBlock::size) to
/// this. Readers refuse what is longer than such a page can be.
pub const PAGE_SIZE: usize = 4 << 20;
/// The same for a page of notices, by their bytes.
pub const NOTICES_PAGE_BYTES: usize = 1 << 20;
/// For a reader that takes it packed. The heaviest member has that many in a second, and may be far from its source.
pub const PACKED_NOTICES_PAGE_BYTES: usize = 4 << 20;

/// How far a request waits for an envelope to get. When its time is up, the answer is how far the
/// envelope has got.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    None,
    Committed,
    #[default]
    Certified,
}

/// What one validator knows of an envelope.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// It cannot say: the envelope may yet commit, or may have in history that it does not hold.
    Unknown,
    /// It accepted the envelope and is getting it ordered.
    Pending,
    Committed(Receipt),
    Certified(Box<CertifiedResult>),
    Expired(ExpiryStatement),
}

/// One validator's word on where an envelope's transactions stand in the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Receipt {
    pub height: Height,
    pub first_index: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, JsonSchema)]
#[error("{}", crate::printable(message))]
pub struct Problem {
    pub code: Code,
    pub message: String,
    /// When the same request may succeed here. Absent if it will not, or with `pruned`, where nobody can know.
    pub retry_after_ms: Option<u64>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    Malformed,
    Oversized,
    BadSignature,
    WrongNetwork,
    /// A signer is neither a party nor a governor.
    UnknownSigner,
    /// The expiry has passed by this validator's clock. That is no proof that it never committed.
    Expired,
    ExpiryTooFar,
    BadRequest,
    NotFound,
    Forbidden,
    RateLimited,
    /// Execution lags by more than its bound.
    Backlog,
    /// The lane or another queue is full.
    QueueFull,
    NoQuorum,
    CatchingUp,
    DiskFull,
    /// The validator has not reached the height asked for.
    Behind,
    /// That part of history is missing at this validator. Nobody can know whether it will stay so.
    Pruned,
    /// The validator's state differs from the certified one, so it answers nothing.
    Diverged,
    Internal,
    /// The first signer has used up its work for the day.
    WorkQuota,
    /// The governors have suspended the first signer.
    Suspended,
    /// A standby no longer holds the envelope, and has not admitted it.
    HoldEnded,
    /// This node only observes, or is about to, and so has no lane for envelopes.
    NotAValidator,
    /// Block time and this validator's clock differ, and by block time the envelope would be dropped.
    Clock,
}

/// A party as it stands in one validator's latest state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PartyStatus {
    pub name: PartyName,
    pub role: Role,
    pub key: PublicKey,
    pub recovery_key: Option<PublicKey>,
    pub suspended: bool,
    pub quotas: Quotas,
    pub used: Quotas,
    /// Those that it has granted and that are in force.
    pub mandates: Vec<MandateStatus>,
    /// How many it has had, which is the number of its next.
    #[serde(with = "Count")]
    pub notices: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MandateStatus {
    pub venue: PartyId,
    pub limits: MandateLimits,
    /// What is not limited is not counted either.
    #[serde(with = "Decimal")]
    pub cash_today: u64,
    #[serde(with = "Decimal")]
    pub units_today: u64,
}

/// Which pending instructions a member asks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Whose {
    #[default]
    Own,
    /// Those of other members that wait for its side.
    Others,
}

/// An instruction that waits for the other side, and the transaction that gave it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PendingInstruction {
    pub height: Height,
    pub index: u32,
    pub instruction: Instruction,
    /// That of the entry in which the instruction came.
    pub reference: Reference,
}

impl PendingInstruction {
    /// How many are listed in one answer. A shorter list is the last.
    pub const PAGE: usize = 1_000;
}

/// A [`PendingInstruction`] that may be dated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PendingSide {
    pub height: Height,
    pub index: u32,
    pub instruction: Instruction,
    pub reference: Reference,
    pub dated: Option<Dated>,
}

impl PendingSide {
    /// Room to [read](Self::read_undated) into.
    pub const BLANK: Self = Self {
        height: Height(0),
        index: 0,
        instruction: Instruction::BLANK,
        reference: Reference::BLANK,
        dated: None,
    };

    /// From the bytes of a [`PendingInstruction`].
    #[inline(always)]
    pub fn read_undated(&mut self, from: &mut crate::codec::Reader<'_>) -> Option<()> {
        self.height = Height(from.integer()?);
        self.index = from.integer()?.try_into().ok()?;
        self.instruction.read(from)?;
        self.reference.read(from)
    }

    /// Without its further terms, a dated one would read as a trade that settles at once.
    pub fn split(&self) -> (PendingInstruction, Option<Dated>) {
        let Self { height, index, instruction, reference, dated } = *self;
        (PendingInstruction { height, index, instruction, reference }, dated)
    }
}

impl From<PendingInstruction> for PendingSide {
    fn from(
        PendingInstruction { height, index, instruction, reference }: PendingInstruction,
    ) -> Self {
        Self { height, index, instruction, reference, dated: None }
    }
}

/// Which obligations are asked for. They are listed in the order of their places.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ObligationFilter {
    pub id: Option<Digest>,
    pub member: Option<PartyId>,
    /// Only those that have fallen due, or only those that have not.
    pub due: Option<bool>,
    pub after: Option<DuePlace>,
}

impl ObligationFilter {
    pub fn admits(&self, ListedObligation { place, obligation, .. }: &ListedObligation) -> bool {
        let has_member = |member| obligation.sides().iter().any(|side| side.member == member);
        self.id.is_none_or(|id| id == obligation.id)
            && self.member.is_none_or(has_member)
            && self.due.is_none_or(|due| due == obligation.due_since.is_some())
            && self.after.is_none_or(|after| after < *place)
    }
}

/// An obligation that has not ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ListedObligation {
    pub place: DuePlace,
    pub obligation: Obligation,
    /// Those of the two instructions, if it is a trade's own.
    pub low_reference: Reference,
    pub high_reference: Reference,
}

impl ListedObligation {
    /// How many are listed in one answer. A shorter list is the last.
    pub const PAGE: usize = 1_000;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Health {
    /// Connected to a quorum, current and voting.
    pub healthy: bool,
    pub reason: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Status {
    pub network: Digest,
    pub validator: ValidatorId,
    pub health: Health,
    /// The one that ordering is in. Each counts its views from 1.
    pub epoch: Epoch,
    pub view: View,
    /// The leaders of this view and the next ones, as far as they are fixed.
    pub leaders: Vec<ValidatorId>,
    /// Views that ended without a block since this validator started.
    pub timeouts: u64,
    /// The last few views in which this validator sent a timeout, newest first.
    pub given_up: Vec<ViewGivenUp>,
    pub proposed: Height,
    pub committed: Height,
    pub executed: Height,
    pub certified: Height,
    /// The lowest height from which this validator holds the chain and its results without a gap.
    pub oldest: Height,
    /// The time of the last committed block.
    pub time: Timestamp,
    /// Committed work that is not yet executed.
    pub lag_work: u64,
    /// The software that this validator runs.
    pub release: Release,
    /// The version of the protocol in the last epoch that it has executed.
    pub protocol: u32,
    /// Absent until some validator has declared its support for a newer version than that.
    pub next_protocol: Option<NextProtocol>,
}

/// How far the validators are ready for the version after the active one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NextProtocol {
    pub protocol: u32,
    /// Whether a quorum has declared it. The governors could then take the others' votes, and raise it.
    pub has_quorum: bool,
    /// The validators that have not. It cannot be raised while one of them has a vote.
    pub not_ready: Vec<ValidatorId>,
}

/// A view that a validator gave up on. It ended without a block only if a quorum did the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ViewGivenUp {
    pub view: View,
    /// Who was to lead it, if that was known.
    pub leader: Option<ValidatorId>,
    /// Such as `no_proposal`, `missing_batches` or `no_quorum`.
    pub reason: String,
    /// By that validator's clock.
    pub time: Timestamp,
}

/// The five validators that take turns to lead, as of the last committed block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RosterStatus {
    /// View `v` belongs to seat `v % 5`.
    pub seats: Vec<ValidatorId>,
    /// The last view that belongs to a seat. A majority's consents move it on.
    pub lease: View,
    /// Whether the lease has run out, so that all validators lead in rotation.
    pub lapsed: bool,
    /// For how many more blocks an eviction keeps the seats from passing on.
    pub standstill_blocks: u32,
    /// What this validator finds overdue, if it does not consent: `lane`, `time`, `certificate` or `verdict`.
    pub overdue: Option<String>,
    /// The last few that this validator has seen since its start, newest first.
    pub evictions: Vec<Eviction>,
}

/// A leader that lost its seat and was benched.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Eviction {
    /// That of the block which evicted it.
    pub view: View,
    pub leader: ValidatorId,
    /// `missed_turn` or `verdict`.
    pub reason: String,
    /// When the answering validator committed that block, by its own clock.
    pub time: Timestamp,
}

/// How one validator looks to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ValidatorStatus {
    pub id: ValidatorId,
    pub name: String,
    /// `voting` or `observing`.
    pub status: SeatStatus,
    pub connected: bool,
    /// It has been heard from lately.
    pub active: bool,
    /// It has asked for old blocks, and has not voted since.
    pub catching_up: bool,
    /// Why it is passed over as leader, if it is: `absent`, `missed_turn` or `verdict`.
    pub skipped: Option<String>,
    /// What it lately did that no honest validator does, such as `bad_signature` or `double_vote`.
    pub misbehaviour: Option<String>,
    /// Its batches have held up votes, so its lane is ordered only as far as it is acknowledged.
    pub late_batches: bool,
    pub turns_led: u64,
    pub turns_missed: u64,
    pub recently: Leadership,
    /// Absent for the answering validator itself.
    pub link: Option<PeerLink>,
    /// What it last said of its software, if it has been heard since the answering validator's start.
    pub release: Option<Release>,
}

/// A leader's part in the last 4,096 views that the answering validator has waited through.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Leadership {
    pub views: u64,
    /// How long they lasted together. Divided by the sum over all leaders, it is its share of the waiting.
    pub waited_ms: u64,
}

/// The link to a peer. Counts run from the answering validator's start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PeerLink {
    /// Why the link is down, and what to check.
    pub trouble: Option<String>,
    pub round_trip_ms: Option<u64>,
    /// How long packets to the peer lately waited in queues on their way.
    pub queueing_ms: u64,
    /// How fast the link may send.
    pub bytes_per_second: u64,
    /// `queue` or `loss`, if that lowered the rate in the last ten seconds.
    pub slowed_by: Option<String>,
    pub packets_sent: u64,
    /// Those that never reached the peer.
    pub packets_lost: u64,
    /// Losses in the peer's traffic that parity repaired without a wait.
    pub repaired_by_parity: u64,
    /// Losses in our traffic that took a round trip.
    pub repaired_by_request: u64,
    /// Losses in the peer's traffic that were never repaired.
    pub unrepaired: u64,
}
