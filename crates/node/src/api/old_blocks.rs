//! Old blocks that clients have asked about. Loading one costs as much as hundreds of answers, and
//! after a delay every client asks late, which is just when the validator has least time to spare.

use std::sync::Arc;

use quick_cache::{Weighter, sync::Cache};
use tallyrun_protocol::{Height, api::Problem};

use crate::execution::certification::ExecutedBlock;

/// How many results and endings the old blocks in memory may hold together, at some 200 bytes each.
const MAX_CACHED_RESULTS: u64 = 1 << 17;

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
