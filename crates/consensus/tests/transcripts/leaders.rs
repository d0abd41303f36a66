//! Who leads, and how soon a leader that will not is given up on.

use std::collections::BTreeSet;

use tallyrun_consensus::{genesis_block, schedule};
use tallyrun_protocol::{
    Block, BlockBody, Committee, Signers, Timestamp, ValidatorId, View, development,
};

use crate::stage::{NOTHING, Stage, sibling};

fn network(validators: u16) -> (Committee, Block) {
    let genesis = development::genesis(validators, 0, Timestamp(0));
    let committee = Committee::new(&genesis).unwrap();
    let first = genesis_block(&genesis, &committee);
    (committee, first)
}

/// Plays `views` views. `doubts` gives a leader's doubts, or `None` if it lets its turn go by.
/// Returns each view's leader.
fn play(
    (committee, mut tip): (Committee, Block),
    views: u64,
    mut doubts: impl FnMut(ValidatorId, &Block) -> Option<Signers>,
) -> Vec<ValidatorId> {
    let turn = |view| {
        let author = schedule::leader(&committee, &tip, view);
        if let Some(doubted) = doubts(author, &tip) {
            let schedule = schedule::after(&committee, &tip, view, &doubted);
            let height = tip.height + 1;
            tip =
                Block::new(BlockBody { view, height, author, schedule, ..BlockBody::clone(&tip) });
        }
        author
    };
    (1..=views).map(View).map(turn).collect()
}

#[test]
fn while_views_fail_nobody_leads_twice_before_a_quorum_has_had_a_turn() {
    for (validators, quorum) in [(4, 3), (7, 5), (10, 7)] {
        let leaders = play(network(validators), 12, |_, _| None);
        assert!(leaders.windows(quorum).all(|run| BTreeSet::from_iter(run).len() == quorum));
    }
}

#[test]
fn a_third_of_mute_leaders_is_found_out_without_stalling_the_chain() {
    let is_mute = |validator: &ValidatorId| validator.0 % 3 == 1;
    let mut found = BTreeSet::new();
    let leaders = play(network(100), 800, |leader, _| {
        found.extend(Some(leader).filter(is_mute));
        (!is_mute(&leader)).then(|| found.iter().copied().collect())
    });
    assert!(!leaders[20..].windows(2).any(|pair| pair.iter().all(is_mute)));
    assert!(leaders.iter().filter(|leader| is_mute(leader)).count() <= 33 + 3);
}

#[test]
fn liars_cannot_doubt_their_way_to_most_of_the_turns() {
    for validators in [4, 7, 10, 31, 100] {
        let (is_liar, f) =
            (|validator: &ValidatorId| validator.0 % 3 == 1, usize::from(validators) / 3);
        let leaders = play(network(validators), 2_000, |leader, tip| {
            let (recent, doubt) = (&tip.schedule.recent, &tip.schedule.doubt);
            let mut victims =
                Vec::from_iter((0..validators).map(ValidatorId).filter(|id| !is_liar(id)));
            victims.sort_by_key(|id| (!recent.contains(id), u8::MAX - doubt[id.index()]));
            victims.truncate(if is_liar(&leader) { f } else { 0 });
            Some(victims.into_iter().collect())
        });
        let theirs = leaders.iter().filter(|leader| is_liar(leader)).count();
        assert!(theirs < 1_000, "{theirs} turns among {validators} validators");
    }
}

#[test]
fn a_silent_leader_is_skipped_at_once_while_a_quorum_is_active() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    s.wait(900);
    s.transcript();
    for from in [1, 2, 3].into_iter().filter(|&from| from != b10.schedule.next[0].0) {
        s.hear(from, s.vote(from, &b10));
    }
    assert_eq!(s.transcript(), ["commit 9", "timeout 11 qc 10"]);
}

#[test]
fn a_view_is_given_up_once_its_votes_cannot_make_a_quorum() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    assert_eq!(s.transcript(), ["vote 10"]);
    s.hear(1, s.vote(1, &sibling(&b10)));
    assert_eq!(s.transcript(), NOTHING);
    s.hear(2, s.timeout(2, 10, &s.tip));
    assert_eq!(s.transcript(), ["timeout 10 qc 9"]);
}
