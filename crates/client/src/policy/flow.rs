//! How much a member may have signed and without a result. It signs nothing that would have to wait.
//!
//! A signed envelope that waits is uploaded again and again, goes stale, and in the end takes a quorum's statements
//! to be rid of. An entry that is not signed costs nothing. So the queue belongs before the signature:
//!
//! ```text
//! window = own results of the last span + the member's usual part of the chain's last QUEUE_MS
//! ```
//!
//! By Little's law a member that keeps to this waits for little more than the span, whatever is short: its own line,
//! a validator's, a block, or execution. Members that are held back tend to their usual proportions. The window is in
//! force only once trouble has lasted, so a burst that the network can carry meets none. `journal/window.md` has the
//! figures.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::Range,
};

use super::{Attempt, Role};

/// In a congestion a result takes 1.5 s even without a queue. A window that looked back less would shrink to nothing.
const SPAN_MS: f64 = 1_800.0;
const SHORTEST_SPAN_MS: f64 = 1_000.0;
/// What a result takes beyond this, from its block's date, is a lag of execution. That is everybody's queue, and
/// validators begin to refuse for it, so it shortens the span.
const COMMIT_MS: f64 = 500.0;
/// Results may be slow for another reason than a queue, as beside dead leaders. So while no validator refuses, the
/// span is stretched, by up to this. A result that takes longer even than that span is trouble too.
const MOST_STRETCH_MS: f64 = 2_200.0;
/// How fast the stretch changes, for each second by which the last refusal is nearer or further than a pause. It must
/// hardly move in a steady overload, so it grows fast only while the chain has room to spare.
const SHRINKING: f64 = 0.2;
const GROWING: f64 = 0.01;
const GROWING_WITH_SPARE: f64 = 0.3;
/// The chain has that while it carries less than this part of its recent best.
const BUSY: f64 = 0.85;
/// So much of the chain may be queued by all members together, and each has at least the second part of that.
const QUEUE_MS: f64 = 240.0;
const LEAST_PART: f64 = 0.005;
/// Members that ignore their windows keep execution's queue full, and the others would yield to them. So a window has
/// room for this much of the member's usual part, until its block and from there. All together, that sustains no queue.
const ENTITLED: f64 = 0.92;
const TO_BLOCK_MS: f64 = 350.0;
/// In work. A window is never smaller.
const LEAST: f64 = 512.0;
/// A member that chooses its entries by lot keeps to its window on average. To hold them back as well would part a
/// trade's sides, so that begins only at so many times the window.
const SLACK: f64 = 1.4;
/// Trouble brings the window into force when it has lasted for the first time, with no pause as long as the second.
const TROUBLE_MS: u64 = 1_000;
const PAUSE_MS: u64 = 2_000;
/// For so long a refusal bears out those of other validators.
const WITNESS_MS: u64 = 20_000;
/// The window lapses when there has been no trouble for so long, and it has held nothing back.
const LAPSE_MS: u64 = 5_000;
/// Rates are means over about the first time, since results come a block at a time. What is usual goes by the second.
const MEMORY_MS: f64 = 2_500.0;
const USUAL_MS: f64 = 60_000.0;
/// After so long without a result, the rates stand still. An outage says nothing of what can be carried after it.
const STALL_MS: u64 = 4_000;

/// All amounts are the work of entries, without what their envelopes add.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub size: f64,
    /// What is signed and has no result.
    pub pending: f64,
    /// Of results, in a millisecond.
    pub rate: f64,
    /// How long ago the last result came.
    pub silence_ms: u64,
    /// Whether validators still refuse now and then.
    pub is_refused: bool,
    is_kept: bool,
}

impl Window {
    pub fn room(&self) -> u64 {
        let slack = if self.is_kept { SLACK } else { 1.0 };
        (slack * self.size - self.pending).max(0.0) as u64
    }
}

/// What the window learns from an envelope that has its result.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    /// Of its entries, and as the chain counts it.
    pub work: u64,
    pub gross_work: u64,
    /// How long it has taken, and how much of that since its block's date.
    pub took_ms: u64,
    pub age_ms: u64,
    /// That date, and the chain's running total of work then.
    pub chain: (u64, u64),
}

#[derive(Default)]
pub struct Flow {
    pending: u64,
    /// Fading sums over the results: their work, the same times their blocks' age, and their gross work.
    results: f64,
    aged: f64,
    gross: f64,
    /// What such a sum is for one unit of work a millisecond.
    memory_ms: f64,
    last_result: Option<u64>,
    chain: Chain,
    refusals: Refusals,
    trouble: Option<Range<u64>>,
    in_force_until: u64,
    kept_until: u64,
    stretch_ms: f64,
    followed: u64,
}

impl Flow {
    pub fn sent(&mut self, work: u64, now: u64) {
        self.follow(now);
        self.pending += work;
    }

    /// The envelope is no longer on its way, for whatever reason.
    pub fn ended(&mut self, work: u64, now: u64) {
        self.follow(now);
        self.pending -= work;
    }

