use serde_json::{Value, json};
use tallyrun_protocol::{Content, ProvenKey, Reconfiguration, development};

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

#[test]
fn a_second_removal_is_judged_after_the_first_is_in_force() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 8");
    shell.ok("govern change-validators --remove 7");
    shell.fails("govern change-validators --remove 6", "from 2 (of 7 validators) to 1 (of 6");
}

#[test]
fn a_draft_passes_the_guards_of_the_command_that_could_have_written_it() {
    let shell = Shell::new();
    let _validators = crate::ceremony::found(&shell);
    let clerk = shell.ok("keys show clerk.key");
    shell.ok(&format!("govern suspend 1 --key chair.key --cosigner {clerk} --draft d"));
    shell.ok("govern suspend 0 --key chair.key");
    shell.ok("keys new known.key --development 1");
    let admission = |proof: &str| {
        let key: ProvenKey =
            shell.ok(&format!("keys prove known.key {proof}")).trim().parse().unwrap();
        json!({ "admit_party": { "name": "newcomer", "role": "member", "key": key } })
    };
    let change = Reconfiguration::SetClock { ahead_ms: 86_400_000 };
    for (decision, reason) in [
        (json!({ "reconfigure": { "change": change } }), "would move it on for good"),
        (admission("--admission member"), "everybody knows this development key"),
        (admission("--governor"), "the proof is not for this key"),
        (json!({ "suspend": { "party": 0 } }), "already proposes this"),
    ] {
        let mut draft: Value = serde_json::from_str(&shell.read("d")).unwrap();
        draft["content"]["entries"][0]["transaction"]["propose"]["decision"] = decision;
        draft["signatures"] = json!([null, null]);
        shell.write("altered", &draft.to_string());
        let id = shell.json_with(6, "sign altered")["id"].take();
        let said =
            shell.expect(1, &format!("sign altered --id {} --key clerk.key", id.as_str().unwrap()));
        assert!(said.contains(reason), "{said}");
    }
}

#[test]
fn removals_are_judged_by_the_present_although_the_first_validator_is_cut_off() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 8");
    let _frozen = crate::cut_off::freeze_the_first(&shell);
    shell.ok("govern change-validators --remove 7");
    // As on another machine.
    std::fs::remove_dir_all(shell.path("state")).unwrap();
    shell.fails("govern change-validators --remove 6", "from 2 (of 7 validators) to 1 (of 6");
}

#[test]
fn a_finished_draft_is_judged_again_before_it_is_sent() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 5 --protocol 2");
    draft_a_removal_that_comes_to_lower_f(&shell);
    shell.ok("sign second --allow-lower-f");
    shell.ok("sign second");
}

#[test]
fn under_protocol_3_only_a_decision_that_names_the_lower_f_passes() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 5");
    draft_a_removal_that_comes_to_lower_f(&shell);
    let said = shell.expect(6, "sign second --allow-lower-f");
    assert!(said.contains("does not accept that fall of f"), "{said}");
    let said = shell.ok("govern change-validators --remove 3 --allow-lower-f");
    assert!(said.starts_with("settled") && said.contains("even if f falls to 0"), "{said}");
}

fn draft_a_removal_that_comes_to_lower_f(shell: &Shell) {
    shell.ok("govern change-validators --remove 4 --draft first");
    shell.ok("govern change-validators --remove 3 --draft second");
    shell.ok("sign first");
    shell.ok("epoch --wait-for 1");
    let said = shell.expect(6, "sign second");
    assert!(said.contains("has not sent the draft: this lowers f from 1 (of 4"), "{said}");
}

#[test]
fn a_draft_that_sets_the_clock_is_signed_without_a_network() {
    let shell = Shell::new();
    let devnet = shell.devnet("--validators 1");
    shell.ok("keys new clerk.key");
    let clerk = shell.ok("keys show clerk.key");
    shell.ok(&format!("govern set-clock --ahead-s 60 --cosigner {clerk} --draft near"));
    devnet.stop(rustix::process::Signal::TERM);
    let read = |name| serde_json::from_str::<Value>(&shell.read(name)).unwrap();
    let mut far = read("near");
    far["content"]["entries"][0]["transaction"]["propose"]["decision"]["reconfigure"]["change"] =
        json!(Reconfiguration::SetClock { ahead_ms: 86_400_000 });
    far["signatures"] = json!([null, null]);
    shell.write("far", &far.to_string());
    let sign = |status, name| {
        let id = serde_json::from_value::<Content>(read(name)["content"].take()).unwrap().id();
        shell.expect(status, &format!("sign {name} --id {id} --key clerk.key --timeout 200ms"))
    };
    assert!(sign(1, "far").contains("would move it on for good"));
    assert!(sign(6, "near").contains("has not sent the draft"));
    assert!(read("near")["signatures"][1].is_string());
}

#[test]
fn a_twin_motion_is_refused_although_the_first_validator_has_just_been_cut_off() {
    let shell = Shell::new();
    let _devnet = shell.devnet("");
    shell.ok("keys new clerk.key");
    let clerk = shell.ok("keys prove clerk.key --governor");
    shell.ok(&format!("govern change-governors --add {} --threshold 2", clerk.trim()));
    let _frozen = crate::cut_off::freeze_the_first(&shell);
    shell.ok("govern suspend 7 --validator 1");
    // As on another machine.
    std::fs::remove_dir_all(shell.path("state")).unwrap();
    shell.fails("govern suspend 7 --key clerk.key", "already proposes this");
}
