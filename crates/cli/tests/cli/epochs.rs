//! New keys and new epochs. `tests/test_runbooks.py` follows the runbooks themselves.

use std::{
    fs,
    os::unix::fs::{MetadataExt, PermissionsExt, chown},
};

use rustix::process::Signal;
use serde_json::Value;
use tallyrun_protocol::{EpochChange, Height, StateCertificate, codec};

use crate::shell::{Shell, wait_for};

#[test]
fn a_new_key_on_an_empty_disk_waits_for_peers_that_are_down() {
    let shell = Shell::new();
    let devnet = shell.devnet("");
    let key = "net/validator-1/validator.key";
    shell.ok(&format!("keys new {key}.next --validator"));
    shell.write("next.json", &shell.ok(&format!("keys credentials {key}.next --seat 1")));
    shell.ok(&format!("upkeep replace-credentials 1 next.json --key {key}"));
    shell.ok("epoch --wait-for 1");
    fs::rename(shell.path(&format!("{key}.next")), shell.path(key)).unwrap();
    assert!(devnet.stop(Signal::TERM));
    fs::remove_dir_all(shell.path("net/validator-1/data")).unwrap();
    fs::remove_dir_all(shell.path(&format!("{key}.epochs"))).unwrap();

    let node = |seat: u16| format!("node --config net/validator-{seat}/config.toml");
    assert!(shell.spawn_until(&node(1), "has no seat").stop(Signal::TERM));
    let _waiting = shell.spawn_until(&node(1), "has no seat");
    let _peers = [0, 2, 3].map(|seat| shell.spawn(&node(seat)));
    wait_for(|| {
        String::from_utf8_lossy(&shell.run("status").stdout).contains("4 of 4 are healthy")
    });
}

#[test]
fn an_observer_gets_a_vote_only_once_it_has_said_that_it_has_caught_up() {
    let shell = Shell::new();
    let _devnet = shell.devnet("");
    shell.ok("govern change-validators --remove 3 --allow-lower-f");
    shell.ok("epoch --wait-for 1");
    rustix::process::kill_process(shell.pids()[3], Signal::KILL).unwrap();
    let add = "govern change-validators --add 3";
    shell.fails(add, "observer 3 has not shown that it has caught up");
    assert!(shell.expect(3, &format!("{add} --unchecked")).starts_with("too_soon"));

    // Its ports are free only once it has gone.
    let api = shell.validators()[3]["api"].as_str().unwrap().replace("http://", "");
    wait_for(|| std::net::TcpStream::connect(&api).is_err());
    let _observer = shell.spawn("node --config net/validator-3/config.toml");
    wait_for(|| shell.run(add).status.success());
    shell.ok("epoch --wait-for 2");
    wait_for(|| {
        String::from_utf8_lossy(&shell.run("status").stdout).contains("4 of 4 are healthy")
    });
}

#[test]
fn a_declaration_that_was_sent_in_vain_is_not_called_nothing() {
    let shell = Shell::new();
    let _devnet = shell.devnet("");
    shell.ok("govern change-validators --remove 3 --allow-lower-f");
    shell.ok("epoch --wait-for 1");
    let mut away: Value = serde_json::from_str(&shell.read("net/network.json")).unwrap();
    for seat in 0..3 {
        away["validators"][seat]["api"] = "http://127.0.0.1:1".into();
    }
    shell.write("net/away.json", &away.to_string());
    let mut status = None;
    wait_for(|| {
        let done =
            shell.run("govern change-validators --add 3 --network net/away.json --timeout 1s");
        status = done.status.code();
        String::from_utf8_lossy(&done.stderr).contains("the decision was not sent")
    });
    assert_eq!(status, Some(6));
}

/// A package's service reads its key as a member of the file's group.
#[test]
fn a_next_key_can_be_read_by_whoever_can_read_the_present_one() {
    let shell = Shell::new();
    shell.ok("keys new validator.key --validator");
    fs::set_permissions(shell.path("validator.key"), fs::Permissions::from_mode(0o640)).unwrap();
    // Only root can give a file to any group. For others the mode is what is tested.
    let _ = chown(shell.path("validator.key"), None, Some(4242));
    shell.ok("keys new validator.key.next --validator");
    let access = |name| {
        fs::metadata(shell.path(name)).map(|file| (file.uid(), file.gid(), file.mode())).unwrap()
    };
    assert_eq!(access("validator.key.next"), access("validator.key"));
}

#[test]
fn a_damaged_memory_of_epochs_stops_a_command_and_is_not_taken_for_an_empty_one() {
    let shell = Shell::new();
    let _devnet = shell.devnet("");
    let key = "net/validator-1/validator.key";
    shell.ok(&format!("keys new {key}.next --validator"));
    shell.write("next.json", &shell.ok(&format!("keys credentials {key}.next --seat 1")));
    shell.ok(&format!("upkeep replace-credentials 1 next.json --key {key}"));
    let epoch = shell.json("epoch --wait-for 1");
    shell.write("read.json", &shell.ok("account 20 --json"));

    let network: Value = serde_json::from_str(&shell.read("net/network.json")).unwrap();
    let name = format!("state/tallyrun/{}.memory", network["network"].as_str().unwrap());
    let sound = fs::read(shell.path(&name)).unwrap();
    let mut memory: (Vec<EpochChange>, Option<StateCertificate>, Height) =
        codec::decode(&sound).unwrap();
    memory.0[0].certificate.checkpoint.work += 1;
    for damaged in [&[], &sound[..sound.len() / 2], &codec::encode(&memory)] {
        fs::write(shell.path(&name), damaged).unwrap();
        for line in ["account 20", "verify read.json", "audit --config net/validator-0/config.toml"]
        {
            shell.fails(line, &name);
        }
    }

    shell.ok(&format!("epoch --trust {}", epoch["checkpoint"].as_str().unwrap()));
    shell.ok("verify read.json");
}

/// The one may be a liar that keeps quiet about a later epoch.
#[test]
fn no_epoch_is_shown_as_the_latest_on_the_word_of_one_validator_in_four() {
    let shell = Shell::new();
    let _devnet = shell.devnet("");
    let mut network: Value = serde_json::from_str(&shell.read("net/network.json")).unwrap();
    let mut lose = |validator: usize| {
        network["validators"][validator]["api"] = format!("http://127.0.0.1:{validator}").into();
        shell.write("net/network.json", &network.to_string());
    };
    lose(3);
    lose(2);
    assert_eq!(shell.json("epoch")["epoch"], 0);
    lose(1);
    let error = shell.expect(1, "epoch --timeout 1s");
    assert!(error.contains("addresses confirmed the latest epoch, and it takes 2"), "{error}");
}
