//! Whole runs of the lab, on real validator processes.

use std::{
    fs,
    os::unix::process::CommandExt,
    path::Path,
    process::{Command, Stdio},
    thread::sleep,
    time::{Duration, SystemTime},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const SMOKE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/smoke.toml");

/// Each test starts a network. One of them has only its first second to get its envelopes ordered, so it runs alone.
static CORES: std::sync::RwLock<()> = std::sync::RwLock::new(());

fn lab(folder: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tallyrun-lab"));
    command.current_dir(folder).args(arguments).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

#[track_caller]
fn succeeds(output: std::process::Output) {
    let said = [output.stdout, output.stderr].concat();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&said));
}

fn report(folder: &Path) -> Value {
    serde_json::from_slice(&fs::read(folder.join("out/report.json")).unwrap()).unwrap()
}

#[test]
fn every_receipt_survives_the_killing_of_all_validators() {
    let _shared = CORES.read();
    let folder = tempfile::tempdir().unwrap();
    succeeds(lab(folder.path(), &["run", SMOKE, "--out=out", "--rate=200"]).output().unwrap());
    let report = report(folder.path());
    assert_eq!(report["certified"], 2_000);
    assert_eq!(report["returns"].as_array().unwrap().len(), 4);
    assert!(report["recovery_ms"][0].is_number());
    let left =
        fs::read_dir(folder.path().join("out")).unwrap().map(|file| file.unwrap().file_name());
    assert!(left.into_iter().all(|name| !name.to_string_lossy().starts_with("data")));
}

#[test]
fn a_small_run_fails_if_its_validators_refuse_everything_and_its_report_names_the_setting() {
    let _shared = CORES.read();
    let folder = tempfile::tempdir().unwrap();
    // The smallest envelope is longer than this.
    let scenario = "
        network = { validators = 4, accounts = 10_000, config.api.limits.body_bytes = 10 }
        load = { rate = 200, seconds = 1, lifetime = 2, patience = 0 }";
    fs::write(folder.path().join("deaf.toml"), scenario).unwrap();
    let output = lab(folder.path(), &["run", "deaf.toml", "--small", "--out=out"]).output();
    assert_eq!(output.unwrap().status.code(), Some(1));
    let report = report(folder.path());
    assert_eq!((&report["certified"], &report["violations"]), (&0.into(), &Value::Array(vec![])));
    let settings = report["settings"].to_string();
    assert!(settings.contains("api.limits.body_bytes = 10") && !settings.contains("history"));
}

#[test]
fn a_trace_comes_back_from_the_chain_with_its_outcomes() {
    let _shared = CORES.read();
    let folder = tempfile::tempdir().unwrap();
    let rows = [
        ("10,transfer,20,21,0,5,0", "settled"),
        ("10,transfer,20,21,0,5,0", "settled"),
        ("20,trade,3,121,7,10,900", "settled"),
        ("30,trade,22,23,9,1,1", "insufficient_securities"),
        ("40,transfer,24,18446744073709551615,0,1,0", "unknown_account"),
        ("900000,sweep,25,26,1001,0,0", "unknown_asset"),
    ];
    let trace = rows.map(|(row, _)| row).join("\n");
    let trace = format!("at_us,kind,from,to,asset,quantity,cash\n{trace}\n");
    fs::write(folder.path().join("trace.csv"), trace).unwrap();
    let arguments = ["run", SMOKE, "--out=out", "--trace=trace.csv", "--committed"];
    succeeds(lab(folder.path(), &arguments).output().unwrap());

    let committed = fs::read_to_string(folder.path().join("out/committed.csv")).unwrap();
    let mut lines = Vec::from_iter(committed.lines());
    assert_eq!(lines.remove(0), "at_us,kind,from,to,asset,quantity,cash,height,index,outcome");
    lines.sort();
    assert_eq!(lines.len(), rows.len());
    for (line, (row, outcome)) in lines.iter().zip(rows) {
        assert!(line.starts_with(row) && line.ends_with(outcome), "{line}");
    }
}

#[test]
fn the_findings_of_several_machines_merge_into_one_report() {
    let _shared = CORES.read();
    let folder = tempfile::tempdir().unwrap();
    let hosts = "localhost validators=3\nlocalhost\nlocalhost validators=0 member=0 replays\n";
    fs::write(folder.path().join("hosts"), hosts).unwrap();
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 2;
    let first_port = tallyrun_node::ports::reserve(11).unwrap()[0];
    let machines = [0, 1, 2].map(|index| {
        let own = format!("--index={index} --start={start} --first-port={first_port}");
        let shared = "--hosts=hosts --seed=1 --out=found --rate=100 --seconds=4 --members=300";
        let mut command = lab(folder.path(), &["host", SMOKE]);
        command.args(own.split(' ')).args(shared.split(' ')).spawn().unwrap()
    });
    machines.map(|machine| machine.wait_with_output().unwrap()).into_iter().for_each(succeeds);
    succeeds(lab(folder.path(), &["merge", "found", "--out=out"]).output().unwrap());
    let report = report(folder.path());
    assert_eq!((&report["machines"], &report["certified"]), (&3.into(), &400.into()));
}

