//! Leaders that let each of their views end in a TC, and yet never miss a turn.
//!
//! A few voters are kept from voting, so that only the gang can form the QC, and it shows that QC only in
//! the next view. An honest leader waits a round trip for it there. A lying one gets the longer timers
//! that follow a TC, and gets them twice, since a higher QC starts them again.

use std::collections::{BTreeMap, BTreeSet};

use tallyrun_consensus::{Certificates, Message};
use tallyrun_node::Outgoing;
use tallyrun_protocol::{Block, Qc, Urgency, ValidatorId, View};

use super::{Lie, Rogue};

/// For jitter, syncs and a busy machine.
const MARGIN_MS: u64 = 60;

#[derive(Default)]
pub(crate) struct Concealer {
    /// The view that each honest validator last said it had entered, and when that was heard.
    entered: BTreeMap<ValidatorId, (View, u64)>,
    /// What each honest validator is to get in a view, and how many Δ after it has entered that view.
    withheld: BTreeMap<(View, ValidatorId), (u64, Message)>,
    /// Its own latest block.
    proposed: Option<Block>,
    /// The last view whose QC it has dealt with.
    concealed: View,
}

impl Lie for Concealer {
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
                let block = &proposal.block;
                if self.proposed.as_ref().is_some_and(|last| last.view >= block.view) {
                    return;
                }
                self.proposed = Some(block.clone());
                if !rogue.is_by_gang(block.parent) {
                    self.withhold(block.view, voters(rogue, block), 2, &honest.message);
                    honest.to.clone_from(&rogue.accomplices);
                }
            }
            Message::Certificates(Certificates { qc: Some(qc), .. })
                if rogue.is_by_gang(qc.block) =>
            {
                self.conceal(rogue, qc);
                // A leader that is silent is not waited for.
                rogue.tell_honest(Message::Certificates(Certificates::default()));
                honest.to.clone_from(&rogue.accomplices);
            }
            Message::Vote(vote) if rogue.is_by_gang(vote.block) => {
                honest.to.clone_from(&rogue.accomplices);
            }
            Message::Proposal(_) | Message::Timeout(_) | Message::Blocks { .. } => return,
            _ => {}
        }
        rogue.pass(honest);
        self.serve(rogue);
    }
}

impl Concealer {
    fn conceal(&mut self, rogue: &Rogue, qc: &Qc) {
        let Some(block) = rogue.block(qc.block).filter(|_| qc.view > self.concealed) else {
            return;
        };
        self.concealed = qc.view;
        let (view, leader) = (qc.view + 1, block.schedule.next[0]);
        let shown = Message::Certificates(Certificates { qc: Some(qc.clone()), tc: None });
        if rogue.honest.contains(&leader) {
            self.withhold(view, [leader].into(), 2, &shown);
        } else if let Some(ours) = self.proposed.as_ref().filter(|ours| ours.view == view) {
            // After a TC, only those to whom the leader shows the QC vote for its early block.
            self.withhold(view, voters(rogue, ours), 4, &shown);
        }
    }

    fn withhold(&mut self, view: View, to: BTreeSet<ValidatorId>, delays: u64, message: &Message) {
        self.withheld.extend(to.into_iter().map(|to| ((view, to), (delays, message.clone()))));
    }

    /// Each message arrives just before its receiver would stop waiting for it.
    fn serve(&mut self, rogue: &mut Rogue) {
        let has_entered = |&(view, to): &(View, ValidatorId), _: &mut _| {
            self.entered.get(&to).is_some_and(|entered| entered.0 >= view)
        };
        for ((_, to), (delays, message)) in self.withheld.extract_if(.., has_entered) {
            let due_ms = self.entered[&to].1 + delays * rogue.delta_ms;
            let delay_ms =
                due_ms.saturating_sub(rogue.now.ms + 2 * rogue.distance_ms(to) + MARGIN_MS);
            rogue
                .pass_after(delay_ms, Outgoing { to: vec![to], urgency: Urgency::Urgent, message });
        }
    }
}

/// All the honest but a few. The next leader is among them, since it waits only if it has an early block.
fn voters(rogue: &Rogue, block: &Block) -> BTreeSet<ValidatorId> {
    let next = block.schedule.next[0];
    let others = rogue.honest.iter().copied().filter(|&voter| voter != next);
    let next = rogue.honest.contains(&next).then_some(next);
    others.skip(rogue.committee.max_faulty().div_ceil(3)).chain(next).collect()
}
