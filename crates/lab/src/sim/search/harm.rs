//! What the adversary is after, and how much of it the protocol allows.

use std::fmt;

use clap::ValueEnum;
use tallyrun_consensus::leader_election;
use tallyrun_protocol::{ValidatorId, View};

use crate::sim::{chain::Link, world::World};

/// Each is also an invariant, which a seed fails by breaking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Aim {
    /// Hold up the next commit.
    CommitGap,
    /// Keep what an honest validator has accepted from committing.
    BatchWait,
    /// Write more of the chain than the liars' share.
    Share,
    /// Make an honest leader's turn fail.
    FailedTurn,
    /// Make an honest validator ignore another's signature.
    IgnoredVote,
}

impl fmt::Display for Aim {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no aim is hidden").get_name())
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub delta_ms: u64,
    pub commit_gap_ms: u64,
    pub batch_wait_ms: u64,
    /// In any stretch of the chain, liars write at most this part of the blocks and so many more.
    pub share: (f64, f64),
}

impl Bounds {
    /// Ordering states no bounds of its own. These are the promise of a commit within five seconds
    /// of healing, and that honest leaders outnumber the liars.
    pub fn new(max_faulty: usize, delta_ms: u64) -> Self {
        let share = (0.5, max_faulty as f64 + 2.0);
        Self { delta_ms, commit_gap_ms: 5_000, batch_wait_ms: 5_000, share }
    }
}

#[derive(Clone, Debug)]
pub struct Harm {
    pub bounds: Bounds,
    commit_gap_ms: u64,
    batch_wait_ms: u64,
    /// In the stretch where the liars are furthest above their share: their blocks, and all.
    stretch: (u64, u64),
    failed_turns: Vec<(View, ValidatorId)>,
    /// The longest that an honest validator was in an honest leader's view.
    longest_turn_ms: u64,
    complaint: Option<String>,
    deaf: usize,
}

impl Harm {
    /// Of the attack that began at this time, in this view.
    pub fn measure(world: &World, bounds: Bounds, (began_ms, view): (u64, View)) -> Self {
        let witness = world.witness.as_ref().expect("a trial has a witness");
        let is_honest = |id: ValidatorId| world.machines[id.index()].is_honest();
        let links = &world.chain.links;
        let links = &links[links.partition_point(|link| link.at <= began_ms) - 1..];
        let commits = links[1..].iter().map(|link| link.at);
        let commits = Vec::from_iter([began_ms].into_iter().chain(commits).chain([world.now]));
        let waits = world.chain.submissions.iter().map(|it| {
            let done_ms = it.height.map_or(world.now, |height| world.chain.link(height).at);
            done_ms.saturating_sub(it.at.max(began_ms))
        });

        let (mut failed_turns, mut longest_turn_ms) = (Vec::new(), 0);
        for [Link { block: parent, .. }, Link { block, .. }] in links.array_windows() {
            for turn in (parent.view.max(view).0 + 1..=block.view.0).map(View) {
                let leader = leader_election::leader(&world.cast.committee, parent, turn);
                if is_honest(leader) {
                    failed_turns.extend((turn < block.view).then_some((turn, leader)));
                    longest_turn_ms =
                        longest_turn_ms.max(*witness.stays_ms.get(&turn).unwrap_or(&0));
                }
            }
        }
        let by_liars = links[1..].iter().map(|link| !is_honest(link.block.author));
        Self {
            bounds,
            commit_gap_ms: commits.array_windows().map(|[a, b]| b - a).max().unwrap_or(0),
            batch_wait_ms: waits.max().unwrap_or(0),
            stretch: worst_stretch(by_liars, bounds.share.0),
            failed_turns,
            longest_turn_ms,
            complaint: witness.complaint.clone(),
            deaf: witness.deaf.len(),
        }
    }

    /// How near the aim is. Above 1 its invariant is broken.
    pub fn level(&self, aim: Aim) -> f64 {
        let Bounds { delta_ms, commit_gap_ms, batch_wait_ms, share: (share, slack) } = self.bounds;
        let broken = |times: usize| 1.0 + (times as f64).sqrt() / 2.0;
        match aim {
            Aim::CommitGap => self.commit_gap_ms as f64 / commit_gap_ms as f64,
            Aim::BatchWait => self.batch_wait_ms as f64 / batch_wait_ms as f64,
            Aim::Share => excess(self.stretch, share) / slack,
            Aim::FailedTurn if self.failed_turns.is_empty() => {
                (self.longest_turn_ms as f64 / (8 * delta_ms) as f64).min(1.0)
            }
            Aim::FailedTurn => broken(self.failed_turns.len()),
            Aim::IgnoredVote if self.deaf == 0 => 0.0,
            Aim::IgnoredVote => broken(self.deaf),
        }
    }

    pub fn breaks(&self, aim: Aim) -> bool {
        self.level(aim) > 1.0
    }

    /// The other harms count a little, since one is often a step towards another.
    pub fn score(&self, aim: Aim) -> f64 {
        let others = Aim::value_variants().iter().map(|&other| self.level(other).min(2.0));
        self.level(aim) + others.sum::<f64>() / 8.0
    }

    pub fn describe(&self, aim: Aim) -> String {
        let Bounds { commit_gap_ms, batch_wait_ms, share: (share, slack), .. } = self.bounds;
        let (by_liars, blocks) = self.stretch;
        match (aim, self.failed_turns.first()) {
            (Aim::CommitGap, _) => {
                format!("no commit for {} ms, of {commit_gap_ms} allowed", self.commit_gap_ms)
            }
            (Aim::BatchWait, _) => {
                format!("an envelope waits {} ms, of {batch_wait_ms} allowed", self.batch_wait_ms)
            }
            (Aim::Share, _) => {
                let allowed = share * blocks as f64 + slack;
                format!("liars write {by_liars} of {blocks} blocks, of {allowed:.1} allowed")
            }
            (Aim::FailedTurn, Some((view, leader))) => {
                let count = self.failed_turns.len();
                format!("{count} honest turns fail, the first that of {leader} in view {view}")
            }
            (Aim::FailedTurn, None) => {
                format!("no honest turn fails, and the longest takes {} ms", self.longest_turn_ms)
            }
            (Aim::IgnoredVote, _) => self.complaint.clone().unwrap_or("no vote is ignored".into()),
        }
    }
}

fn excess((by_liars, blocks): (u64, u64), share: f64) -> f64 {
    by_liars as f64 - share * blocks as f64
}

fn worst_stretch(by_liars: impl Iterator<Item = bool>, share: f64) -> (u64, u64) {
    let (mut worst, mut current) = ((0, 0), (0, 0));
    for by_liar in by_liars {
        current = (current.0 + u64::from(by_liar), current.1 + 1);
        if excess(current, share) > excess(worst, share) {
            worst = current;
        } else if excess(current, share) <= 0.0 {
            current = (0, 0);
        }
    }
    worst
}
