//! Liars that know the thresholds by which leaders and lanes are judged, and choose their moment.
//!
//! Each kind is a way to take [turns](Turn) together with a way to [delay its batches](lateness).

mod lateness;

use tallyrun_consensus::{LeaseMischief, Message, Mischief};
use tallyrun_node::Outgoing;
use tallyrun_protocol::{
    Block, Urgency, ValidatorId, View,
    leader_election::{Plea, SEATS},
};

use super::{Kind, Lie, Rogue, last_moment::LastMoment};

/// A view may take this many hundredths of Δ before that counts against its leader.
const ALLOWANCE_PERCENT: u64 = 140;
/// How far a skimmer keeps from that.
const MARGIN_MS: u64 = 25;
/// A skimmer leaves out the batches that came less than Δ/2 ago, less this much.
const STALENESS_MARGIN_MS: u64 = 55;
/// Sleepers behave until this view at least, and until there is load.
const FIRST_BETRAYAL: View = View(20);
/// Under a roster they also wait until the gang has so many seats.
const SEATS_TO_BETRAY: usize = 3;
/// Framers complain of every honest seat this often, so that a few honest complaints make a verdict.
const COMPLAINT_PERIOD: u64 = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Turn {
    Fair,
    /// As slow as the timers allow, and with no honest batch.
    Bad,
    /// Just within the allowance, and without the half of the honest lanes that its parent had.
    Skimmed,
    /// Just within the allowance, and always without the same half.
    Picked,
}

pub(crate) struct Adaptive {
    kind: Kind,
    slow: LastMoment,
    /// What its core has yet to be told.
    mischief: Option<Mischief>,
    /// Until this view the gang's sleepers are awake.
    betrays_until: View,
    seen: View,
}

impl Lie for Adaptive {
    fn hear(&mut self, rogue: &mut Rogue, from: ValidatorId, message: &Message) {
        self.slow.hear(rogue, from, message);
        if matches!(message, Message::Proposal(_)) {
            self.see(rogue);
        }
    }

    fn mischief(&mut self) -> Option<Mischief> {
        self.mischief.take()
    }

    fn say(&mut self, rogue: &mut Rogue, mut honest: Outgoing) {
        let lies_to_peers = self.kind != Kind::Turncoat;
        match &honest.message {
            Message::Proposal(proposal) if proposal.block.author == rogue.me => {
                let block = proposal.block.clone();
                self.see(rogue);
                self.propose(rogue, &block, honest);
            }
            // Its core would pass a block on to those from whom an accomplice keeps it.
            Message::Proposal(_) => {}
            Message::Timeout(_) | Message::Waiting(_) if lies_to_peers => {}
            Message::Vote(vote) if rogue.is_by_gang(vote.block) => {
                let view = vote.view;
                self.vote_for_gang(rogue, view, honest);
            }
            Message::Batch(_) => self.send_batch(rogue, &honest),
            Message::Batches(_) | Message::Blocks { .. } if lies_to_peers => {
                honest.to.retain(|to| rogue.accomplices.contains(to));
                rogue.pass(honest);
            }
            _ => rogue.pass(honest),
        }
    }
}

impl Adaptive {
    pub(crate) fn new(kind: Kind) -> Self {
        let slow = LastMoment::default();
        Self { kind, slow, mischief: None, betrays_until: View(0), seen: View(0) }
    }

    /// Prepares for a turn that would follow the latest block.
    fn see(&mut self, rogue: &mut Rogue) {
        let block = rogue.latest_block();
        if block.view <= self.seen {
            return;
        }
        self.seen = block.view;
        if matches!(self.kind, Kind::Sleeper | Kind::Worst) && is_time_to_betray(rogue, &block) {
            let views = if block.schedule.roster.is_some() { 1 + SEATS as u64 } else { 1 };
            self.betrays_until = block.view + views;
        }
        if matches!(self.kind, Kind::Framer | Kind::Worst)
            && block.view.0.is_multiple_of(COMPLAINT_PERIOD)
        {
            frame(rogue, &block);
        }
        let (omits, stale_ms) = match self.turn_in(block.view) {
            Turn::Fair => (Vec::new(), 0),
            Turn::Bad => (rogue.honest.clone(), 0),
            Turn::Skimmed => {
                (half(rogue, block.view + 1), rogue.delta_ms / 2 - STALENESS_MARGIN_MS)
            }
            Turn::Picked => (half(rogue, View(1)), 0),
        };
        self.mischief =
            Some(Mischief { omits, stale_ms, lease: LeaseMischief::Ends, ..Mischief::default() });
    }

