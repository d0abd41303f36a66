//! Three views, which take seconds, and proof that the checker can fail. `docs/testing.md` has larger ones.

use tallyrun_model::{Faults, check};

fn violation(
    liars: u8,
    lost_disks: u8,
    restarts: Option<u8>,
) -> Option<(&'static str, Vec<String>)> {
    check(3, Faults { liars, restarts, lost_disks, only_forks: false }, 2).violation
}

#[test]
fn one_liar_and_any_restarts_fork_nothing() {
    assert_eq!(violation(1, 0, None), None);
}

#[test]
fn an_old_or_empty_disk_in_place_of_the_liar_forks_nothing() {
    assert_eq!(violation(0, 1, Some(0)), None);
}

#[test]
fn one_fault_too_many_forks_the_chain() {
    for (liars, lost_disks) in [(2, 0), (1, 1)] {
        let (property, _) = violation(liars, lost_disks, Some(0)).unwrap();
        assert_eq!(property, "a committed block is never abandoned");
    }
}
