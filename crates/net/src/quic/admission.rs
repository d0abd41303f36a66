//! Which handshakes are answered, so that strangers can make us hold or compute only so much.
//!
//! Anyone may use the first half of each second's allowance. Beyond it a dialler must prove its
//! address, since the source of a packet is easily forged, and its place must have had only a few.
//! A validator's own place has its few even when others have used up the allowance.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::time::{Duration, Instant};

/// Twice what a validator that dials begins in a second.
const FEW: usize = 4;

/// What one party can be taken to control: an IPv4 address, or the 2^64 IPv6 addresses that every
/// subscriber is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Place(IpAddr);

impl From<IpAddr> for Place {
    fn from(address: IpAddr) -> Self {
        match address.to_canonical() {
            IpAddr::V6(v6) => Self(Ipv6Addr::from_bits(v6.to_bits() >> 64 << 64).into()),
            v4 => Self(v4),
        }
    }
}

/// What is known of the address that a first packet comes from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Source {
    Unproven,
    Proven,
    /// Proven, and where the roster puts the validator that the dialler claims to be.
    Validator,
}

#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    Answer,
    ProveAddress,
    Ignore,
}

pub(super) struct Admission {
    half: usize,
    second_began: Instant,
    total: usize,
    by_place: HashMap<Place, usize>,
}

impl Admission {
    pub(crate) fn new(half: usize, now: Instant) -> Self {
        Self { half, second_began: now, total: 0, by_place: HashMap::new() }
    }

    pub(crate) fn judge(&mut self, place: Place, source: Source, now: Instant) -> Verdict {
        if now >= self.second_began + Duration::from_secs(1) {
            *self = Self::new(self.half, now);
        }
        if self.total >= self.half {
            if source == Source::Unproven {
                return Verdict::ProveAddress;
            }
            let is_used_up = self.total >= 2 * self.half && source != Source::Validator;
            if is_used_up || self.by_place.get(&place) >= Some(&FEW) {
                return Verdict::Ignore;
            }
        }
        self.total += 1;
        // Otherwise a forger could spend a validator's few.
        if source != Source::Unproven {
            *self.by_place.entry(place).or_default() += 1;
        }
        Verdict::Answer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn v4(n: u16) -> Place {
        IpAddr::from([10, 0, 0, n as u8]).into()
    }

    fn v6(subnet: u16, host: u16) -> Place {
        IpAddr::from([0x2001, 0xdb8, 0, subnet, host, 0, 0, host]).into()
    }

    fn answered(admission: &mut Admission, places: impl Iterator<Item = Place>) -> usize {
        let now = admission.second_began;
        places
            .filter(|place| admission.judge(*place, Source::Proven, now) == Verdict::Answer)
            .count()
    }

    #[test]
    fn one_address_cannot_use_up_the_handshakes_and_many_are_still_limited() {
        let now = Instant::now();
        let mut admission = Admission::new(10, now);
        assert_eq!(answered(&mut admission, (0..99).map(|_| v4(0))), 10);
        assert_eq!(answered(&mut admission, (1..99).map(v4)), 10);
        assert_eq!(
            admission.judge(v4(0), Source::Unproven, now + Duration::from_secs(1)),
            Verdict::Answer
        );
    }

    #[test]
    fn the_addresses_of_one_ipv6_subscriber_count_as_one() {
        let mut admission = Admission::new(10, Instant::now());
        assert_eq!(answered(&mut admission, (0..999).map(|host| v6(1, host))), 10);
        assert_eq!(answered(&mut admission, [v6(2, 1)].into_iter()), 1);
        let mapped = |n| Place::from(IpAddr::from([0, 0, 0, 0, 0, 0xffff, 0x0a00, n]));
        assert_eq!([mapped(1), mapped(2)], [v4(1), v4(2)]);
    }

    #[test]
    fn a_third_of_the_validators_cannot_use_up_the_handshake_of_one_that_restarts() {
        let mut admission = Admission::new(100 + 32, Instant::now());
        let now = admission.second_began;
        while admission.judge(v4(0), Source::Unproven, now) == Verdict::Answer {}
        answered(&mut admission, (0..FEW).flat_map(|_| (0..33).map(v4)));
        let verdicts = (0..99).map(|_| admission.judge(v4(99), Source::Validator, now));
        assert_eq!(verdicts.filter(|verdict| *verdict == Verdict::Answer).count(), FEW);
    }

    #[test]
    fn forged_sources_leave_a_validator_its_handshake() {
        let now = Instant::now();
        let mut admission = Admission::new(10, now);
        let forged = (0..99).map(|_| admission.judge(v4(7), Source::Unproven, now));
        assert_eq!(forged.filter(|verdict| *verdict == Verdict::ProveAddress).count(), 89);
        assert_eq!(admission.judge(v4(7), Source::Proven, now), Verdict::Answer);
    }
}
