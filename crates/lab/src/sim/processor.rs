//! A validator's ordering thread, on which signatures and bytes take time.
//!
//! The peers' messages wait under the very budgets that a real validator has. Only the clock differs:
//! work is not measured here, but added up from a list of prices.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use tallyrun_consensus::{Charge, Event, Keyring, SignatureScheme};
use tallyrun_net::Budget;
use tallyrun_node::Turns;
use tallyrun_protocol::{Aggregate, Digest, ValidatorId, bls, codec};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Prices {
    pub pairing: Duration,
    pub signing: Duration,
    pub message: Duration,
    pub byte: Duration,
}

impl Prices {
    /// As on one core of a busy server. The default is a processor that takes no time.
    pub(super) const REAL: Self = Self {
        pairing: Duration::from_micros(1_400),
        signing: Duration::from_micros(300),
        message: Duration::from_micros(10),
        byte: Duration::from_nanos(3),
    };
}

pub(crate) struct Thread {
    prices: Prices,
    /// Each message with what decoding it takes.
    turns: Turns<(Event, Duration)>,
    /// Stands for the start of the run. Only differences from it matter, so a seed still replays.
    origin: Instant,
    /// When the thread will have done all that it has begun, from the start of the run.
    free_at: Duration,
    /// The nanoseconds of signing and of pairings that `free_at` does not include yet.
    signatures: Arc<[AtomicU64; 2]>,
}

impl Thread {
    pub(crate) fn new(prices: Prices, validators: usize) -> Self {
        let mut budget = Budget::new("ordering");
        budget.validators = validators;
        let (origin, signatures) = (Instant::now(), Arc::default());
        Self {
            prices,
            turns: Turns::new(Arc::new(budget.into())),
            origin,
            free_at: Duration::ZERO,
            signatures,
        }
    }

    /// The same keys, but using them takes this thread's time.
    pub(crate) fn meter(&self, mut keyring: Keyring) -> Keyring {
        let (prices, spent) = (self.prices, self.signatures.clone());
        Box::new(move |committee| {
            let (identity, scheme) = keyring(committee);
            (identity, Box::new(Metered { scheme, prices, spent: spent.clone() }))
        })
    }

    pub(crate) fn free_ms(&self) -> u64 {
        self.free_at.as_millis() as u64
    }

    /// Begins a turn. Messages join their senders' queues, unless they take no time. All else is returned.
    pub(crate) fn wake(&mut self, now_ms: u64, arrived: Vec<Event>) -> Vec<Event> {
        self.free_at = self.free_at.max(Duration::from_millis(now_ms));
        if self.prices == Prices::default() {
            return in_turns(arrived);
        }
        let mut others = Vec::new();
        for event in arrived {
            let Event::Message { from, message, .. } = &event else {
                others.push(event);
                continue;
            };
            let decoding =
                self.prices.message + self.prices.byte * codec::encoded_len(message) as u32;
            let (from, checking) = (
                *from,
                self.turns.price(message.most_pairings(), self.prices.pairing).unwrap_or_default(),
            );
            self.turns.queue.push(from, (event, decoding), decoding + checking);
        }
        others
    }

    /// The next message of this turn, with its sender and what to pass to [`Self::handled`].
    pub(crate) fn next(&mut self) -> Option<(ValidatorId, (Event, Duration))> {
        (self.prices != Prices::default()).then_some(())?;
        self.turns.next(self.origin + self.free_at)
    }

    pub(crate) fn handled(&mut self, from: ValidatorId, decoding: Duration) {
        let [signing, pairings] = self.pass_time();
        self.free_at += decoding;
        self.turns.took(from, decoding + signing, pairings, self.origin + self.free_at);
    }

    /// After each message and each poll.
    pub(crate) fn charge(&mut self, charges: Vec<Charge>) {
        self.pass_time();
        for charge in charges {
            self.turns.charge(charge, self.prices.pairing, self.origin + self.free_at);
        }
    }

    pub(crate) fn has_made_wait(&self, peer: ValidatorId) -> bool {
        self.turns.budget.lock().usage(peer).waits.iter().any(|&times| times > 0)
    }

    /// When a waiting message can next be handled.
    pub(crate) fn next_turn_ms(&self) -> Option<u64> {
        (self.prices != Prices::default()).then_some(())?;
        let now = self.origin + self.free_at;
        let turn = self.turns.next_turn(now)?;
        Some((turn - self.origin).as_millis() as u64 + u64::from(turn > now))
    }

    fn pass_time(&mut self) -> [Duration; 2] {
        let spent =
            self.signatures.each_ref().map(|nanos| Duration::from_nanos(nanos.swap(0, Relaxed)));
        self.free_at += spent[0] + spent[1];
        spent
    }
}

/// The order that the queues give when nothing takes time: the other events, and then a message of each sender in turn.
fn in_turns(mut arrived: Vec<Event>) -> Vec<Event> {
    if arrived.len() < 2 {
        return arrived;
    }
    let mut senders = Vec::<(ValidatorId, usize)>::new();
    let turn = |event: &Event| {
        let Event::Message { from, .. } = *event else { return (0, 0) };
        let place = senders.iter().position(|&(sender, _)| sender == from).unwrap_or_else(|| {
            senders.push((from, 0));
            senders.len() - 1
        });
        senders[place].1 += 1;
        (senders[place].1, place)
    };
    let mut turns = Vec::from_iter(arrived.iter().map(turn));
    // A turn has few events, and nearly all are in their places.
    for nth in 1..arrived.len() {
        let place = turns[..nth].partition_point(|&earlier| earlier <= turns[nth]);
        turns[place..=nth].rotate_right(1);
        arrived[place..=nth].rotate_right(1);
    }
    arrived
}

struct Metered {
    scheme: Box<dyn SignatureScheme>,
    prices: Prices,
    spent: Arc<[AtomicU64; 2]>,
}

impl SignatureScheme for Metered {
    fn sign(&self, digest: &Digest) -> bls::Signature {
        self.spent[0].fetch_add(self.prices.signing.as_nanos() as u64, Relaxed);
        self.scheme.sign(digest)
    }

    fn sum(&self, signatures: &[bls::Signature]) -> Option<bls::Signature> {
        self.scheme.sum(signatures)
    }

    fn verifies(&self, digest: &Digest, aggregate: &Aggregate) -> bool {
        self.spent[1].fetch_add(self.prices.pairing.as_nanos() as u64, Relaxed);
        self.scheme.verifies(digest, aggregate)
    }
}
