//! How many stretches may be begun from footholds.
//!
//! Each keeps files open and leaves a gap to be asked about, and a liar that alone holds some history could
//! offer it a height at a time.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use rustix::process::{Resource, getrlimit};
use tallyrun_protocol::ValidatorId;

const MAX_STRETCHES: u64 = 1_024;
/// A stretch keeps four open, so stretches from footholds take at most a quarter of the limit.
const FILES_PER_STRETCH: u64 = 16;
/// So many for each peer. It is renewed, since an honest one may have more holes than that.
const SHARE: usize = 16;
const RENEWED_AFTER: Duration = Duration::from_secs(3_600);

/// When each peer's footholds have lately begun stretches.
#[derive(Default)]
pub(super) struct Shares(BTreeMap<ValidatorId, Vec<Instant>>);

impl Shares {
    pub(super) fn has_some_left(&mut self, peer: ValidatorId) -> bool {
        let begun = self.0.entry(peer).or_default();
        begun.retain(|at| at.elapsed() < RENEWED_AFTER);
        begun.len() < SHARE
    }

    pub(super) fn charge(&mut self, peer: ValidatorId) {
        self.0.entry(peer).or_default().push(Instant::now());
    }
}

/// With so many stretches, no foothold is taken from anybody.
pub(super) fn max_stretches() -> usize {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    MAX_STRETCHES.min(files / FILES_PER_STRETCH) as usize
}
