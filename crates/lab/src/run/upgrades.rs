//! Takes a run's validators to the next release, in the way that `docs/operate/upgrading.md` tells operators to.
//!
//! The old build is the lab itself. The next is the same source with the feature `next-protocol`.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde_json::Value;
use tallyrun_protocol::{NEWEST_PROTOCOL, ValidatorId, api::Status};
use tokio::time::sleep;

use super::{
    context::Run,
    fleet::{Fleet, Site},
};

const POLL: Duration = Duration::from_millis(50);
/// Names a `tallyrun-lab` of a later release, to be used in place of building one.
const OVERRIDE: &str = "TALLYRUN_NEXT_LAB";
/// What the old build must say when it halts.
const ADVICE: &str = "install a newer release";
/// What the next build says when it is first sent a frame that the old one could not read.
const NEW_FORMAT: &str = "receiving compact batches";
/// The version that only the next build supports.
pub(crate) const NEXT_PROTOCOL: u32 = NEWEST_PROTOCOL + 1;

/// Builds the next release with cargo, in the lab's own profile, and returns its path.
pub(crate) fn obtain_next_build() -> Result<PathBuf> {
    if let Some(path) = env::var_os(OVERRIDE) {
        return Ok(path.into());
    }
    eprintln!("building the next release");
    let profile = if cfg!(debug_assertions) { "dev" } else { "release" };
    let output = Command::new(env::var_os("CARGO").unwrap_or("cargo".into()))
        .args(["build", "--quiet", "--locked", "--message-format=json-render-diagnostics"])
        // With both packages, it shares its dependencies with a build of both binaries.
        .args(["--profile", profile, "-p", "tallyrun-lab", "-p", "tallyrun"])
        .args(["--features", "tallyrun-lab/next-protocol", "--example", "tallyrun-lab-next"])
        .current_dir(env!("CARGO_MANIFEST_DIR"))
        .stderr(Stdio::inherit())
        .output();
    let remedy = || format!("cannot build the next release; build it and name it in {OVERRIDE}");
    let output = output.with_context(remedy)?;
    let messages = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let mut built = messages.filter_map(|it| Some(it.ok()?["executable"].as_str()?.into()));
    built.next().filter(|_| output.status.success()).with_context(remedy)
}

pub(crate) struct Upgrades {
    pub run: Arc<Run>,
    pub fleet: Arc<Fleet>,
}

impl Upgrades {
    /// Upgrades one at a time, until only `spared` validators run the old build.
    pub(crate) async fn upgrade(&self, spared: usize) -> Result<()> {
        let next = self.run.plan.next_build.as_deref().context("there is no next build")?;
        let old = self.running(&env::current_exe()?);
        for site in &old[..old.len().saturating_sub(spared)] {
            self.replace(site, next).await?;
        }
        Ok(())
    }

    /// Goes back one at a time, until the rest are one short of a quorum.
    pub(crate) async fn go_back(&self) -> Result<()> {
        let next = self.run.plan.next_build.as_deref().context("there is no next build")?;
        for site in self.running(next).iter().skip(self.run.verifier.committee().quorum() - 1) {
            self.replace(site, &env::current_exe()?).await?;
        }
        Ok(())
    }

    /// Before the protocol is raised. No frame in its format may have been sent yet, and those who run
    /// the old build are about to halt, which is no crash.
    pub(crate) async fn expect_halts(&self) -> Result<Vec<(ValidatorId, Child)>> {
        let mut halting = Vec::new();
        for site in self.running(&env::current_exe()?) {
            let metrics = self.run.metrics(site.id).await?;
            let understood_all = metrics.contains("tallyrun_undecodable_frames_total 0\n");
            ensure!(understood_all, "validator {} was sent frames that it cannot read", site.id);
            halting.extend(site.process.lock().release().map(|child| (site.id, child)));
        }
        Ok(halting)
    }

    /// Each must halt with advice, and do the same if it is started again as it is.
    pub(crate) async fn see_halts(&self, halting: Vec<(ValidatorId, Child)>) -> Result<()> {
        for (id, child) in halting {
            let process = &self.fleet.sites[id.index()].process;
            let check = |status: ExitStatus| {
                let log = fs::read_to_string(process.lock().log())?;
                let last = log.lines().last().unwrap_or_default().to_owned();
                let is_clear = status.code().is_some_and(|code| code != 0) && last.contains(ADVICE);
                ensure!(is_clear, "validator {id} halted ({status}) with the words: {last}");
                Ok(last)
            };
            eprintln!("validator {id} halted: {}", check(ended(child).await?)?);
            let again = {
                let mut process = process.lock();
                process.start()?;
                process.release().context("it has just been started")?
            };
            check(ended(again).await?)?;
        }
        Ok(())
    }

    /// The new version must have made a difference on the wire.
    pub(crate) fn see_new_format(&self) -> Result<()> {
        let mut logs =
            self.fleet.sites.iter().map(|it| fs::read_to_string(it.process.lock().log()));
        let is_used = logs.any(|log| log.is_ok_and(|log| log.contains(NEW_FORMAT)));
        ensure!(is_used || env::var_os(OVERRIDE).is_some(), "no validator logged: {NEW_FORMAT}");
        Ok(())
    }

    fn running(&self, program: &Path) -> Vec<&Site> {
        let founders = self.fleet.founders(&self.run.plan);
        founders.filter(|site| site.process.lock().program == program).collect()
    }

    /// Stops a validator cleanly and starts it with another program. Returns once it is healthy, and
    /// the ledger says what it now supports.
    async fn replace(&self, site: &Site, program: &Path) -> Result<()> {
        let stopping = {
            let mut process = site.process.lock();
            process.signal(Signal::TERM);
            process.release()
        };
        if let Some(child) = stopping {
            let status = ended(child).await?;
            ensure!(status.success(), "validator {} did not stop cleanly ({status})", site.id);
        }
        let behind = self.certified_height().await;
        {
            let mut process = site.process.lock();
            process.program = program.into();
            process.start()?;
        }
        let is_back = |Status { health, certified, release, protocol, next_protocol, .. }| {
            let has_declared = next_protocol.is_some_and(|it| !it.not_ready.contains(&site.id));
            let is_ready = release.newest_protocol > protocol;
            health.healthy && certified.0 > behind && has_declared == is_ready
        };
        while !self.run.status(site.id).await.is_ok_and(is_back) {
            ensure!(site.process.lock().is_up(), "validator {} did not start again", site.id);
            sleep(POLL).await;
        }
        Ok(())
    }

    async fn certified_height(&self) -> u64 {
        let statuses = futures::future::join_all(self.fleet.up().map(|id| self.run.status(id)));
        statuses.await.iter().flatten().map(|status| status.certified.0).max().unwrap_or(0)
    }
}

async fn ended(mut child: Child) -> Result<ExitStatus> {
    loop {
        match child.try_wait()? {
            Some(status) => return Ok(status),
            None => sleep(POLL).await,
        }
    }
}
