//! System clocks that jump.

use tallyrun_consensus::{Event, Notice};

use crate::stage::{NOTHING, Stage, altered};

const HOUR_MS: u64 = 3_600_000;

/// Whether it votes in the next view for a block that bears the time of its own system clock.
fn follows_its_clock(s: &mut Stage) -> bool {
    s.wait(10);
    let (view, time) = (s.view(), s.now.wall);
    s.transcript();
    s.propose(&altered(&s.block(&s.tip, view), |block| block.time = time));
    s.transcript() == [format!("vote {view}")]
}

/// The chain grows by a block, which the others date `behind_ms` before our system clock.
fn grow(s: &mut Stage, behind_ms: u64) {
    s.wait(200);
    s.tip = altered(&s.block(&s.tip, s.view()), |block| block.time.0 = s.now.wall.0 - behind_ms);
    s.propose(&s.tip.clone());
    s.certify(&s.tip.clone());
}

#[test]
fn a_jump_that_the_chain_does_not_make_is_ignored_and_reported() {
    let mut s = Stage::new();
    s.now.wall = s.now.wall + HOUR_MS;
    s.handle(Event::RoundTrips(Vec::new()));
    assert_eq!(s.notices(), [Notice::ClockJumped { ms: HOUR_MS as i64 }]);
    (0..50).for_each(|_| grow(&mut s, HOUR_MS));
    assert!(!follows_its_clock(&mut s));
}

#[test]
fn a_jump_is_believed_if_the_chain_makes_it_too() {
    let mut s = Stage::new();
    s.now.wall = s.now.wall + HOUR_MS;
    grow(&mut s, 0);
    assert!(follows_its_clock(&mut s));
}

/// They may be f liars, and one who restarted during the jump.
#[test]
fn votes_that_are_no_quorum_are_no_evidence_for_a_jump() {
    let mut s = Stage::new();
    s.now.wall = s.now.wall + HOUR_MS;
    let b10 = altered(&s.block(&s.tip, 10), |block| block.time = s.now.wall);
    s.propose(&b10);
    s.hear(1, s.vote(1, &b10));
    s.hear(2, s.vote(2, &b10));
    assert_eq!(s.transcript(), NOTHING);
}

#[test]
fn a_block_that_takes_the_least_step_from_its_parent_never_waits_for_the_clock() {
    for (step_ms, expected) in [(1, &["vote 11"][..]), (2, &NOTHING)] {
        let mut s = Stage::new();
        let b10 = altered(&s.block(&s.tip, 10), |block| block.time = block.time + HOUR_MS);
        s.propose(&b10);
        s.certify(&b10);
        assert_eq!(s.transcript(), ["commit 9"]);
        s.propose(&altered(&s.block(&b10, 11), |block| block.time = b10.time + step_ms));
        assert_eq!(s.transcript(), *expected);
    }
}

/// The slow clocks of most validators have been put right, and each disbelieves that. The one whose clock
/// was right all along must not lose its turn for it.
#[test]
fn a_block_that_makes_a_small_jump_of_our_own_clock_gets_our_vote() {
    for (jump_ms, gets_vote) in [(30_000, true), (30_001, false)] {
        let mut s = Stage::new();
        s.now.wall = s.now.wall + jump_ms;
        grow(&mut s, jump_ms);
        assert_eq!(follows_its_clock(&mut s), gets_vote, "{jump_ms}");
    }
}

/// Several slow clocks have been put right, and each keeps to another old time. The chain has taken one that
/// is later than ours, so by ours we would refuse every block.
#[test]
fn a_jump_is_believed_if_our_old_time_would_refuse_the_chain() {
    let mut s = Stage::new();
    s.now.wall = s.now.wall + HOUR_MS;
    grow(&mut s, HOUR_MS * 9 / 10);
    assert!(follows_its_clock(&mut s));
}

#[test]
fn an_outage_is_no_evidence_for_a_jump() {
    let mut s = Stage::new();
    s.now.wall = s.now.wall + HOUR_MS;
    s.wait(60_000);
    s.show(1, s.certificates(&s.tip, Some(10)));
    assert!(!follows_its_clock(&mut s));
}

/// Every clock was minutes slow, and was put right at the same moment. Or it is a glitch.
#[test]
fn a_jump_of_minutes_is_believed_once_it_has_lasted_nearly_as_long() {
    for (lasted_ms, is_believed) in [(6_000, false), (102_000, false), (104_000, true)] {
        let mut s = Stage::new();
        s.now.wall = s.now.wall + 130_000;
        s.handle(Event::RoundTrips(Vec::new()));
        for _ in 0..lasted_ms / 2_000 {
            s.wait(1_800);
            grow(&mut s, 130_000);
        }
        assert_eq!(follows_its_clock(&mut s), is_believed, "{lasted_ms}");
    }
}

/// Every clock was an hour slow, and was put right at the same moment. No block would ever make that jump.
#[test]
fn a_jump_is_believed_once_it_has_lasted_ten_minutes() {
    let mut s = Stage::new();
    s.now.wall = s.now.wall + HOUR_MS;
    while s.now.ms <= 601_000 {
        s.wait(2_500);
        grow(&mut s, HOUR_MS);
    }
    assert!(follows_its_clock(&mut s));
}

/// The chain has followed a false jump, and the clocks are right again. Those who have started since cannot
/// know the false time, so whoever kept to it would make blocks that they refuse.
#[test]
fn a_clock_that_is_set_back_is_believed_at_once() {
    let mut s = Stage::new();
    s.now.wall = s.now.wall + HOUR_MS;
    grow(&mut s, 0);
    s.handle(Event::RoundTrips(Vec::new()));
    s.wait(10);
    let false_time = s.now.wall;
    s.now.wall.0 -= HOUR_MS;
    s.transcript();
    s.propose(&altered(&s.block(&s.tip, s.view()), |block| block.time = false_time));
    assert_eq!(s.transcript(), NOTHING);
}

/// The stage's own time is too early to be set back, so the chain first moves on.
fn set_back(ms: u64) -> Stage {
    let mut s = Stage::new();
    s.now.wall = s.now.wall + HOUR_MS;
    grow(&mut s, 0);
    s.handle(Event::RoundTrips(Vec::new()));
    s.now.wall.0 -= ms;
    s.handle(Event::RoundTrips(Vec::new()));
    s
}

/// A source of time that has gone wild. Block time could not come back from the second step.
#[test]
fn a_step_back_is_no_evidence_for_a_jump_ahead() {
    for (back_ms, ahead_ms) in [(2_000, HOUR_MS), (HOUR_MS, HOUR_MS), (2_000, 60_000)] {
        let mut s = set_back(back_ms);
        s.now.wall = s.now.wall + back_ms + ahead_ms;
        assert!(!follows_its_clock(&mut s), "{back_ms}");
    }
}

#[test]
fn a_clock_that_was_set_back_and_is_right_again_is_believed_at_once() {
    let mut s = set_back(HOUR_MS);
    s.wait(10);
    s.now.wall = s.now.wall + HOUR_MS;
    assert!(follows_its_clock(&mut s));
}
