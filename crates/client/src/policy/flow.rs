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
//! force only once trouble has lasted, so a burst that the network can carry meets none. `journal/window.md` and
//! `journal/steady-shares.md` have the figures.

mod chain;

use std::{collections::BTreeMap, mem, ops::Range};

use self::chain::Chain;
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
/// How fast the stretch changes, in ms for each ms. It must hardly move in a steady overload, so it grows fast only
/// while the chain has room to spare, or is silent. Otherwise it grows only while results fill the span, and no validator
/// has refused for a while.
const SHRINKING: f64 = 0.15;
const GROWING: f64 = 0.05;
const GROWING_WITH_SPARE: f64 = 0.3;
/// So much of the chain may be queued by all members together, and each has at least the second part of that.
const QUEUE_MS: f64 = 240.0;
const LEAST_PART: f64 = 0.005;
/// A member whose results take longer than the others', by its place or its line, would yield to them without end. So
/// its span grows by a hundredth of this for each hundredth that it lacks of its usual part, within these bounds.
const CLAIM_MS: f64 = 2_000.0;
const LEAST_CLAIM_MS: f64 = -200.0;
const MOST_CLAIM_MS: f64 = 600.0;
/// In work. A window is never smaller.
const LEAST: f64 = 512.0;
/// See [`Window::room_with_slack`].
const SLACK: f64 = 1.4;
/// Trouble brings the window into force when it has lasted for the first time, with no pause as long as the second.
const TROUBLE_MS: u64 = 1_000;
const PAUSE_MS: u64 = 2_000;
/// For so long a refusal bears out those of other validators.
const WITNESS_MS: u64 = 20_000;
/// The window lapses when there has been no trouble for so long, and it has held nothing back.
const LAPSE_MS: u64 = 5_000;
/// Rates are means over about the first time, since results come a block at a time. Delays go by the second.
const MEMORY_MS: f64 = 2_500.0;
const DELAY_MEMORY_MS: f64 = 800.0;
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
    /// The same if the member had its usual part of the most that the chain has lately carried.
    pub usual_rate: f64,
    /// How much sooner the latest results have come than they must. Below zero, the member should sign less.
    pub spare_ms: f64,
    /// How long ago the first result came, and the last.
    pub running_ms: u64,
    pub silence_ms: u64,
    /// How long ago a validator last refused, if others bore that out.
    pub unrefused_ms: u64,
    took_ms: f64,
    is_kept: bool,
}

impl Window {
    /// It has the slack while it is kept.
    pub fn room(&self) -> u64 {
        let slack = if self.is_kept { SLACK } else { 1.0 };
        (slack * self.size - self.pending).max(0.0) as u64
    }

    /// For a caller with a patience. It keeps to the window on average, by what it turns back. To hold entries back at
    /// the window as well would part a trade's sides, or turn them back for a delay that would have passed.
    pub fn room_with_slack(&self) -> u64 {
        (SLACK * self.size - self.pending).max(0.0) as u64
    }

    /// The work in a millisecond that fills it, with its slack, in the time that a result takes.
    pub fn filling_rate(&self) -> f64 {
        SLACK * self.size / self.took_ms.clamp(COMMIT_MS, SPAN_MS)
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
    /// The chain's running total of work at that block.
    pub chain_work: u64,
}

#[derive(Default)]
pub struct Flow {
    pending: u64,
    /// When that last rose from nothing.
    waits_since: u64,
    /// Fading sums over the results: their work, and their gross work.
    results: f64,
    gross: f64,
    /// What such a sum is for one unit of work a millisecond.
    memory_ms: f64,
    delays: Delays,
    first_result: Option<u64>,
    last_result: Option<u64>,
    chain: Chain,
    refusals: Refusals,
    trouble: Option<Range<u64>>,
    in_force_until: u64,
    /// It has been asked to be kept in the last [`LAPSE_MS`] before this.
    kept_until: u64,
    stretch_ms: f64,
    followed: u64,
}

impl Flow {
    pub fn sent(&mut self, work: u64, now: u64) {
        self.follow(now);
        if self.pending == 0 {
            self.waits_since = now;
        }
        self.pending += work;
    }

    /// The envelope is no longer on its way, for whatever reason.
    pub fn ended(&mut self, work: u64, now: u64) {
        self.follow(now);
        self.pending -= work;
    }

