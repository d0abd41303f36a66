//! What one machine's clients sent and got back through the API. The checker sees nothing else.
//!
//! Times are microseconds since the load began.

use std::{fmt, ops::Range};

use tallyrun_protocol::{
    Account, AccountId, CertifiedAccount, CertifiedResult, Digest, Height, ValidatorId,
    api::Receipt,
};

/// What has happened since the checker last took it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Record {
    pub sent: Vec<Sent>,
    pub reads: Vec<Read>,
    /// The height and the hash of each notice that a member accepted.
    pub notices: Vec<(Height, Digest)>,
}

/// What is known once the run is over.
#[derive(Clone, Debug, Default)]
pub(crate) struct Closing {
    /// How many instructions were kept, but their members never learnt how they ended.
    pub unended: usize,
    /// When the lab had left no quorum standing.
    pub outages_us: Vec<Range<u64>>,
    /// When each partition healed.
    pub healings_us: Vec<u64>,
    /// When every validator, by its own status, lagged far past its bound.
    pub backlogs_us: Vec<Range<u64>>,
    /// The honest validators that did not show an account at the end, each with the reason.
    pub stragglers: Vec<(ValidatorId, String)>,
    /// The envelopes that this machine sent to change the validators.
    pub changes: Vec<Digest>,
    /// Whether other machines sent such envelopes too, whose ids this one cannot know.
    pub others_change: bool,
}

/// One envelope.
#[derive(Clone, Debug)]
pub(crate) struct Sent {
    pub id: Digest,
    pub sent_us: u64,
    /// When its member first learnt from an honest validator, or a proof, that it had committed.
    pub committed_us: Option<u64>,
    /// From honest validators.
    pub receipts: Vec<(ValidatorId, Receipt)>,
    /// An honest validator signed that it had expired. One is too few to mislead a client.
    pub said_expired: bool,
    pub custody: Custody,
    pub end: End,
}

impl Sent {
    /// An honest validator took it, and yet its member never learnt what became of it.
    pub(crate) fn lacks_its_proof(&self) -> bool {
        self.custody == Custody::Accepted && matches!(self.end, End::Unanswered | End::Refused)
    }

    /// Where its receipts and its certified result place it.
    pub(crate) fn heights(&self) -> impl Iterator<Item = Height> {
        let certified = match self.end {
            End::Certified { place, .. } => Some(place),
            _ => None,
        };
        self.receipts.iter().map(|&(_, place)| place).chain(certified).map(|place| place.height)
    }
}

/// Whether any validator took the envelope, as far as its member can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Custody {
    /// All that it reached are honest, and refused it.
    Nobody,
    Unknown,
    /// An honest validator said that it had.
    Accepted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum End {
    Certified { place: Receipt, leaf: Digest, checkpoint: Digest },
    Refused,
    Expired,
    Unanswered,
}

impl From<&CertifiedResult> for End {
    fn from(certified: &CertifiedResult) -> Self {
        Self::Certified {
            place: Receipt {
                height: certified.height(),
                first_index: certified.result.first_index,
            },
            leaf: certified.result.leaf(),
            checkpoint: certified.proof.checkpoint().id(),
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Read {
    pub source: Source,
    pub account: AccountId,
    /// The least height that the answer may have.
    pub floor: Height,
    pub height: Height,
    pub checkpoint: Digest,
    pub answer: Option<Account>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    /// The bare answer of an honest validator, which was given the floor as `min_height`.
    Validator(ValidatorId),
    /// The first answer after a restart, to a request without `min_height`. The floor had been
    /// certified before that restart.
    Returning(ValidatorId),
    /// What a member's client accepted, from whichever validator. It had seen the floor.
    Client,
}

impl Read {
    pub(crate) fn new(
        source: Source,
        account: AccountId,
        floor: Height,
        got: CertifiedAccount,
    ) -> Self {
        let (height, checkpoint) = (got.height(), got.proof.checkpoint().id());
        Self { source, account, floor, height, checkpoint, answer: got.state.account }
    }
}

impl fmt::Display for Read {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a read of account {} at {} from {:?}", self.account, self.height, self.source)
    }
}
