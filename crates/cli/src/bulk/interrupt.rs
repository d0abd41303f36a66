//! Ctrl-C. Once it is taken over it no longer ends the process, so one listener must last for the whole run.

use anyhow::Result;
use tallyrun_sender::Stop;
use tokio::signal::unix::{Signal, SignalKind, signal};

pub(super) struct Interrupt(Signal);

impl Interrupt {
    pub(super) fn listen() -> Result<Self> {
        Ok(Self(signal(SignalKind::interrupt())?))
    }

    /// Drops `work` where it next waits, or does not begin it if the signal has come already.
    pub(super) async fn or(&mut self, work: impl Future<Output = Result<()>>) -> Result<()> {
        tokio::select! {
            biased;
            _ = self.0.recv() => Err(Stop::NotKnown("interrupted".into()).into()),
            ended = work => ended,
        }
    }
}
