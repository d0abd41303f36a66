//! Short names for all the blocks and certificates that a few views can hold, and the real ones that
//! they stand for. Signatures are blank, and all verify: the rules see only certificates that do.

use std::fmt;

use tallyrun_consensus::{SignatureScheme, Tc, Verified, Verifier};
use tallyrun_protocol::{
    Aggregate, Block, BlockBody, Checkpoint, Committee, Digest, Epoch, Height, Qc, Schedule,
    StateCertificate, Timestamp, ValidatorId, View, bls, development,
};

/// The root is an epoch's opening block, of view 0. A set of views fits a byte.
pub const MAX_VIEWS: u8 = 7;

/// A block, named by the set of views in which it and its ancestors were proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Chain(u8);

impl Chain {
    pub(crate) const ROOT: Self = Self(1);

    pub(crate) fn all(views: u8) -> impl Iterator<Item = Self> + Clone {
        (0..1 << views).map(|index: u8| Self(index << 1 | 1))
    }

    /// Its position in [`Chain::all`].
    pub(crate) fn index(self) -> usize {
        usize::from(self.0 >> 1)
    }

    pub(crate) fn view(self) -> u8 {
        self.0.ilog2() as u8
    }

    pub(crate) fn child(self, view: u8) -> Self {
        Self(self.0 | 1 << view)
    }

    pub(crate) fn parent(self) -> Option<Self> {
        (self != Self::ROOT).then(|| Self(self.0 ^ 1 << self.view()))
    }

    pub(crate) fn descends_from(self, ancestor: Self) -> bool {
        self.0 & u8::MAX >> (7 - ancestor.view()) == ancestor.0
    }

    pub(crate) fn block(self) -> Block {
        Block::new(BlockBody {
            epoch: Epoch(0),
            height: Height(self.0.count_ones().into()),
            view: View(self.view().into()),
            author: ValidatorId(0),
            parent: self.parent().map_or(Digest::ZERO, |parent| parent.block().id()),
            time: Timestamp(self.view().into()),
            cut: Vec::new(),
            work: 0,
            schedule: Schedule::default(),
            certificate: None,
        })
    }
}

impl fmt::Display for Chain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.parent() {
            Some(parent) => write!(f, "{parent}-{}", self.view()),
            None => write!(f, "0"),
        }
    }
}

/// A TC, named by its view and the view of the highest QC in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct TimedOut {
    pub view: u8,
    pub high_qc: u8,
}

impl TimedOut {
    /// A TC for the last view would lead nowhere.
    pub(crate) fn all(views: u8) -> impl Iterator<Item = Self> + Clone {
        (1..views).flat_map(|view| (0..view).map(move |high_qc| Self { view, high_qc }))
    }

    /// Its position in [`TimedOut::all`].
    pub(crate) fn index(self) -> usize {
        usize::from(self.view * (self.view - 1) / 2 + self.high_qc)
    }

    pub(crate) fn tc(self) -> Verified<Tc> {
        let groups = vec![(View(self.high_qc.into()), blank())];
        let tc = Tc { view: View(self.view.into()), groups };
        VERIFIER.with(|verifier| verifier.tc(&tc)).expect("it is well formed")
    }
}

pub(crate) fn qc(block: &Block) -> Verified<Qc> {
    let qc = Qc { view: block.view, block: block.id(), quorum: blank() };
    VERIFIER.with(|verifier| verifier.qc(&qc)).expect("it is well formed")
}

pub(crate) fn checkpoint(block: &Block) -> Checkpoint {
    Checkpoint {
        height: block.height,
        block: block.id(),
        time: block.time,
        work: block.work,
        results_root: Digest::ZERO,
        state_root: Digest::ZERO,
        previous: Digest::ZERO,
        ..Checkpoint::default()
    }
}

pub(crate) fn state_certificate(block: &Block) -> Verified<StateCertificate> {
    let state = StateCertificate { checkpoint: checkpoint(block), quorum: blank() };
    VERIFIER.with(|verifier| verifier.state(&state)).expect("it is well formed")
}

fn blank() -> Aggregate {
    Aggregate { signers: [ValidatorId(0)].into_iter().collect(), signature: BLANK }
}

const BLANK: bls::Signature = bls::Signature([0; 96]);

thread_local! {
    /// The network counts the signers, so one validator is enough here.
    static VERIFIER: Verifier = {
        let genesis = development::genesis(1, 0, Timestamp(0));
        let committee = Committee::new(&genesis).expect("development keys are valid");
        Verifier::new(committee.into(), Box::new(Blank))
    };
}

struct Blank;

impl SignatureScheme for Blank {
    fn sign(&self, _: &Digest) -> bls::Signature {
        BLANK
    }

    fn sum(&self, _: &[bls::Signature]) -> Option<bls::Signature> {
        Some(BLANK)
    }

    fn verifies(&self, _: &Digest, _: &Aggregate) -> bool {
        true
    }
}
