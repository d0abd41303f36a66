//! The order in which envelopes get the little room that full validators have.

use std::collections::VecDeque;

use tallyrun_client::policy::{Attempt, Delivery, Directory, Ordered, Reply, Role, Terms};
use tallyrun_protocol::{
    Height,
    api::{Code, Problem},
};

fn block_at(at: u64) -> Ordered {
    Ordered { at, height: Height(1), work: 0 }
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
