//! How each validator has been serving this client, and so whom to ask next: the nearest one that is
//! not under suspicion. The home counts as nearest of all.

use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::{sync::watch, time::Instant};

/// With a third lying, so many are all liars for one member in a thousand.
pub(crate) const STANDBYS: usize = 6;
pub(crate) const REDIAL_PAUSE: Duration = Duration::from_millis(250);
/// A liar could otherwise name any time, and an honest validator rarely knows further ahead.
const LONGEST_REST: Duration = Duration::from_secs(30);
/// A validator that keeps clean for this long starts afresh.
const MEMORY: Duration = Duration::from_secs(120);
/// The round trip to a validator that has not been dialled.
const UNMEASURED: Duration = Duration::from_millis(250);
/// Each client ranks those that are about as near in an order of its own, so that a dead validator's
/// members spread out.
const SPREAD: Duration = Duration::from_millis(20);
const TRIAL_PERIOD: Duration = Duration::from_secs(2);
/// A liar may well behave for a moment, so it has to pass this many trials in a row, and twice as
/// many each time that it fails again.
const PASSES: u32 = 4;
/// To fail an envelope this much later than a round trip is to stall it.
const STALL: Duration = Duration::from_millis(300);
/// A restart stalls envelopes once. So many stalls, each soon after the last, are a habit.
const HABIT: u32 = 3;
const STALL_MEMORY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fault {
    /// It gives no useful answer, which may not be its own doing.
    Silent,
    /// It took an envelope, and the chain moved on without it.
    Overdue,
    Forgery,
}

impl Fault {
    /// How long until the validator gets a trial. The harder a fault is to see, the more a trial
    /// costs if it is still there.
    fn penalty(self, strikes: u32) -> Duration {
        let (first_s, longest_s) = match self {
            Self::Silent => (1, 4),
            Self::Overdue => (4, 64),
            Self::Forgery => (60, 960),
        };
        Duration::from_secs((first_s << strikes.min(4)).min(longest_s))
    }
}

pub(crate) struct Roster {
    home: usize,
    standings: Mutex<Vec<Standing>>,
    blamed: Vec<watch::Sender<Fault>>,
}

struct Standing {
    /// The quickest that it has been dialled.
    round_trip: Option<Duration>,
    handicap: Duration,
    /// It is asked nothing before this.
    rests_until: Instant,
    suspicion: Option<Suspicion>,
    strikes: u32,
    last_strike: Instant,
    stalls: u32,
    last_stall: Instant,
}

/// Nothing depends on a suspect while there is anybody else.
#[derive(Clone, Copy)]
struct Suspicion {
    /// The gravest since it was last trusted.
    fault: Fault,
    next_trial: Instant,
    /// Whether it has had a trial since it was last blamed.
    tried: bool,
    passes: u32,
}

impl Roster {
    pub fn new(validators: usize, home: usize) -> Self {
        let now = Instant::now();
        let fresh = |_| Standing {
            round_trip: None,
            handicap: SPREAD.mul_f64(rand::random()),
            rests_until: now,
            suspicion: None,
            strikes: 0,
            last_strike: now,
            stalls: 0,
            last_stall: now,
        };
        Self {
            home,
            standings: Mutex::new((0..validators).map(fresh).collect()),
            blamed: (0..validators).map(|_| watch::Sender::new(Fault::Silent)).collect(),
        }
    }

    /// The best of the `eligible` validators, unless they are all resting.
    pub fn choose(&self, eligible: impl Fn(usize) -> bool) -> Option<usize> {
        let standings = self.standings.lock();
        if eligible(self.home) && standings[self.home].is_fit(Instant::now()) {
            return Some(self.home);
        }
        let rank = |&it: &usize| (standings[it].fault(), self.distance(&standings, it));
        awake(&standings).filter(|&it| eligible(it)).min_by_key(rank)
    }

    /// Any of the `eligible` validators, a suspect only if there is no other.
    pub fn draw(&self, eligible: impl Fn(usize) -> bool) -> Option<usize> {
        let standings = self.standings.lock();
        let ready = awake(&standings).filter(|&it| eligible(it));
        let trusted = ready.clone().filter(|&it| standings[it].suspicion.is_none());
        trusted.choose(&mut rand::rng()).or_else(|| ready.choose(&mut rand::rng()))
    }

    /// Those that would take over from `accused`.
    pub fn standbys(&self, accused: usize) -> Vec<usize> {
        let standings = self.standings.lock();
        let mut others = Vec::from_iter((0..standings.len()).filter(|&it| it != accused));
        others.sort_by_key(|&it| (standings[it].fault(), self.distance(&standings, it)));
        others.truncate(STANDBYS);
        others
    }

    /// A suspect of nothing worse than `gravest` that would be chosen if it were cleared, and whose
    /// turn it is to show that it should be.
    pub fn trial(&self, gravest: Fault) -> Option<(usize, Fault)> {
        let (mut standings, now) = (self.standings.lock(), Instant::now());
        if standings[self.home].is_fit(now) {
            return None;
        }
        let is_due = |it: Suspicion| it.fault <= gravest && it.next_trial <= now;
        let validator = awake(&standings)
            .filter(|&it| standings[it].suspicion.is_none_or(is_due))
            .min_by_key(|&it| self.distance(&standings, it))?;
        let suspicion = standings[validator].suspicion.as_mut()?;
        (suspicion.next_trial, suspicion.tried) = (now + TRIAL_PERIOD, true);
        Some((validator, suspicion.fault))
    }

    pub fn trusts(&self, validator: usize) -> bool {
        self.standings.lock()[validator].suspicion.is_none()
    }

