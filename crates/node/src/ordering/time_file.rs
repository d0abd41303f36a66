//! The time that a validator keeps to, carried over a restart of its process.
//!
//! It is written as an offset from the machine's clock since boot, which no source of time can move. So it
//! counts only until the next boot, and need not be synced. Without it a validator begins with its system clock.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    str::FromStr,
    time::Duration,
};

use tallyrun_consensus::KeptTime;
use tallyrun_protocol::Digest;

/// Release 0.4.0 reads it too, and ignores one that differs by a byte from what it would write.
const NAME: &str = "CLOCK";
/// There only while a change of the governors' offset waits. It holds the offset that the kept time includes.
const FOLLOWED: &str = "CLOCK-FOLLOWED";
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
        let offset = read_number(&self.path, |offset| self.line(offset))?;
        let followed_ms =
            read_number(&self.path.with_file_name(FOLLOWED), |ms| self.followed_line(offset, ms));
        Some(KeptTime { offset_ms: offset.checked_add(self.started_ms)?, followed_ms })
    }

    /// The digest fails if the file is damaged, or of another boot.
    fn line(&self, offset: i64) -> Option<String> {
        let digest = Digest::of("clock", &(self.boot.as_ref()?, offset));
        Some(format!("{offset:20} {digest}\n"))
    }

    /// This digest also fails once the first file has another offset.
    fn followed_line(&self, offset: i64, ms: u64) -> Option<String> {
        let digest = Digest::of("clock", &(self.boot.as_ref()?, offset, ms));
        Some(format!("{ms:20} {digest}\n"))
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

    /// The time comes first, so that no failure of the second file can lose it.
    fn write(&self, time: KeptTime) -> io::Result<()> {
        let offset = time.offset_ms.saturating_sub(self.started_ms);
        let Some(line) = self.line(offset) else { return Ok(()) };
        overwrite(&self.path, &line)?;
        let path = self.path.with_file_name(FOLLOWED);
        match time.followed_ms.and_then(|ms| self.followed_line(offset, ms)) {
            Some(line) => overwrite(&path, &line),
            None if path.exists() => fs::remove_file(path),
            None => Ok(()),
        }
    }
}

/// The file's first word, if the whole file is the `line` for it.
pub(super) fn read_number<T: FromStr + Copy>(
    path: &Path,
    line: impl Fn(T) -> Option<String>,
) -> Option<T> {
    let text = fs::read_to_string(path).ok()?;
    let number = text.split_whitespace().next()?.parse().ok()?;
    (text == line(number)?).then_some(number)
}

/// In place and at one length, so that a kill leaves it whole, and a full disk does not matter.
pub(super) fn overwrite(path: &Path, line: &str) -> io::Result<()> {
    let file = fs::File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(line.as_bytes(), 0).and_then(|()| file.set_len(line.len() as u64))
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
    fn the_file_is_that_of_earlier_releases_whether_or_not_an_offset_waits() {
        let data = tempfile::tempdir().unwrap();
        let mut file = TimeFile::new(data.path(), Duration::ZERO);
        let digest = Digest::of("clock", &(file.boot.as_ref().unwrap(), 7_i64));
        for time in [kept(7), KeptTime { followed_ms: None, ..kept(7) }] {
            file.keep(time);
            assert_eq!(fs::read_to_string(&file.path).unwrap(), format!("{:20} {digest}\n", 7));
            assert_eq!(file.read(), Some(time));
        }
    }

    #[test]
    fn a_waiting_offset_does_not_count_for_a_time_that_an_earlier_release_wrote_since() {
        let data = tempfile::tempdir().unwrap();
        let mut file = TimeFile::new(data.path(), Duration::ZERO);
        file.keep(kept(7));
        let digest = Digest::of("clock", &(file.boot.as_ref().unwrap(), 200_007_i64));
        fs::write(&file.path, format!("{:20} {digest}\n", 200_007)).unwrap();
        assert_eq!(file.read(), Some(KeptTime { offset_ms: 200_007, followed_ms: None }));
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
