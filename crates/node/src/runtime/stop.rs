//! How a validator's threads end: all together, as soon as one fails or the operator asks.

use std::{
    sync::Arc,
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result, anyhow};
use tokio::sync::SetOnce;

#[derive(Clone, Default)]
pub(crate) struct Stop(Arc<SetOnce<()>>);

impl Stop {
    pub(crate) fn request(&self) {
        // Only the first request changes anything.
        let _ = self.0.set(());
    }

    pub(crate) async fn requested(&self) {
        self.0.wait().await;
    }
}

/// Threads of which none may outlive another.
#[derive(Default)]
pub(crate) struct Threads {
    pub stop: Stop,
    handles: Vec<JoinHandle<Result<()>>>,
}

impl Threads {
    /// The name is also the label of the thread's CPU time.
    pub(crate) fn spawn(
        &mut self,
        name: &str,
        work: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let stop = StopOnDrop(self.stop.clone());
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

    /// Waits for every thread, and returns the first failure.
    pub(crate) fn join(&mut self) -> Result<()> {
        let join = |handle: JoinHandle<_>| {
            handle.join().unwrap_or_else(|_| Err(anyhow!("a thread panicked; please report it")))
        };
        let outcomes: Vec<_> = self.handles.drain(..).map(join).collect();
        outcomes.into_iter().collect()
    }
}

struct StopOnDrop(Stop);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.request();
    }
}
