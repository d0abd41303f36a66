//! The validator processes of a development network, none of which outlives it.

use std::{
    fs::{self, File},
    path::Path,
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result};
use futures::future::{join_all, select_all};
use rustix::process::{Pid, Signal, kill_process};
use tallyrun_node::devnet::Site;
use tokio::{
    process::{Child, ChildStdin, Command},
    time::timeout,
};

use crate::network::Process;

const LOG_NAME: &str = "validator.log";
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Processes {
    pub listed: Vec<Process>,
    /// With each one's place in the list.
    running: Vec<(usize, Child)>,
    /// The system closes these however this process ends, and the validators then stop.
    lifelines: Vec<ChildStdin>,
}

/// A validator that has ended of its own accord or by somebody else's signal.
pub(crate) struct Ended {
    /// Why it failed, or else how to start it again.
    pub message: String,
    pub failed: bool,
}

impl Processes {
    pub(crate) fn start(sites: &[Site]) -> Result<Self> {
        let program = std::env::current_exe()?.display().to_string();
        let mut processes = Self { listed: vec![], running: vec![], lifelines: vec![] };
        for (validator, site) in sites.iter().enumerate() {
            let config = site.config_path.display().to_string();
            let command = vec![program.clone(), "node".into(), "--config".into(), config];
            let mut child = spawn(&command, &site.dir.join(LOG_NAME))
                .with_context(|| format!("cannot start validator {validator}"))?;
            let pid = child.id().expect("nobody has waited for it");
            processes.lifelines.extend(child.stdin.take());
            processes.listed.push(Process { pid, dir: site.dir.clone(), command });
            processes.running.push((validator, child));
        }
        Ok(processes)
    }

    pub(crate) async fn next_end(&mut self) -> Ended {
        if self.running.is_empty() {
            return std::future::pending().await;
        }
        let waits = self.running.iter_mut().map(|(_, child)| Box::pin(child.wait()));
        let (status, place, _) = select_all(waits).await;
        let status = status.expect("a child of this process can be waited for");
        let (validator, _) = self.running.swap_remove(place);
        let failed = status.code().is_some_and(|code| code != 0);
        let Process { dir, command, .. } = &self.listed[validator];
        let message = if failed {
            let log = fs::read_to_string(dir.join(LOG_NAME)).unwrap_or_default();
            let reason = log.lines().last().unwrap_or_default().trim_start_matches("error: ");
            format!("validator {validator} failed: {reason}")
        } else {
            let command = command.join(" ");
            format!("validator {validator} has ended ({status}); to start it again: {command}")
        };
        Ended { message, failed }
    }

    pub(crate) async fn stop(mut self) {
        let stops = self.running.iter_mut().map(|(_, child)| async move {
            if let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid.cast_signed())) {
                kill_process(pid, Signal::TERM).and(kill_process(pid, Signal::CONT)).ok();
            }
            if timeout(STOP_TIMEOUT, child.wait()).await.is_err() {
                child.kill().await.ok();
            }
        });
        join_all(stops).await;
    }
}

fn spawn(command: &[String], log: &Path) -> std::io::Result<Child> {
    let log = File::options().append(true).create(true).open(log)?;
    Command::new(&command[0])
        .args(&command[1..])
        .arg("--stop-with-stdin")
        .stdin(Stdio::piped())
        .stdout(log.try_clone()?)
        .stderr(log)
        // Out of reach of the terminal's Ctrl-C, so that only one process decides when to stop.
        .process_group(0)
        .kill_on_drop(true)
        .spawn()
}
