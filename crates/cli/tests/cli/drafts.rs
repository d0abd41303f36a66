//! A draft comes from the other side of a deal, who may be out to cheat.

use serde_json::{Value, json};
use tallyrun_client::now;
use tallyrun_protocol::{Content, PartyId, development};

use crate::shell::{OPENING_CASH, Shell, wait_for};

/// Member 21 proposes to member 20: your 1,000 S21 for my 1,000 S22. Returns the draft.
fn swap(shell: &Shell, linked: bool) -> Value {
    let victim = development::party_key(PartyId(20)).public();
    let _ = std::fs::remove_file(shell.path("swap.json"));
    shell.ok(&format!("transfer 1000 S22 --from 21 --to 20 --cosigner {victim} --draft swap.json"));
    let mut draft: Value = serde_json::from_str(&shell.read("swap.json")).unwrap();
    let theirs = draft["content"]["entries"][0].take();
    let mut ours = theirs.clone();
    ours["linked"] = json!(linked);
    ours["transaction"] =
        json!({ "transfer": { "from": 20, "to": 21, "asset": 21, "quantity": 1000 } });
    draft["content"]["entries"] = json!([ours, theirs]);
    draft["signatures"] = json!([null, null]);
    shell.write("swap.json", &draft.to_string());
    draft
}

fn review(shell: &Shell) -> String {
    String::from_utf8(shell.run("sign swap.json").stderr).unwrap()
}

#[test]
fn a_swap_whose_legs_are_not_linked_does_not_look_like_one_whose_legs_are() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    swap(&shell, true);
    let linked = review(&shell);
    assert!(linked.contains("all settle, or none") && !linked.contains("WARNING"), "{linked}");
    swap(&shell, false);
    assert!(review(&shell).contains("NOT linked"));
}

#[test]
fn a_draft_that_changes_after_it_was_read_is_not_signed() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    shell.ok("keys new victim.key --development 20");
    let mut draft = swap(&shell, true);
    let read = shell.json_with(6, "sign swap.json")["id"].take();
    draft["content"]["entries"][0]["linked"] = json!(false);
    shell.write("swap.json", &draft.to_string());

    let unread = shell.expect(6, "sign swap.json --key victim.key");
    assert!(unread.contains("by adding that id as --id"), "{unread}");
    let sign = format!("sign swap.json --key victim.key --id {}", read.as_str().unwrap());
    shell.fails(&sign, "not the draft that you read");
    assert_eq!(shell.read("swap.json"), draft.to_string());

    draft["signatures"][0] = json!("01".repeat(64));
    shell.write("swap.json", &draft.to_string());
    shell.fails("sign swap.json", "does not verify");
}

#[test]
fn a_symbol_of_digits_is_never_read_as_an_id() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    shell.ok("upkeep create-asset 101 --issuer 101");
    shell.ok("upkeep issue 7 101 --to 100");
    shell.ok("transfer 5 101 --from 100 --to 200");
    assert_eq!((shell.balance(200, 1001), shell.balance(200, 101)), (5, 0));

    shell.fails("transfer 5 0 --from 100 --to 200", "id:0");
    shell.ok("transfer 5 id:0 --from 100 --to 200");
    assert_eq!(shell.balance(200, 0), OPENING_CASH + 5);
}

#[test]
fn the_writer_of_a_draft_is_told_what_became_of_the_copy_that_was_finished() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    let keys = [21, 20].map(|party| development::party_key(PartyId(party)));
    let mut content: Content =
        serde_json::from_value(swap(&shell, true)["content"].take()).unwrap();
    let mut write = |lifetime_ms| {
        content.expiry = now() + lifetime_ms;
        let signatures = keys.each_ref().map(|key| key.sign(&content.id()));
        let copy = |signatures| json!({ "content": content, "signatures": signatures }).to_string();
        shell.write("ours.json", &copy(json!([signatures[0], null])));
        shell.write("theirs.json", &copy(json!(signatures)));
        content.expiry
    };
    write(0);
    assert!(shell.expect(5, "sign ours.json").contains("expired: "));

    // On a busy machine the first may expire on its way.
    let lifetimes = [2_000, 8_000, 32_000].into_iter();
    let expiry = lifetimes.map(write).find(|_| shell.run("sign theirs.json").status.success());
    wait_for(|| now() > expiry.unwrap());
    assert_eq!(shell.json("sign ours.json")["outcomes"], json!(["settled", "settled"]));
}

#[test]
fn a_draft_that_has_settled_is_not_said_to_wait_for_a_signer() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    shell.ok("transfer 1 USD --from 100 --to 101 --draft paid.json");
    shell.ok("sign paid.json");
    let mut draft: Value = serde_json::from_str(&shell.read("paid.json")).unwrap();
    draft["signatures"] = json!([null]);
    shell.write("ours.json", &draft.to_string());
    wait_for(|| shell.run("sign ours.json").status.success());
    assert_eq!(shell.json("sign ours.json")["fate"], "certified");
}

/// A link to nothing is a name that is taken although no file exists, as it is for the loser of a race.
#[test]
fn a_draft_never_takes_a_name_that_is_taken() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    std::os::unix::fs::symlink("elsewhere.json", shell.path("pay.json")).unwrap();
    shell.fails("transfer 1 USD --from 100 --to 101 --draft pay.json", "may hold a payment");
}

#[test]
fn a_signature_that_leaves_a_draft_unfinished_is_saved_and_is_no_success() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    swap(&shell, true);
    let id = shell.json_with(6, "sign swap.json")["id"].take();
    for (party, status) in [(20, 6), (21, 0)] {
        shell.ok(&format!("keys new {party}.key --development {party}"));
        shell.expect(
            status,
            &format!("sign swap.json --id {} --key {party}.key", id.as_str().unwrap()),
        );
    }
}

#[test]
fn a_swap_that_could_settle_by_half_is_not_signed() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    shell.ok("keys new victim.key --development 20");
    let mut draft = swap(&shell, true);
    draft["content"]["entries"][1]["transaction"] = json!({ "instruct": {
        "member": 21, "side": "deliver", "account": 21, "counterparty": 20, "asset": 22,
        "quantity": "1000", "cash": "0", "trade": "T", "valid_until": now() + 60_000, "hold": true,
    } });
    shell.write("swap.json", &draft.to_string());
    let id = shell.json_with(6, "sign swap.json")["id"].take();
    let sign = format!("sign swap.json --key victim.key --id {}", id.as_str().unwrap());
    assert!(shell.expect(1, &sign).contains("could settle by half"));
    assert_eq!(shell.read("swap.json"), draft.to_string());
}
