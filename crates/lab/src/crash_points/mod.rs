//! Kills validators at each write, sync, rename and delete of the code for snapshots, state transfer,
//! filling in history and pruning, and checks that the network then recovers without help.
//!
//! The window between two such calls is a millisecond or less, so kills at random times almost never
//! land in one. Here each `story` is first played to its end while a `tracer` lists the crash points
//! that it passes. Then it is played again for each point, up to a kill just before that call. What
//! the kill leaves on the disks is started twice: with only a quorum, and with one disk lost.

mod call;
mod network;
mod story;
mod tracer;

use std::{
    env,
    path::{self, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;

use self::{
    call::{Call, Kind},
    network::Network,
    story::{Aftermath, Story},
    tracer::{Point, Trap},
};
use crate::run::folder::remove_folder;

/// Whether a story passes some points is a matter of timing, so it is played this often for one.
const ATTEMPTS: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    /// The `tallyrun` to test; with --small, of any version [default: the one beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// Which stories to play.
    #[arg(long, value_delimiter = ',', default_value = "saving,fetching,budget")]
    stories: Vec<Story>,
    /// Only the points just before and just after a snapshot gets its name.
    #[arg(long)]
    small: bool,
    /// Only the points whose description contains this.
    #[arg(long, default_value = "")]
    only: String,
    /// How many networks run at once.
    #[arg(long, default_value_t = 4)]
    jobs: usize,
    /// How many seconds a network gets to recover.
    #[arg(long, default_value_t = 60)]
    patience: u64,
    /// Where the networks are kept. Those that did not recover are left there.
    #[arg(long, default_value = "out/crash-points")]
    out: PathBuf,
}

impl Args {
    fn landmarks(&self, story: Story) -> &'static [&'static str] {
        if self.small { &[] } else { story.landmarks() }
    }
}

#[derive(Default)]
struct Tally {
    points: usize,
    missed: usize,
    failed: usize,
}

/// Returns whether the network recovered every time.
pub fn run(args: &Args) -> Result<bool> {
    let beside = || anyhow::Ok(env::current_exe()?.with_file_name("tallyrun"));
    let binary = path::absolute(args.binary.clone().map_or_else(beside, Ok)?)?;
    let prepare = |&story: &Story| {
        let mut beginning = Network::found(&binary, &args.out.join(story.to_string()))?;
        story.prepare(&mut beginning, !args.small)?;
        let points = discover(story, &beginning, args)?;
        anyhow::Ok((story, beginning, points))
    };
    let stories = in_parallel(args.jobs, &args.stories, prepare)?;

    let cases = stories.iter().flat_map(|(story, beginning, points)| {
        points.iter().enumerate().map(move |(nth, point)| (*story, beginning, nth, point))
    });
    let tally = Mutex::new(Tally::default());
    in_parallel(args.jobs, &Vec::from_iter(cases), |&(story, beginning, nth, point)| {
        let faults = try_point(story, beginning, point, &format!("{story}-{nth}"), args)?;
        let mut tally = tally.lock();
        tally.points += 1;
        tally.missed += usize::from(faults.is_none());
        tally.failed += usize::from(faults.as_ref().is_some_and(|faults| !faults.is_empty()));
        let verdict = match faults.as_deref() {
            None => "not reached",
            Some([]) => "recovered",
            Some(_) => "FAILED",
        };
        println!("{verdict:11} {story:8} {nth:3} {point}");
        faults.iter().flatten().for_each(|fault| println!("{:24} {fault}", ""));
        Ok(())
    })?;
    stories.iter().try_for_each(|(_, beginning, _)| remove_folder(&beginning.dir))?;

    let Tally { points, missed, failed } = tally.into_inner();
    let recovered = points - missed - failed;
    println!("{points} crash points: {recovered} recovered, {failed} failed, {missed} not reached");
    ensure!(points > missed, "no validator was killed; check --only");
    Ok(failed == 0)
}

fn discover(story: Story, beginning: &Network, args: &Args) -> Result<Vec<Point>> {
    let trap = Arc::new(Trap::default());
    let mut network = beginning.copy_to(&args.out.join(format!("{story}-discovery")))?;
    story.play(&mut network, &trap, args.landmarks(story))?;
    for landmark in args.landmarks(story) {
        ensure!(trap.has_passed(landmark), "the story `{story}` never came to `{landmark}`");
    }
    remove_folder(&network.dir)?;
    let names = |call: &Call| call.kind == Kind::Rename && call.file.ends_with(".snapshot");
    let is_wanted = |point: &Point| {
        point.to_string().contains(&args.only)
            && (!args.small || names(&point.call) || point.after.as_ref().is_some_and(names))
    };
    Ok(trap.passed.lock().iter().filter(|point| is_wanted(point)).cloned().collect())
}

/// What went wrong after a kill at this point, or nothing if the story never came to it.
fn try_point(
    story: Story,
    beginning: &Network,
    point: &Point,
    name: &str,
    args: &Args,
) -> Result<Option<Vec<String>>> {
    for _ in 0..ATTEMPTS {
        let trap = Arc::new(Trap { target: Some(point.clone()), ..Trap::default() });
        let mut crashed = beginning.copy_to(&args.out.join(name))?;
        let certified = story.play(&mut crashed, &trap, args.landmarks(story))?;
        if *trap.kills.lock() == 0 {
            remove_folder(&crashed.dir)?;
            continue;
        }
        let mut faults = Vec::new();
        for aftermath in [Aftermath::OnlyAQuorum, Aftermath::DiskLost] {
            let mut network = crashed.copy_to(&args.out.join(format!("{name}-{aftermath:?}")))?;
            let patience = Duration::from_secs(args.patience);
            match story.judge(&mut network, aftermath, certified, patience)? {
                Some(fault) => faults.push(format!("{aftermath}: {fault}")),
                None => remove_folder(&network.dir)?,
            }
        }
        if faults.is_empty() {
            remove_folder(&crashed.dir)?;
        }
        return Ok(Some(faults));
    }
    Ok(None)
}

/// The results come in no particular order.
fn in_parallel<T: Sync, U: Send>(
    threads: usize,
    items: &[T],
    work: impl Fn(&T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    let items = Mutex::new(items.iter());
    let next = || items.lock().next();
    let worker = || std::iter::from_fn(next).map(&work).collect::<Result<Vec<_>>>();
    thread::scope(|scope| {
        let workers = Vec::from_iter((0..threads.max(1)).map(|_| scope.spawn(worker)));
        let done = workers.into_iter().map(|worker| worker.join().expect("a panic ends the run"));
        Ok(done.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
    })
}
