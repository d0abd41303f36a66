//! Injected delay and jitter, which make one machine behave like five regions of the world.
//!
//! Frames are held back by their receiver. The sender therefore makes the same writes as on a real
//! network, and what it sent before a crash still arrives.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::fmt;
use std::str::FromStr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::RngExt;
use serde::de::value;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::ValidatorId;

/// One-way delays between regions. Validator `v` is in region `v % 5`.
const CONTINENTS_MS: [[u64; 5]; 5] = [
    [50, 75, 125, 100, 150],
    [75, 50, 150, 125, 200],
    [125, 150, 50, 175, 100],
    [100, 125, 175, 50, 200],
    [150, 200, 100, 200, 50],
];
const CONTINENTS_JITTER_MS: u64 = 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DelayProfile {
    #[default]
    None,
    /// 50-200 ms one way, and 0-20 ms of jitter on each frame.
    Continents,
    /// Half of `Continents`, the jitter too.
    ContinentsHalf,
}

impl DelayProfile {
    fn scale(self, continents_ms: u64) -> Duration {
        match self {
            Self::None => Duration::ZERO,
            Self::Continents => Duration::from_millis(continents_ms),
            Self::ContinentsHalf => Duration::from_millis(continents_ms) / 2,
        }
    }
}

impl fmt::Display for DelayProfile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl FromStr for DelayProfile {
    type Err = value::Error;

    fn from_str(name: &str) -> Result<Self, value::Error> {
        Self::deserialize(value::StrDeserializer::new(name))
    }
}

/// The delays of a development network. A real one keeps the default, which is none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Delays {
    pub profile: DelayProfile,
    /// Multiplies the profile's jitter.
    pub jitter_multiplier: u16,
}

impl Default for Delays {
    fn default() -> Self {
        DelayProfile::None.into()
    }
}

impl From<DelayProfile> for Delays {
    fn from(profile: DelayProfile) -> Self {
        Self { profile, jitter_multiplier: 1 }
    }
}

impl Delays {
    /// The delay between two validators, without jitter.
    pub fn one_way(&self, from: ValidatorId, to: ValidatorId) -> Duration {
        self.profile.scale(CONTINENTS_MS[usize::from(from.0 % 5)][usize::from(to.0 % 5)])
    }

    /// What the delays add to a round trip, on average.
    pub(crate) fn round_trip(&self, from: ValidatorId, to: ValidatorId) -> Duration {
        2 * self.one_way(from, to) + self.max_jitter()
    }

    /// The most that jitter adds to one frame.
    pub fn max_jitter(&self) -> Duration {
        self.profile.scale(CONTINENTS_JITTER_MS * u64::from(self.jitter_multiplier))
    }
}

/// Frames that were read but have not "arrived" yet. The receive budgets bound its size.
pub(crate) struct DelayLine {
    delays: Delays,
    me: ValidatorId,
    /// For each peer, its frames with their arrival times, of which none precedes the one before.
    frames: Vec<VecDeque<(Instant, Bytes)>>,
    /// The peers that have any, by the arrival of the first.
    peers: BinaryHeap<Reverse<(Instant, ValidatorId)>>,
}

impl DelayLine {
    pub(crate) fn new(delays: Delays, me: ValidatorId) -> Self {
        Self { delays, me, frames: Vec::new(), peers: BinaryHeap::new() }
    }

    pub(crate) fn push(&mut self, from: ValidatorId, frame: Bytes, received: Instant) {
        let jitter = rand::rng().random_range(0..=self.delays.max_jitter().as_nanos() as u64);
        let arrival =
            received + (self.delays.one_way(from, self.me) + Duration::from_nanos(jitter));
        self.frames.resize_with(self.frames.len().max(from.index() + 1), VecDeque::new);
        let frames = &mut self.frames[from.index()];
        let latest = frames.back().map(|&(latest, _)| latest);
        if latest.is_none() {
            self.peers.push(Reverse((arrival, from)));
        }
        frames.push_back((arrival.max(latest.unwrap_or(arrival)), frame));
    }

    pub(crate) fn next_arrival(&self) -> Option<Instant> {
        self.peers.peek().map(|&Reverse((arrival, _))| arrival)
    }

    pub(crate) fn pop_arrived(&mut self, now: Instant) -> Option<(ValidatorId, Bytes)> {
        self.next_arrival().filter(|&arrival| arrival <= now)?;
        let Reverse((_, from)) = self.peers.pop()?;
        let frames = &mut self.frames[from.index()];
        let (_, frame) = frames.pop_front()?;
        self.peers.extend(frames.front().map(|&(arrival, _)| Reverse((arrival, from))));
        Some((from, frame))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn each_frame_gets_the_delay_and_its_own_jitter() {
        let delays = Delays { profile: DelayProfile::Continents, jitter_multiplier: 3 };
        let start = Instant::now();
        let mut line = DelayLine::new(delays, ValidatorId(6));
        let mut waits = Vec::new();
        for second in 0..500 {
            let now = start + Duration::from_secs(second);
            line.push(ValidatorId(9), Bytes::new(), now);
            let arrival = line.next_arrival().unwrap();
            assert!(line.pop_arrived(arrival - MS).is_none());
            assert!(line.pop_arrived(arrival).is_some());
            waits.push(arrival - now);
        }
        waits.sort();
        assert!((200 * MS..210 * MS).contains(&waits[0]));
        assert!((250 * MS..=260 * MS).contains(&waits[499]));
    }

    #[test]
    fn jitter_never_reorders_a_link() {
        let start = Instant::now();
        let mut line = DelayLine::new(DelayProfile::ContinentsHalf.into(), ValidatorId(0));
        for n in 0..200 {
            line.push(ValidatorId(1), Bytes::from(vec![n]), start + MS * n.into());
        }
        let arrived = std::iter::from_fn(|| line.pop_arrived(start + 1000 * MS));
        assert!(arrived.map(|(_, frame)| frame[0]).eq(0..200));
    }

    #[test]
    fn profiles_parse_from_their_names() {
        assert_eq!("continents-half".parse(), Ok(DelayProfile::ContinentsHalf));
        assert!("moon".parse::<DelayProfile>().is_err());
    }
}
