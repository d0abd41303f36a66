//! A proposal that names only the lanes which its block extends.
//!
//! The other tips are the parent's, and no proposal is admitted before its parent is known, so it waits no
//! longer than a whole one does. False changes give another block, which its leader has not signed.

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Block, BlockBody, Digest, Tip};

use crate::Proposal;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortProposal {
    /// Its block's cut is empty.
    pub rest: Proposal,
    pub changes: Vec<Change>,
}

/// How a lane's tip differs from the parent's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// How many lanes since the last change are as they were.
    pub unchanged: u16,
    pub more_batches: u64,
    pub batch: Digest,
    pub more_work: u64,
}

impl ShortProposal {
    /// Nothing if the two cuts have different lanes.
    pub fn of(proposal: &Proposal, parent: &Block) -> Option<Self> {
        let Proposal { block, signature, certificates } = proposal;
        let (mut changes, mut unchanged) = (Vec::new(), 0);
        for (tip, base) in block.cut.iter().zip(&parent.cut) {
            if tip == base {
                unchanged += 1;
                continue;
            }
            changes.push(Change {
                unchanged: std::mem::take(&mut unchanged),
                more_batches: tip.sequence.wrapping_sub(base.sequence),
                batch: tip.batch,
                more_work: tip.work.wrapping_sub(base.work),
            });
        }
        (block.cut.len() == parent.cut.len()).then(|| {
            let block = Block::new(BlockBody { cut: Vec::new(), ..BlockBody::clone(block) });
            let certificates = certificates.clone();
            Self { rest: Proposal { block, signature: *signature, certificates }, changes }
        })
    }
}

/// The block with its cut. Changes beyond the last lane are left out.
pub(crate) fn completed(block: &Block, changes: &[Change], parent: &Block) -> Block {
    let mut cut = parent.cut.clone();
    let mut lanes = cut.iter_mut();
    for change in changes {
        let Some(tip) = lanes.nth(change.unchanged.into()) else { break };
        *tip = Tip {
            sequence: tip.sequence.wrapping_add(change.more_batches),
            batch: change.batch,
            work: tip.work.wrapping_add(change.more_work),
        };
    }
    Block::new(BlockBody { cut, ..BlockBody::clone(block) })
}
