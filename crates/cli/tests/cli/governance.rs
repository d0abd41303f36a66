use serde_json::json;
use tallyrun_protocol::development;

use crate::shell::Shell;

#[test]
fn a_member_is_told_which_quota_it_has_used_up() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    let set = "govern set-quotas 50 --accounts 11 --holdings 11 --assets 0 --instructions 0 --work-per-day";
    shell.ok(&format!("{set} 100000"));
    assert!(shell.expect(3, "upkeep open-account 50").starts_with("accounts_quota"));
    assert!(shell.expect(3, "transfer 1 S51 --from 50 --to 60").starts_with("holdings_quota"));
    assert!(shell.ok("parties").contains("11/11"));
    shell.ok(&format!("{set} 0"));
    let refusal = shell.expect(6, "transfer 1 USD --from 50 --to 60");
    assert!(refusal.contains("party 50 has used 0 of its 0 work a day"), "{refusal}");
}

#[test]
fn a_member_comes_back_from_a_theft_with_its_recovery_key() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    let prove = |name: &str, usage: &str| {
        shell.ok(&format!("keys new {name}.key"));
        shell.ok(&format!("keys prove {name}.key --{usage} 50"))
    };
    let [recovery, thief, next] =
        [prove("recovery", "recovery"), prove("thief", "signing"), prove("next", "signing")];
    shell.fails(&format!("upkeep set-recovery-key 50 {next}"), "not for this key, purpose");
    shell.ok(&format!("upkeep set-recovery-key 50 {recovery}"));
    shell.ok(&format!("upkeep rotate-key 50 {thief}"));

    let pay = "transfer 1 USD --from 50 --to 60 --key";
    shell.ok("govern suspend 50");
    assert_eq!(shell.json("parties")[50]["suspended"], json!(true));
    assert!(shell.expect(6, &format!("{pay} thief.key")).contains("suspended party 50"));
    shell.ok(&format!("upkeep rotate-key 50 {next} --key recovery.key"));
    shell.ok("govern reinstate 50");
    assert!(shell.expect(6, &format!("{pay} thief.key")).contains("refuse it"));
    shell.ok(&format!("{pay} next.key"));
}

#[test]
fn a_change_that_lowers_f_says_so_and_needs_a_flag() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 5");
    // Four tolerate as many as five. The next command has yet to learn that only four are left.
    shell.ok("govern change-validators --remove 4");
    let elsewhere =
        shell.command("epoch --wait-for 1").env("XDG_STATE_HOME", shell.path("other")).output();
    assert!(elsewhere.unwrap().status.success());
    let fall = "lowers f from 1 (of 4 validators) to 0 (of 3 validators)";
    for decision in
        ["change-validators --remove 3", "expel 3", "expel 3 --motion 7", "expel 3 --draft d"]
    {
        shell.fails(&format!("govern {decision}"), fall);
    }
    shell.ok("govern expel 4");

    let governor = development::governor_key().public();
    shell.ok("keys new clerk.key --development 0");
    let draft =
        format!("govern expel 3 --allow-lower-f --key clerk.key --cosigner {governor} --draft d");
    let id = shell.json(&draft)["id"].take();
    let sign = format!("sign d --id {} --key clerk.key", id.as_str().unwrap());
    assert!(shell.expect(1, &sign).contains(fall));
    shell.expect(6, &format!("{sign} --allow-lower-f"));

    let done = shell.run("govern change-validators --remove 3 --allow-lower-f");
    assert!(done.status.success() && String::from_utf8(done.stderr).unwrap().contains(fall));
}
