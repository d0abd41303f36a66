//! Old blocks that clients have asked about. Loading one costs as much as hundreds of answers, and
//! after a delay every client asks late, which is just when the validator has least time to spare.

use std::sync::Arc;

use quick_cache::{Weighter, sync::Cache};
use tallyrun_protocol::{CertifiedBlock, Height, Parameters};

use crate::certification::ExecutedBlock;

/// No block has more results and endings. An envelope's network, signer and signature take 128 bytes.
const LARGEST_BLOCK: u64 =
    Parameters::MAX_BLOCK_WORK / 128 + CertifiedBlock::MAX_NOTICE_ITEMS as u64;
/// How many results and endings the old blocks in memory may hold together, at some 200 bytes each.
/// The cache refuses an item that would take more than 97% of it.
const MAX_CACHED_RESULTS: u64 = LARGEST_BLOCK + LARGEST_BLOCK / 16;

pub(crate) type OldBlocks = Cache<Height, Arc<ExecutedBlock>, ByResults>;

#[derive(Clone)]
pub(crate) struct ByResults;

impl Weighter<Height, Arc<ExecutedBlock>> for ByResults {
    fn weight(&self, _: &Height, block: &Arc<ExecutedBlock>) -> u64 {
        let endings: usize = block.notices.iter().map(|notice| notice.items()).sum();
        (block.results.len() + endings) as u64 + 8
    }
}

pub(crate) fn cache() -> OldBlocks {
    // So few items make one shard, which has room for the largest block.
    Cache::with_weighter(32, MAX_CACHED_RESULTS, ByResults)
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{Checkpoint, Digest, EnvelopeResult};

    use super::*;

    #[test]
    fn a_block_that_weighs_as_much_as_the_largest_is_kept() {
        let result = EnvelopeResult {
            envelope: Digest::ZERO,
            first_index: 0,
            outcomes: Vec::new(),
            created: Vec::new(),
            swept: Vec::new(),
        };
        let mut block = ExecutedBlock::stored(Checkpoint::default(), Default::default());
        block.results = vec![result; LARGEST_BLOCK as usize];
        let blocks = cache();
        blocks.get_or_insert_with(&Height(1), || anyhow::Ok(block.into())).unwrap();
        assert!(blocks.get(&Height(1)).is_some());
    }
}
