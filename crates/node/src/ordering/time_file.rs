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

use tallyrun_consensus::KeptTime;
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
    written: Option<KeptTime>,
}

impl TimeFile {
    pub(crate) fn new(data: &Path, started: Duration) -> Self {
        let boot = fs::read_to_string(BOOT_ID).ok().map(|id| id.trim().to_owned());
        Self { path: data.join(NAME), boot, started_ms: started.as_millis() as i64, written: None }
    }

    pub(crate) fn read(&self) -> Option<KeptTime> {
        let text = fs::read_to_string(&self.path).ok()?;
        let mut words = text.split_whitespace();
        let offset: i64 = words.next()?.parse().ok()?;
        let followed_ms = words.nth(1).and_then(|word| word.parse().ok());
        let time = KeptTime { offset_ms: offset.checked_add(self.started_ms)?, followed_ms };
        (text == self.line(offset, followed_ms)?).then_some(time)
    }

    /// The digest fails if the file is damaged, or of another boot. Without a third word it is as release 0.4.0 has it.
    fn line(&self, offset: i64, followed_ms: Option<u64>) -> Option<String> {
        let boot = self.boot.as_ref()?;
        Some(match followed_ms {
            None => format!("{offset:20} {}\n", Digest::of("clock", &(boot, offset))),
            Some(ms) => {
                format!("{offset:20} {} {ms:20}\n", Digest::of("clock", &(boot, offset, ms)))
            }
        })
    }

    pub(crate) fn keep(&mut self, time: KeptTime) {
        if self.written.is_none_or(|old| {
            old.offset_ms.abs_diff(time.offset_ms) > SLACK_MS || old.followed_ms != time.followed_ms
        }) {
            self.written = Some(time);
            if let Err(error) = self.write(time) {
                tracing::debug!("cannot write {}: {error}", self.path.display());
            }
        }
    }

    /// In place, so that a full disk does not matter. A kill leaves it whole, unless it is just losing its third word.
    fn write(&self, time: KeptTime) -> io::Result<()> {
        let offset = time.offset_ms.saturating_sub(self.started_ms);
        let Some(line) = self.line(offset, time.followed_ms) else { return Ok(()) };
        let file = fs::File::options().write(true).create(true).truncate(false).open(&self.path)?;
        file.write_all_at(line.as_bytes(), 0).and_then(|()| file.set_len(line.len() as u64))
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    fn kept(offset_ms: i64) -> KeptTime {
        KeptTime { offset_ms, followed_ms: Some(200_000) }
    }

    #[test]
    fn a_change_of_the_governors_offset_alone_is_written() {
        let data = tempfile::tempdir().unwrap();
        let mut file = TimeFile::new(data.path(), Duration::ZERO);
        file.keep(KeptTime { followed_ms: None, ..kept(7) });
        file.keep(kept(7));
        assert_eq!(file.read(), Some(kept(7)));
    }

    #[test]
    fn the_usual_file_is_that_of_earlier_releases() {
        let data = tempfile::tempdir().unwrap();
        let mut file = TimeFile::new(data.path(), Duration::ZERO);
        let usual = KeptTime { followed_ms: None, ..kept(7) };
        file.keep(kept(7));
        file.keep(usual);
        let digest = Digest::of("clock", &(file.boot.as_ref().unwrap(), 7_i64));
        assert_eq!(fs::read_to_string(&file.path).unwrap(), format!("{:20} {digest}\n", 7));
        assert_eq!(file.read(), Some(usual));
    }

    #[test]
    fn a_damaged_file_of_the_time_is_not_believed() {
        let data = tempfile::tempdir().unwrap();
        let started_at = |ms| TimeFile::new(data.path(), Duration::from_millis(ms));
        started_at(1_000).keep(kept(1_798_882_359_487));
        let (path, time) = (data.path().join(NAME), Some(kept(1_798_882_361_487)));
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
        started_at(1_000).keep(kept(1_798_882_359_487));
        assert_eq!(started_at(3_000).read(), time);
    }

    /// The clock that it counts from has begun again at 0.
    #[test]
    fn a_sound_file_of_another_boot_is_not_believed() {
        let data = tempfile::tempdir().unwrap();
        let this_boot = || TimeFile::new(data.path(), Duration::ZERO);
        let in_boot = |id: Option<&str>| TimeFile { boot: id.map(String::from), ..this_boot() };
        in_boot(Some("an earlier one")).keep(kept(1_798_882_359_487));
        assert_eq!(in_boot(Some("an earlier one")).read(), Some(kept(1_798_882_359_487)));
        assert_eq!(this_boot().read(), None);
        // Nor can a system that does not name its boots tell them apart.
        in_boot(None).keep(kept(1_798_882_359_487));
        assert_eq!(in_boot(None).read(), None);
    }
}
