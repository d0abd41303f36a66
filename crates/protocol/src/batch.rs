//! A batch: one link of a validator's lane.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Committee, Digest, Epoch, Hashed, Identify, SecretKey, Signature, Statement, ValidatorId,
    json::Count,
};

/// A position in a lane. An empty lane is at [`Tip::START`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tip {
    #[serde(with = "Count")]
    pub sequence: u64,
    pub batch: Digest,
    /// The [work](BatchBody::work) of all the lane's batches up to here.
    #[serde(with = "Count")]
    pub work: u64,
}

impl Tip {
    pub const START: Self = Self { sequence: 0, batch: Digest::ZERO, work: 0 };
}

pub type Batch = Hashed<BatchBody>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchBody {
    /// A batch that its epoch did not order is void, and its author seals the envelopes again.
    pub epoch: Epoch,
    pub lane: ValidatorId,
    pub parent: Tip,
    /// Whatever the author put here. What is not an envelope is dropped after ordering, and so is the
    /// whole batch if any envelope in it is forged.
    pub envelopes: Vec<Bytes>,
    /// Shows who the author is when the batch comes second-hand.
    pub signature: Signature,
}

impl Identify for BatchBody {
    fn identify(&self) -> Digest {
        Digest::of("batch", self)
    }
}

impl BatchBody {
    pub fn seal(
        committee: &Committee,
        key: &SecretKey,
        lane: ValidatorId,
        parent: Tip,
        envelopes: Vec<Bytes>,
    ) -> Batch {
        let mut body = Self {
            epoch: committee.epoch(),
            lane,
            parent,
            envelopes,
            signature: Signature([0; 64]),
        };
        body.signature = key.sign(&body.signed(committee));
        Batch::new(body)
    }

    pub fn is_authentic(&self, committee: &Committee) -> bool {
        let key = committee.identity_key(self.lane);
        self.epoch == committee.epoch()
            && key.is_some_and(|key| key.verifies(&self.signed(committee), &self.signature))
    }

    /// Work is counted in bytes: an author cannot understate them, and they track the cost of
    /// signatures and transactions alike.
    pub fn work(&self) -> u64 {
        Self::BASE_WORK + self.envelopes.iter().map(Self::envelope_work).sum::<u64>()
    }

    /// What an envelope adds to a batch, which is something even if it is empty.
    pub fn envelope_work(envelope: &Bytes) -> u64 {
        envelope.len() as u64 + Self::ENVELOPE_WORK
    }

    fn signed(&self, committee: &Committee) -> Digest {
        let content = Digest::of("batch-content", &(self.lane, self.parent, &self.envelopes));
        committee.digest(Statement::Batch(content))
    }
}

impl Batch {
    pub fn tip(&self) -> Tip {
        let (sequence, work) = (self.parent.sequence, self.parent.work.saturating_add(self.work()));
        Tip { sequence: sequence.saturating_add(1), batch: self.id(), work }
    }
}