    pub fn certified(&mut self, arrival: Arrival, now: u64) {
        let Arrival { work, gross_work, took_ms, age_ms, chain_work } = arrival;
        self.follow(now);
        self.first_result.get_or_insert(now);
        self.last_result = Some(now);
        self.results += work as f64;
        self.gross += gross_work as f64;
        self.delays.add(work as f64, took_ms as f64, age_ms.min(took_ms) as f64);
        self.chain.note(gross_work, chain_work, now >= self.kept_until, now);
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
        let span_ms = self.span_ms();
        let net = self.results / self.gross.max(1.0);
        let chain_rate = self.chain.rate() * net;
        let part = self.chain.usual_part();
        let size = rate * span_ms + (chain_rate * QUEUE_MS * part.max(LEAST_PART)).max(LEAST);
        let pending = self.pending as f64;
        if is_kept {
            self.kept_until = now + LAPSE_MS;
        }
        if is_kept || pending >= size {
            self.in_force_until = now + LAPSE_MS;
        }
        // A pause of its own is no sign that results are late.
        let owed_ms = if self.pending > 0 { now - last_result.max(self.waits_since) } else { 0 };
        Some(Window {
            size,
            pending,
            rate,
            usual_rate: part * self.chain.best_rate() * net,
            spare_ms: span_ms + QUEUE_MS - self.delays.took_ms.max(owed_ms as f64),
            running_ms: since(self.first_result, now),
            silence_ms: now - last_result,
            took_ms: self.delays.took_ms,
            is_kept: now < self.kept_until,
            unrefused_ms: since(self.refusals.last_borne_out, now),
        })
    }

    fn span_ms(&self) -> f64 {
        let lag_ms = (self.delays.age_ms - COMMIT_MS).max(0.0);
        let claim_ms = (CLAIM_MS * self.chain.shortfall()).clamp(LEAST_CLAIM_MS, MOST_CLAIM_MS);
        (SPAN_MS - lag_ms).max(SHORTEST_SPAN_MS) + self.stretch_ms + claim_ms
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
        let calm_ms = since(self.refusals.last_trouble, now);
        let pace = if calm_ms < PAUSE_MS {
            -SHRINKING
        } else if self.chain.has_spare() || since(self.last_result, now) > STALL_MS {
            GROWING_WITH_SPARE
        } else if calm_ms > LAPSE_MS && self.delays.took_ms > self.span_ms() {
            GROWING
        } else {
            0.0
        };
        self.stretch_ms = (self.stretch_ms + pace * passed_ms).clamp(0.0, MOST_STRETCH_MS);

        let end = match self.last_result {
            Some(last) if self.pending > 0 => now.min(last + STALL_MS),
            Some(_) => now,
            None => then,
        };
        let faded_ms = end.saturating_sub(then) as f64;
        let kept = (-faded_ms / MEMORY_MS).exp();
        self.memory_ms = MEMORY_MS + (self.memory_ms - MEMORY_MS) * kept;
        self.results *= kept;
        self.gross *= kept;
        self.delays.work *= (-faded_ms / DELAY_MEMORY_MS).exp();
    }
}

/// Means over the latest results, as in [`Arrival`], and the fading sum of the work that they are of.
#[derive(Clone, Copy, Default)]
struct Delays {
    took_ms: f64,
    age_ms: f64,
    work: f64,
}

impl Delays {
    fn add(&mut self, work: f64, took_ms: f64, age_ms: f64) {
        self.work += work;
        let weight = work / self.work.max(1.0);
        self.took_ms += weight * (took_ms - self.took_ms);
        self.age_ms += weight * (age_ms - self.age_ms);
    }
}

fn since(then: Option<u64>, now: u64) -> u64 {
    then.map_or(u64::MAX, |then| now.saturating_sub(then))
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
            let (work, chain_work) = (1_000, 1_000 * now);
            let arrival = Arrival { work, gross_work: work, took_ms: 900, age_ms: 500, chain_work };
            flow.certified(arrival, now);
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
    fn a_member_that_has_less_than_its_usual_part_of_the_chain_allows_its_results_longer() {
        let spare_ms = |work| {
            let mut flow = after(3, 8_000..10_001, 10_000);
            for now in (10_100..=40_000).step_by(100) {
                let (took_ms, age_ms, chain_work) = (1_500, 1_100, 1_000 * now);
                flow.certified(
                    Arrival { work, gross_work: work, took_ms, age_ms, chain_work },
                    now,
                );
                let validator = (now / 100 % 3) as usize;
                let attempt = Attempt { validator, role: Role::Lead, began: now, taken: false };
                flow.refused(attempt, 2, now);
                flow.window(true, now);
            }
            (flow.window(true, 40_000).unwrap().spare_ms / 100.0).round()
        };
        assert_eq!([2_000, 1_000, 900, 100].map(spare_ms), [-3.0, -1.0, 1.0, 5.0]);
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
