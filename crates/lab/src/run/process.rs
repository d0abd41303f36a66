//! One validator's process, as the lab starts, signals and measures it.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use super::validator::Orders;

pub(crate) struct Process {
    /// For its next start.
    pub program: PathBuf,
    arguments: Vec<String>,
    log: PathBuf,
    child: Option<Child>,
    /// Stopped for good, but not yet killed.
    silenced: Option<Child>,
    orders: Orders,
    /// Of the processes that came before this one.
    earlier: Usage,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    pub cpu_us: u64,
    pub peak_rss_kib: u64,
}

impl Process {
    pub(crate) fn new(program: PathBuf, arguments: Vec<String>, log: PathBuf) -> Self {
        let (orders, earlier) = Default::default();
        Self { program, arguments, log, child: None, silenced: None, orders, earlier }
    }

    pub(crate) fn log(&self) -> &Path {
        &self.log
    }

    pub(crate) fn is_up(&self) -> bool {
        self.child.is_some()
    }

    /// The validator exits when its input closes, so it cannot outlive the lab. If it is paused
    /// then, the kernel wakes it, because its process group is its own and has become an orphan.
    pub(crate) fn start(&mut self) -> Result<()> {
        self.end_silenced();
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = Command::new(&self.program);
        command.args(&self.arguments).process_group(0);
        command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        self.child = Some(command.spawn().context("cannot start a validator")?);
        self.order(|_| {});
        Ok(())
    }

    /// Orders outlast a restart.
    pub(crate) fn order(&mut self, change: impl FnOnce(&mut Orders)) {
        change(&mut self.orders);
        if let Some(input) = self.child.as_mut().and_then(|child| child.stdin.as_mut()) {
            let line = serde_json::to_string(&self.orders).expect("orders are plain data") + "\n";
            // It fails only if the validator has died, which `exited` reports.
            input.write_all(line.as_bytes()).ok();
        }
    }

    pub(crate) fn signal(&self, signal: Signal) {
        if let Some(child) = &self.child {
            // A child that has not been waited for exists, even if it has died.
            kill_process(Pid::from_child(child), signal).ok();
        }
    }

    /// Pauses it, and waits until all its threads have stopped.
    pub(crate) fn freeze(&self) {
        self.signal(Signal::STOP);
        if let Some(child) = &self.child {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(Pid::from_child(child)), options).ok();
        }
    }

    /// Sends SIGKILL and does not wait, so that many can be killed at one moment.
    pub(crate) fn kill(&mut self) -> Option<Child> {
        self.earlier = self.usage();
        self.signal(Signal::KILL);
        self.child.take()
    }

    /// Stops it for good. The kernel would tell the peers of a process that is killed, and a machine
    /// that loses power tells nobody. So this one is killed only when it is to start again.
    pub(crate) fn silence(&mut self) {
        self.signal(Signal::STOP);
        self.silenced = self.release().or(self.silenced.take());
    }

    fn end_silenced(&mut self) {
        if let Some(mut child) = self.silenced.take() {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }

    /// Hands over a process that is about to end, so that its end is not taken for a crash.
    pub(crate) fn release(&mut self) -> Option<Child> {
        self.earlier = self.usage();
        self.child.take()
    }

    /// Tells, once, that the validator has stopped by itself.
    pub(crate) fn exited(&mut self) -> Option<ExitStatus> {
        let usage = self.usage();
        let status = self.child.as_mut()?.try_wait().ok()??;
        (self.earlier, self.child) = (usage, None);
        Some(status)
    }

    pub(crate) fn usage(&self) -> Usage {
        let now = self.child.as_ref().and_then(|child| Usage::of(child.id())).unwrap_or_default();
        Usage {
            cpu_us: self.earlier.cpu_us + now.cpu_us,
            peak_rss_kib: self.earlier.peak_rss_kib.max(now.peak_rss_kib),
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.end_silenced();
        if let Some(mut child) = self.kill() {
            child.wait().ok();
        }
    }
}

impl Usage {
    /// Absent on a system without `/proc`.
    pub(crate) fn of(pid: u32) -> Option<Self> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let user_and_system = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let ticks: u64 = user_and_system.filter_map(|field| field.parse::<u64>().ok()).sum();
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
        Some(Self {
            cpu_us: ticks * 1_000_000 / rustix::param::clock_ticks_per_second(),
            peak_rss_kib: peak.and_then(|kib| kib.parse().ok()).unwrap_or(0),
        })
    }
}
