//! What the holder of a seat's old key has said must not count as the word of its new holder.

use tallyrun_consensus::{Action, Certificates, Message, Timeout};
use tallyrun_protocol::{EpochRecord, ValidatorId, View, bls, development};

use crate::retired::Node;

fn replace_keys_of_seat_1(next: &mut EpochRecord) {
    let keys = development::validator_keys(ValidatorId(9));
    (next.seats[1].identity_key, next.seats[1].voting_key) =
        (keys.identity.public(), keys.voting.public());
}

/// That of the probe which it sends next.
pub(crate) fn nonce(node: &mut Node) -> u64 {
    node.actions.clear();
    node.wait(1_000);
    let probe = node.actions.iter().find_map(|action| match action {
        Action::Send { message: Message::Probe { nonce }, .. } => Some(*nonce),
        _ => None,
    });
    probe.expect("it is still waiting for answers")
}

fn malformed() -> Message {
    Message::Timeout(Timeout { view: View(0), high_qc: None, signature: bls::Signature([0; 96]) })
}

#[test]
fn rule_6_the_nonce_of_one_epoch_answers_no_probe_in_the_next() {
    let mut node = Node::new(3);
    let old = nonce(&mut node);
    for from in [1, 2] {
        node.hear(
            from,
            1,
            Message::ProbeReply { nonce: old, certificates: Certificates::default() },
        );
    }
    node.learn_the_end(|_| {});
    node.supply(usize::MAX);
    assert_ne!(nonce(&mut node), old);
    assert_eq!(node.replica.status().answer_from, None);
}

#[test]
fn an_offence_with_an_old_key_is_not_held_against_the_new_one_whichever_epoch_it_named() {
    for named in [0, 1] {
        let mut node = Node::new(3);
        node.hear(1, named, malformed());
        node.hear(3, named, malformed());
        node.learn_the_end(replace_keys_of_seat_1);
        node.supply(usize::MAX);
        let standings = node.replica.standings();
        let suspects = [1, 3].map(|seat| standings[seat].misbehaviour.is_some());
        assert_eq!(suspects, [false, true], "the offences named epoch {named}");
    }
}
