//! Text that others have written cannot steer the terminal, or pass for a line of the command's own.

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyrun_protocol::{Timestamp, development};

use crate::shell::{JOB_LOG, Shell, wait_for};

const STEERING: &str = "\x1b[2J\x1b]52;c;ZWNobw==\x07\u{9b}2J\u{202e}\nsettled";

#[track_caller]
fn assert_harmless(printed: &str) {
    assert!(printed.contains("2J"), "{printed:?}");
    assert!(printed.chars().all(|char| matches!(char, '\n' | ' '..='~')), "{printed:?}");
    assert!(!printed.contains("\nsettled"), "{printed:?}");
}

#[test]
fn nothing_that_others_wrote_steers_the_terminal_from_a_table_json_an_error_or_the_log() {
    let shell = Shell::new();
    let devnet = shell.devnet("--validators 1");
    let mut network: Value = serde_json::from_str(&shell.read("net/network.json")).unwrap();
    let name = format!("{STEERING}{}", "x".repeat(70_000));
    network["validators"][0]["name"] = json!(name);
    shell.write("net/network.json", &network.to_string());
    assert_harmless(&shell.ok("status"));
    assert_harmless(&shell.ok("status --json"));
    assert_eq!(shell.json("status")["validators"][0]["name"], name);

    let mut genesis = json!(development::genesis(1, 0, Timestamp(0)));
    genesis[STEERING] = json!(0);
    shell.write("handed.json", &genesis.to_string());
    assert_harmless(&shell.expect(1, "genesis show handed.json"));

    assert!(devnet.stop(Signal::TERM));
    let node = shell.spawn_until("node --config net/validator-0/config.toml", "INFO");
    let config = shell.read("net/validator-0/config.toml");
    shell.write("net/validator-0/config.toml", &format!("{} = 0\n{config}", json!(STEERING)));
    node.signal(Signal::HUP);
    wait_for(|| shell.read(JOB_LOG).contains("cannot reload"));
    assert_harmless(&shell.read(JOB_LOG));
}