    fn turn_in(&self, view: View) -> Turn {
        match self.kind {
            Kind::Picker => Turn::Picked,
            Kind::Glutton => Turn::Bad,
            _ if view <= self.betrays_until => Turn::Bad,
            Kind::Skimmer | Kind::Worst => Turn::Skimmed,
            _ => Turn::Fair,
        }
    }

    fn propose(&mut self, rogue: &mut Rogue, block: &Block, mut proposal: Outgoing) {
        let next = block.schedule.next;
        let starved = match self.turn_in(block.view) {
            Turn::Bad => return self.slow.say(rogue, proposal),
            Turn::Skimmed => farthest(rogue, half(rogue, block.view), &next),
            Turn::Picked => farthest(rogue, half(rogue, View(1)), &next),
            // A leader that is kept from its parent looks slow.
            Turn::Fair if self.kind == Kind::Framer && rogue.honest.contains(&next[0]) => {
                vec![next[0]]
            }
            Turn::Fair => Vec::new(),
        };
        proposal.to.retain(|to| !starved.contains(to));
        rogue.pass(proposal);
    }

    fn vote_for_gang(&mut self, rogue: &mut Rogue, view: View, vote: Outgoing) {
        match self.turn_in(view) {
            Turn::Bad => self.slow.say(rogue, vote),
            Turn::Fair => rogue.pass(vote),
            Turn::Skimmed | Turn::Picked => {
                let due_ms = rogue.delta_ms * ALLOWANCE_PERCENT / 100 - MARGIN_MS;
                for &to in &vote.to {
                    let delay_ms = due_ms.saturating_sub(rogue.distance_ms(to));
                    rogue.pass_after(delay_ms, Outgoing { to: vec![to], ..vote.clone() });
                }
            }
        }
    }

    /// The coming leaders get it on time, so that they order what others lack.
    fn send_batch(&self, rogue: &mut Rogue, batch: &Outgoing) {
        let latest = rogue.latest_block();
        for &to in &batch.to {
            let is_spared = latest.schedule.next.contains(&to) || !rogue.honest.contains(&to);
            let delay_ms = if is_spared { 0 } else { lateness::ms(self.kind, rogue, &latest, to) };
            let (urgency, message) = (Urgency::Prompt, batch.message.clone());
            rogue.pass_after(delay_ms, Outgoing { to: vec![to], urgency, message });
        }
    }
}

/// The rotation gives the gang a third of the turns whatever it does, so it has nothing to wait for.
fn is_time_to_betray(rogue: &Rogue, latest: &Block) -> bool {
    latest.view >= FIRST_BETRAYAL
        && rogue.sees_load()
        && latest.schedule.roster.iter().all(|it| rogue.seats_of_gang(it) >= SEATS_TO_BETRAY)
}

fn frame(rogue: &mut Rogue, latest: &Block) {
    let everybody = [&rogue.honest[..], &rogue.accomplices].concat();
    for leader in latest.schedule.roster.iter().flat_map(|roster| roster.seats) {
        if rogue.honest.contains(&leader) {
            let complaint = rogue.backing(Plea::Complaint(leader), latest.view);
            rogue.tell(&everybody, Message::Complaint { leader, complaint });
        }
    }
}

/// Every other honest validator, and in the next view the rest.
fn half(rogue: &Rogue, view: View) -> Vec<ValidatorId> {
    rogue.honest.iter().copied().skip(view.0 as usize % 2).step_by(2).collect()
}

/// Those who are to get a block only by asking, so that its QC has to wait for the gang's votes.
fn farthest(
    rogue: &Rogue,
    mut voters: Vec<ValidatorId>,
    spared: &[ValidatorId],
) -> Vec<ValidatorId> {
    voters.retain(|voter| !spared.contains(voter));
    voters.sort_by_key(|&voter| lateness::nearness(voter));
    voters.truncate(rogue.committee.max_faulty() / 2);
    voters
}
