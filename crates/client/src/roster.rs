//! How each validator has been serving this client, and so whom to ask next.

use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::{sync::Notify, time::Instant};

pub(crate) const REDIAL_PAUSE: Duration = Duration::from_millis(250);
/// A liar could otherwise name any time, and an honest validator rarely knows further ahead.
const LONGEST_REST: Duration = Duration::from_secs(30);
/// A validator that keeps clean for this long starts afresh.
const MEMORY: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    Unreachable,
    /// It is there, but does not deliver.
    Overdue,
    Forgery,
}

impl Fault {
    /// How long until the validator gets a trial. The harder a fault is to see, the more a trial
    /// costs if it is still there.
    fn penalty(self, strikes: u32) -> Duration {
        let (first_s, longest_s) = match self {
            Self::Unreachable => (1, 4),
            Self::Overdue => (4, 64),
            Self::Forgery => (60, 960),
        };
        Duration::from_secs((first_s << strikes.min(4)).min(longest_s))
    }
}

pub(crate) struct Roster {
    home: usize,
    state: Mutex<State>,
    blamed: Vec<Notify>,
}

struct State {
    standings: Vec<Standing>,
    /// The first other validator that delivered. While there is none, requests scatter at random,
    /// which finds a working one in one round and spreads a dead validator's members over the rest.
    standby: Option<usize>,
}

#[derive(Clone, Copy)]
struct Standing {
    /// It is asked nothing before this.
    rests_until: Instant,
    suspicion: Option<Suspicion>,
    strikes: u32,
    last_strike: Instant,
}

/// A suspect is asked only as a last resort or, if it is the home, for one trial at a time.
#[derive(Clone, Copy)]
struct Suspicion {
    fault: Fault,
    next_trial: Instant,
}

impl Roster {
    pub fn new(validators: usize, home: usize) -> Self {
        let now = Instant::now();
        let fresh = Standing { rests_until: now, suspicion: None, strikes: 0, last_strike: now };
        Self {
            home,
            state: Mutex::new(State { standings: vec![fresh; validators], standby: None }),
            blamed: (0..validators).map(|_| Notify::new()).collect(),
        }
    }

    /// The best of the `eligible` validators, unless they are all resting.
    pub fn choose(&self, eligible: impl Fn(usize) -> bool) -> Option<usize> {
        let now = Instant::now();
        let mut state = self.state.lock();
        let home = &mut state.standings[self.home];
        if eligible(self.home) && home.rests_until <= now {
            let Some(suspicion) = &mut home.suspicion else { return Some(self.home) };
            if suspicion.next_trial <= now {
                suspicion.next_trial = now + suspicion.fault.penalty(home.strikes);
                return Some(self.home);
            }
        }
        let standby = state.standby.filter(|&standby| state.standings[standby].rests_until <= now);
        standby.filter(|&standby| eligible(standby)).or_else(|| state.draw(eligible, now))
    }

    /// Any of the `eligible` validators, a suspect only if there is no other.
    pub fn draw(&self, eligible: impl Fn(usize) -> bool) -> Option<usize> {
        self.state.lock().draw(eligible, Instant::now())
    }

    /// The validator gave a verified answer to something asked at `asked`.
    pub fn credit(&self, validator: usize, asked: Instant) {
        let mut state = self.state.lock();
        let standing = &mut state.standings[validator];
        if asked >= standing.last_strike {
            standing.suspicion = None;
            if validator != self.home {
                state.standby.get_or_insert(validator);
            }
        }
    }

    pub fn rest(&self, validator: usize, pause: Duration) {
        let standing = &mut self.state.lock().standings[validator];
        standing.rests_until = standing.rests_until.max(Instant::now() + pause.min(LONGEST_REST));
    }

    /// Suspects the validator, and calls away the envelopes that are waiting on it.
    pub fn blame(&self, validator: usize, fault: Fault) {
        self.suspect(validator, fault);
        self.blamed[validator].notify_waiters();
    }

    pub fn suspect(&self, validator: usize, fault: Fault) {
        let now = Instant::now();
        let mut state = self.state.lock();
        state.standby.take_if(|standby| *standby == validator);
        let standing = &mut state.standings[validator];
        // One failure is noticed by every request in flight, and must count once.
        if standing.suspicion.is_none() {
            let repeated = now - standing.last_strike < MEMORY;
            standing.strikes = if repeated { standing.strikes + 1 } else { 1 };
        }
        standing.last_strike = now;
        standing.rests_until = standing.rests_until.max(now + REDIAL_PAUSE);
        let next_trial = now + fault.penalty(standing.strikes.saturating_sub(1));
        if standing.suspicion.is_none_or(|earlier| earlier.next_trial < next_trial) {
            standing.suspicion = Some(Suspicion { fault, next_trial });
        }
    }

    /// Completes when the validator is next blamed, so that all who wait on it move on together.
    pub fn blamed(&self, validator: usize) -> impl Future<Output = ()> {
        self.blamed[validator].notified()
    }
}

impl State {
    fn draw(&self, eligible: impl Fn(usize) -> bool, now: Instant) -> Option<usize> {
        let ready = (0..self.standings.len()).filter(|&validator| {
            eligible(validator) && self.standings[validator].rests_until <= now
        });
        let trusted =
            ready.clone().filter(|&validator| self.standings[validator].suspicion.is_none());
        trusted.choose(&mut rand::rng()).or_else(|| ready.choose(&mut rand::rng()))
    }
}
