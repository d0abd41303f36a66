//! How a validator's threads end: all together, as soon as one fails or the operator asks.

use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, anyhow};
use tokio_util::sync::CancellationToken;

/// Threads of which none may outlive another.
#[derive(Default)]
pub(crate) struct Threads {
    pub stop: CancellationToken,
    handles: Vec<JoinHandle<Result<()>>>,
}

impl Threads {
    /// The name is also the label of the thread's CPU time.
    pub(crate) fn spawn(
        &mut self,
        name: &str,
        work: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let stop = self.stop.clone().drop_guard();
        let handle = thread::Builder::new().name(name.into()).spawn(move || {
            let _stop = stop;
            work()
        });
        self.handles.push(handle.context("cannot start a thread")?);
        Ok(())
    }

    pub(crate) fn spawn_infallible(
        &mut self,
        name: &str,
        work: impl FnOnce() + Send + 'static,
    ) -> Result<()> {
        self.spawn(name, || {
            work();
            Ok(())
        })
    }

    /// Stops every thread, waits for it, and returns the first failure.
    pub(crate) fn join(&mut self) -> Result<()> {
        self.stop.cancel();
        let join = |handle: JoinHandle<_>| {
            handle.join().unwrap_or_else(|_| Err(anyhow!("a thread panicked; please report it")))
        };
        let outcomes: Vec<_> = self.handles.drain(..).map(join).collect();
        outcomes.into_iter().collect()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        if let Err(error) = self.join() {
            tracing::error!("{error:#}");
        }
    }
}
