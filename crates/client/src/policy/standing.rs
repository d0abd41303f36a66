//! What a client holds against one validator.
//!
//! A *failure* is plain to see and is got over at once, so it costs the validator two minutes at most. A lead that
//! *sits* on envelopes delays them by a second before anybody can tell. A p99 allows that once in some minutes, so
//! that penalty grows until the lead is as good as gone. It starts low because an honest lead that is cut off from
//! the others looks the same.
//!
//! A lead can also be always a little slow, as one is whose lane the voters distrust. No single envelope shows that,
//! but a quicker lead does, which *outpaces* it. That is no fault, and costs it only its place in the order, for ten minutes.

/// How long a validator is avoided after each fault of a kind.
struct Ladder {
    first_ms: u64,
    factor: u64,
    longest_ms: u64,
    /// One that keeps clean for this long, and for as long as its last penalty, begins again.
    memory_ms: u64,
}

/// The first outlasts the envelopes that were with it.
const FAILURES: Ladder =
    Ladder { first_ms: 2_000, factor: 2, longest_ms: 128_000, memory_ms: 128_000 };
const SITTINGS: Ladder =
    Ladder { first_ms: 30_000, factor: 8, longest_ms: 86_400_000, memory_ms: MEMORY_MS };
pub(super) const MEMORY_MS: u64 = 600_000;
/// For each validator of the network. So a third of them have one word a minute, and a few honest ones have enough.
const UNHEEDED_MS: u64 = 20_000;
/// By then a rescued envelope has its result, which tells whether its lead was at fault.
pub(super) const PAUSE_MS: u64 = 2_500;
/// A lead's mean delay follows about so many envelopes, and counts once it is of the second number.
const TIMED_ENVELOPES: u64 = 128;
const FEWEST_TIMED: u64 = 16;
/// After this long without an envelope it no longer counts, since the whole chain may have become slower.
const TIMELY_MS: u64 = 15_000;
/// Honest leads at one distance differ by less. A lane that must be acknowledged takes twice this much longer.
const OUTPACED_MS: u64 = 150;

/// Why a validator is avoided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// It was unreachable, or its answer was forged or of no use.
    Failed,
    /// It sat on an envelope, which was ordered late, and after others had stepped in or passed it.
    Overtaken,
    /// It claimed to have rescued an envelope that was ordered too early for that.
    FalseAlarm,
    /// It was slow to refuse an envelope, to report its result or to answer a read.
    Slow,
}

#[derive(Default)]
pub(super) struct Standing {
    failure: Penalty,
    sitting: Penalty,
    /// After a penalty or an accusation it leads one envelope at a time, until one has its result.
    is_on_probation: bool,
    /// Whether it has ever had an envelope ordered without a fault.
    has_served: bool,
    /// When a standby said that it sits, and which. It leads nothing new until a result tells.
    accusation: Option<(u64, usize)>,
    /// Its own word against a lead counts again only from this time.
    is_heeded_from: u64,
    delays: Delays,
    outpaced_at: Option<u64>,
}

/// Of the envelopes that it was given after it last sat or was outpaced.
#[derive(Default)]
struct Delays {
    since: u64,
    /// When it was given the last of them.
    latest: u64,
    total_ms: u64,
    count: u64,
}

#[derive(Default)]
struct Penalty {
    until: u64,
    length_ms: u64,
}

impl Penalty {
    fn impose(&mut self, ladder: &Ladder, now: u64) -> u64 {
        let is_relapse = now < self.until + ladder.memory_ms.max(self.length_ms);
        let grown_ms = if is_relapse { ladder.factor * self.length_ms } else { 0 };
        self.length_ms = grown_ms.clamp(ladder.first_ms, ladder.longest_ms);
        self.until = now + self.length_ms;
        self.length_ms
    }
}

impl Standing {
    /// Returns for how long it is avoided, unless the fault has been counted. One fault is noticed by every
    /// request in flight, which is why it matters when the validator was `asked`.
    pub(super) fn blame(&mut self, fault: Fault, asked: u64, now: u64) -> Option<u64> {
        let (penalty, ladder) = match fault {
            Fault::Overtaken => (&mut self.sitting, &SITTINGS),
            _ => (&mut self.failure, &FAILURES),
        };
        let for_ms = (asked >= penalty.until).then(|| penalty.impose(ladder, now))?;
        self.is_on_probation = true;
        if fault == Fault::Overtaken {
            self.delays = Delays { since: now, ..Delays::default() };
        }
        Some(for_ms)
    }

