//! Ctrl-C. Once it is taken over it no longer ends the process, so one listener must last for the whole run.

use anyhow::Result;
use tokio::signal::unix::{Signal, SignalKind, signal};

use super::payer::Stop;

pub(super) struct Interrupt(Signal);

impl Interrupt {
    pub(super) fn listen() -> Result<Self> {
        Ok(Self(signal(SignalKind::interrupt())?))
    }

    /// Drops `work` where it next waits, or does not begin it if the signal has come already.
    pub(super) async fn or(
        &mut self,
        work: impl Future<Output = Result<Option<Stop>>>,
    ) -> Result<Option<Stop>> {
        tokio::select! {
            biased;
            _ = self.0.recv() => Ok(Some(Stop::not_known("interrupted"))),
            stopped = work => stopped,
        }
    }
}
