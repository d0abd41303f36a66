//! The time that a validator keeps to, carried over a restart of its process.
//!
//! It is written as an offset from the machine's clock since boot, which no source of time can move. So it
//! counts only until the next boot, and need not be synced. Without it a validator begins with its system clock.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use tallyrun_protocol::Digest;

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
        let offset: i64 = text.split_whitespace().next()?.parse().ok()?;
        offset.checked_add(self.started_ms).filter(|_| Some(text) == self.line(offset))
    }

    /// The digest fails if the file is damaged, or of another boot.
    fn line(&self, offset: i64) -> Option<String> {
        let digest = Digest::of("clock", &(self.boot.as_ref()?, offset));
        Some(format!("{offset:20} {digest}\n"))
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
        let Some(line) = self.line(time.saturating_sub(self.started_ms)) else { return Ok(()) };
        let file = fs::File::options().write(true).create(true).truncate(false).open(&self.path)?;
        file.write_all_at(line.as_bytes(), 0).and_then(|()| file.set_len(line.len() as u64))
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_file_of_the_time_is_not_believed() {
        let data = tempfile::tempdir().unwrap();
        let started_at = |ms| TimeFile::new(data.path(), Duration::from_millis(ms));
        started_at(1_000).keep(1_798_882_359_487);
        let (path, time) = (data.path().join(NAME), Some(1_798_882_361_487));
        assert_eq!(started_at(3_000).read(), time);
        let sound = fs::read(&path).unwrap();
        for at in 0..sound.len() {
            let mut flipped = sound.clone();
            flipped[at] ^= 1;
            for damaged in [&sound[..at], &flipped, &[&sound[..], b"1"].concat()] {
                fs::write(&path, damaged).unwrap();
                assert_eq!(started_at(3_000).read(), None, "{}", damaged.escape_ascii());
            }
        }
        started_at(1_000).keep(1_798_882_359_487);
        assert_eq!(started_at(3_000).read(), time);
    }

    /// The clock that it counts from has begun again at 0.
    #[test]
    fn a_sound_file_of_another_boot_is_not_believed() {
        let data = tempfile::tempdir().unwrap();
        let this_boot = || TimeFile::new(data.path(), Duration::ZERO);
        let in_boot = |id: Option<&str>| TimeFile { boot: id.map(String::from), ..this_boot() };
        in_boot(Some("an earlier one")).keep(1_798_882_359_487);
        assert_eq!(in_boot(Some("an earlier one")).read(), Some(1_798_882_359_487));
        assert_eq!(this_boot().read(), None);
        // Nor can a system that does not name its boots tell them apart.
        in_boot(None).keep(1_798_882_359_487);
        assert_eq!(in_boot(None).read(), None);
    }
}
