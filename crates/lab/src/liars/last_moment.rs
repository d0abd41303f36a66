//! Leaders that never miss a turn, and make each last as long as the timers allow.
//!
//! Each voter gets the block just before it would give up on it, and a few never do. Those time out,
//! which is too few to end the view, but leaves the honest short of a quorum. The gang then holds its
//! own votes back until the limit on the view has almost run out.

use std::collections::BTreeMap;

use tallyrun_consensus::{Certificates, Message};
use tallyrun_node::Outgoing;
use tallyrun_protocol::{ValidatorId, View};

use super::{Lie, Rogue};

/// For jitter, syncs and a busy machine.
const MARGIN_MS: u64 = 50;

#[derive(Default)]
pub(crate) struct LastMoment {
    /// The view that each honest validator last said it had entered, and when that was heard.
    entered: BTreeMap<ValidatorId, (View, u64)>,
    /// Its latest proposal, addressed to those who have yet to get it.
    proposal: Option<(View, Outgoing)>,
    /// How many more are to be left without it.
    to_starve: usize,
}

impl Lie for LastMoment {
    fn hear(&mut self, rogue: &mut Rogue, from: ValidatorId, message: &Message) {
        if let Message::Certificates(Certificates { qc, tc }) = message {
            let left = tc.as_ref().map(|tc| tc.view).or(qc.as_ref().map(|qc| qc.view));
            let now = (left.unwrap_or_default() + 1, rogue.now.ms);
            let entered = self.entered.entry(from).or_insert(now);
            if now.0 > entered.0 {
                *entered = now;
            }
            self.serve(rogue);
        }
    }

    fn say(&mut self, rogue: &mut Rogue, mut honest: Outgoing) {
        match &honest.message {
            Message::Proposal(proposal) if proposal.block.author == rogue.me => {
                let (block, message) = (proposal.block.clone(), honest.message.clone());
                let is_repeat = self.proposal.iter().any(|(_, last)| {
                    matches!(&last.message, Message::Proposal(last) if last.block == block)
                });
                if !is_repeat {
                    rogue.tell(&rogue.accomplices.clone(), message);
                    honest.to.clone_from(&rogue.honest);
                    self.proposal = Some((block.view, honest));
                    self.to_starve = rogue.committee.max_faulty().div_ceil(3);
                    self.serve(rogue);
                }
            }
            // Its core would pass an accomplice's block on to whoever asks.
            Message::Proposal(_) | Message::Timeout(_) => {}
            Message::Vote(vote) if rogue.is_by_gang(vote.block) => {
                for &to in &honest.to {
                    let delay_ms = (5 * rogue.delta_ms).saturating_sub(rogue.distance_ms(to));
                    rogue.pass_after(delay_ms, Outgoing { to: vec![to], ..honest.clone() });
                }
            }
            _ => rogue.pass(honest),
        }
    }
}

impl LastMoment {
    /// A voter tells the leader when it enters the view, and from then on waits 2Δ for a proposal.
    fn serve(&mut self, rogue: &mut Rogue) {
        let Some((view, proposal)) = &mut self.proposal else { return };
        let has_entered =
            |to: &mut ValidatorId| self.entered.get(to).is_some_and(|it| it.0 == *view);
        for to in Vec::from_iter(proposal.to.extract_if(.., has_entered)) {
            if self.to_starve > 0 {
                self.to_starve -= 1;
                continue;
            }
            let due_ms = self.entered[&to].1 + 2 * rogue.delta_ms;
            let delay_ms =
                due_ms.saturating_sub(rogue.now.ms + 2 * rogue.distance_ms(to) + MARGIN_MS);
            rogue.pass_after(delay_ms, Outgoing { to: vec![to], ..proposal.clone() });
        }
    }
}
