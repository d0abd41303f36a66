//! Lets one command's [`Confirmation`] serve the later ones, so that the command line asks around only about
//! twice an hour.
//!
//! The file is a convenience: a command that cannot read it, or that it does not fit, asks again. Its age
//! goes by the time since this machine started as well as by the clock, which can be set back.

use std::{fs, path::PathBuf, time::Duration};

use serde::{Deserialize, Serialize};
use tallyrun_client::{Client, Confirmation, now};
use tallyrun_protocol::{Digest, Timestamp};

use crate::files;

/// Saves the client's confirmation when it is dropped.
pub(crate) struct ConfirmationFile {
    path: PathBuf,
    client: Client,
    saved: Option<Confirmation>,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    subject: Digest,
    age_ms: u64,
    at: Clocks,
}

#[derive(Serialize, Deserialize)]
struct Clocks {
    boot: String,
    uptime_ms: u64,
    time: Timestamp,
}

impl ConfirmationFile {
    pub(crate) fn new(path: PathBuf, client: Client) -> Self {
        Self { path, client, saved: None }
    }

    pub(crate) fn resume(&mut self) {
        self.saved = self.read();
        self.saved.inspect(|&saved| self.client.resume(saved));
    }

    fn read(&self) -> Option<Confirmation> {
        let saved: Saved = serde_json::from_slice(&fs::read(&self.path).ok()?).ok()?;
        let age_ms = saved.age_ms.checked_add(Clocks::read()?.since(&saved.at)?)?;
        Some(Confirmation { subject: saved.subject, age: Duration::from_millis(age_ms) })
    }

    fn save(&self) -> Option<()> {
        let at = Clocks::read()?;
        let Confirmation { subject, age } = self.client.confirmation()?;
        if self.saved.is_some_and(|saved| saved.subject == subject && saved.age <= age) {
            return Some(());
        }
        let saved = Saved { subject, age_ms: age.as_millis() as u64, at };
        files::replace(&self.path, &serde_json::to_vec(&saved).ok()?).ok()
    }
}

impl Drop for ConfirmationFile {
    fn drop(&mut self) {
        if self.client.confirmation().is_some() {
            self.save();
        } else {
            // It has run out, or the addresses have not borne it out.
            fs::remove_file(&self.path).ok();
        }
    }
}

impl Clocks {
    /// None on a system that does not tell one start from another.
    fn read() -> Option<Self> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let uptime = fs::read_to_string("/proc/uptime").ok()?;
        let seconds: u64 = uptime.split('.').next()?.parse().ok()?;
        Some(Self { boot: boot.trim().into(), uptime_ms: 1_000 * seconds, time: now() })
    }

    /// In milliseconds. None unless both clocks have run forwards.
    fn since(&self, earlier: &Self) -> Option<u64> {
        let by_uptime = self.uptime_ms.checked_sub(earlier.uptime_ms)?;
        let by_time = self.time.0.checked_sub(earlier.time.0)?;
        (self.boot == earlier.boot).then_some(by_uptime.max(by_time))
    }
}
