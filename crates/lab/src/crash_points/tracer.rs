//! Runs a validator under `ptrace`, notes the crash points that it passes, and kills it at one.
//!
//! Watching system calls needs no hooks in the product, cannot miss a call that somebody forgot to
//! mark, and works on any version of the binary.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt, fs,
    io::Write,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result};
use nix::{
    sys::{
        ptrace::{self, Options},
        signal::{Signal, kill},
        wait::{WaitPidFlag, WaitStatus, waitpid},
    },
    unistd::Pid,
};
use parking_lot::Mutex;

use super::call::{Call, Kind};

/// Every call of these threads is a crash point.
const THREADS: [&str; 4] = ["snapshots", "deltas", "transfer", "backfill"];
/// So is any thread's call in these folders, and any deletion.
const FOLDERS: [&str; 3] = ["snapshots", "backfill", "results/ids"];
/// These threads make many calls, and none of those. Appending to the chain has tests of its own.
const LEFT_ALONE: [&str; 5] = ["ordering", "disk", "api", "queries", "signatures"];

/// A place in the code, told apart from others that make the same call by what came before it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Point {
    pub thread: String,
    pub call: Call,
    pub after: Option<Call>,
}

impl fmt::Display for Point {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{}] {}", self.thread, self.call)?;
        self.after.iter().try_for_each(|before| write!(f, ", after {before}"))
    }
}

/// What the traced validators of one network have in common.
#[derive(Default)]
pub(crate) struct Trap {
    /// A validator is killed just before it would make this call.
    pub target: Option<Point>,
    pub passed: Mutex<BTreeSet<Point>>,
    /// How many have been killed at the target.
    pub kills: Mutex<usize>,
}

impl Trap {
    /// Whether it has seen a point whose description begins so.
    pub(crate) fn has_passed(&self, landmark: &str) -> bool {
        self.passed.lock().iter().any(|point| point.to_string().starts_with(landmark))
    }
}

/// A validator's process. Dropping it kills the process.
pub(crate) struct Process {
    pid: Pid,
    /// It alone waits for the process, since only the thread that traces one may.
    parent: Option<JoinHandle<()>>,
}

impl Process {
    /// Without a trap it is not traced.
    pub(crate) fn start(binary: &Path, site: &Path, trap: Option<Arc<Trap>>) -> Result<Self> {
        let log = fs::File::options().create(true).append(true).open(site.join("validator.log"))?;
        // The shell holds it back until the tracing has begun.
        let mut command = Command::new("sh");
        command.args(["-c", r#"read _ && exec "$0" node --stop-with-stdin --config "$1""#]);
        command.arg(binary).arg(site.join("config.toml")).process_group(0);
        command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);

        let (data, (tell, told)) = (site.join("data"), mpsc::channel());
        let parent = thread::spawn(move || {
            let mut begin = || {
                let mut child = command.spawn().context("cannot start a validator")?;
                let pid = Pid::from_raw(child.id().cast_signed());
                if trap.is_some() {
                    seize(pid)
                        .context("cannot trace a validator; this machine must allow ptrace")?;
                }
                let mut input = child.stdin.take().expect("it is piped");
                input.write_all(b"\n")?;
                anyhow::Ok((pid, input))
            };
            match begin() {
                Ok((pid, _keeps_it_running)) => {
                    let _ = tell.send(Ok(pid));
                    Tracer { pid, data, trap: trap.unwrap_or_default(), threads: BTreeMap::new() }
                        .run();
                }
                Err(error) => drop(tell.send(Err(error))),
            }
        });
        Ok(Self { pid: told.recv()??, parent: Some(parent) })
    }

    pub(crate) fn is_running(&self) -> bool {
        self.parent.as_ref().is_some_and(|parent| !parent.is_finished())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if self.is_running() {
            kill(self.pid, Signal::SIGKILL).ok();
        }
        self.parent.take().map(JoinHandle::join);
    }
}

fn seize(pid: Pid) -> nix::Result<()> {
    let follow = Options::PTRACE_O_TRACECLONE | Options::PTRACE_O_TRACEEXEC;
    ptrace::seize(pid, follow | Options::PTRACE_O_TRACESYSGOOD | Options::PTRACE_O_EXITKILL)?;
    ptrace::interrupt(pid)?;
    waitpid(pid, Some(WaitPidFlag::__WALL))?;
    ptrace::syscall(pid, None)
}

struct Tracer {
    pid: Pid,
    data: PathBuf,
    trap: Arc<Trap>,
    threads: BTreeMap<Pid, Thread>,
}

#[derive(Default)]
struct Thread {
    /// A thread stops both before and after each call.
    inside_a_call: bool,
    last: Option<Call>,
}

impl Tracer {
    /// Runs until the process has gone.
    fn run(mut self) {
        let group = Pid::from_raw(-self.pid.as_raw());
        while let Ok(status) = waitpid(group, Some(WaitPidFlag::__WALL)) {
            // These fail only if the thread has been killed meanwhile.
            let _ = match status {
                WaitStatus::PtraceSyscall(thread) => self.at_a_call(thread),
                WaitStatus::PtraceEvent(thread, ..) => ptrace::syscall(thread, None),
                WaitStatus::Stopped(thread, signal) => ptrace::syscall(thread, signal),
                _ => Ok(()),
            };
        }
    }

    fn at_a_call(&mut self, id: Pid) -> nix::Result<()> {
        let name = fs::read_to_string(format!("/proc/{id}/comm")).unwrap_or_default();
        let (name, thread) = (name.trim(), self.threads.entry(id).or_default());
        if LEFT_ALONE.contains(&name) {
            return ptrace::cont(id, None);
        }
        thread.inside_a_call ^= true;
        let is_watched = |call: &Call| {
            THREADS.contains(&name)
                || call.kind == Kind::Delete
                || FOLDERS.iter().any(|folder| call.file.starts_with(folder))
        };
        let call = thread.inside_a_call.then(|| Call::of(id, &self.data)).flatten();
        if let Some(call) = call.filter(is_watched) {
            // Only within one folder does the call before say where in the code this one is. What
            // else comes between two calls is a matter of timing.
            let folder = |call: &Call| call.file.split('/').next().map(str::to_owned);
            let before = thread.last.replace(call.clone());
            let after = before.filter(|before| folder(before) == folder(&call));
            let name = if id == self.pid { "main" } else { name };
            let point = Point { thread: name.into(), call, after };
            if self.trap.target.as_ref() == Some(&point) {
                *self.trap.kills.lock() += 1;
                return kill(self.pid, Signal::SIGKILL);
            }
            self.trap.passed.lock().insert(point);
        }
        ptrace::syscall(id, None)
    }
}
