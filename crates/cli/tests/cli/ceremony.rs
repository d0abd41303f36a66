use std::{fs, os::unix::fs::PermissionsExt};

use rustix::process::Signal;
use tallyrun_node::ports;

use crate::shell::{JOB_LOG, Job, Shell, wait_for};

const NAMES: [&str; 4] = ["alder", "birch", "cedar", "dogwood"];
const ASSEMBLE: &str = "genesis assemble --name harbour --time 2024-01-02T08:00:00Z \
                        --parties parties.csv --assets assets.csv --balances balances.csv";

/// Each validator makes its key on its own machine, and only its descriptor reaches `shell`.
fn prepare(shell: &Shell) -> [Shell; 4] {
    let founders = [
        ("chair", "governor"),
        ("seller", "member --venue venue"),
        ("buyer", "member"),
        ("venue", "venue"),
        ("bank", "issuer"),
        ("clerk", "governor"),
    ];
    let lines = founders.map(|(name, role)| {
        shell.ok(&format!("keys new {name}.key"));
        shell.ok(&format!(
            "genesis enrol --key {name}.key --network-name harbour --name {name} --role {role}"
        ))
    });
    let parties = format!("name,role,key,proof,venues\n{}", lines.concat());
    shell.write("parties.csv", &parties);
    shell.write("assets.csv", "symbol,decimals,issuer\nEUR,2,bank\nACME,0,bank\n");
    shell.write("balances.csv", "account,member,asset,amount\n0,0,1,500\n1,1,0,1000000\n");
    NAMES.map(|name| {
        let machine = Shell::new();
        machine.ok("keys new validator.key --validator");
        let ports = ports::reserve(2).unwrap();
        let descriptor = machine.ok(&format!(
            "genesis describe --key validator.key --network-name harbour --name {name} \
             --peer 127.0.0.1:{} --api http://127.0.0.1:{}",
            ports[0], ports[1]
        ));
        shell.write(&format!("{name}.json"), &descriptor);
        machine
    })
}

/// Founds and starts a network, in which account 0 has 500 ACME and account 1 has 10,000 EUR.
pub(crate) fn found(shell: &Shell) -> [(Job, Shell); 4] {
    let machines = prepare(shell);
    let descriptors = NAMES.map(|name| format!("{name}.json")).join(" ");
    let hash =
        shell.json(&format!("{ASSEMBLE} --out net --validators {descriptors}"))["network"].take();
    let machines = machines.map(|machine| {
        let inputs = ["parties.csv", "assets.csv", "balances.csv"];
        for name in descriptors.split(' ').chain(inputs) {
            machine.write(name, &shell.read(name));
        }
        let reversed = Vec::from_iter(descriptors.rsplit(' ')).join(" ");
        let own = machine.json(&format!("{ASSEMBLE} --out net --validators {reversed}"));
        assert_eq!(own["network"], hash);
        machine.write(
            "config.toml",
            &machine.ok("config --key validator.key --balances balances.csv"),
        );
        machine
    });
    // Three are a quorum, so the network starts without the last.
    std::thread::scope(|scope| {
        machines[1..].iter().for_each(|machine| drop(scope.spawn(|| machine.ok("init"))));
    });
    let mut jobs = Vec::from_iter(machines[1..].iter().rev().map(|machine| machine.spawn("node")));
    wait_for(|| shell.run("status").status.success());
    machines[0].fails("init", "has already started");
    jobs.push(machines[0].spawn("node"));
    let running = machines.map(|machine| (jobs.pop().unwrap(), machine));
    wait_for(|| shell.run("status").status.success());
    running
}

