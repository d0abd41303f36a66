//! The order in which envelopes get the little room that full validators have.

use std::collections::VecDeque;

use tallyrun_client::policy::{Attempt, Delivery, Directory, Ordered, Period, Reply, Role, Terms};
use tallyrun_protocol::{
    Content, Digest, Entry, Envelope, Height, Instruction, PartyId, Timestamp, Transaction,
    api::{Code, Problem},
    development,
};

use crate::endings::sale;

fn block_at(at: u64) -> Ordered {
    Ordered { at, height: Height(1), work: 0 }
}

/// Its caller cannot give it up, since it may have been taken. If each call began at the back of the
/// line, patience could end it before it had reached the front, and it would expire while younger ones settle.
#[test]
fn an_envelope_that_is_submitted_again_keeps_its_place_in_line() {
    let mut directory = Directory::new(0, [0]);
    let submit = |directory: &mut Directory, signed: u64, now: u64| {
        let (expires, gives_up) = (signed + 30_000, now + 2_000);
        let terms =
            Terms { bytes: 500, max_faulty: 0, expires, gives_up, lot: 0, keeps_order: false };
        let mut delivery =
            Delivery::of((Timestamp(expires), Digest::ZERO), (terms, None), directory, now);
        let attempts = delivery.poll(directory, now);
        (delivery, attempts)
    };
    let (mut old, attempts) = submit(&mut directory, 0, 0);
    old.replied(&mut directory, attempts[0], Reply::Failed, 1_950);
    let (mut young, attempts) = submit(&mut directory, 1_960, 1_960);
    assert!(attempts.is_empty(), "the validator's window is closed");

    assert!(old.is_over(&directory, 2_000) && old.may_be_taken());
    old.close(&mut directory);
    let (mut old, _) = submit(&mut directory, 0, 2_000);
    assert_eq!(old.poll(&mut directory, 2_500).len(), 1);
    assert!(young.poll(&mut directory, 2_500).is_empty());
}

/// A client of one validator, whose instructions are valid for 8 s. Their periods end every 12 s.
struct Member(Directory);

impl Member {
    fn submit(&mut self, signed: u64, now: u64) -> Delivery {
        let terms = Terms {
            bytes: 500,
            max_faulty: 0,
            expires: signed + 60_000,
            gives_up: u64::MAX,
            lot: 0,
            keeps_order: false,
        };
        let period = Period::until(Timestamp(signed + 8_000), Timestamp(now), now);
        Delivery::of((Timestamp(signed), Digest::ZERO), (terms, period), &mut self.0, now)
    }

    fn sends(&mut self, delivery: &mut Delivery, now: u64) -> bool {
        !delivery.poll(&mut self.0, now).is_empty()
    }

    /// One envelope is refused at `signed`, and waits beyond the period's end, after which another comes. Both
    /// are returned just as the validator's window opens for one, at 12,500.
    fn with_a_line(signed: u64, chain_moves: bool) -> (Self, [Delivery; 2]) {
        let mut member = Self(Directory::new(0, [0]));
        let (earlier, mut old) = (member.submit(0, 0), member.submit(signed, signed));
        let attempt = old.poll(&mut member.0, signed)[0];
        let retry_after_ms = Some(12_500 - signed);
        let refusal = Problem { code: Code::Backlog, message: String::new(), retry_after_ms };
        old.replied(&mut member.0, attempt, Reply::Refused(refusal), signed);
        if chain_moves {
            earlier.certified(&mut member.0, block_at(0), 11_000);
        }
        assert!(!member.sends(&mut old, 11_990));
        assert_eq!(old.deadline(), 12_000);
        assert!(!member.sends(&mut old, 12_000));
        let mut young = member.submit(12_100, 12_100);
        assert!(!member.sends(&mut young, 12_100));
        (member, [old, young])
    }
}

#[test]
fn instructions_that_a_long_overload_has_left_over_wait_until_later_ones_find_room() {
    let (mut member, [mut old, mut young]) = Member::with_a_line(6_000, true);
    assert!(!member.sends(&mut old, 12_500) && member.sends(&mut young, 12_500));
    old.close(&mut member.0);
    let mut again = member.submit(6_000, 13_000);
    assert!(!member.sends(&mut again, 14_000));
    assert!(member.sends(&mut again, 14_100));
}

