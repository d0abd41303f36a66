//! A block: a cut across the lanes, with all that is needed to carry on from it.

use serde::{Deserialize, Serialize};

use crate::{
    Aggregate, Batch, Digest, Epoch, Hashed, Height, Identify, Schedule, StateCertificate,
    Statement, Timestamp, Tip, ValidatorId, View, json::Count,
};

pub type Block = Hashed<BlockBody>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockBody {
    pub epoch: Epoch,
    pub height: Height,
    pub view: View,
    pub author: ValidatorId,
    pub parent: Digest,
    pub time: Timestamp,
    /// How far each lane is ordered. There is one for every seat, though only validators add to theirs.
    pub cut: Vec<Tip>,
    /// The work of all batches ordered so far, this block's included.
    #[serde(with = "Count")]
    pub work: u64,
    pub schedule: Schedule,
    /// The highest state certificate that the author knew.
    pub certificate: Option<StateCertificate>,
}

impl Identify for BlockBody {
    /// Covers what the certificate certifies but not who signed it, so that a validator can put
    /// one that it has already verified in its place.
    fn identify(&self) -> Digest {
        let Self { epoch, height, view, author, parent, time, cut, work, schedule, certificate } =
            self;
        let certified = certificate.as_ref().map(|certificate| &certificate.checkpoint);
        Digest::of(
            "block",
            &(epoch, height, view, author, parent, time, cut, work, schedule, certified),
        )
    }
}

/// A quorum certificate: a quorum voted for `block` in `view`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Qc {
    pub view: View,
    pub block: Digest,
    pub quorum: Aggregate,
}

impl Qc {
    pub fn statement(&self) -> Statement {
        Statement::Vote { view: self.view, block: self.block }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommittedBlock {
    pub block: Block,
    /// Absent if this validator knows only from its descendants that the block has a QC.
    pub qc: Option<Qc>,
    /// The batches between the parent's cut and this one, in the order of
    /// [`BlockBody::lane_order`] and within a lane by sequence.
    pub batches: Vec<Batch>,
}

impl BlockBody {
    /// The height that its state certificate covers.
    pub fn certified_height(&self) -> Height {
        self.certificate.as_ref().map_or(Height(0), |certificate| certificate.checkpoint.height)
    }

    /// Whether it carries a certificate which says that its epoch is ending. The first such block of a
    /// chain is the epoch's *closing block*. Those after it only serve to commit it.
    pub fn is_closing(&self) -> bool {
        let certified = self.certificate.as_ref().map(|certificate| &certificate.checkpoint);
        certified.is_some_and(|checkpoint| checkpoint.ending && checkpoint.epoch == self.epoch)
    }

    /// How far a lane is ordered, also one whose seat was created later.
    pub fn tip(&self, lane: ValidatorId) -> Tip {
        self.cut.get(lane.index()).copied().unwrap_or(Tip::START)
    }

    /// The order in which lanes execute. It rotates, so that no member is always first.
    pub fn lane_order(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        let lanes = self.cut.len() as u16;
        let first = (self.height.0 % u64::from(lanes.max(1))) as u16;
        (first..lanes).chain(0..first).map(ValidatorId)
    }
}
