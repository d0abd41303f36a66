use std::{net::TcpListener, process::Command};

use rustix::process::{Pid, Signal, kill_process};

use crate::shell::{Job, OPENING_CASH, Shell, wait_for};

/// An orphan that has exited stays a zombie where nothing reaps it, as in many containers.
fn is_gone(pid: &Pid) -> bool {
    let ps = Command::new("ps").args(["-o", "stat=", "-p", &pid.to_string()]).output().unwrap();
    matches!(ps.stdout.trim_ascii().first(), None | Some(b'Z'))
}

#[test]
fn however_it_ends_nothing_is_left_and_the_ledger_resumes() {
    let shell = Shell::new();
    for (round, signal) in [Signal::INT, Signal::KILL, Signal::TERM].into_iter().enumerate() {
        let devnet = shell.devnet("");
        assert_eq!(shell.balance(100, 0), OPENING_CASH - 100 * round as u64);
        shell.ok("transfer 1 USD --from 100 --to 101");
        assert_eq!(devnet.stop(signal), signal != Signal::KILL);
        wait_for(|| shell.pids().iter().all(is_gone));
    }
    assert_eq!(
        shell.json("audit --config net/validator-2/config.toml")["fault"],
        serde_json::json!(null)
    );
}

#[test]
fn a_killed_validator_is_survived_and_its_command_starts_it_again() {
    let shell = Shell::new();
    let mut devnet = shell.devnet("--load 200");
    kill_process(shell.pids()[0], Signal::KILL).unwrap();
    wait_for(|| is_gone(&shell.pids()[0]));
    shell.ok("transfer 1 USD --from 100 --to 101");
    assert!(devnet.0.try_wait().unwrap().is_none());

    let command = shell.validators()[0]["command"].take();
    let command: Vec<String> = serde_json::from_value(command).unwrap();
    let mut again = Command::new(&command[0]);
    let _again =
        Job(again.args(&command[1..]).stderr(std::process::Stdio::null()).spawn().unwrap());
    wait_for(|| String::from_utf8_lossy(&shell.run("status").stdout).contains("4 of 4"));
}

#[test]
fn one_that_began_with_protocol_1_resumes_with_it_and_can_be_raised() {
    let shell = Shell::new();
    assert!(shell.devnet("--validators 1 --protocol 1").stop(Signal::TERM));
    shell.fails("devnet --dir net --protocol 2", "began with protocol 1");
    let _devnet = shell.devnet("");
    let says = |end: &str| shell.run("status").stdout.trim_ascii_end().ends_with(end.as_bytes());
    wait_for(|| says("protocol 1; all are ready for 2"));
    shell.ok("govern raise-protocol 2");
    wait_for(|| says("protocol 2; all are ready for 3"));
}

#[test]
fn what_stands_in_its_way_is_named() {
    let shell = Shell::new();
    shell.fails("status", "tallyrun devnet");
    let devnet = shell.devnet("--validators 1");
    shell.fails("devnet --dir net", "already running");
    shell.fails("node --config net/validator-0/config.toml", "another process");
    devnet.stop(Signal::INT);

    shell.fails("assets --timeout 1s", "cannot list the assets");
    shell.fails("devnet --dir net --validators 4", "another size");
    let api = shell.validators()[0]["api"].as_str().unwrap().replace("http://", "");
    let _squatter = TcpListener::bind(api).unwrap();
    shell.fails("devnet --dir net --json", "already in use");
}

#[cfg(target_os = "linux")]
#[test]
fn a_validator_whose_log_cannot_be_written_carries_on() {
    let shell = Shell::new();
    let devnet = shell.devnet("--validators 1");
    let command = shell.validators()[0]["command"].take();
    let command: Vec<String> = serde_json::from_value(command).unwrap();
    assert!(devnet.stop(Signal::INT));
    wait_for(|| shell.pids().iter().all(is_gone));

    let full = std::fs::File::create("/dev/full").unwrap();
    let mut node = Job(Command::new(&command[0]).args(&command[1..]).stderr(full).spawn().unwrap());
    wait_for(|| {
        assert_eq!(node.0.try_wait().unwrap(), None);
        String::from_utf8_lossy(&shell.run("status").stdout).contains("1 of 1")
    });
    assert!(node.stop(Signal::TERM));
}