    /// It has led an envelope, which it was given at `asked`, without a fault.
    pub(super) fn credit(&mut self, asked: u64) {
        if !self.is_avoided(asked) && self.accuser_since(asked).is_none() {
            self.is_on_probation = false;
            self.has_served = true;
        }
    }

    pub(super) fn has_delivered(&self) -> bool {
        self.has_served && !self.is_on_probation
    }

    pub(super) fn has_served(&self) -> bool {
        self.has_served
    }

    pub(super) fn is_on_probation(&self) -> bool {
        self.is_on_probation
    }

    pub(super) fn is_avoided(&self, now: u64) -> bool {
        self.has_failed(now) || now < self.sitting.until
    }

    pub(super) fn has_failed(&self, now: u64) -> bool {
        now < self.failure.until
    }

    /// Zero for one that has never sat.
    pub(super) fn last_sitting_ms(&self) -> u64 {
        self.sitting.length_ms
    }

    /// Of two leads, the one with the lower rank comes first.
    pub(super) fn rank(&self) -> (u64, Option<u64>) {
        (self.sitting.length_ms, self.outpaced_at)
    }

    pub(super) fn is_outpaced(&self) -> bool {
        self.outpaced_at.is_some()
    }

    /// Returns whether it has just got its place back.
    pub(super) fn forget_outpacing(&mut self, now: u64) -> bool {
        self.outpaced_at.take_if(|at| now >= *at + MEMORY_MS).is_some()
    }

    pub(super) fn time(&mut self, asked: u64, delay_ms: u64) {
        let Delays { since, latest, total_ms, count } = &mut self.delays;
        if asked < *since {
            return;
        }
        if asked > *latest + TIMELY_MS {
            (*total_ms, *count) = (0, 0);
        }
        *latest = asked.max(*latest);
        if *count == TIMED_ENVELOPES {
            *total_ms -= *total_ms / TIMED_ENVELOPES;
        } else {
            *count += 1;
        }
        *total_ms += delay_ms;
    }

    pub(super) fn mean_delay_ms(&self, now: u64) -> Option<u64> {
        let Delays { latest, total_ms, count, .. } = self.delays;
        (count >= FEWEST_TIMED && now <= latest + TIMELY_MS).then(|| total_ms / count)
    }

    /// Returns whether another lead's mean delay outpaces it.
    pub(super) fn compare(&mut self, other_ms: u64, now: u64) -> bool {
        let is_outpaced = self.mean_delay_ms(now).is_some_and(|ms| ms >= other_ms + OUTPACED_MS);
        if is_outpaced {
            self.outpaced_at = Some(now);
            self.delays = Delays { since: now, ..Delays::default() };
        }
        is_outpaced
    }

    /// Who has accused it of sitting on what it had at that time.
    pub(super) fn accuser_since(&self, time: u64) -> Option<usize> {
        self.accusation.filter(|&(at, _)| at >= time).map(|(_, standby)| standby)
    }

    pub(super) fn is_paused(&self, now: u64) -> bool {
        self.accusation.is_some_and(|(at, _)| now < at + PAUSE_MS)
    }

    pub(super) fn accuse(&mut self, standby: usize, now: u64) {
        self.accusation = Some((now, standby));
        self.is_on_probation = true;
    }

    /// That standby's word has proved false.
    pub(super) fn acquit(&mut self, standby: usize) {
        self.accusation.take_if(|(_, accuser)| *accuser == standby);
    }

    /// Whether its word against a lead counts now. If so, the next does not, even if this one seems true: liars
    /// that lead in turn can make an honest lead look like one that sits.
    pub(super) fn speak(&mut self, validators: u64, now: u64) -> bool {
        let is_heeded = now >= self.is_heeded_from && !self.is_avoided(now);
        if is_heeded {
            self.is_heeded_from = now + MEMORY_MS.min(validators * UNHEEDED_MS);
        }
        is_heeded
    }
}
