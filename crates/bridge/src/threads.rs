//! The threads on which operations run.

use std::{mem, process};

use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Runtime},
    task::AbortHandle,
};

use crate::error::{Error, Kind};

pub(crate) struct Threads(Mutex<State>);

enum State {
    /// They start late, so that a process can still fork.
    Unstarted {
        most: usize,
    },
    Running {
        runtime: Runtime,
        process: u32,
    },
    Stopped,
}

impl Threads {
    pub(crate) fn new(most: usize) -> Self {
        Self(State::Unstarted { most }.into())
    }

    pub(crate) fn spawn(
        &self,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> Result<AbortHandle, Error> {
        let mut state = self.0.lock();
        if let State::Unstarted { most } = *state {
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(cores.min(most)).thread_name("tallyrun").enable_all();
            let runtime = builder.build().map_err(|error| Kind::Internal.because(error))?;
            *state = State::Running { runtime, process: process::id() };
        }
        match &*state {
            State::Running { runtime, process } if *process == process::id() => {
                Ok(runtime.spawn(task).abort_handle())
            }
            State::Running { .. } => Err(Kind::Closed
                .because("the client was in use before this process was forked; make a new one")),
            _ => Err(Kind::Closed.because("the client is closed")),
        }
    }

    pub(crate) fn stop(&self) {
        match mem::replace(&mut *self.0.lock(), State::Stopped) {
            State::Running { runtime, process } if process == process::id() => {
                runtime.shutdown_background();
            }
            // After a fork, the threads and the sockets are the parent's.
            other => mem::forget(other),
        }
    }
}
