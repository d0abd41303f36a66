//! Rule 6. An old disk looks like a good one, so every start is treated as if it had one.

use std::collections::BTreeSet;

use tallyrun_protocol::{Block, Height, ValidatorId, View};

use crate::{
    Message,
    safety::{block_tree::BlockTree, rules::Rules},
};

pub enum Startup {
    /// Waits for a quorum, less ourselves, to say how far they have got. Signs nothing meanwhile.
    Probing(Probe),
    /// Times out in each view up to `forgotten`, and fetches the chain.
    Joining { forgotten: View },
    /// Knows of every commit that could be proven at the start: the last is at `height`.
    ///
    /// A crash can take the proof of a commit, but not the QC of the committed block. So nothing
    /// committed before the start is above `answer_from`, the height of the highest QC.
    /// If that QC's block is closing, the next epoch may have begun unknown to all who answered. Then
    /// there is no such height, until that epoch's validators have been asked.
    ///
    /// It has `recovered` once it is past the forgotten views and has again held all the data that
    /// it could have voted for.
    Joined { forgotten: View, height: Height, answer_from: Option<Height>, recovered: bool },
}

pub struct Probe {
    /// Keeps out answers from before this start.
    pub nonce: u64,
    pub answered: BTreeSet<ValidatorId>,
    pub next_ms: u64,
    /// With nothing on disk we know nothing, and must not be counted by others who are starting.
    pub disk_lost: bool,
}

impl Probe {
    /// Whether those who have answered make a quorum, together with us if we are a validator.
    pub fn is_answered(&self, is_validator: bool, quorum: usize) -> bool {
        self.answered.len() + usize::from(is_validator) >= quorum
    }

    /// Rule 12: how many more must answer before a node in doubt speaks for anybody.
    pub fn lacks_witnesses(&self, max_faulty: usize) -> usize {
        let witnesses = max_faulty + 1;
        witnesses.saturating_sub(self.answered.len())
    }
}

impl Startup {
    pub fn new(nonce: u64, disk_lost: bool) -> Self {
        Self::Probing(Probe { nonce, answered: BTreeSet::new(), next_ms: 0, disk_lost })
    }

    /// Rule 10: for an epoch that has begun since our start.
    pub(crate) fn afresh(answer_from: Height) -> Self {
        Self::Joined {
            forgotten: View(0),
            height: Height(0),
            answer_from: Some(answer_from),
            recovered: true,
        }
    }

    pub fn may_answer_probes(&self) -> bool {
        !matches!(self, Self::Probing(Probe { disk_lost: true, .. }))
    }

    /// The answer to a probe. An empty disk gives none.
    pub(crate) fn answer(&self, nonce: u64, rules: &Rules) -> Option<Message> {
        let certificates = rules.certificates().clone();
        self.may_answer_probes().then_some(Message::ProbeReply { nonce, certificates })
    }

    /// Ends the recovery, if we are past the forgotten views and hold all that we could have voted for in them.
    pub(crate) fn try_to_recover(&mut self, chain: &BlockTree, rules: &Rules) {
        if let Self::Joined { forgotten, height, recovered: recovered @ false, .. } = self {
            let is_whole = |block: &Block| chain.is_whole_up_to(block.id(), *forgotten);
            *recovered = rules.view() > *forgotten
                && chain.root().height >= *height
                && chain.high_block(rules).is_some_and(is_whole);
        }
    }

    pub(crate) fn has_recovered(&self) -> bool {
        matches!(self, Self::Joined { recovered: true, .. })
    }

    /// The last view in which we may have voted and forgotten it, once that is known.
    pub(crate) fn forgotten(&self) -> Option<View> {
        match *self {
            Self::Probing(_) => None,
            Self::Joining { forgotten } | Self::Joined { forgotten, .. } => Some(forgotten),
        }
    }

    pub(crate) fn answer_from(&self) -> Option<Height> {
        match *self {
            Self::Joined { answer_from, .. } => answer_from,
            _ => None,
        }
    }

    pub(crate) fn height(&self) -> Option<Height> {
        match *self {
            Self::Joined { height, .. } => Some(height),
            _ => None,
        }
    }
}
