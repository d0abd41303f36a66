//! A few seeds, and proof that they could have failed. The long runs are in `crates/lab/SIMULATOR.md`.

use tallyrun_lab::sim::{
    Promise,
    episode::{Options, run},
};

#[test]
fn the_first_seeds_keep_every_promise() {
    for seed in 0..40 {
        run(seed, Options::default())
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn a_validator_that_keeps_crashing_during_a_long_catch_up_gets_there() {
    let options = Options { validators: Some(4), absence: true, ..Options::default() };
    for seed in 0..10 {
        run(seed, options).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn changes_of_epoch_among_the_faults_break_no_promise() {
    for seed in 0..40 {
        let options = Options { epochs: true, ..Options::default() };
        run(seed, options).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn disks_of_earlier_epochs_do_not_fork_a_network_that_has_grown() {
    for seed in 0..20 {
        let options = Options { epochs: true, growth: true, ..Options::default() };
        run(seed, options).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn they_do_fork_it_without_the_proofs_beside_the_keys() {
    let options = Options {
        epochs: true,
        growth: true,
        old_keys: true,
        no_audit: true,
        ..Options::default()
    };
    let forks = |seed| run(seed, options).is_err_and(|found| found.promise == Promise::Agreement);
    assert!((0..100).any(forks));
}

/// `.ci/seeds` runs the same seeds with the rule, and they must all pass.
#[test]
fn whole_machines_that_go_back_fork_it_without_rule_12_and_not_with_it() {
    let with = Options { epochs: true, growth: true, whole_machines: true, ..Options::default() };
    let without = Options { no_doubt: true, no_audit: true, ..with };
    let forks =
        |&seed: &u64| run(seed, without).is_err_and(|found| found.promise == Promise::Agreement);
    let seeds = Vec::from_iter((0..200).filter(forks).take(2));
    assert_eq!(seeds.len(), 2);
    for seed in seeds {
        run(seed, with).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn faults_on_a_long_chain_break_no_promise() {
    let options = Options { validators: Some(4), early_absence: true, ..Options::default() };
    for seed in 0..10 {
        run(seed, options).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

/// These seeds have missed the 5 s.
#[test]
fn on_a_long_chain_a_lane_commits_in_time_after_its_disk_was_lost() {
    let options = Options { early_absence: true, strict_lost_disk: true, ..Options::default() };
    for seed in [128, 402, 277] {
        run(seed, options).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn a_seed_replays_to_the_same_digest_and_another_does_not() {
    let digest = |seed| run(seed, Options::default()).unwrap().digest;
    let digests: Vec<_> = (40..46).map(digest).collect();
    assert_eq!(digests, Vec::from_iter((40..46).map(digest)));
    assert!(digests.windows(2).all(|pair| pair[0] != pair[1]));
}

#[test]
fn a_seed_shows_a_refusal_for_backlog_and_replays() {
    let options = Options { validators: Some(4), members: true, ..Options::default() };
    let summary = |seed| run(seed, options).unwrap();
    let has_backlog = |&seed: &u64| summary(seed).refusals.contains_key("backlog");
    let seed = (0..1_000).find(has_backlog).expect("no validator refuses for backlog");
    println!("seed {seed}");
    assert_eq!(summary(seed), summary(seed));
}

#[test]
fn a_raise_of_the_protocol_among_the_faults_breaks_no_promise() {
    for seed in 0..20 {
        let options = Options { epochs: true, raise: true, ..Options::default() };
        run(seed, options).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn one_twin_too_many_forks_the_chain() {
    let options =
        Options { validators: Some(4), twins: Some(2), no_audit: true, ..Options::default() };
    let forks = |seed| run(seed, options).is_err_and(|found| found.promise == Promise::Agreement);
    assert!((0..100).any(forks));
}

#[test]
fn the_adversary_refuses_options_that_it_would_ignore() {
    for ignored in [&["--epochs", "--raise"][..], &["--protocol", "2"], &["--members"]] {
        let mut lab = std::process::Command::new(env!("CARGO_BIN_EXE_tallyrun-lab"));
        let output = lab.args(["sim", "--seeds", "0", "--adversary"]).args(ignored).output();
        let error = String::from_utf8(output.unwrap().stderr).unwrap();
        assert!(error.contains("cannot be used with"), "{ignored:?}: {error}");
    }
}
