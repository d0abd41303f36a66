//! A user's folder, and the commands run in it.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Child, Command, Output, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// What every ordinary development account opens with.
pub(crate) const OPENING_CASH: u64 = 100_000_000;

/// Where the latest job that was spawned in a folder writes its errors.
pub(crate) const JOB_LOG: &str = "job.log";

pub(crate) struct Shell(TempDir);

/// Killed when dropped.
pub(crate) struct Job(pub Child);

impl Shell {
    pub(crate) fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub(crate) fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap_or_default()
    }

    pub(crate) fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    pub(crate) fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tallyrun"));
        command.args(line.split_whitespace()).current_dir(&self.0).env_clear();
        command.env("XDG_STATE_HOME", self.path("state")).env("TALLYRUN_NETWORK", "net");
        command
    }

    pub(crate) fn run(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    /// What the command prints, once it has exited with `status`.
    #[track_caller]
    pub(crate) fn expect(&self, status: i32, line: &str) -> String {
        let Output { status: actual, stdout, stderr } = self.run(line);
        let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert_eq!(actual.code(), Some(status), "{line}\n{stdout}{stderr}");
        if stdout.is_empty() { stderr } else { stdout }
    }

    #[track_caller]
    pub(crate) fn ok(&self, line: &str) -> String {
        self.expect(0, line)
    }

    #[track_caller]
    pub(crate) fn json(&self, line: &str) -> Value {
        self.json_with(0, line)
    }

    #[track_caller]
    pub(crate) fn json_with(&self, status: i32, line: &str) -> Value {
        serde_json::from_str(&self.expect(status, &format!("{line} --json"))).unwrap()
    }

    /// The command fails with one line, which contains `reason`.
    #[track_caller]
    pub(crate) fn fails(&self, line: &str, reason: &str) {
        let error = self.expect(1, line);
        assert!(error.contains(reason) && error.lines().count() == 1, "{line}\n{error}");
    }

    pub(crate) fn spawn(&self, line: &str) -> Job {
        let log = fs::File::create(self.path(JOB_LOG)).unwrap();
        Job(self.command(line).stdout(Stdio::piped()).stderr(log).spawn().unwrap())
    }

    /// Returns once the command has logged `words`.
    pub(crate) fn spawn_until(&self, line: &str, words: &str) -> Job {
        let log = fs::File::create(self.path("job.log")).unwrap();
        let job = Job(self.command(line).stderr(log).spawn().unwrap());
        wait_for(|| self.read("job.log").contains(words));
        job
    }

    /// Returns once the sample trade has settled.
    pub(crate) fn devnet(&self, options: &str) -> Job {
        // Reserved here, so that the ports stay this test's while its devnet is stopped.
        let port = tallyrun_node::ports::reserve(8).unwrap()[0];
        let mut job =
            self.spawn(&format!("devnet --dir net --accounts 1100 --port {port} --json {options}"));
        let mut line = String::new();
        BufReader::new(job.0.stdout.take().unwrap()).read_line(&mut line).unwrap();
        let ready: Value = serde_json::from_str(&line).expect("the devnet did not start");
        assert_eq!(ready["sample"]["outcomes"][0], "settled");
        job
    }

    pub(crate) fn validators(&self) -> Vec<Value> {
        let network: Value = serde_json::from_str(&self.read("net/network.json")).unwrap();
        network["validators"].as_array().unwrap().clone()
    }

    pub(crate) fn pids(&self) -> Vec<Pid> {
        let pid = |validator: &Value| Pid::from_raw(validator["pid"].as_i64()?.try_into().ok()?);
        self.validators().iter().filter_map(pid).collect()
    }

    pub(crate) fn balance(&self, account: u64, asset: u64) -> u64 {
        let read = self.json(&format!("account {account}"));
        let mut holdings = read["account"]["holdings"].as_array().unwrap().iter();
        let held = holdings.find(|held| held["asset"] == asset);
        held.map_or(0, |held| held["amount"].as_str().unwrap().parse().unwrap())
    }
}

impl Job {
    pub(crate) fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    /// Whether it exits with success.
    pub(crate) fn stop(mut self, signal: Signal) -> bool {
        self.signal(signal);
        self.0.wait().unwrap().success()
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

#[track_caller]
pub(crate) fn wait_for(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(120), "it never came true");
        sleep(Duration::from_millis(10));
    }
}

/// In seconds.
pub(crate) const DAY: u64 = 86_400;

/// The time so many seconds from now, as the commands take it.
pub(crate) fn time_in(seconds: u64) -> String {
    let time = std::time::SystemTime::now() + Duration::from_secs(seconds);
    humantime::format_rfc3339_millis(time).to_string()
}