#[test]
fn four_strangers_found_a_network_and_settle_on_it() {
    let shell = Shell::new();
    let validators = found(&shell);
    shell.fails("transfer 1 EUR --from 1 --to 0", "--key");
    shell.ok("keys new known.key --development 1");
    let known = shell.ok("keys prove known.key --signing 1");
    shell.fails(&format!("upkeep rotate-key 1 {known} --key buyer.key"), "development key");
    shell.fails("transfer 1 EUR --from 1 --to 0 --key known.key", "development key");

    // The seller has mandated the venue, and the buyer signs for itself.
    let trade = "trade 10 ACME --from 0 --to 1 --cash 523.50 --key venue.key";
    assert!(shell.expect(3, trade).starts_with("unauthorized"));
    let buyer = shell.ok("keys show buyer.key");
    shell.ok(&format!("{trade} --cosigner {buyer} --draft trade.json"));
    assert!(shell.expect(6, "sign trade.json").contains("waiting for"));
    let id = shell.json_with(6, "sign trade.json")["id"].take();
    shell.ok(&format!("sign trade.json --id {} --key buyer.key", id.as_str().unwrap()));
    assert!(shell.ok("account 1").contains("9476.50 EUR\n  10 ACME"));

    shell.ok("keys new new.key");
    let admit = format!(
        "govern admit-party newcomer member {}",
        shell.ok("keys prove new.key --admission member")
    );
    shell.expect(3, &format!("{admit} --key buyer.key"));
    assert!(shell.ok(&format!("{admit} --key chair.key")).starts_with("pending"));
    assert!(shell.expect(6, "upkeep open-account 4 --key new.key").contains("refuse it"));
    assert!(shell.ok("motions").contains("1 of 2"));
    assert_eq!(shell.json(&format!("{admit} --motion 0 --key clerk.key"))["created"][0], 4);
    shell.ok("upkeep open-account 4 --key new.key");
    assert!(shell.ok("parties").contains("\n4   newcomer  member"));

    for (validator, machine) in validators {
        assert!(validator.stop(Signal::TERM), "{}", machine.read(JOB_LOG));
        machine.ok("audit");
        let mode = fs::metadata(machine.path("validator.key")).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600);
    }
}

#[test]
fn the_summary_shows_what_each_firm_opens_with_and_warns_of_a_fragile_network() {
    let shell = Shell::new();
    prepare(&shell);
    let summary = shell.ok(&format!("{ASSEMBLE} --validators alder.json birch.json"));
    for expected in [
        "seller: 0.00 EUR, 1 holdings, 1 accounts",
        "buyer: 10000.00 EUR, 0 holdings, 1 accounts",
        "500 ACME",
        "none may fail",
        "if one governor loses its key",
    ] {
        assert!(summary.contains(expected), "{expected}\n{summary}");
    }
}

#[test]
fn a_network_begins_with_the_newest_protocol_unless_the_first_is_asked_for() {
    let shell = Shell::new();
    prepare(&shell);
    let assemble = format!("{ASSEMBLE} --validators alder.json birch.json");
    let newest = shell.json(&assemble);
    assert_eq!(newest["protocol"], 3);
    let first = shell.json(&format!("{assemble} --protocol 1"));
    assert_ne!(first["network"], newest["network"]);
    let genesis = shell.read("genesis.json");
    assert!(!genesis.contains("protocol"), "release 0.3.0 would refuse the field");

    shell.expect(2, &format!("{assemble} --protocol 99"));
    shell.write("later.json", &genesis.replacen('{', "{\"protocol\": 99,", 1));
    shell.fails("genesis show later.json", "begins with protocol version 99");
}

#[test]
fn a_bad_input_is_named() {
    let shell = Shell::new();
    prepare(&shell);
    let assemble = format!("{ASSEMBLE} --validators alder.json birch.json");
    let known = shell.ok("keys new known.key --development 3");
    let seller = shell.ok("keys show seller.key");
    shell.fails(
        "genesis enrol --key known.key --network-name harbour --name x --role member",
        "development key",
    );
    // Only `enrol` reads the file's label. With that removed, the known key gets a proof that fits.
    shell.write(
        "known.key",
        &shell.read("known.key").replace("development = true", "development = false"),
    );
    let enrol = "genesis enrol --key known.key --network-name harbour --name x --role member";
    let with_known_key = format!("venues\n{}", shell.ok(enrol));
    let parties = shell.read("parties.csv");
    let venue = parties.lines().find(|line| line.starts_with("venue,")).unwrap();
    let [assets, balances] = ["assets.csv", "balances.csv"].map(|name| shell.read(name));
    let faults = [
        ("alder.json", "http://127.0.0.1", "http://127.0.0.2", "changed after it was signed"),
        ("parties.csv", venue, "", "parties.csv, line 3: venues: no venue is named `venue`"),
        ("parties.csv", ",venue\n", ",bank\n", "parties.csv, line 3: the proof does not fit"),
        ("parties.csv", seller.trim(), known.trim(), "the proof does not fit"),
        ("parties.csv", "venues\n", &with_known_key, "holds a development key"),
        ("assets.csv", "ACME,0", "ACME,x", "assets.csv, line 3: decimals"),
        ("balances.csv", "1,1,0", "1,2,0", "not a member"),
        ("balances.csv", "0,0,1,500\n1,1,0,1000000\n", "", "balances.csv has no rows"),
        ("balances.csv", &balances, "", "balances.csv has no rows"),
        ("balances.csv", "1000000\n", "100", "balances.csv, line 3: amount: the file stops"),
        ("assets.csv", &assets, "issuer,symbol,decimals\nbank,EUR,1", "line 2: decimals: the file"),
    ];
    for (file, right, wrong, reason) in faults {
        let text = shell.read(file);
        shell.write(file, &text.replace(right, wrong));
        shell.fails(&assemble, reason);
        shell.write(file, &text);
    }
    shell.fails(&assemble.replace("harbour", "other"), "for the network `harbour`");
    shell.fails(&format!("{assemble} alder.json"), "shares its name");
    shell.write("assets.csv", assets.trim_end());
    shell.ok(&assemble);
}

