//! Who leads. These need no validator, only the chain.

use std::collections::BTreeSet;

use tallyrun_protocol::{
    Block, BlockBody, Committee, Signers, Timestamp, ValidatorId, View, development,
    leader_election::{self, STARTING_BLOCKS},
    timing::{PARDON_EVERY_BLOCKS, SHUFFLE_EVERY_VIEWS},
    validity::genesis_block,
};

/// Plays `views` views. `turn` gives those whom a leader calls absent, or `None` if it lets its turn go
/// by. Returns each view's leader.
fn play(
    validators: u16,
    views: u64,
    mut turn: impl FnMut(ValidatorId, View) -> Option<Signers>,
) -> Vec<ValidatorId> {
    let genesis = development::genesis(validators, 0, Timestamp(0));
    let committee = Committee::new(&genesis).unwrap();
    let mut tip = genesis_block(&genesis, &committee);
    let play_view = |view| {
        let author = leader_election::leader(&committee, &tip, view);
        if let Some(absent) = turn(author, view) {
            let schedule = leader_election::after(&committee, &tip, view, &absent);
            let (parent, height) = (tip.clone(), tip.height + 1);
            tip = Block::new(BlockBody { view, height, author, schedule, ..(*parent).clone() });
            assert!(leader_election::follows(&committee, &parent, &tip));
            for later in [view + 1, view + 2] {
                let on = |block| leader_election::leader(&committee, block, later);
                assert_eq!(on(&parent), on(&tip), "the next leaders do not depend on this block");
            }
        }
        author
    };
    (1..=views).map(View).map(play_view).collect()
}

fn is_faulty(validator: &ValidatorId) -> bool {
    validator.0 % 3 == 1
}

/// Of mute leaders. Nobody is blamed for the views before the first block.
fn blamed_turns(leaders: &[ValidatorId]) -> usize {
    leaders.iter().skip_while(|it| is_faulty(it)).filter(|it| is_faulty(it)).count()
}

fn faulty(validators: u16) -> Signers {
    (0..validators).map(ValidatorId).filter(is_faulty).collect()
}

#[test]
fn while_views_fail_nobody_leads_twice_before_a_quorum_has_had_a_turn() {
    for (validators, quorum) in [(4, 3), (7, 5), (10, 7)] {
        let leaders = play(validators, 40, |_, _| None);
        assert!(leaders.windows(quorum).all(|run| BTreeSet::from_iter(run).len() == quorum));
    }
}

#[test]
fn the_leader_that_caused_a_stall_is_not_among_those_who_follow_it() {
    for stall in 12..50 {
        let leaders = play(4, stall + 5, |_, view| (view.0 != stall + 1).then(Signers::default));
        let (absent, later) = leaders[stall as usize..].split_first().unwrap();
        assert!(!later.contains(absent), "{leaders:?}");
    }
}

#[test]
fn mute_leaders_fail_once_each_and_never_twice_before_a_commit() {
    let leaders = play(100, 1_000, |leader, _| (!is_faulty(&leader)).then(Signers::default));
    assert!(leaders[20..].windows(3).all(|run| run.iter().filter(|it| is_faulty(it)).count() < 2));
    assert_eq!(blamed_turns(&leaders), 33);
}

#[test]
fn a_benched_validator_gets_a_new_chance_now_and_then() {
    let views = 3 * PARDON_EVERY_BLOCKS + 100;
    let leaders = play(10, views, |leader, _| (!is_faulty(&leader)).then(Signers::default));
    assert_eq!(blamed_turns(&leaders), 3 + 3);
}

#[test]
fn the_dead_are_passed_over_without_each_having_to_miss_a_turn_and_lead_again_when_back() {
    let (death, back) = (400, 600);
    let leaders = play(100, 900, |leader, view| match (death..back).contains(&view.0) {
        true => (!is_faulty(&leader)).then(|| faulty(100)),
        false => Some(Signers::default()),
    });
    assert!(!leaders[death as usize + 24..back as usize].iter().any(is_faulty));
    assert!(BTreeSet::from_iter(&leaders[back as usize..]).len() >= 90);
}

