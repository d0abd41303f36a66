//! The links between machines, and all that goes wrong on them.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    mem,
    rc::Rc,
};

use rand::RngExt;
use tallyrun_consensus::Message;
use tallyrun_protocol::{Epoch, Urgency, View};

use super::{Dice, gang::view_of};

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Weather {
    pub jitter_ms: u64,
    /// Whether jitter lets a message pass an earlier one.
    pub reorders: bool,
    pub loss_percent: f64,
    pub duplicate_percent: u32,
    /// Messages that turn up seconds late.
    pub straggler_percent: u32,
    pub sieve: Option<Sieve>,
}

/// An adversary that reads the traffic. In each view it hides each kind of message from some
/// machines, or splits them in two, so that certificates form for a few and not for the rest.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sieve {
    pub key: u64,
    pub deaf_percent: u64,
    pub split_percent: u64,
    /// How late what it hides arrives. Without this it never does.
    pub delay_ms: Option<u64>,
}

impl Sieve {
    fn hides(&self, from: usize, to: usize, view: View, message: &Message) -> bool {
        let side = |machine| self.roll(("side", view.0 / 3, machine)) < 50;
        let split = self.roll(("split", view.0 / 3)) < self.split_percent && side(from) != side(to);
        match message {
            // Without timeouts nobody would reach the next view and its next trap.
            Message::Timeout(_) => self.roll(("timeout", view, from, to)) < self.deaf_percent / 2,
            _ => split || self.roll((mem::discriminant(message), view, to)) < self.deaf_percent,
        }
    }

    fn roll(&self, subject: impl Hash) -> u64 {
        let mut hasher = DefaultHasher::new();
        (self.key, subject).hash(&mut hasher);
        hasher.finish() % 100
    }
}

/// Messages that travel together, each with its sender's epoch.
pub(crate) type Packet = Vec<(Epoch, Rc<Message>)>;

#[derive(Default)]
struct Link {
    delay_ms: u64,
    cut: bool,
    last_arrival: u64,
    /// Lazy messages, waiting for the next write.
    waiting: Packet,
    flush_at: u64,
}

pub(super) enum Passage {
    /// The packet arrives at each of these times: at none if it is lost.
    Sent(Packet, [Option<u64>; 2]),
    /// Call [`Network::flush`] at this time.
    Waits(u64),
}

pub(super) struct Network {
    pub weather: Weather,
    /// How many packets have left. Each costs a real machine a system call and a wake-up.
    pub writes: u64,
    lazy_ms: u64,
    links: Vec<Vec<Link>>,
}

impl Network {
    pub(super) fn new(delays_ms: &[Vec<u64>], lazy_ms: u64) -> Self {
        let link = |&delay_ms| Link { delay_ms, ..Link::default() };
        let links = delays_ms.iter().map(|row| row.iter().map(link).collect()).collect();
        Self { weather: Weather::default(), writes: 0, lazy_ms, links }
    }

    /// For a world in which the adversary decides how long each message takes.
    pub(super) fn without_delays(machines: usize) -> Self {
        Self::new(&vec![vec![0; machines]; machines], 0)
    }

    /// Cuts the links for which `cut(from, to)` holds, and mends the others.
    pub(super) fn partition(&mut self, mut cut: impl FnMut(usize, usize) -> bool) {
        for (from, row) in self.links.iter_mut().enumerate() {
            for (to, link) in row.iter_mut().enumerate() {
                link.cut = cut(from, to);
            }
        }
    }

    /// Lets new messages pass those that bad weather still holds up, as a fresh connection would.
    pub(super) fn clear_backlog(&mut self) {
        self.links.iter_mut().flatten().for_each(|link| link.last_arrival = 0);
    }

    pub(super) fn round_trip_ms(&self, from: usize, to: usize) -> u64 {
        self.links[from][to].delay_ms + self.links[to][from].delay_ms
    }

    pub(super) fn reaches(&self, from: usize, to: usize) -> bool {
        !self.links[from][to].cut
    }

    /// `view` is the sender's.
    pub(super) fn send(
        &mut self,
        dice: &mut Dice,
        now: u64,
        (from, to): (usize, usize),
        (view, urgency, message): (View, Urgency, (Epoch, Rc<Message>)),
    ) -> Option<Passage> {
        let view = view_of(&message.1).unwrap_or(view);
        if let Some(sieve) = self.weather.sieve
            && sieve.hides(from, to, view, &message.1)
        {
            let arrival = sieve.delay_ms.map(|delay| now + dice.random_range(1..=delay));
            return self.reaches(from, to).then(|| Passage::Sent(vec![message], [arrival, None]));
        }
        let link = &mut self.links[from][to];
        match urgency {
            Urgency::Urgent => link.waiting.insert(0, message),
            _ => link.waiting.push(message),
        }
        if urgency != Urgency::Lazy || self.lazy_ms == 0 {
            return Some(self.write(dice, now, from, to));
        }
        (link.waiting.len() == 1).then(|| {
            link.flush_at = now + self.lazy_ms;
            Passage::Waits(link.flush_at)
        })
    }

    pub(super) fn flush(
        &mut self,
        dice: &mut Dice,
        now: u64,
        from: usize,
        to: usize,
    ) -> Option<Passage> {
        let link = &self.links[from][to];
        (!link.waiting.is_empty() && link.flush_at <= now).then(|| self.write(dice, now, from, to))
    }

    fn write(&mut self, dice: &mut Dice, now: u64, from: usize, to: usize) -> Passage {
        let (weather, link) = (&self.weather, &mut self.links[from][to]);
        self.writes += 1;
        let mut arrival = now + link.delay_ms + dice.random_range(0..=weather.jitter_ms);
        if !weather.reorders {
            arrival = arrival.max(link.last_arrival);
            link.last_arrival = arrival;
        }
        let mut late =
            |percent| dice.random_ratio(percent, 100).then(|| dice.random_range(1..4_000));
        let first = arrival + late(weather.straggler_percent).unwrap_or(0);
        let second = late(weather.duplicate_percent).map(|delay| arrival + delay);
        let lost = link.cut || dice.random_bool(weather.loss_percent / 100.0);
        let arrivals = if lost { [None, None] } else { [Some(first), second] };
        Passage::Sent(mem::take(&mut link.waiting), arrivals)
    }
}
