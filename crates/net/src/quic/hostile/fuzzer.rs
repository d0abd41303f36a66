//! Random attacks on a handshake and on the link that follows. A case is its seed. Numbers are drawn
//! mostly from the edges, where an encoding grows or a limit is reached.
//!
//! `FUZZ_SECONDS` runs the cases from `FUZZ_FROM` for that long, in place of the usual few.

use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::attacker::{Attacker, DATA, HANDSHAKE, Opening, varints, with_bytes};
use super::victim::Watchdog;
use super::{LONGEST_PACKET, LONGEST_TO_ACKNOWLEDGE, MS, PADDING, PING, RSA};

const USUAL_CASES: u64 = 2_000;

struct Dice(StdRng);

impl Dice {
    fn below(&mut self, limit: usize) -> usize {
        self.0.random_range(0..limit)
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    fn number(&mut self) -> u64 {
        match self.below(3) {
            0 | 1 => self.0.random_range(0..8),
            _ => (1 << self.one_of(&[6, 10, 14, 20, 30, 60, 62])) - self.0.random_range(0..2),
        }
    }

    fn numbers(&mut self, kind: u64, count: usize) -> Vec<u8> {
        varints(&Vec::from_iter([kind].into_iter().chain((0..count).map(|_| self.number()))))
    }

    fn bytes(&mut self, lengths: &[usize]) -> Vec<u8> {
        (0..self.one_of(lengths)).map(|_| self.0.random()).collect()
    }

    fn opening(&mut self) -> Opening {
        // Odd terms seldom end in a link that lasts.
        if self.below(2) == 0 {
            return Opening::default();
        }
        let mut opening = Opening { id_bytes: self.one_of(&[0, 8, 20, 20]), ..Opening::default() };
        for _ in 0..self.one_of(&[0, 1, 8]) {
            let id = self.one_of(&[1, 4, 8, 9, 0x0a, 0x0b, 0x0e, 0x20, 0xff04de1b]);
            opening.parameters.insert(0, (id, self.number()));
        }
        opening.parameters.push((LONGEST_PACKET, self.one_of(&[1_200, 1_200, 1_216, 65_527])));
        opening
    }

    /// Only a few kinds are allowed before the last level, and any other ends the handshake.
    fn frame(&mut self, level: usize) -> Vec<u8> {
        let kinds = if level == DATA || self.below(8) == 0 { 14 } else { 5 };
        match self.below(kinds) {
            0 => PADDING.to_vec(),
            1 => PING.to_vec(),
            2 => varints(&[2, self.number(), self.number(), 0, 0]),
            3 => {
                let (kind, ranges) = (self.one_of(&[2, 3]), self.below(3));
                let head = varints(&[kind, self.number(), self.number(), ranges as u64]);
                [head, self.numbers(0, 2 * ranges + 3 * (kind as usize - 2))].concat()
            }
            4 => with_bytes(&[6, self.number()], &self.bytes(&[0, 1, 4, 300])),
            5 => with_bytes(&[7], &self.bytes(&[0, 1, 1_000])),
            6 => {
                let (sequence, id) = (self.number(), self.bytes(&[1, 8, 20]));
                let retired = self.one_of(&[0, sequence]);
                [with_bytes(&[0x18, sequence, retired], &id), self.bytes(&[16])].concat()
            }
            7 => self.numbers(0x19, 1),
            8 => [vec![self.one_of(&[0x1a, 0x1a, 0x1b])], self.bytes(&[8])].concat(),
            9 => with_bytes(&[0x1c, self.number(), 0], &self.bytes(&[0, 1_000])),
            10 => vec![self.one_of(&[0x1e, 0x1f])],
            11 => self.numbers(0xaf, 4),
            12 => with_bytes(&[0x31], &self.bytes(&[0, 8, 8, 1_000])),
            _ => {
                let (kind, count) = (self.below(0x20) as u64, self.below(5));
                self.numbers(kind, count)
            }
        }
    }

    fn scatter(&mut self, attacker: &mut Attacker, level: usize) {
        let gap = self.one_of(&[1, 1 << 7, 1 << 20, 5 << 28]);
        let mut runs = (self.one_of(&[2, 20, 64, 100]), self.one_of(&[1, 3]), gap);
        // Only at this level do many packets share a datagram, which keeps a case short.
        if level == HANDSHAKE && self.below(2) == 0 {
            runs = LONGEST_TO_ACKNOWLEDGE;
        }
        let frames = if self.below(3) == 0 { self.frame(level) } else { PADDING.to_vec() };
        attacker.scatter(level, runs, &frames);
        if self.below(2) == 0 {
            // A packet that comes late is acknowledged with a long delay.
            attacker.wait(200 * MS);
            attacker.levels[level].number -= runs.1 + 1;
        }
    }

    fn act(&mut self, attacker: &mut Attacker) {
        let current = attacker.next_to_say().unwrap_or(attacker.levels.len() - 1);
        let level = if self.below(4) == 0 { self.below(attacker.levels.len()) } else { current };
        match self.below(16) {
            0..=4 => attacker.say(current, self.one_of(&[1, 50, 1_000, 1_000, 1_000])),
            5 | 6 => self.scatter(attacker, level),
            7 | 8 => {
                let frames = (0..self.one_of(&[1, 1, 3, 40])).flat_map(|_| self.frame(level));
                attacker.send_frames(level, &Vec::from_iter(frames));
            }
            9 | 10 => attacker.wait(self.one_of(&[1, 30, 200, 200, 1_000]) * MS),
            11 | 12 => {
                let number = &mut attacker.levels[level].number;
                *number = number.saturating_sub(self.one_of(&[2, 66]));
            }
            13 => attacker.claim_scheme(self.one_of(&[RSA, RSA, 0x0403, 0])),
            14 if level == DATA => attacker.update_keys(),
            14 => {
                let flight = &mut attacker.levels[level].flight;
                if let Some(byte) = flight.get_mut(self.below(300)) {
                    // A byte of a key has that value by chance in some runs, and must be spoilt in all.
                    let value = self.one_of(&[0, 1, 0x7f, 0xff]);
                    *byte = if *byte == value { !value } else { value };
                }
            }
            _ => {
                let levels = 0..attacker.levels.len();
                let packets = levels.flat_map(|level| attacker.seal(level, &self.frame(level)));
                let datagram = Vec::from_iter(packets);
                attacker.send(&datagram);
            }
        }
    }
}

fn fuzz(begin: impl Fn(&mut Dice, &Watchdog) -> Attacker) {
    let setting = |name| std::env::var(name).ok().map(|it| it.parse::<u64>().unwrap());
    let end = setting("FUZZ_SECONDS").map(|it| Instant::now() + Duration::from_secs(it));
    let (first, watchdog) = (setting("FUZZ_FROM").unwrap_or(0), Watchdog::start());
    let goes_on = |nth: &u64| end.map_or(*nth < USUAL_CASES, |end| Instant::now() < end);
    let (mut cases, mut links) = (0, 0);
    for case in (0..).take_while(goes_on).map(|nth| first + nth) {
        watchdog.begin(case);
        let mut dice = Dice(StdRng::seed_from_u64(case));
        let mut attacker = begin(&mut dice, &watchdog);
        // It keeps mostly to the rules at first, or few cases would get far.
        for _ in 0..dice.one_of(&[0, 1, 2, 2]) {
            let Some(level) = attacker.next_to_say() else { break };
            if dice.below(3) == 0 {
                dice.scatter(&mut attacker, level);
            }
            if dice.below(4) == 0 {
                attacker.claim_scheme(RSA);
            }
            attacker.say(level, 1_000);
        }
        let mut was_linked = false;
        for _ in 0..dice.one_of(&[8, 24]) {
            dice.act(&mut attacker);
            was_linked |= attacker.victim.is_linked();
        }
        attacker.wait(300 * MS);
        (cases, links) = (cases + 1, links + u64::from(was_linked));
    }
    println!("{cases} cases, of which {links} got as far as a link");
    assert!(links > cases / 20);
}

#[test]
fn no_dialler_makes_a_step_costly() {
    fuzz(|dice, watchdog| Attacker::dialling(&dice.opening(), watchdog));
}

#[test]
fn no_answer_to_a_dial_makes_a_step_costly() {
    fuzz(|dice, watchdog| {
        let lengths = [0, 0, 0, 40, dice.below(1_500), 1_000 + dice.below(250)];
        let token = Some(dice.bytes(&lengths)).filter(|token| !token.is_empty());
        Attacker::dialled(&dice.opening(), token.as_deref(), watchdog)
    });
}
