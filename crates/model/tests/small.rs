//! Three views, which take seconds, and proof that the checker can fail. `crates/model/README.md` has larger ones.

use tallyrun_model::{Faults, check};

fn violation(
    liars: u8,
    lost_disks: u8,
    restarts: Option<u8>,
) -> Option<(&'static str, Vec<String>)> {
    check(
        3,
        Faults {
            liars,
            restarts,
            lost_disks,
            late_disks: 0,
            old_keys: 0,
            in_doubt: false,
            only_forks: false,
        },
        2,
    )
    .violation
}

#[test]
fn one_liar_and_any_restarts_fork_nothing() {
    assert_eq!(violation(1, 0, None), None);
}

#[test]
fn an_old_or_empty_disk_in_place_of_the_liar_forks_nothing() {
    assert_eq!(violation(0, 1, Some(0)), None);
}

/// After the end of the epoch, every honest validator may lose its disk.
fn violation_after_the_end(liars: u8, old_keys: u8, in_doubt: bool) -> Option<&'static str> {
    let faults = Faults {
        liars,
        restarts: Some(0),
        lost_disks: 0,
        late_disks: if in_doubt { old_keys } else { 4 },
        old_keys,
        in_doubt,
        only_forks: true,
    };
    check(3, faults, 2).violation.map(|(property, _)| property)
}

#[test]
fn disks_that_are_lost_after_the_end_count_only_if_the_proofs_beside_the_keys_go_too() {
    assert_eq!(violation_after_the_end(1, 0, false), None);
    assert_eq!(violation_after_the_end(0, 1, false), None);
    assert_eq!(violation_after_the_end(0, 3, false), Some("a committed block is never abandoned"));
}

/// A liar and a validator that has missed the end are f+1 false witnesses, which is what rule 12 leaves.
#[test]
fn whole_machines_that_are_in_doubt_do_not_count_while_at_most_f_are_false_witnesses() {
    assert_eq!(violation_after_the_end(0, 3, true), None);
    assert_eq!(violation_after_the_end(1, 2, true), Some("a committed block is never abandoned"));
}

#[test]
fn one_fault_too_many_forks_the_chain() {
    for (liars, lost_disks) in [(2, 0), (1, 1)] {
        let (property, _) = violation(liars, lost_disks, Some(0)).unwrap();
        assert_eq!(property, "a committed block is never abandoned");
    }
}
