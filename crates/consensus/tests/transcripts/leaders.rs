//! Who leads, and how soon a leader that will not is given up on.

use std::collections::BTreeSet;

use tallyrun_consensus::{
    Certificates, LaneAcks, Message, genesis_block,
    leader_election::{self, Opinion},
};
use tallyrun_protocol::{
    Block, BlockBody, Committee, Signers, Timestamp, ValidatorId, View, development,
};

use crate::stage::{NOTHING, OTHERS, Stage, sibling};

fn network(validators: u16) -> (Committee, Block) {
    let genesis = development::genesis(validators, 0, Timestamp(0));
    let committee = Committee::new(&genesis).unwrap();
    let first = genesis_block(&genesis, &committee);
    (committee, first)
}

/// Plays `views` views. `opinion` gives a leader's opinion, or `None` if it lets its turn go by.
/// Returns each view's leader.
fn play(
    (committee, mut tip): (Committee, Block),
    views: u64,
    mut opinion: impl FnMut(ValidatorId, &Block) -> Option<Opinion>,
) -> Vec<ValidatorId> {
    let turn = |view| {
        let author = leader_election::leader(&committee, &tip, view);
        if let Some(opinion) = opinion(author, &tip) {
            let schedule = leader_election::after(&committee, &tip, view, &opinion);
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
fn the_first_leader_to_answer_after_a_stall_makes_both_blocks_of_a_commit() {
    let mut answers = [false, false, false, true, true, true].into_iter();
    let leaders = play(network(100), 6, |_, _| answers.next()?.then(Opinion::default));
    assert_eq!(leaders[3], leaders[4]);
    assert_eq!(BTreeSet::from_iter(leaders).len(), 5);
}

#[test]
fn the_leader_that_caused_a_stall_is_not_among_those_who_follow_it() {
    for stall in 1..50 {
        let mut views = 0..;
        let leaders =
            play(network(4), stall + 5, |_, _| (views.next()? != stall).then(Opinion::default));
        let (absent, later) = leaders[stall as usize..].split_first().unwrap();
        assert!(!later.contains(absent), "{leaders:?}");
    }
}

#[test]
fn a_third_of_mute_leaders_is_found_out_without_stalling_the_chain() {
    let is_mute = |validator: &ValidatorId| validator.0 % 3 == 1;
    let mut found = BTreeSet::new();
    let leaders = play(network(100), 800, |leader, _| {
        found.extend(Some(leader).filter(is_mute));
        let doubted = found.iter().copied().collect();
        (!is_mute(&leader)).then(|| Opinion { doubted, ..Opinion::default() })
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
            Some(Opinion { doubted: victims.into_iter().collect(), ..Opinion::default() })
        });
        let theirs = leaders.iter().filter(|leader| is_liar(leader)).count();
        assert!(theirs < 1_000, "{theirs} turns among {validators} validators");
    }
}

#[test]
fn a_fifth_is_excused_for_being_late_and_no_more() {
    let late: Signers = (0..33).map(ValidatorId).collect();
    let leaders = play(network(100), 2_000, |_, _| {
        Some(Opinion { late: late.clone(), ..Opinion::default() })
    });
    assert_eq!(BTreeSet::from_iter(&leaders[20..]).len(), 80);
    assert!((33..100).all(|id| leaders[20..].contains(&ValidatorId(id))));
}

#[test]
fn liars_who_are_never_late_still_cannot_doubt_their_way_to_most_of_the_turns() {
    let is_liar = |validator: &ValidatorId| validator.0 >= 67;
    let leaders = play(network(100), 6_000, |leader, tip| {
        let (recent, doubt) = (&tip.schedule.recent, &tip.schedule.doubt);
        let mut victims = Vec::from_iter((0..67).map(ValidatorId));
        victims.sort_by_key(|id| (!recent.contains(id), u8::MAX - doubt[id.index()]));
        victims.truncate(if is_liar(&leader) { 33 } else { 0 });
        let late = (0..33).map(ValidatorId).collect();
        Some(Opinion { doubted: victims.into_iter().collect(), late })
    });
    let theirs = leaders.iter().filter(|leader| is_liar(leader)).count();
    assert!(theirs < 3_000, "{theirs} turns");
}

#[test]
fn a_silent_leader_is_skipped_at_once_while_a_quorum_is_active() {
    for is_starting in [false, true] {
        let mut s = Stage::new();
        let b10 = s.block(&s.tip, 10);
        let leader = b10.schedule.next[0].0;
        s.propose(&b10);
        s.wait(900);
        if is_starting {
            s.hear(leader, Message::Probe { nonce: 1 });
        }
        assert_eq!(s.transcript(), ["vote 10"]);
        for from in OTHERS.into_iter().filter(|&from| from != leader) {
            s.hear(from, s.vote(from, &b10));
        }
        assert_eq!(s.transcript(), ["commit 9", "timeout 11 qc 10"], "starting: {is_starting}");
    }
}

#[test]
fn a_leader_that_is_starting_with_us_is_not_taken_for_silent() {
    for (probes, expected) in [(false, &["timeout 10 qc 7"][..]), (true, &NOTHING)] {
        let mut s = Stage::starting();
        s.wait(900);
        s.answer_probes(Certificates::default());
        let leader = s.block(&s.tip, 10).author.0;
        if probes {
            s.hear(leader, Message::Probe { nonce: 1 });
        }
        for view in [8, 9] {
            for from in OTHERS.into_iter().filter(|&from| from != leader) {
                s.hear(from, s.timeout(from, view, &s.tip));
            }
        }
        assert_eq!(s.view(), 10);
        assert_eq!(s.transcript()[2..], *expected);
    }
}

#[test]
fn a_shunned_leader_is_not_waited_for_but_a_good_block_of_its_gets_our_vote() {
    for (proposes, expected) in [(false, "timeout 11 qc 10"), (true, "vote 11")] {
        let mut s = Stage::new();
        let b10 = s.block(&s.tip, 10);
        let b11 = s.block(&b10, 11);
        s.propose(&b10);
        s.hear(b11.author.0, Message::LaneAcks(LaneAcks::default()));
        assert_eq!(s.shunned(), [b11.author.0]);
        if proposes {
            s.propose(&b11);
        }
        s.certify(&b10);
        assert_eq!(s.transcript(), ["vote 10", "commit 9", expected]);
    }
}

#[test]
fn a_qc_that_we_could_not_form_is_passed_on_to_the_leader() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    s.show(b10.author.0, s.certificates(&b10, None));
    let passed_on = Message::Certificates(s.certificates(&b10, None));
    assert!(s.sent().any(|sent| sent == (&b10.schedule.next[..1], &passed_on)));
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
