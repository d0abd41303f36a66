//! One machine's part in a run: its validators, its members, its faults and its check.

use std::{
    fs, mem,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use tallyrun_protocol::{Genesis, PartyId, Timestamp};
use tokio::{
    runtime::Handle,
    sync::oneshot,
    task::{JoinHandle, spawn_blocking},
    time::{Instant, sleep},
};

use super::{
    arrivals::Arrivals,
    changes::Changes,
    check::{Brief, Checker, Depth},
    clock::{Clock, timestamp},
    company::{Company, Ports, Stage},
    context::Run,
    emulator::Counts,
    faults::Faults,
    findings::{Findings, Load},
    fleet::{Address, Fleet, Ground, Site},
    folder::folder_bytes,
    member::Member,
    offices::Offices,
    plan::Plan,
    process::Usage,
    readback::Readback,
    readers::Readers,
    record::Closing,
    traffic::{Line, Meter},
    violation::{Promise, Violation},
    watch::Watch,
};

/// Members find out which validators are near before they begin to send, as one that runs all day has.
const SURVEY: Duration = Duration::from_secs(1);
/// For all validators to be healthy at the start, and to have caught up at the end.
const READY_WITHIN: Duration = Duration::from_secs(120);
/// No block is dated further ahead of this machine's clock, once a member has its result.
const CLOCKS_APART: Duration = Duration::from_secs(2);
pub(crate) const UNCHECKED: &str = "a machine has not finished its check";

/// What this machine is to do.
pub(crate) struct Part {
    pub members: Vec<(PartyId, Arrivals)>,
    pub depth: Depth,
    /// When the load begins. By default, once all validators are healthy.
    pub start: Option<SystemTime>,
    /// How long after the load machines that cannot be reached may still need this one's validators.
    pub linger: Duration,
    pub ports: Ports,
    pub committed: Option<PathBuf>,
    pub meter: Meter,
}

pub(crate) fn play(
    plan: Plan,
    &Ground { genesis, addresses, .. }: &Ground,
    fleet: &Arc<Fleet>,
    mut part: Part,
    keep: impl Fn(&mut Findings) -> Result<()>,
) -> Result<Findings> {
    let cores = thread::available_parallelism()?.get();
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let threads = if fleet.sites.is_empty() { cores } else { cores / 2 };
    let runtime = runtime.worker_threads(threads.clamp(2, 8)).enable_all().build()?;
    let urls = Vec::from_iter(addresses.iter().map(Address::api_url));
    let findings = runtime.block_on(async {
        let mut company = Company::open(mem::take(&mut part.ports)).await?;
        let mut run = Run::new(plan, genesis, urls, fleet.emulator.clone())?;
        fleet.founders(&run.plan).try_for_each(|site| site.process.lock().start())?;
        let ready_ms = if fleet.resumed { None } else { ready(&run, fleet, part.start).await? };
        run.clock = Clock::starting_at(part.start.unwrap_or_else(|| SystemTime::now() + SURVEY));
        let (clock, linger_us) = (run.clock, run.end_us() + part.linger.as_micros() as u64);
        let keep = |findings: &mut Findings| {
            (findings.cores, findings.ready_ms) = (cores, ready_ms);
            keep(findings)
        };
        let mut findings = conduct(Arc::new(run), genesis, fleet, part, &mut company, keep).await?;
        keep(&mut findings)?;
        company.pass(Stage::Checked).await;
        if !company.all_pass(Stage::Checked).await {
            clock.reach(linger_us).await;
        }
        company.leave().await;
        anyhow::Ok(findings)
    });
    fleet.stop();
    runtime.shutdown_background();
    findings
}

/// How long the slowest honest validator took to become healthy. A run with a set start goes
/// ahead whether they have or not.
async fn ready(run: &Run, fleet: &Fleet, start: Option<SystemTime>) -> Result<Option<u64>> {
    let deadline = Instant::now() + READY_WITHIN;
    for site in fleet.founders(&run.plan).filter(|site| run.plan.is_honest(site.id)) {
        loop {
            let why = match run.status(site.id).await {
                Ok(status) if status.health.healthy => break,
                Ok(status) => status.health.reason.unwrap_or_default(),
                Err(error) => error.to_string(),
            };
            if let Some(crash) = fleet.sites.iter().find_map(crash_of) {
                bail!(crash);
            }
            match start {
                Some(start) if start <= SystemTime::now() => return Ok(None),
                None if Instant::now() > deadline => {
                    bail!("validator {} is not ready: {why}", site.id)
                }
                _ => sleep(Duration::from_millis(50)).await,
            }
        }
    }
    Ok(Some(run.clock.now_us() / 1_000))
}

async fn conduct(
    run: Arc<Run>,
    genesis: &Genesis,
    fleet: &Arc<Fleet>,
    part: Part,
    company: &mut Company,
    keep: impl Fn(&mut Findings) -> Result<()>,
) -> Result<Findings> {
    let (mut members, mut sending) = (Vec::new(), Vec::new());
    let cores = thread::available_parallelism()?.get();
    let offices = if run.plan.scenario.load.one_per_envelope { cores.div_ceil(2) } else { 0 };
    let mut offices = Offices::open(offices, run.verifier.clone())?;
    for (id, arrivals) in part.members {
        let (runtime, verifier) = offices.seat(id);
        let member = Member::new(id, run.clone(), verifier)?;
        let client = member.client.clone();
        runtime.spawn(async move { client.survey().await });
        sending.push(runtime.spawn(member.clone().send_all(arrivals)));
        members.push(member);
    }
    let readers = Readers::new(run.clone(), members.clone());
    let follows = run.plan.scenario.is_followed();
    let checker = Checker::new(Brief {
        genesis,
        depth: if follows { Depth::Replay } else { part.depth },
        start: run.clock.start(),
        members: members.iter().map(|member| member.number).collect(),
        desks: run.plan.scenario.desks(),
    });
    let readback = Readback::new(run.clone(), checker, part.committed.as_deref())?;
    let (stop_following, stopped) = oneshot::channel();
    let following = follow(readback, follows.then(|| readers.clone()), stopped);
    let faults = Faults::new(run.clone(), fleet.clone(), readers.clone());
    if fleet.resumed {
        fleet.sites.iter().for_each(|site| faults.expect_return(site.id, "machine restarted"));
    }
    let reading = tokio::spawn(readers.clone().read_during_load());
    let changing = tokio::spawn(Changes::make_all(run.clone(), fleet.clone()));
    // Across machines it is the part of the one that has the first member.
    let clearing = run
        .plan
        .scenario
        .load
        .clearing
        .filter(|_| members.iter().any(|it| it.number == PartyId(0)));
    let clearing = spawn_blocking({
        let run = run.clone();
        move || clearing?.conduct(run).err().map(|error| format!("{error:#}"))
    });
    let watching = tokio::spawn(Watch::keep(run.clone(), fleet.clone()));
    let (
        history,
        Supervised {
            validators_cpu_us,
            lab_cpu_us,
            packets,
            lines,
            rss_kib,
            budget_shares,
            crashes,
        },
    ) = tokio::try_join!(faults.clone().inflict_all(), async {
        Ok(supervise(&run, fleet, part.meter).await)
    })?;
    let (changes, failed_change) = changing.await??;
    let mut watched = watching.await?;
    reading.await?;
    join_all(sending).await.into_iter().collect::<Result<(), _>>()?;
    let failed_clearing = clearing.await?;
    company.pass(Stage::Sent).await;

    let honest = Vec::from_iter(fleet.up().filter(|&id| run.plan.is_honest(id)));
    let last_words = join_all(honest.iter().map(|&id| readers.last_word(id, READY_WITHIN))).await;
    let mut findings = Findings::new(&run.plan);
    findings.returns = faults.returns().await;
    (findings.packets, findings.rivalries) = (packets, history.rivalries);
    findings.lines = lines;
    let current = honest.iter().zip(&last_words).find_map(|(&id, said)| said.is_ok().then_some(id));
    let stragglers = honest.into_iter().zip(last_words);
    let mut closing = Closing {
        unended: 0,
        changes,
        others_change: !run.plan.scenario.changes.is_empty() && fleet.sites.len() < run.urls.len(),
        outages_us: history.outages_us,
        healings_us: history.healings_us,
        backlogs_us: watched.backlogs_us,
        stragglers: stragglers.filter_map(|(id, said)| Some((id, said.err()?))).collect(),
    };
    for member in &members {
        let diary = mem::take(&mut *member.diary.lock());
        closing.unended += diary.endings.open();
        findings.add_member(member.number, diary);
    }

    for (site, cpu_us) in fleet.sites.iter().zip(validators_cpu_us) {
        if let Some(counters) = watched.counters.remove(&site.id) {
            let peak_rss_kib = site.process.lock().usage().peak_rss_kib;
            findings.loads.insert(site.id, Load { cpu_us, peak_rss_kib, counters });
        }
    }
    (findings.progress, findings.lab_cpu_us) = (watched.progress, lab_cpu_us);
    findings.budget_shares = budget_shares;
    (findings.rss_kib, findings.reads) = (rss_kib, readers.answered());
    // The check can take minutes, and the waits should not be lost with a machine that is stopped meanwhile.
    let unchecked = Violation { promise: Promise::Run, detail: UNCHECKED.into() };
    findings.verdict.violations.push(unchecked);
    keep(&mut findings)?;

    // Other machines' members may finish later than ours, and the replay must cover them too.
    let mut until = Timestamp(0);
    if let Some(start) = part.start {
        until = timestamp(start + Duration::from_micros(run.end_us()));
        if part.depth == Depth::Replay {
            let are_done = company.all_pass(Stage::Sent).await;
            let overtime = if are_done { Duration::ZERO } else { part.linger / 3 };
            until = timestamp(SystemTime::now() + CLOCKS_APART)
                .max(until + overtime.as_millis() as u64);
        }
    }
    stop_following.send(()).ok();
    let mut readback = following.await?.context("cannot check the run")?;
    let cut_short = readback.read_the_rest(current, until).await.context("cannot check the run")?;
    let ends_us = run.plan.setbacks().map(|episode| episode.span_us().end);
    findings.recovered_us =
        ends_us.map(|end_us| readback.checker.first_commit_us(end_us)).collect();
    findings.verdict = readback.checker.finish(&closing, cut_short);
    let crashes =
        crashes.into_iter().chain(fleet.sites.iter().filter_map(crash_of)).chain(failed_change);
    let crashes =
        crashes.chain(failed_clearing).map(|detail| Violation { promise: Promise::Run, detail });
    findings.verdict.violations.extend(crashes);
    Ok(findings)
}

/// Has the checker follow the chain, if it is given the readers, until it is stopped. It gets a thread of
/// its own, since a member would be late while it executed a block on theirs.
fn follow(
    mut readback: Readback,
    readers: Option<Arc<Readers>>,
    stopped: oneshot::Receiver<()>,
) -> JoinHandle<Result<Readback>> {
    let following = async move {
        if let Some(readers) = readers {
            tokio::select! {
                failed = readback.follow(&readers) => failed?,
                _ = stopped => {}
            }
        }
        Ok(readback)
    };
    spawn_blocking(|| Handle::current().block_on(following))
}

/// What the processes did during the load.
struct Supervised {
    validators_cpu_us: Vec<u64>,
    /// Without the emulator's.
    lab_cpu_us: u64,
    packets: Option<Counts>,
    lines: Vec<Line>,
    /// The most memory that an honest validator had taken by the end of each second.
    rss_kib: Vec<u64>,
    budget_shares: Vec<f64>,
    /// Of those that stopped by themselves.
    crashes: Vec<String>,
}

async fn supervise(run: &Run, fleet: &Fleet, mut meter: Meter) -> Supervised {
    let cpu_us = || {
        let validators = fleet.sites.iter().map(|site| site.process.lock().usage().cpu_us);
        (Vec::from_iter(validators), Usage::of(std::process::id()).unwrap_or_default().cpu_us)
    };
    run.clock.reach(0).await;
    let take_counts = || fleet.emulator.as_ref().map(|emulator| emulator.take_counts());
    take_counts();
    meter.start();
    let (before, mut rss_kib, mut crashes) = (cpu_us(), Vec::new(), Vec::new());
    let mut budget_shares = Vec::new();
    for at_us in (0..=run.end_us()).step_by(250_000) {
        run.clock.reach(at_us).await;
        crashes.extend(fleet.sites.iter().filter_map(crash_of));
        if at_us > 0 && at_us.is_multiple_of(1_000_000) {
            meter.end_second();
            let honest = fleet.sites.iter().filter(|site| run.plan.is_honest(site.id));
            budget_shares.push(honest.clone().filter_map(budget_share).fold(0.0, f64::max));
            let peaks = honest.map(|site| site.process.lock().usage().peak_rss_kib);
            rss_kib.push(peaks.max().unwrap_or(0));
        }
    }
    let (after, packets) = (cpu_us(), take_counts());
    let used = after.0.iter().zip(before.0).map(|(after, before)| after.saturating_sub(before));
    let lab_cpu_us = (after.1 - before.1).saturating_sub(packets.unwrap_or_default().cpu_us);
    let lines = meter.lines;
    Supervised {
        validators_cpu_us: used.collect(),
        lab_cpu_us,
        packets,
        lines,
        rss_kib,
        budget_shares,
        crashes,
    }
}

fn budget_share(site: &Site) -> Option<f64> {
    let budget = site.config.history.retention_mib?.max(1).saturating_mul(1 << 20);
    Some(folder_bytes(&site.config.data) as f64 / budget as f64)
}

fn crash_of(site: &Site) -> Option<String> {
    let mut process = site.process.lock();
    let status = process.exited()?;
    let log = fs::read_to_string(process.log()).unwrap_or_default();
    // A panic ends with a note about backtraces.
    let last = log.lines().rfind(|line| !line.starts_with("note:")).unwrap_or_default();
    Some(format!("validator {} stopped ({status}): {last}", site.id))
}