#[test]
fn machines_measure_the_lines_between_them() {
    let _shared = CORES.read();
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("hosts"), "localhost\n".repeat(3)).unwrap();
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    let first_port = tallyrun_node::ports::reserve(3).unwrap()[0];
    let machines = [0, 1, 2].map(|index| {
        let own = format!("--index={index} --start={start} --first-port={first_port}");
        let mut command =
            lab(folder.path(), &["lines", "--hosts=hosts", "--mbit=2", "--seconds=2"]);
        command.args(own.split(' ')).spawn().unwrap()
    });
    let (mut up, mut down) = (0.0, 0.0);
    for output in machines.map(|machine| machine.wait_with_output().unwrap()) {
        let said = String::from_utf8_lossy(&output.stdout).into_owned();
        succeeds(output);
        let rates = Vec::from_iter(said.split([' ', ';', '\n']).flat_map(str::parse::<f64>));
        assert!(rates.len() == 2 && rates.iter().all(|rate| (0.1..=2.1).contains(rate)), "{said}");
        (up, down) = (up + rates[0], down + rates[1]);
    }
    assert!((up - down).abs() < 0.35, "{up} were sent, and {down} received");
}

#[test]
fn the_checker_follows_a_chain_that_every_validator_prunes_and_members_close_their_day() {
    let _shared = CORES.read();
    let folder = tempfile::tempdir().unwrap();
    let scenario = "
        expect = [{ metric = 'certified_share', at_least = 1 }]
        [network]
        validators = 4
        accounts = 10_000
        config.history = { retention_mib = 2, snapshot_period_ms = 1_000, snapshot_min_mib = 0 }
        [load]
        rate = 1_000
        seconds = 20
        matched = { validity = 86_400, send_within = 5 }";
    fs::write(folder.path().join("day.toml"), scenario).unwrap();
    succeeds(lab(folder.path(), &["run", "day.toml", "--out=out", "--keep"]).output().unwrap());
    let files = fs::read_dir(folder.path().join("out")).unwrap().map(|file| file.unwrap().path());
    let data = files.into_iter().find(|path| path.join("genesis.json").exists()).unwrap();
    for validator in 0..4 {
        let chain = data.join(format!("validator-{validator}/data/chain"));
        assert!(chain.exists() && !chain.join("0000000000.log").exists());
    }
}

#[test]
fn the_validators_are_changed_across_machines() {
    let _shared = CORES.read();
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("hosts"), "localhost validators=2\n".repeat(3)).unwrap();
    let scenario = SMOKE.replace("smoke", "reconfigure");
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 2;
    let first_port = tallyrun_node::ports::reserve(15).unwrap()[0];
    let machines = [0, 1, 2].map(|index| {
        let own = format!("--index={index} --start={start} --first-port={first_port}");
        let shared = "--hosts=hosts --seed=1 --out=found --small --linger=20";
        let mut command = lab(folder.path(), &["host", &scenario]);
        command.args(own.split(' ')).args(shared.split(' ')).spawn().unwrap()
    });
    for output in machines.map(|machine| machine.wait_with_output().unwrap()) {
        let said = String::from_utf8_lossy(&output.stderr).into_owned();
        succeeds(output);
        assert!(said.contains("of which 0 have their first keys"), "{said}");
    }
    succeeds(lab(folder.path(), &["merge", "found", "--out=out"]).output().unwrap());
}

#[test]
fn with_loss_packets_are_delayed_and_lost_or_the_lab_says_what_it_lacks() {
    let _shared = CORES.read();
    let folder = tempfile::tempdir().unwrap();
    let arguments = ["run", SMOKE, "--out=out", "--rate=200", "--delays=continents", "--loss=2"];
    let output = lab(folder.path(), &arguments).output().unwrap();
    if String::from_utf8_lossy(&output.stderr).contains("the emulator of packets needs Linux") {
        return assert_eq!(output.status.code(), Some(2));
    }
    succeeds(output);
    let report = report(folder.path());
    assert_eq!((&report["loss_percent"], &report["certified"]), (&2.0.into(), &2_000.into()));
    assert!(report["packets_lost"].as_u64().unwrap() > 0);
    // No result can come in less than three of the shortest delays.
    assert!(report["latency_ms"]["p50"].as_f64().unwrap() > 150.0);
}

