//! Sending our batches, and telling the coming leaders what we hold of everybody's.

use tallyrun_protocol::{Batch, Tip, Urgency, View};

use super::Consensus;
use crate::{Marks, Message, Record, Tips};

const MARKS_PERIOD_MS: u64 = 40;

#[derive(Default)]
pub struct LaneClock {
    /// When we may next seal a batch.
    seal_ms: u64,
    /// Our first batch that no block orders, and since when and which view it has been that.
    stuck: Option<(Tip, u64, View)>,
    /// When and in which view we last sent marks.
    marked: (u64, View),
}

impl Consensus {
    pub(super) fn seal_batches(&mut self) {
        if !self.author.has_waiting()
            || !self.has_caught_up()
            || !self.is_due(self.lane_clock.seal_ms)
        {
            return;
        }
        // Every validator handles every batch, so each one's share of batches must shrink.
        let by_size = (self.committee.size() as u64 / 2).clamp(5, 100);
        self.lane_clock.seal_ms = self.now.ms + self.config.batch_period_ms.unwrap_or(by_size);
        while let Some(batch) = self.author.seal(&self.committee, &self.identity) {
            self.lanes.keep(&batch);
            self.outbox.append(Record::Batch(batch.clone()));
            self.outbox.hold(Message::Batch(batch));
        }
    }

    /// Only the coming leaders are in a hurry: the others need a batch by the time they vote on it.
    pub(super) fn send_batch(&mut self, batch: Batch) {
        let message = Message::Batch(batch);
        if self.config.tips == Tips::Acknowledged {
            return self.outbox.broadcast(Urgency::Prompt, message);
        }
        let (leaders, rest): (Vec<_>, Vec<_>) =
            self.committee.validators().partition(|validator| self.leaders.contains(validator));
        self.outbox.send(leaders, Urgency::Prompt, message.clone());
        self.outbox.send(rest, Urgency::Lazy, message);
    }

    /// Links lose what they held when they broke, so if views pass and our lane stands still, its
    /// unordered batches go out again.
    pub(super) fn resend_batches(&mut self) {
        let ordered = self.head().cut[self.me.index()].sequence;
        let unordered = || self.author.sealed().filter(|batch| batch.tip().sequence > ordered);
        let view = self.rules.view();
        let fresh = unordered().next().map(|first| (first.tip(), self.now.ms, view));
        match (self.lane_clock.stuck, fresh) {
            (Some((tip, since_ms, since_view)), Some((first, ..))) if tip == first => {
                let overdue =
                    view > since_view && self.now.ms >= since_ms + self.pacemaker.timeout_ms();
                if overdue && self.has_caught_up() {
                    self.lane_clock.stuck = fresh;
                    for batch in unordered() {
                        let message = Message::Batch(batch.clone());
                        if !self.outbox.is_holding(&message) {
                            self.outbox.broadcast(Urgency::Prompt, message);
                        }
                    }
                }
            }
            _ => self.lane_clock.stuck = fresh,
        }
    }

    /// Once a view, or as often as is useful while leaders are likely to go by them.
    pub(super) fn send_marks(&mut self) {
        let (view, (marked_ms, marked_view)) = (self.rules.view(), self.lane_clock.marked);
        let withheld = self.peers.withholders(self.now.ms);
        let needed = self.config.tips == Tips::Acknowledged || withheld.count() > 0;
        if view > marked_view || needed && self.is_due(marked_ms + MARKS_PERIOD_MS) {
            self.lane_clock.marked = (self.now.ms, view);
            let tips = self.committee.validators().zip(&self.head().cut).map(|(lane, &ordered)| {
                self.lanes.extension(lane, ordered).last().map_or(ordered, Batch::tip)
            });
            let marks = Message::Marks(Marks { tips: tips.collect(), withheld });
            self.outbox.send(self.leaders.iter().copied(), Urgency::Prompt, marks);
        }
    }
}