    pub fn measure(&self, validator: usize, round_trip: Duration) {
        let known = &mut self.standings.lock()[validator].round_trip;
        *known = Some(known.map_or(round_trip, |known| known.min(round_trip)));
    }

    /// The validator gave a verified answer to something asked at `asked`. That shows that it is
    /// there and no more: it can report on an envelope that another has got ordered.
    pub fn answered(&self, validator: usize, asked: Instant) {
        let standing = &mut self.standings.lock()[validator];
        if asked >= standing.last_strike {
            standing.suspicion.take_if(|suspicion| suspicion.fault == Fault::Silent);
        }
    }

    /// The suspect got an envelope that it was given at `asked` ordered in good time.
    pub fn passed(&self, validator: usize, asked: Instant) {
        let standing = &mut self.standings.lock()[validator];
        if asked >= standing.last_strike {
            standing.suspicion.take_if(|suspicion| {
                suspicion.passes += 1;
                suspicion.passes >= PASSES << (standing.strikes - 1).min(3)
            });
        }
    }

    /// The validator has refused for the time being. To find out whether it still does costs a
    /// round trip, so unless it is the home that is left to trials.
    pub fn rest(&self, validator: usize, pause: Duration) {
        if validator != self.home {
            self.suspect(validator, Fault::Silent);
        }
        let standing = &mut self.standings.lock()[validator];
        standing.rests_until = standing.rests_until.max(Instant::now() + pause.min(LONGEST_REST));
    }

    /// The validator has failed an envelope that it was trusted with at `sent`. One that keeps doing
    /// so slowly is as bad as one that sits on them, and must not be cleared by a mere answer.
    pub fn failed(&self, validator: usize, sent: Instant) {
        if self.standings.lock()[validator].stalls_habitually(sent, Instant::now()) {
            self.blame(validator, Fault::Overdue);
        }
    }

    /// Suspects the validator, and calls away the envelopes that are waiting on it.
    pub fn blame(&self, validator: usize, fault: Fault) {
        self.suspect(validator, fault);
        self.blamed[validator].send_replace(fault);
    }

    pub fn suspect(&self, validator: usize, fault: Fault) {
        let now = Instant::now();
        let standing = &mut self.standings.lock()[validator];
        // One failure is noticed by every request in flight, and must count once.
        standing.strikes = match standing.suspicion {
            Some(earlier) => standing.strikes.saturating_add(earlier.tried.into()),
            None if now - standing.last_strike < MEMORY => standing.strikes.saturating_add(1),
            None => 1,
        };
        standing.last_strike = now;
        standing.rests_until = standing.rests_until.max(now + REDIAL_PAUSE);
        let mut penalty = fault.penalty(standing.strikes - 1);
        // There is little to gain by going back to a standby that may be a liar.
        if validator != self.home && fault > Fault::Silent {
            penalty += MEMORY;
        }
        let next_trial = now + penalty;
        let (fault, next_trial) = match standing.suspicion {
            Some(earlier) => (earlier.fault.max(fault), earlier.next_trial.max(next_trial)),
            None => (fault, next_trial),
        };
        standing.suspicion = Some(Suspicion { fault, next_trial, tried: false, passes: 0 });
    }

    /// Completes when the validator is next blamed, so that all who wait on it move on together.
    pub fn blamed(&self, validator: usize) -> impl Future<Output = Fault> + use<> {
        let mut blamed = self.blamed[validator].subscribe();
        async move {
            blamed.changed().await.expect("the client outlives its calls");
            *blamed.borrow()
        }
    }

    fn distance(&self, standings: &[Standing], validator: usize) -> Option<Duration> {
        let Standing { round_trip, handicap, .. } = standings[validator];
        (validator != self.home).then(|| round_trip.unwrap_or(UNMEASURED) + handicap)
    }
}

impl Standing {
    fn fault(&self) -> Option<Fault> {
        self.suspicion.map(|suspicion| suspicion.fault)
    }

    fn is_fit(&self, now: Instant) -> bool {
        self.suspicion.is_none() && self.rests_until <= now
    }

    /// Counts a failure if it was slow. Envelopes that were waiting together count once.
    fn stalls_habitually(&mut self, sent: Instant, now: Instant) -> bool {
        if sent < self.last_stall || now - sent <= self.round_trip.unwrap_or(UNMEASURED) + STALL {
            return false;
        }
        self.stalls = if now - self.last_stall < STALL_MEMORY { self.stalls + 1 } else { 1 };
        self.last_stall = now;
        self.stalls >= HABIT
    }
}

fn awake(standings: &[Standing]) -> impl Iterator<Item = usize> + Clone {
    let now = Instant::now();
    (0..standings.len()).filter(move |&it| standings[it].rests_until <= now)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The round in which it becomes a habit that five envelopes fail together after `held_ms`.
    fn habit_from(held_ms: u64, period: Duration) -> Option<u32> {
        let roster = Roster::new(1, 0);
        roster.measure(0, Duration::from_millis(20));
        let (standing, start) = (&mut roster.standings.lock()[0], Instant::now());
        (1..10).find(|&round| {
            let sent = start + period * round;
            (0..5).any(|_| standing.stalls_habitually(sent, sent + Duration::from_millis(held_ms)))
        })
    }

    #[test]
    fn failures_are_a_habit_only_if_they_are_slow_and_frequent() {
        let soon = Duration::from_secs(6);
        assert_eq!(habit_from(1_200, soon), Some(3));
        assert_eq!(habit_from(1_200, STALL_MEMORY), None);
        assert_eq!(habit_from(300, soon), None);
    }
}
