//! Handshakes with a peer whose packets are validly protected, and hostile inside.

mod attacker;
mod fuzzer;
mod victim;

use std::time::Duration;

use self::attacker::{Attacker, HANDSHAKE, INITIAL, Opening, Runs};
use self::victim::Watchdog;

const PADDING: &[u8] = &[0];
const PING: &[u8] = &[1];
/// The id of that transport parameter.
const LONGEST_PACKET: u64 = 3;
/// As many runs as QUIC remembers, with gaps that take eight bytes to write and lengths that take two.
const LONGEST_TO_ACKNOWLEDGE: Runs = (64, 65, 5 << 28);
const RSA: u16 = 0x0804;
const MS: Duration = Duration::from_millis(1);

fn say_all(attacker: &mut Attacker) {
    while let Some(level) = attacker.next_to_say() {
        attacker.say(level, 1_000);
    }
}

/// Otherwise the other tests could pass because nothing that the attacker sends is understood.
#[test]
fn an_attacker_that_keeps_to_the_rules_gets_a_link_in_either_role() {
    let (opening, watchdog) = (Opening::default(), Watchdog::start());
    for mut attacker in [
        Attacker::dialling(&opening, &watchdog),
        Attacker::dialled(&opening, None, &watchdog),
        Attacker::dialled(&opening, Some(&[1; 40]), &watchdog),
    ] {
        say_all(&mut attacker);
        assert!(attacker.victim.is_linked());
    }
}

/// The acknowledgement and the reason for closing fill the packet before QUIC reaches its last level.
#[test]
fn a_stranger_whose_handshake_fails_behind_a_long_acknowledgement_costs_little() {
    let watchdog = Watchdog::start();
    let opening = Opening { id_bytes: 20, parameters: vec![(LONGEST_PACKET, 1_200)] };
    let mut attacker = Attacker::dialling(&opening, &watchdog);
    attacker.say(INITIAL, 1_000);
    attacker.scatter(HANDSHAKE, LONGEST_TO_ACKNOWLEDGE, PADDING);
    attacker.wait(200 * MS);
    attacker.levels[HANDSHAKE].number -= 66;
    attacker.claim_scheme(RSA);
    attacker.say(HANDSHAKE, 1_000);
    assert!(!attacker.victim.is_linked());
}

#[test]
fn an_answer_to_a_dial_that_leaves_no_room_for_a_close_costs_little() {
    let watchdog = Watchdog::start();
    let mut attacker = Attacker::dialled(&Opening::default(), Some(&[0; 1_100]), &watchdog);
    attacker.say(INITIAL, 1_000);
    // HANDSHAKE_DONE is not allowed here.
    attacker.send_frames(INITIAL, &[0x1e]);
    assert!(!attacker.victim.is_linked());
}

#[test]
fn an_answer_to_a_dial_that_leaves_no_room_for_an_acknowledgement_costs_little() {
    let watchdog = Watchdog::start();
    let mut attacker = Attacker::dialled(&Opening::default(), Some(&[0; 1_100]), &watchdog);
    attacker.scatter(INITIAL, (20, 1, 1 << 20), PING);
    assert!(!attacker.victim.is_linked());
}

#[test]
fn a_handshake_that_hangs_is_given_up() {
    let (opening, watchdog) = (Opening::default(), Watchdog::start());
    for (pause, is_given_up) in [(3_900 * MS, false), (4_000 * MS, true)] {
        for mut attacker in
            [Attacker::dialling(&opening, &watchdog), Attacker::dialled(&opening, None, &watchdog)]
        {
            // An answer counts as one from its first message under the handshake's keys.
            attacker.say(INITIAL, 1_000);
            let all_but_the_last_byte = attacker.levels[HANDSHAKE].flight.len() - 1;
            attacker.say(HANDSHAKE, all_but_the_last_byte);
            attacker.wait(pause);
            say_all(&mut attacker);
            assert_eq!(attacker.victim.is_linked(), !is_given_up, "after {pause:?}");
        }
    }
}
