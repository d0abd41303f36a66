//! The state that execution begins with: this validator's own, a peer's, or the genesis.

use std::fs;

use anyhow::Result;
use tallyrun_protocol::{Height, Opening};
use tallyrun_state::{Seal, State};

use super::driver::Handles;

/// A genesis with more takes long enough to build that it is worth asking the peers first.
const LARGE_ACCOUNTS: u64 = 2_000_000;
const LARGE_FILE_BYTES: u64 = 64 << 20;

/// With its seal, unless it is the genesis. Nothing if the validator is stopping.
pub(super) fn load(shared: &Handles, is_disk_empty: bool) -> Result<Option<(State, Option<Seal>)>> {
    let Handles { config, genesis, snapshot_store, execution_queue, history, .. } = shared;
    snapshot_store.open()?;
    let mut saved = snapshot_store.load(genesis)?;
    let lacks_first_block = is_disk_empty || *history.committed_heights().start() > Height(1);
    if saved.is_none() && lacks_first_block && is_genesis_large(shared) {
        if !execution_queue.wait_for_offers() {
            return Ok(None);
        }
        saved = snapshot_store.load(genesis)?;
    }
    Ok(Some(match saved {
        Some(saved) => saved,
        None => (State::genesis(genesis, config.balances.as_deref())?, None),
    }))
}

fn is_genesis_large(Handles { config, genesis, .. }: &Handles) -> bool {
    match genesis.opening {
        Opening::Development { accounts } => accounts > LARGE_ACCOUNTS,
        Opening::File { .. } => (config.balances.iter().flat_map(fs::metadata))
            .any(|file| file.len() > LARGE_FILE_BYTES),
    }
}
