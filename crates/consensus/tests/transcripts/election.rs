//! Who leads in the rotation. These need no validator, only the chain.

use std::collections::BTreeSet;

use tallyrun_protocol::{
    Block, BlockBody, Committee, Genesis, Timestamp, ValidatorId, View, development,
    leader_election, timing::PARDON_EVERY_BLOCKS, validity::genesis_block,
};

use crate::stage::altered;

/// A large network has the rotation only up to protocol 2.
fn genesis(validators: u16) -> Genesis {
    let genesis = development::genesis(validators, 0, Timestamp(0));
    let has_roster = usize::from(validators) >= leader_election::LEAST_VALIDATORS;
    Genesis { protocol: if has_roster { 2 } else { genesis.protocol }, ..genesis }
}

/// Plays `views` views, and returns the leader of each.
fn play(
    validators: u16,
    views: u64,
    mut proposes: impl FnMut(ValidatorId, View) -> bool,
) -> Vec<ValidatorId> {
    let genesis = genesis(validators);
    let committee = Committee::new(&genesis).unwrap();
    let mut tip = genesis_block(&genesis, &committee);
    let play_view = |view| {
        let author = leader_election::leader(&committee, &tip, view);
        if proposes(author, view) {
            let schedule = leader_election::after(&committee, &tip, view);
            let (parent, height) = (tip.clone(), tip.height + 1);
            tip = Block::new(BlockBody { view, height, author, schedule, ..(*parent).clone() });
            assert!(leader_election::is_well_formed(&committee, &tip.schedule));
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

#[test]
fn while_views_fail_nobody_leads_twice_before_a_quorum_has_had_a_turn() {
    for (validators, quorum) in [(4, 3), (7, 5), (10, 7)] {
        let leaders = play(validators, 40, |_, _| false);
        assert!(leaders.windows(quorum).all(|run| BTreeSet::from_iter(run).len() == quorum));
    }
}

#[test]
fn the_leader_that_caused_a_stall_is_not_among_those_who_follow_it() {
    for stall in 12..50 {
        let leaders = play(4, stall + 5, |_, view| view.0 != stall + 1);
        let (absent, later) = leaders[stall as usize..].split_first().unwrap();
        assert!(!later.contains(absent), "{leaders:?}");
    }
}

#[test]
fn mute_leaders_fail_once_each_and_never_twice_before_a_commit() {
    let leaders = play(100, 1_000, |leader, _| !is_faulty(&leader));
    assert!(leaders[20..].windows(3).all(|run| run.iter().filter(|it| is_faulty(it)).count() < 2));
    assert_eq!(blamed_turns(&leaders), 33);
}

#[test]
fn a_benched_validator_gets_a_new_chance_now_and_then() {
    let views = 3 * PARDON_EVERY_BLOCKS + 100;
    let leaders = play(10, views, |leader, _| !is_faulty(&leader));
    assert_eq!(blamed_turns(&leaders), 3 + 3);
}

/// Validators of one operator or one region may well have seats next to each other, and die together.
#[test]
fn the_turns_of_the_dead_are_shared_evenly_and_the_benched_get_none() {
    let genesis = genesis(100);
    let committee = Committee::new(&genesis).unwrap();
    let parent = altered(&genesis_block(&genesis, &committee), |block| {
        block.schedule.benched = vec![ValidatorId(99)];
        block.schedule.next = [0, 1].map(ValidatorId);
    });
    let mut turns = [0; 100];
    for view in (0..6_600).map(View) {
        let mut deputies = leader_election::deputies(&committee, &parent, view);
        turns[deputies.find(|deputy| deputy.0 >= 33).unwrap().index()] += 1;
    }
    assert!(turns[33..99].iter().all(|count| (60..140).contains(count)), "{turns:?}");
    assert_eq!(turns[99], 0);
}

#[test]
fn the_leader_of_the_next_view_is_not_the_first_deputy_in_this_one() {
    let genesis = development::genesis(5, 0, Timestamp(0));
    let committee = Committee::new(&genesis).unwrap();
    let parent = genesis_block(&genesis, &committee);
    for view in (0..100).map(View) {
        let deputy = leader_election::deputies(&committee, &parent, view).next().unwrap();
        assert!(!parent.schedule.next.contains(&deputy));
    }
}

/// Extra turns for the first who led would be many turns for slow liars, if those happen to come first.
#[test]
fn while_no_turn_is_missed_everybody_leads_once_before_anybody_leads_twice() {
    let leaders = play(40, 40, |_, _| true);
    assert_eq!(BTreeSet::from_iter(leaders).len(), 40);
}

/// The only proven leader may be a liar, which would get two turns in three and fail them all.
#[test]
fn a_lone_proven_leader_gets_at_most_one_turn_in_three() {
    let leaders = play(10, 21, |_, view| view.0 == 1 || view.0 == 11);
    let proven = leaders[0];
    assert_eq!(leaders[10], proven);
    let its_turns = |run: &[ValidatorId]| run.iter().filter(|&&leader| leader == proven).count();
    assert_eq!(leaders[11..20].windows(3).map(its_turns).max(), Some(1), "{leaders:?}");
}

/// Liars have shown a QC to some validators only, so two blocks pass for the last. Their holders must come
/// to agree on a leader, who can then bring them together.
#[test]
fn after_twelve_failed_views_the_leader_does_not_depend_on_the_chain() {
    let [short, long] =
        [20, 30].map(|last| play(10, 60, |leader, view| view.0 <= last && !is_faulty(&leader)));
    assert_eq!(short[42..], long[42..]);
}