#[test]
fn neither_a_short_overload_nor_an_outage_changes_the_order_of_instructions() {
    for (signed, chain_moves) in [(10_000, true), (6_000, false)] {
        let (mut member, [mut old, mut young]) = Member::with_a_line(signed, chain_moves);
        assert!(!member.sends(&mut young, 12_500) && member.sends(&mut old, 12_500));
    }
}

#[test]
fn instructions_that_outlast_their_envelope_have_no_period() {
    assert_eq!(Period::until(Timestamp(Timestamp::DAY_MS), Timestamp(0), 0), None);
}

#[test]
fn one_that_would_expire_in_a_lane_lets_a_younger_one_go_first_unless_the_chain_had_stopped() {
    for chain_moves in [true, false] {
        let mut directory = Directory::new(0, [0]);
        let mut submit = |signed: u64| {
            let (expires, gives_up) = (signed + 30_000, u64::MAX);
            let terms =
                Terms { bytes: 500, max_faulty: 0, expires, gives_up, lot: 0, keeps_order: false };
            Delivery::new(terms, &mut directory, signed)
        };
        let (earlier, mut old, mut young) = (submit(0), submit(0), submit(10_000));
        let attempt = old.poll(&mut directory, 0)[0];
        let refusal =
            Problem { code: Code::Backlog, message: String::new(), retry_after_ms: Some(28_000) };
        old.replied(&mut directory, attempt, Reply::Refused(refusal), 0);
        if chain_moves {
            earlier.certified(&mut directory, block_at(0), 27_000);
        }
        assert!(old.poll(&mut directory, 27_500).is_empty());
        assert!(young.poll(&mut directory, 27_500).is_empty());
        assert_eq!(old.poll(&mut directory, 28_000).is_empty(), chain_moves);
        assert_eq!(young.poll(&mut directory, 28_000).is_empty(), !chain_moves);
    }
}

#[test]
fn one_quick_result_does_not_get_every_older_envelope_a_second_lead() {
    let mut directory = Directory::new(0, [0; 10]);
    let mut send = |now| {
        let terms = Terms {
            bytes: 10,
            max_faulty: 3,
            expires: 60_000,
            gives_up: u64::MAX,
            lot: 0,
            keeps_order: false,
        };
        let mut delivery = Delivery::new(terms, &mut directory, now);
        delivery.poll(&mut directory, now);
        delivery
    };
    let mut slow = Vec::from_iter((0..500).map(|_| send(0)));
    send(1_000).certified(&mut directory, block_at(1_300), 1_900);
    let attempts = slow.iter_mut().flat_map(|delivery| delivery.poll(&mut directory, 2_000));
    assert_eq!(attempts.filter(|attempt| attempt.role == Role::Lead).count(), 64);
}

const NOW: Timestamp = Timestamp(1_800_000_000_000);

/// That of a side whose id has this date.
fn period(date: u64, valid_until: Timestamp) -> Option<Period> {
    let key = development::party_key(PartyId(0));
    let trade = format!("T@{date}").parse().unwrap();
    let side = Transaction::Instruct(Instruction { trade, valid_until, ..sale() }.into());
    let content = Content {
        network: Digest::ZERO,
        expiry: NOW + 60_000,
        nonce: 0,
        signers: vec![key.public()],
        entries: vec![Entry::new(side)],
    };
    let signatures = vec![key.sign(&content.id())];
    Period::of(&Envelope::new(content, signatures).unwrap(), NOW, 0)
}

#[test]
fn a_second_side_that_is_valid_for_long_is_not_skipped_for_a_date_that_has_passed() {
    assert_eq!(period(NOW.0 - 10_000, NOW + Timestamp::DAY_MS), None);
    assert!(period(NOW.0 - 10_000, NOW + 8_000).is_some());
}

/// The client cannot tell it from a first side, which is of no use after that date.
#[test]
#[should_panic(expected = "known issue CL6")]
fn nor_is_it_skipped_for_a_date_that_is_near() {
    assert_eq!(period(NOW.0 + 8_000, NOW + Timestamp::DAY_MS), None, "known issue CL6");
}

