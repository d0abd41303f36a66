//! Old blocks that clients have asked about. Loading one costs as much as hundreds of answers, and
//! after a delay every client asks late, which is just when the validator has least time to spare.

use std::sync::Arc;

use quick_cache::{Weighter, sync::Cache};
use tallyrun_protocol::{CertifiedBlock, Height, Parameters, api::Problem};

use crate::execution::certification::ExecutedBlock;

/// No block has more results and endings. An envelope's network, signer and signature take 128 bytes.
const LARGEST_BLOCK: u64 = Parameters::MAX_BLOCK_WORK / 128 + CertifiedBlock::MAX_ENDINGS as u64;
/// How many results and endings the old blocks in memory may hold together, at some 200 bytes each.
/// The cache refuses an item that would take more than 97% of it.
const MAX_CACHED_RESULTS: u64 = LARGEST_BLOCK + LARGEST_BLOCK / 16;

pub(crate) struct OldBlocks(Cache<Height, Arc<ExecutedBlock>, ByResults>);

#[derive(Clone)]
struct ByResults;

impl Weighter<Height, Arc<ExecutedBlock>> for ByResults {
    fn weight(&self, _: &Height, block: &Arc<ExecutedBlock>) -> u64 {
        let endings: usize = block.notices.iter().map(|notice| notice.endings.len()).sum();
        (block.results.len() + endings) as u64 + 8
    }
}

impl Default for OldBlocks {
    fn default() -> Self {
        // So few items make one shard, which has room for the largest block.
        Self(Cache::with_weighter(32, MAX_CACHED_RESULTS, ByResults))
    }
}

impl OldBlocks {
    pub(crate) fn get(&self, height: Height) -> Option<Arc<ExecutedBlock>> {
        self.0.get(&height)
    }

    /// Of all who ask for one height at once, one loads it. This blocks a history thread and not a
    /// task, or everybody would wait for a loader whose address is made to wait.
    pub(crate) fn get_or_load(
        &self,
        height: Height,
        load: impl FnOnce() -> Result<Arc<ExecutedBlock>, Problem>,
    ) -> Result<Arc<ExecutedBlock>, Problem> {
        self.0.get_or_insert_with(&height, load)
    }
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
        let mut block = ExecutedBlock::loaded(Checkpoint::default());
        block.results = vec![result; LARGEST_BLOCK as usize];
        let blocks = OldBlocks::default();
        blocks.get_or_load(Height(1), || Ok(block.into())).unwrap();
        assert!(blocks.get(Height(1)).is_some());
    }
}
