//! Which threads give way when the cores are all busy.
//!
//! A trade waits for the ordering thread five times or more, each time briefly, and a late vote
//! holds up every validator. So that thread must never queue behind a long computation.

/// How much nicer a thread is than the ordering thread, the disk's and the API's.
#[derive(Clone, Copy)]
pub enum Priority {
    /// Clients or peers are waiting for it, but it runs for milliseconds at a time.
    Lower = 3,
    /// Work done ahead of time.
    Lowest = 10,
}

impl Priority {
    /// Applies to the calling thread and to those that it starts. Only Linux keeps a priority for
    /// each thread; elsewhere this would lower the whole process.
    pub fn adopt(self) {
        if cfg!(target_os = "linux")
            && let Err(error) = rustix::process::nice(self as i32)
        {
            tracing::debug!(%error, "cannot lower a thread's priority");
        }
    }
}
