//! Getting the seal for a snapshot or a delta of this validator's own.

use std::{io, time::Duration};

use anyhow::{Context, Result};
use futures::FutureExt;
use tallyrun_state::Seal;
use tallyrun_store::{Disk, Reader, Results};

use crate::certification::ExecutedBlock;

const CERTIFICATE_POLL: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub(crate) struct Sealer {
    pub history: Reader,
    pub disk: Disk,
    pub results: Results,
}

impl Sealer {
    /// Waits for the block's certificate, unless `rest` fails, and makes the history up to it durable. Whoever
    /// starts from the seal skips that history, and must be able to get it from those who did not.
    pub(super) fn seal(
        &self,
        executed: &ExecutedBlock,
        mut rest: impl FnMut(Duration) -> io::Result<()>,
    ) -> Result<Seal> {
        let height = executed.checkpoint.height;
        let proof = loop {
            let stored = *self.history.committed_heights().end() >= height;
            match executed.proof().now_or_never() {
                Some(proof) if stored => {
                    break proof.context("a snapshot from peers has overtaken it")?;
                }
                _ => rest(CERTIFICATE_POLL)?,
            }
        };
        let (block, _) = self.history.block(height)?.context("its block is not stored")?;
        self.disk.sync()?;
        self.results.sync()?;
        Ok(Seal { proof, block })
    }
}
