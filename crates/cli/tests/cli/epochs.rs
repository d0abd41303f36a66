//! Follows the runbooks in `docs/epochs.md` and `docs/governors.md`, line by line.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::{MetadataExt, PermissionsExt, chown},
};

use rustix::process::Signal;
use serde_json::Value;
use tallyrun_node::ports;
use tallyrun_protocol::{EpochChange, codec};

use crate::{
    ceremony::{NAMES, found},
    shell::{Job, Shell, wait_for},
};

const RUNBOOKS: &str = include_str!("../../../../docs/epochs.md");

struct World {
    machines: BTreeMap<&'static str, Shell>,
    nodes: BTreeMap<String, Job>,
}

impl World {
    fn new() -> Self {
        let desk = Shell::new();
        let mut world = Self { machines: BTreeMap::new(), nodes: BTreeMap::new() };
        for (name, (node, machine)) in NAMES.into_iter().zip(found(&desk)) {
            world.nodes.insert(name.into(), node);
            world.machines.insert(name, machine);
        }
        world.machines.extend(["elm", "auditor"].map(|name| (name, stranger(&desk))));
        world.machines.insert("desk", desk);
        world
    }

    fn follow_page(&mut self, text: &str) {
        for block in text.split("```").skip(1).step_by(2) {
            let (kind, body) = block.split_once('\n').unwrap();
            if kind == "json" {
                self.list(&serde_json::from_str(body).unwrap());
                continue;
            }
            let lines = Vec::from_iter(body.lines());
            for step in lines.chunk_by(|_, next| !next.contains("$ ")) {
                let (who, line) = step[0].split_once("$ ").unwrap();
                self.follow(who, line, &step[1..]);
            }
        }
    }

    /// `expected` must all be among what the command prints.
    fn follow(&mut self, who: &str, line: &str, expected: &[&str]) {
        let (desk, machine) = (&self.machines["desk"], &self.machines[who]);
        let mut line = line.to_owned();
        if line.contains("CHECKPOINT") {
            line = line.replace("CHECKPOINT", desk.json("epoch")["checkpoint"].as_str().unwrap());
        }
        while let Some((before, rest)) = line.split_once("$(cat ") {
            let (file, after) = rest.split_once(')').unwrap();
            line = [before, machine.read(file).trim(), after].concat();
        }
        let shows = |printed: &str| expected.iter().all(|text| printed.contains(text));
        match Vec::from_iter(line.split(' '))[..] {
            ["tallyrun", "node", "&"] => drop(self.nodes.insert(who.into(), machine.spawn("node"))),
            ["kill", "%1"] => assert!(self.nodes.remove(who).unwrap().stop(Signal::TERM)),
            ["mv", from, to] => fs::rename(machine.path(from), machine.path(to)).unwrap(),
            ["tallyrun", "status"] => {
                wait_for(|| shows(&String::from_utf8_lossy(&machine.run("status").stdout)));
            }
            ["tallyrun", ref words @ .., ">", file] => {
                let printed = machine.ok(&words.join(" "));
                let is_sent = |name| name == who || !file.ends_with(".toml");
                let recipients = self.machines.iter().filter(|&(&name, _)| is_sent(name));
                recipients.for_each(|(_, machine)| machine.write(file, &printed));
            }
            ["tallyrun", ref words @ ..] => {
                let status = if expected == ["unsupported_protocol"] { 3 } else { 0 };
                let printed = machine.expect(status, &words.join(" "));
                assert!(shows(&printed), "{line}\n{printed}");
            }
            _ => panic!("cannot follow `{line}`"),
        }
    }

    fn list(&self, listing: &Value) {
        for machine in self.machines.values() {
            let mut file: Value = serde_json::from_str(&machine.read("net/network.json")).unwrap();
            let listed = file["validators"].as_array_mut().unwrap();
            match listed.iter_mut().find(|it| it["name"] == listing["name"]) {
                Some(old) => *old = listing.clone(),
                None => listed.push(listing.clone()),
            }
            machine.write("net/network.json", &file.to_string());
        }
    }
}

