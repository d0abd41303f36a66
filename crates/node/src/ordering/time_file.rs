//! The time that a validator keeps to, carried over a restart of its process.
//!
//! It is written as an offset from the machine's clock since boot, which no source of time can move. So it
//! counts only until the next boot, and need not be synced. Without it a validator believes its system clock.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

const NAME: &str = "CLOCK";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// The file is written again when the offset has moved by more than this.
const SLACK_MS: u64 = 100;

pub(crate) struct TimeFile {
    path: PathBuf,
    boot: Option<String>,
    /// The core's clock counts from this long after the boot.
    started_ms: i64,
    written: Option<i64>,
}

impl TimeFile {
    pub(crate) fn new(data: &Path, started: Duration) -> Self {
        let boot = fs::read_to_string(BOOT_ID).ok().map(|id| id.trim().to_owned());
        Self { path: data.join(NAME), boot, started_ms: started.as_millis() as i64, written: None }
    }

    pub(crate) fn read(&self) -> Option<i64> {
        let text = fs::read_to_string(&self.path).ok()?;
        text.strip_prefix(self.boot.as_ref()?)?
            .trim()
            .parse::<i64>()
            .ok()?
            .checked_add(self.started_ms)
    }

    pub(crate) fn keep(&mut self, time: i64) {
        if self.written.is_none_or(|old| old.abs_diff(time) > SLACK_MS) {
            self.written = Some(time);
            if let Err(error) = self.write(time) {
                tracing::debug!("cannot write {}: {error}", self.path.display());
            }
        }
    }

    /// In place and at one length, so that a kill leaves it whole, and a full disk does not matter.
    fn write(&self, time: i64) -> io::Result<()> {
        let Some(boot) = &self.boot else { return Ok(()) };
        let offset = time.saturating_sub(self.started_ms);
        let file = fs::File::options().write(true).create(true).truncate(false).open(&self.path)?;
        file.write_all_at(format!("{boot} {offset:20}\n").as_bytes(), 0)
    }
}
