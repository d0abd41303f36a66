//! A first export needs the chain from height 1, even if every validator has skipped a part of it.
//!
//! The validators run inside the test, where their replay can be held up. A real absence would have to
//! last for minutes before a snapshot was the quicker way back.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::sleep,
    time::Duration,
};

use rustix::process::Signal;
use serde_json::Value;
use tallyrun_node::{Config, Hooks, Node, config::History};
use tallyrun_protocol::{Block, Envelope};

use crate::{
    postgres::Postgres,
    shell::{Shell, wait_for},
};

/// How many blocks a validator misses. Replaying them as slowly as it does would take half a minute.
const MISSED_BLOCKS: u64 = 60;
const SLOW_BLOCK: Duration = Duration::from_millis(500);

fn config(shell: &Shell, validator: usize) -> Config {
    let path = shell.path(&format!("net/validator-{validator}/config.toml"));
    let snapshot_period_ms = 500.try_into().unwrap();
    let history = History { snapshot_period_ms, snapshot_min_mib: 0, ..History::default() };
    Config { history, ..Config::read(&path).unwrap() }
}

/// Returns a height by which it had settled.
fn pay(shell: &Shell, via: usize) -> u64 {
    shell.ok(&format!("transfer 0.01 USD --from 100 --to 101 --validator {via}"));
    number(&shell.json(&format!("account 100 --validator {via}"))["height"]).unwrap()
}

/// The height from which this validator holds the chain without a gap.
fn oldest(shell: &Shell, validator: usize) -> Option<u64> {
    let report: Value = serde_json::from_slice(&shell.run("status --json").stdout).ok()?;
    number(&report["validators"][validator]["status"]["oldest"])
}

fn number(value: &Value) -> Option<u64> {
    value.to_string().trim_matches('"').parse().ok()
}

fn has_snapshot_above(config: &Config, height: u64) -> bool {
    let files = fs::read_dir(config.data.join("snapshots")).into_iter().flatten().flatten();
    let mut heights = files.filter_map(|it| it.path().file_stem()?.to_str()?.parse::<u64>().ok());
    heights.any(|snapshot| snapshot > height)
}

/// Returns once the validator has gone on from a peer's snapshot above `height`.
fn start_by_snapshot(mut config: Config, height: u64) -> Node {
    config.history.max_replay_mib = 0;
    let (skipped, mut last) = (Arc::new(AtomicBool::new(false)), 0);
    let noted = skipped.clone();
    let hold_up = move |block: &Block, _: &mut Vec<Envelope>| {
        let before = std::mem::replace(&mut last, block.height.0);
        if last > height.max(before + 1) {
            noted.store(true, Relaxed);
        } else if !noted.load(Relaxed) {
            sleep(SLOW_BLOCK);
        }
    };
    let hooks = Hooks { before_block: Some(Box::new(hold_up)), ..Hooks::default() };
    let node = Node::start(config, hooks).unwrap();
    wait_for(|| skipped.load(Relaxed));
    node
}

#[test]
fn after_each_validator_has_been_away_a_first_export_succeeds_from_any_one_of_them() {
    let shell = Shell::new();
    assert!(shell.devnet("").stop(Signal::TERM));
    let configs = Vec::from_iter((0..4).map(|validator| config(&shell, validator)));
    let start = |config: &Config| Some(Node::start(config.clone(), Hooks::default()).unwrap());
    let (mut nodes, mut payments) = (Vec::from_iter(configs.iter().map(start)), 0);
    for away in 0..4 {
        nodes[away] = None;
        let mut pay = || {
            payments += 1;
            pay(&shell, (away + 1) % 4)
        };
        let missed = pay() + MISSED_BLOCKS;
        while pay() < missed {}
        for peer in (0..4).filter(|&peer| peer != away) {
            wait_for(|| has_snapshot_above(&configs[peer], missed));
        }
        nodes[away] = Some(start_by_snapshot(configs[away].clone(), missed));
    }
    pay(&shell, 0);

    let mut listing: Value = serde_json::from_str(&shell.read("net/network.json")).unwrap();
    for (validator, only) in shell.validators().into_iter().enumerate() {
        // The export is given no other address to turn to.
        (0..4).for_each(|seat| listing["validators"][seat]["api"] = only["api"].clone());
        shell.write("net/network.json", &listing.to_string());
        wait_for(|| oldest(&shell, validator) == Some(1));
        let postgres = Postgres::new();
        shell.ok(&format!("export --postgres {} --once", postgres.url()));
        let exported = postgres.query("SELECT count(*) FROM transactions WHERE kind = 'transfer'");
        assert_eq!(exported.unwrap(), (payments + 1).to_string());
    }
}