#[test]
fn machines_share_a_trace_between_them() {
    let _shared = CORES.read();
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("hosts"), "localhost validators=2\n".repeat(2)).unwrap();
    let write = ["trace", "--out=trace.csv", "--accounts=10000", "--rate=70", "--seconds=2"];
    succeeds(lab(folder.path(), &write).output().unwrap());
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 2;
    let first_port = tallyrun_node::ports::reserve(10).unwrap()[0];
    let machines = [0, 1].map(|index| {
        let own = format!("--index={index} --start={start} --first-port={first_port}");
        let shared = "--hosts=hosts --seed=1 --out=found --trace=trace.csv --linger=15";
        let mut command = lab(folder.path(), &["host", SMOKE, "--accounts=10000"]);
        command.args(own.split(' ')).args(shared.split(' ')).spawn().unwrap()
    });
    machines.map(|machine| machine.wait_with_output().unwrap()).into_iter().for_each(succeeds);
    succeeds(lab(folder.path(), &["merge", "found", "--out=out"]).output().unwrap());
    let report = report(folder.path());
    assert_eq!((&report["trace"], &report["certified"]), (&true.into(), &140.into()));
}

/// Execution stands still for longer than an envelope lives, so that the busiest member has hundreds
/// of envelopes in the chain whose proofs it must ask for afterwards, from far away.
#[test]
fn after_a_long_stall_a_busy_member_gets_the_proof_of_every_envelope() {
    let _alone = CORES.write();
    let folder = tempfile::tempdir().unwrap();
    let scenario = "
        network = { validators = 4, accounts = 10_000, delays = 'continents' }
        fault = [{ name = 'stall', at = 0, lasts = 6, who = 'all', effect = { slow = 0.0001 } }]
        expect = [{ metric = 'unanswered', below = 1 }]
        [load]
        rate = 400
        seconds = 6
        lifetime = 3
        patience = 0
        one_per_envelope = true
        phase = [{ name = 'one giant', at = 0, lasts = 6, dominant_share = 1 }]";
    fs::write(folder.path().join("stall.toml"), scenario).unwrap();
    succeeds(lab(folder.path(), &["run", "stall.toml", "--out=out"]).output().unwrap());
    let report = report(folder.path());
    // Most envelopes are refused, which makes the median wait infinite, and that is written as null.
    let median = report["latency_ms"].get("p50").unwrap();
    assert!(median.is_null() || median.as_f64().unwrap() > 3_000.0, "{median}");
    let by_second = report["timeline"]["certified"].as_array().unwrap();
    let late: u64 = by_second[4..].iter().map(|count| count.as_u64().unwrap()).sum();
    assert!(late >= 100, "certified in each second: {by_second:?}");
}

/// The members stand still for three seconds in five, as on a crowded machine. The validators never do.
#[test]
#[should_panic(expected = "known issue F4")]
fn sound_validators_are_not_blamed_for_time_that_the_lab_itself_has_lost() {
    let _shared = CORES.read();
    let folder = tempfile::tempdir().unwrap();
    let scenario = "
        network = { validators = 4, accounts = 10_000 }
        load = { rate = 50, seconds = 12 }
        expect = [{ metric = 'worst_member_p99_ms', below = 2_000 }]";
    fs::write(folder.path().join("calm.toml"), scenario).unwrap();
    // In our own group of processes, a stopped one would be hung up on if whatever started the tests ended.
    let mut run = lab(folder.path(), &["run", "calm.toml", "--out=out"]);
    let mut run = run.process_group(0).spawn().unwrap();
    while run.try_wait().unwrap().is_none() {
        for (signal, seconds) in [(Signal::STOP, 3), (Signal::CONT, 2)] {
            kill_process(Pid::from_child(&run), signal).ok();
            sleep(Duration::from_secs(seconds));
        }
    }
    let output = run.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(!said.contains("MISSED worst_member_p99_ms"), "known issue F4: {said}");
    succeeds(output);
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[test]
fn a_step_of_the_clock_reaches_a_validator_which_then_takes_fresh_envelopes_for_expired() {
    let _shared = CORES.read();
    let folder = tempfile::tempdir().unwrap();
    let scenario = "
        network = { validators = 4, accounts = 10_000 }
        # A validator follows a step of 30 s once it has lasted 3 s, which leaves it 3 s more.
        load = { rate = 200, seconds = 6, lifetime = 20 }
        fault = [{ name = 'step', at = 0, lasts = 6, who = 'one', effect = { clock-step = 30_000 } }]
        expect = [{ metric = 'refused_once', at_least = 1 }, { metric = 'certified_share', at_least = 1 }]";
    fs::write(folder.path().join("step.toml"), scenario).unwrap();
    succeeds(lab(folder.path(), &["run", "step.toml", "--out=out"]).output().unwrap());
}