#[test]
fn files_that_a_spreadsheet_has_saved_give_the_same_genesis() {
    let shell = Shell::new();
    prepare(&shell);
    let assemble = format!("{ASSEMBLE} --validators alder.json --ignore note");
    let plain = shell.json(&assemble);
    assert!(!shell.path("opening-balances.csv").exists());
    for name in ["parties.csv", "assets.csv", "balances.csv"] {
        let text = shell.read(name).replace(",member,", ",MEMBER,").replace(',', " ; ");
        let (header, rows) = text.split_once('\n').unwrap();
        let rows = rows.replace('\n', ";ours\r\n");
        shell.write(name, &format!("\u{feff}{};Note\r\n{rows};;;\r\n", header.to_uppercase()));
    }
    assert_eq!(shell.json(&assemble)["network"], plain["network"]);
    for balances in ["balances.csv", "opening-balances.csv"] {
        assert_eq!(shell.json(&format!("genesis show genesis.json --balances {balances}")), plain);
    }
}

#[test]
fn every_commented_setting_in_the_config_exists() {
    let shell = Shell::new();
    let [machine, ..] = prepare(&shell);
    shell.ok(&format!("{ASSEMBLE} --out net --validators alder.json"));
    let key = machine.path("validator.key");
    let config = shell.ok(&format!("config --key {} --balances balances.csv", key.display()));
    let is_setting = |line: &&str| line.split(' ').nth(1) == Some("=") || line.starts_with('[');
    let lines =
        config.lines().map(|line| line.strip_prefix("# ").filter(is_setting).unwrap_or(line));
    shell.write("config.toml", &Vec::from_iter(lines).join("\n"));
    tallyrun_node::Config::read(&shell.path("config.toml")).unwrap();
}

#[test]
fn a_config_listens_on_ipv6_where_an_address_needs_that() {
    let shell = Shell::new();
    let [alder, ..] = prepare(&shell);
    shell.ok("keys new elm.key --validator");
    let describe = "genesis describe --key elm.key --network-name harbour --name elm \
                    --peer [fd77::1]:7640 --api https://[fd77::1]:8640";
    shell.write("elm.json", &shell.ok(describe));
    shell.ok(&format!("{ASSEMBLE} --out net --validators alder.json elm.json"));
    let hosts = |key: &str| {
        let config = shell.ok(&format!("config --key {key} --balances balances.csv"));
        let listens = config.lines().filter_map(|line| line.strip_prefix("listen = \""));
        Vec::from_iter(listens.map(|address| address.rsplit_once(':').unwrap().0.to_owned()))
    };
    assert_eq!(hosts("elm.key"), ["[::]", "[::]"]);
    assert_eq!(hosts(alder.path("validator.key").to_str().unwrap()), ["127.0.0.1"; 2]);
    shell.ok("keys new fir.key --validator");
    let newcomer = "fir.key --peer 192.0.2.1:7640 --api https://192.0.2.1:8640";
    assert_eq!(hosts(newcomer), ["[::]", "0.0.0.0"]);
}
