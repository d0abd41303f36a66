use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};
use tallyrun_protocol::{Content, Digest, Envelope, PartyId, development};

use crate::shell::{OPENING_CASH, Shell};

#[test]
fn a_trade_settles_or_says_why_not() {
    let shell = Shell::new();
    let _devnet = shell.devnet("");
    let trade = shell.ok("trade 10 S101 --from 100 --to 101 --cash 523.00");
    assert!(trade.starts_with("settled: 10 S101 from account 100"), "{trade}");
    assert!(shell.ok("account 101").contains("999477.00 USD\n  10 S101\n"));

    let short = shell.expect(3, "trade 991 S101 --from 100 --to 101 --cash 1");
    assert!(short.starts_with("insufficient_securities"));
    shell.fails("transfer 0.001 USD --from 100 --to 101", "2 decimals");
    shell.ok("keys new stranger.key");
    let stranger = "transfer 1 USD --from 100 --to 101 --key stranger.key";
    assert!(shell.expect(6, stranger).contains("not known yet: validators refuse it"));
    let told: Value =
        serde_json::from_str(&shell.expect(6, &format!("{stranger} --json"))).unwrap();
    assert_eq!(
        json!([told["fate"], told["refusal"]["code"]]),
        json!(["unknown", "unknown_signer"])
    );
    shell.ok("keys new other.key --development 7");
    let theft = shell.expect(3, "transfer 1 USD --from 100 --to 101 --key other.key");
    assert!(theft.starts_with("unauthorized"));
}

#[test]
fn a_new_asset_lives_its_whole_life() {
    let shell = Shell::new();
    let _devnet = shell.devnet("");
    let asset = shell.json("upkeep create-asset EUR --issuer 101 --decimals 3")["created"].take();
    let account = shell.json("upkeep open-account 7")["created"].take();
    assert_eq!((asset, account), (json!([1001]), json!([1100])));
    shell.ok("upkeep issue 5.5 EUR --to 1100");
    shell.ok("upkeep freeze 1100");
    assert!(shell.expect(3, "sweep EUR --from 1100 --to 55").starts_with("frozen"));
    shell.ok("upkeep unfreeze 1100");
    shell.ok("sweep EUR --from 1100 --to 55");
    shell.ok("upkeep redeem 0.25 EUR --from 55");
    assert_eq!(shell.balance(55, 1001), 5_250);

    shell.ok("upkeep revoke-mandate --member 1 --venue 100");
    shell.expect(3, "trade 1 S101 --from 100 --to 101 --cash 1");
    shell.ok("upkeep grant-mandate --member 1 --venue 100");
    let prove = |name: &str, usage: &str| {
        shell.ok(&format!("keys new {name}.key"));
        shell.ok(&format!("keys prove {name}.key {usage}"))
    };
    let (first, second) = (prove("first", "--admission member"), prove("second", "--signing 102"));
    assert_eq!(
        shell.json(&format!("govern admit-party newcomer member {first}"))["created"][0],
        102
    );
    shell.ok(&format!("upkeep rotate-key 102 {second} --key first.key"));
    shell.ok("upkeep open-account 102 --key second.key");
}

#[test]
fn without_a_quorum_the_result_is_not_known_and_can_be_found_later() {
    let shell = Shell::new();
    let _devnet = shell.devnet("");
    shell.ok("transfer 1 USD --from 100 --to 101 --draft payment.json");
    let signal = |signal| shell.pids()[2..].iter().try_for_each(|&pid| kill_process(pid, signal));
    signal(Signal::STOP).unwrap();
    let stalled = shell.run("sign payment.json --timeout 1s --json");
    signal(Signal::CONT).unwrap();
    assert!(matches!(stalled.status.code(), Some(4 | 6)));

    shell.fails("transfer 1 USD --from 100 --to 101 --draft payment.json", "on its way");
    let settled = shell.json("sign payment.json");
    let found = shell.json(&format!("result {}", settled["id"].as_str().unwrap()));
    assert_eq!(found["height"], settled["height"]);
    assert_eq!(shell.balance(100, 0), OPENING_CASH - 100);
}