    pub fn certified(&mut self, arrival: Arrival, now: u64) {
        let Arrival { work, gross_work, took_ms, age_ms, .. } = arrival;
        self.follow(now);
        self.last_result = Some(now);
        self.results += work as f64;
        self.aged += work as f64 * age_ms.min(took_ms) as f64;
        self.gross += gross_work as f64;
        self.chain.note(arrival, now >= self.in_force_until);
        if took_ms as f64 > SPAN_MS + MOST_STRETCH_MS {
            self.note_trouble(now);
        }
    }

    /// A validator has had no room.
    pub fn refused(&mut self, attempt: Attempt, max_faulty: usize, now: u64) {
        self.follow(now);
        if self.refusals.note(attempt, max_faulty, now) {
            self.note_trouble(now);
        }
    }

    /// Whether an honest validator has lately had no room, or the window is in force for another reason.
    pub fn is_short(&self, now: u64) -> bool {
        now < self.in_force_until || since(self.refusals.last_borne_out, now) < WITNESS_MS
    }

    /// Nothing while it is not in force. It then stays in force if it is full, or is to be `kept`.
    pub fn window(&mut self, is_kept: bool, now: u64) -> Option<Window> {
        self.follow(now);
        // Nothing is known of the network before the first result.
        let last_result = self.last_result.filter(|_| is_kept || now < self.in_force_until)?;
        let rate = self.results / self.memory_ms.max(COMMIT_MS);
        let age_ms = self.aged / self.results.max(1.0);
        let span_ms =
            (SPAN_MS - (age_ms - COMMIT_MS).max(0.0)).max(SHORTEST_SPAN_MS) + self.stretch_ms;
        let chain_rate = self.chain.rate() * self.results / self.gross.max(1.0);
        let part = self.chain.usual_part();
        let own = rate * span_ms + (chain_rate * QUEUE_MS * part.max(LEAST_PART)).max(LEAST);
        let size = own.max(ENTITLED * part * chain_rate * (TO_BLOCK_MS + age_ms));
        let pending = self.pending as f64;
        if is_kept {
            self.kept_until = now + TROUBLE_MS;
        }
        if is_kept || pending >= size {
            self.in_force_until = now + LAPSE_MS;
        }
        Some(Window {
            size,
            pending,
            rate,
            silence_ms: now - last_result,
            is_refused: since(self.refusals.last_borne_out, now) < LAPSE_MS,
            is_kept: now < self.kept_until,
        })
    }

    fn note_trouble(&mut self, now: u64) {
        let spell = self.trouble.take().filter(|spell| now < spell.end + PAUSE_MS);
        let began = spell.map_or(now, |spell| spell.start);
        self.trouble = Some(began..now);
        if now < self.in_force_until {
            self.in_force_until = now + LAPSE_MS;
        } else if now >= began + TROUBLE_MS {
            self.in_force_until = now + LAPSE_MS;
            let is_refused = since(self.refusals.last_trouble, now) < PAUSE_MS;
            self.stretch_ms = if is_refused { 0.0 } else { MOST_STRETCH_MS };
        }
    }

    fn follow(&mut self, now: u64) {
        let then = mem::replace(&mut self.followed, now);
        if then >= now {
            return;
        }
        let passed_ms = (now - then) as f64;
        self.chain.follow(passed_ms);
        let beyond_pause = (since(self.refusals.last_trouble, now) as f64 - PAUSE_MS as f64) / 1e3;
        let pace = match (beyond_pause < 0.0, self.chain.has_spare()) {
            (true, _) => SHRINKING,
            (false, true) => GROWING_WITH_SPARE,
            (false, false) => GROWING,
        };
        self.stretch_ms =
            (self.stretch_ms + pace * beyond_pause * passed_ms).clamp(0.0, MOST_STRETCH_MS);

        let end = match self.last_result {
            Some(last) if self.pending > 0 => now.min(last + STALL_MS),
            Some(_) => now,
            None => then,
        };
        let kept = (-(end.saturating_sub(then) as f64) / MEMORY_MS).exp();
        self.memory_ms = MEMORY_MS + (self.memory_ms - MEMORY_MS) * kept;
        for sum in [&mut self.results, &mut self.aged, &mut self.gross] {
            *sum *= kept;
        }
    }
}

fn since(then: Option<u64>, now: u64) -> u64 {
    then.map_or(u64::MAX, |then| now.saturating_sub(then))
}

/// What certified results show of the whole chain, in gross work.
#[derive(Default)]
struct Chain {
    /// The dates and running totals of the latest blocks.
    blocks: VecDeque<(u64, u64)>,
    best_rate: f64,
    /// Fading sums of the member's work and of all, from when the window was not in force.
    usual_own: f64,
    usual_all: f64,
}

