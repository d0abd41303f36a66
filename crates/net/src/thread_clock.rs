//! How long this thread has run, and how long it has waited for a core.

use std::{
    cell::Cell,
    fs::File,
    os::unix::fs::FileExt,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

/// For so short a time a thread has most likely kept its core, and if not, the error is no larger.
const SHORT_STEP: Duration = Duration::from_micros(100);
/// The wait for a core is that of this long.
const WINDOW: Duration = Duration::from_millis(250);
/// A thread that gets still less has met a stall, which says nothing of the next moment.
const MOST_SLOWNESS: f64 = 8.0;

/// Unlike the time of day, it stands still while the system runs somebody else. The system's clock for
/// that costs a call into the kernel, so short steps are timed by the steady clock, which reads `now`.
pub fn thread_time(now: Instant) -> Duration {
    thread_local!(static LAST: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) });
    let time = match LAST.get() {
        Some((then, time)) if now - then < SHORT_STEP => time + (now - then),
        last => {
            let exact = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
            exact.unwrap_or_default().max(last.map_or(Duration::ZERO, |(_, time)| time))
        }
    };
    LAST.set(Some((now, time)));
    time
}

/// Linux's count of the time for which a thread was ready to run, and had no core.
pub(crate) struct CoreWait {
    file: Option<File>,
    /// When the count was last read, and what it was.
    last: (Instant, Option<Duration>),
}

impl CoreWait {
    /// Of the calling thread.
    pub(crate) fn new(now: Instant) -> Self {
        Self { file: File::open("/proc/thread-self/schedstat").ok(), last: (now, None) }
    }

    /// How many times longer than on a core of its own the thread takes, once for each window.
    pub(crate) fn slowness(&mut self, now: Instant) -> Option<f64> {
        let (then, before) = self.last;
        if now < then + WINDOW {
            return None;
        }
        self.last = (now, self.read());
        let waiting = self.last.1?.saturating_sub(before?).div_duration_f64(now - then);
        Some(1.0 / (1.0 - waiting).max(1.0 / MOST_SLOWNESS))
    }

    fn read(&self) -> Option<Duration> {
        let mut line = [0; 64];
        let length = self.file.as_ref()?.read_at(&mut line, 0).ok()?;
        let nanoseconds = str::from_utf8(&line[..length]).ok()?.split(' ').nth(1)?;
        nanoseconds.parse().ok().map(Duration::from_nanos)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sleep_is_no_time_of_the_thread() {
        let (began, before) = (Instant::now(), thread_time(Instant::now()));
        std::thread::sleep(Duration::from_millis(50));
        let ran = thread_time(Instant::now()) - before;
        assert!(ran + Duration::from_millis(25) < began.elapsed());
    }
}