/// A machine with nothing but the network's public files.
fn stranger(desk: &Shell) -> Shell {
    let machine = Shell::new();
    fs::create_dir(machine.path("net")).unwrap();
    for file in ["net/network.json", "net/genesis.json", "balances.csv"] {
        machine.write(file, &desk.read(file));
    }
    machine
}

#[test]
fn the_runbooks_work_as_they_are_written() {
    let mut world = World::new();
    let pay = "transfer 1 EUR --from 1 --to 0 --key buyer.key --json";
    let first_receipt = world.machines["desk"].ok(pay);

    let hosts =
        ["elm.example:7640", "elm.example:8640", "cedar.example:7640", "cedar.example:8640"];
    let local = |text: String, (host, port)| text.replace(host, &format!("127.0.0.1:{port}"));
    let text = hosts.into_iter().zip(ports::reserve(4).unwrap()).fold(RUNBOOKS.into(), local);
    world.follow_page(&text);

    let (desk, newcomer) = (&world.machines["desk"], stranger(&world.machines["desk"]));
    newcomer.write("first.json", &first_receipt);
    newcomer.write("receipt.json", &desk.read("receipt.json"));
    newcomer.ok("verify first.json");
    newcomer.fails("verify receipt.json", "not known here yet");
    newcomer.fails(&format!("epoch --trust {}", "0".repeat(64)), "no chain of epochs");
    newcomer.ok("account 1");
    newcomer.ok("verify receipt.json");
    newcomer.expect(7, "verify first.json");
    newcomer.ok("verify --renew first.json");
    newcomer.ok("verify first.json");

    // The genesis knows neither birch's key nor cedar's address. Without dogwood it takes both to commit.

    let birch = &world.machines["birch"];
    assert!(world.nodes.remove("birch").unwrap().stop(Signal::TERM));
    fs::remove_dir_all(birch.path("data")).unwrap();
    birch.fails("init", "it is in epoch 6");
    world.nodes.insert("birch".into(), birch.spawn("node"));
    wait_for(|| String::from_utf8_lossy(&desk.run("status").stdout).contains("4 of 5 are healthy"));
    assert!(world.nodes.remove("dogwood").unwrap().stop(Signal::TERM));
    desk.ok(pay);
    for name in ["birch", "cedar", "dogwood", "elm"] {
        world.machines[name].ok("audit");
    }
}

#[test]
fn the_governors_replace_a_lost_key_as_their_runbook_says() {
    let mut world = World::new();
    world.follow_page(include_str!("../../../../docs/governors.md"));
    let desk = &world.machines["desk"];
    desk.expect(4, "govern suspend 0 --key clerk.key");
    desk.ok("govern suspend 0 --key clerk-next.key");
    assert!(desk.ok("motions").contains("1 of 3"));
}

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

    let node = |seat: u16| format!("node --config net/validator-{seat}/config.toml");
    assert!(shell.spawn_until(&node(1), "has no seat").stop(Signal::TERM));
    let _waiting = shell.spawn_until(&node(1), "has no seat");
    let _peers = [0, 2, 3].map(|seat| shell.spawn(&node(seat)));
    wait_for(|| {
        String::from_utf8_lossy(&shell.run("status").stdout).contains("4 of 4 are healthy")
    });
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
    let name = format!("state/tallyrun/{}.epochs", network["network"].as_str().unwrap());
    let sound = fs::read(shell.path(&name)).unwrap();
    let mut changes: Vec<EpochChange> = codec::decode(&sound).unwrap();
    changes[0].certificate.checkpoint.work += 1;
    for damaged in [&[], &sound[..sound.len() / 2], &codec::encode(&changes)] {
        fs::write(shell.path(&name), damaged).unwrap();
        for line in ["account 20", "verify read.json", "audit --config net/validator-0/config.toml"]
        {
            shell.fails(line, &name);
        }
    }

    fs::remove_file(shell.path(&name)).unwrap();
    shell.ok(&format!("epoch --trust {}", epoch["checkpoint"].as_str().unwrap()));
    shell.ok("verify read.json");
}