#[test]
fn liars_who_call_the_honest_absent_get_their_third_of_the_turns_and_no_more() {
    for validators in [4, 7, 10, 31, 100] {
        let honest = (0..validators).map(ValidatorId).filter(|id| !is_faulty(id));
        let victims: Signers = honest.take(usize::from(validators) / 3).collect();
        let leaders = play(validators, 2 * SHUFFLE_EVERY_VIEWS, |leader, _| {
            Some(if is_faulty(&leader) { victims.clone() } else { Signers::default() })
        });
        let theirs = leaders.iter().filter(|leader| is_faulty(leader)).count();
        assert!(100 * theirs <= 34 * leaders.len(), "{theirs} turns among {validators} validators");
    }
}

/// Eight blocks in a row make their victims absent. If those are whoever would lead next, the liars
/// get the next blocks too, and could go on like that for ever.
#[test]
fn liars_who_call_the_coming_leaders_absent_get_under_half_of_the_turns() {
    let committee = Committee::new(&development::genesis(100, 0, Timestamp(0))).unwrap();
    let first = leader_election::order(&committee, View(0));
    // Ten in a row, and the others spread out.
    let places = (0..10).chain((12..100).step_by(4)).chain([99]);
    let liars: Signers = places.map(|place| first[place]).collect();
    assert_eq!(liars.count(), 33);
    let leaders = play(100, SHUFFLE_EVERY_VIEWS - 3, |leader, _| {
        let coming = first.iter().copied().cycle().skip_while(|&id| id != leader);
        let victims = coming.filter(|&id| !liars.contains(id)).take(33);
        Some(if liars.contains(leader) { victims.collect() } else { Signers::default() })
    });
    let last = &leaders[leaders.len() - 7 * 67..];
    let theirs = last.iter().filter(|&&leader| liars.contains(leader)).count();
    assert!(2 * theirs < last.len(), "{theirs} of the last {} turns", last.len());
}

/// A new network begins as soon as a quorum is there. The last machine to start would miss its first turn,
/// and then wait a thousand blocks for a pardon.
#[test]
fn those_who_start_late_lead_as_soon_as_they_are_there() {
    for (validators, there) in [(4, 8), (10, 12), (100, 30)] {
        let leaders = play(validators, 400, |leader, view| {
            if view.0 >= there {
                return Some(Signers::default());
            }
            (!is_faulty(&leader)).then(|| faulty(validators))
        });
        let later = BTreeSet::from_iter(&leaders[there as usize..]);
        assert_eq!(later.len(), usize::from(validators));
    }
}

/// Liars who have read the code feign a late start, and come back only to miss their turns.
#[test]
fn feigning_a_late_start_excuses_no_turn_after_the_first_blocks() {
    let leaders = play(100, 1_000, |leader, view| {
        let absent = if view.0 % 8 == 0 { Signers::default() } else { faulty(100) };
        (!is_faulty(&leader)).then_some(absent)
    });
    assert!(blamed_turns(&leaders[2 * STARTING_BLOCKS as usize..]) <= 33);
}

/// Extra turns for the first who led would be many turns for slow liars, if those happen to come first.
#[test]
fn while_no_turn_is_missed_everybody_leads_once_before_anybody_leads_twice() {
    let leaders = play(40, 40, |_, _| Some(Signers::default()));
    assert_eq!(BTreeSet::from_iter(leaders).len(), 40);
}

/// The only proven leader may be a liar, which would get two turns in three and fail them all.
#[test]
fn a_lone_proven_leader_gets_at_most_one_turn_in_three() {
    let leaders = play(10, 21, |_, view| (view.0 == 1 || view.0 == 11).then(Signers::default));
    let proven = leaders[0];
    assert_eq!(leaders[10], proven);
    let its_turns = |run: &[ValidatorId]| run.iter().filter(|&&leader| leader == proven).count();
    assert_eq!(leaders[11..20].windows(3).map(its_turns).max(), Some(1), "{leaders:?}");
}

/// Liars have shown a QC to some validators only, so two blocks pass for the last. Their holders must come
/// to agree on a leader, who can then bring them together.
#[test]
fn after_twelve_failed_views_the_leader_does_not_depend_on_the_chain() {
    let [short, long] = [20, 30].map(|last| {
        play(10, 60, |leader, view| (view.0 <= last && !is_faulty(&leader)).then(Signers::default))
    });
    assert_eq!(short[42..], long[42..]);
}
