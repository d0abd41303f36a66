//! The threads on which operations run.

use std::{
    mem::{self, ManuallyDrop},
    process,
};

use tallyrun_client::locks::Mutex;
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
        /// In a forked process, dropping it would wait for threads that are not there.
        runtime: ManuallyDrop<Runtime>,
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
            *state = State::Running { runtime: ManuallyDrop::new(runtime), process: process::id() };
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

    /// Whether they were started by a process from which this one was forked.
    pub(crate) fn are_inherited(&self) -> bool {
        matches!(*self.0.lock(), State::Running { process, .. } if process != process::id())
    }

    pub(crate) fn stop(&self) {
        if let State::Running { runtime, .. } = mem::replace(&mut *self.0.lock(), State::Stopped) {
            ManuallyDrop::into_inner(runtime).shutdown_background();
        }
    }
}