impl Chain {
    fn note(&mut self, Arrival { gross_work, chain: (made, total), .. }: Arrival, is_usual: bool) {
        let (latest, before) = self.blocks.back().copied().unwrap_or((0, total));
        if latest < made {
            self.blocks.push_back((made, total));
        }
        while self.blocks.get(1).is_some_and(|&(then, _)| then + LAPSE_MS <= made) {
            self.blocks.pop_front();
        }
        if is_usual {
            let kept = (-(made.saturating_sub(latest) as f64) / USUAL_MS).exp();
            self.usual_own = self.usual_own * kept + gross_work as f64;
            self.usual_all = self.usual_all * kept + total.saturating_sub(before) as f64;
        }
    }

    fn follow(&mut self, passed_ms: f64) {
        self.best_rate *= (-passed_ms / USUAL_MS).exp();
        // A rate over less time may be that of one large block.
        if self.span().0 >= LAPSE_MS {
            self.best_rate = self.best_rate.max(self.rate());
        }
    }

    /// Its length, and its work.
    fn span(&self) -> (u64, u64) {
        let ends = self.blocks.front().zip(self.blocks.back());
        ends.map_or((0, 0), |(first, last)| (last.0 - first.0, last.1.saturating_sub(first.1)))
    }

    fn rate(&self) -> f64 {
        let (ms, work) = self.span();
        work as f64 / ms.max(TROUBLE_MS) as f64
    }

    fn has_spare(&self) -> bool {
        self.rate() < BUSY * self.best_rate
    }

    fn usual_part(&self) -> f64 {
        (self.usual_own / self.usual_all.max(1.0)).min(1.0)
    }
}

#[derive(Default)]
struct Refusals {
    /// When each validator last had no room.
    by_validator: BTreeMap<usize, u64>,
    last_borne_out: Option<u64>,
    last_lead: Option<usize>,
    last_trouble: Option<u64>,
}

impl Refusals {
    /// Returns whether it is trouble. Liars can refuse at will, so over `max_faulty` must have. And it must be a
    /// lead's, but not the same one's twice in a row, since that may just have a full line.
    fn note(
        &mut self,
        Attempt { validator, role, .. }: Attempt,
        max_faulty: usize,
        now: u64,
    ) -> bool {
        self.by_validator.insert(validator, now);
        self.by_validator.retain(|_, &mut then| now < then + WITNESS_MS);
        if self.by_validator.len() <= max_faulty {
            return false;
        }
        self.last_borne_out = Some(now);
        let is_trouble = role == Role::Lead
            && (self.last_lead.replace(validator) != Some(validator) || max_faulty == 0);
        if is_trouble {
            self.last_trouble = Some(now);
        }
        is_trouble
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It has had results for 1,000 work every 100 ms, and so many validators of seven refuse in turn during `refusing`.
    fn after(refusers: usize, refusing: Range<u64>, end: u64) -> Flow {
        let mut flow = Flow::default();
        for now in (100..=end).step_by(100) {
            let chain = (now, 1_000 * now);
            flow.certified(
                Arrival { work: 1_000, gross_work: 1_000, took_ms: 900, age_ms: 500, chain },
                now,
            );
            if refusing.contains(&now) {
                let validator = (now / 100) as usize % refusers;
                flow.refused(
                    Attempt { validator, role: Role::Lead, began: now, taken: false },
                    2,
                    now,
                );
            }
        }
        flow
    }

    #[test]
    fn only_lasting_refusals_of_more_than_may_lie_bring_the_window_into_force() {
        let size = |refusers, refusing| {
            Some(after(refusers, refusing, 20_000).window(false, 20_000)?.size)
        };
        assert_eq!(size(2, 0..20_001), None);
        assert_eq!(size(3, 19_000..20_001), None);
        assert_eq!(size(3, 0..14_000), None);
        let size = size(3, 18_000..20_001).unwrap();
        assert!((20_000.0..21_500.0).contains(&size), "{size}");
    }

    #[test]
    fn a_member_keeps_its_usual_part_of_the_chain_while_others_cause_a_lag() {
        let mut flow = after(3, 9_000..10_001, 10_000);
        for now in (10_100..30_000).step_by(100) {
            let (work, chain) = (100, (now, 1_000 * now));
            let arrival = Arrival { work, gross_work: work, took_ms: 2_000, age_ms: 1_650, chain };
            flow.certified(arrival, now);
            let validator = (now / 100 % 3) as usize;
            flow.refused(Attempt { validator, role: Role::Lead, began: now, taken: false }, 2, now);
        }
        let size = flow.window(false, 30_000).unwrap().size;
        assert!((17_000.0..20_000.0).contains(&size), "{size}");
    }

    #[test]
    fn the_window_stays_in_force_while_it_is_full_and_outlasts_an_outage() {
        let mut flow = after(3, 0..10_001, 10_000);
        flow.sent(1_000_000, 10_000);
        for now in (10_000..100_000).step_by(100) {
            assert_eq!(flow.window(false, now).unwrap().room(), 0);
        }
        flow.ended(1_000_000, 100_000);
        assert!(flow.window(false, 100_000).unwrap().room() > 8_000);
        assert!(flow.window(false, 105_000).is_none());
    }
}