#[test]
fn an_id_is_called_expired_only_where_its_envelope_was_kept() {
    let shell = Shell::new();
    let _devnet = shell.devnet("");
    let result = shell.json("transfer 1 USD --from 100 --to 101");
    let (paid, stale) = (result["id"].as_str().unwrap(), write_stale(&shell, &result));
    shell.expect(5, "sign stale.json");
    shell.expect(5, &format!("result {stale}"));

    let network = result["envelope"]["content"]["network"].as_str().unwrap();
    let kept = |id: &str| shell.path(&format!("state/tallyrun/{network}.{id}.envelope"));
    assert!(!kept(paid).exists());
    let other = format!("{:064}", 1);
    std::fs::rename(kept(&stale.to_string()), kept(&other)).unwrap();
    shell.expect(6, &format!("result {stale} --timeout 1s"));
    shell.expect(6, &format!("result {other} --timeout 1s"));
}

/// Writes the payment of `result` to stale.json, signed anew to expire at once.
fn write_stale(shell: &Shell, result: &Value) -> Digest {
    let paid: Envelope = serde_json::from_value(result["envelope"].clone()).unwrap();
    let Content { network, entries, .. } = paid.content().clone();
    let key = development::party_key(PartyId(0));
    let stale = Envelope::sign(network, tallyrun_client::now(), 1, entries, &[&key]).unwrap();
    shell.write("stale.json", &json!(stale).to_string());
    stale.id()
}

#[test]
fn saved_answers_verify_offline_and_altered_ones_do_not() {
    let shell = Shell::new();
    let devnet = shell.devnet("");
    let result = shell.json("transfer 1 USD --from 100 --to 101");
    let read = shell.json("account 101");
    write_stale(&shell, &result);
    let expiry: Value = serde_json::from_str(&shell.expect(5, "sign stale.json --json")).unwrap();
    shell.write("unbacked.json", &json!({ "expired": expiry["expired"] }).to_string());
    devnet.stop(Signal::INT);

    shell.fails("verify unbacked.json", "only beside its envelope");

    let alterations = [
        (&result, "/outcomes/0", json!("frozen")),
        (&result, "/certified/result/first_index", json!(9)),
        (&result, "/certified/proof/certificate/checkpoint/work", json!(1)),
        (&result, "/envelope/content/entries/0/transaction/transfer/quantity", json!(9)),
        (&read, "/account/holdings/0/amount", json!(9)),
        (&read, "/state/account/holdings/0/amount", json!(9)),
        (&expiry, "/expired/1", expiry["expired"][0].clone()),
        (&expiry, "/id", result["id"].clone()),
    ];
    for (genuine, place, value) in alterations {
        shell.write("saved.json", &genuine.to_string());
        shell.ok("verify saved.json --genesis net/genesis.json");
        let mut altered = genuine.clone();
        *altered.pointer_mut(place).unwrap() = value;
        shell.write("saved.json", &altered.to_string());
        shell.fails("verify saved.json", "does not verify");
    }
}

#[test]
fn a_receipt_that_was_lost_is_no_success_and_can_be_had_again() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    let run = |line, stdout: std::process::Stdio| {
        let done = shell.command(line).stdout(stdout).output().unwrap();
        (done.status.code().unwrap(), String::from_utf8(done.stderr).unwrap())
    };
    let full = || std::fs::File::create("/dev/full").unwrap().into();
    let pay = "transfer 1 USD --from 100 --to 101 --json";
    let (status, told) = run(pay, full());
    assert!(status == 6 && told.contains("No space"), "{told}");
    let ask = format!("result {}", told.lines().next().unwrap().rsplit(' ').next().unwrap());
    assert!(shell.json(&ask)["envelope"].is_object());
    assert_eq!(run(&ask, full()).0, 6);
    assert_eq!(run("account 100", full()).0, 1);

    let (reader, closed) = std::io::pipe().unwrap();
    drop(reader);
    assert_eq!(run(pay, closed.into()).0, 0);
}