/// Each looks for room only at its deadline, and leaves the line when it expires or its call ends, which here is
/// before it could look as the first.
#[test]
fn a_line_whose_front_keeps_leaving_moves_soon_after_the_window_has_opened() {
    const OPENS: u64 = 15_000;
    for (per_second, stay_ms) in [(100, 10_000), (600, 10_000), (600, 3_000), (3_000, 5_000)] {
        let mut directory = Directory::new(0, [0]);
        let terms = Terms {
            bytes: 500,
            max_faulty: 0,
            expires: 60_000,
            gives_up: u64::MAX,
            lot: 0,
            keeps_order: false,
        };
        let mut refused = Delivery::new(terms, &mut directory, 0);
        let attempt = refused.poll(&mut directory, 0)[0];
        let refusal =
            Problem { code: Code::NoQuorum, message: String::new(), retry_after_ms: Some(OPENS) };
        refused.replied(&mut directory, attempt, Reply::Refused(refusal), 0);

        let mut line = VecDeque::from([(stay_ms, refused)]);
        let mut sent = Vec::new();
        for now in 1..OPENS + 1_500 {
            for _ in (now - 1) * per_second / 1_000..now * per_second / 1_000 {
                line.push_back((now + stay_ms, Delivery::new(terms, &mut directory, now)));
            }
            while line[0].0 <= now {
                line.pop_front().unwrap().1.close(&mut directory);
            }
            for (_, delivery) in line.iter_mut().filter(|(_, it)| it.deadline() <= now) {
                sent.extend(delivery.poll(&mut directory, now).iter().map(|_| now));
            }
        }
        let case = format!("{per_second} a second for {stay_ms} ms each");
        let first = sent.first().unwrap_or_else(|| panic!("none was sent of {case}"));
        assert!((OPENS..OPENS + 200).contains(first), "the first of {case} left at {first}");
        assert!(sent[1] >= first + 100, "the window opens for one");
        assert!(sent.len() > 500, "only {} were sent of {case}", sent.len());
    }
}

/// The front of the line is then always about to expire, and an envelope that comes too late closes the window again.
#[test]
fn a_steady_payer_gets_through_after_an_outage_that_outlasted_its_envelopes() {
    const HEALS: u64 = 15_000;
    const LIFE_MS: u64 = 5_000;
    const WAY_MS: u64 = 100;
    for period_ms in [10, 20, 25, 50] {
        let mut directory = Directory::new(0, [0]);
        let mut line = VecDeque::new();
        let mut taken = 0;
        for now in 0..HEALS + 5_000 {
            if now % period_ms == 0 {
                let expires = now + LIFE_MS;
                let terms = Terms {
                    bytes: 500,
                    max_faulty: 0,
                    expires,
                    gives_up: u64::MAX,
                    lot: 0,
                    keeps_order: false,
                };
                line.push_back((expires, Delivery::new(terms, &mut directory, now), None));
            }
            for (expires, delivery, open) in &mut line {
                let answered = open.take_if(|it: &mut Attempt| now >= it.began + 2 * WAY_MS);
                if let Some(attempt) = answered {
                    let refusal = |code, retry_after_ms| {
                        Reply::Refused(Problem { code, message: String::new(), retry_after_ms })
                    };
                    let reply = match attempt.began + WAY_MS {
                        arrived if arrived < HEALS => refusal(Code::NoQuorum, Some(1_000)),
                        arrived if arrived > *expires => refusal(Code::Expired, None),
                        _ => Reply::Pending,
                    };
                    taken += u64::from(matches!(reply, Reply::Pending));
                    delivery.replied(&mut directory, attempt, reply, now);
                }
                if answered.is_some() || delivery.deadline() <= now || now == *expires + 1 {
                    *open = open.or(delivery.poll(&mut directory, now).pop());
                }
            }
            if line[0].0 + 3 * WAY_MS < now {
                line.pop_front().unwrap().1.close(&mut directory);
            }
        }
        assert!(taken > 2_000 / period_ms, "{taken} were taken at one in {period_ms} ms");
    }
}
