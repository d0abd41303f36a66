//! Ids, receivers, holds and consent, through the commands that send one transaction.

use crate::shell::{Shell, time_in, wait_for};

#[test]
fn a_command_with_an_id_runs_once_and_a_repeat_reports_the_first_outcome() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    let until = time_in(3_600);
    let before = shell.balance(101, 0);
    let pay = |amount: &str, id: &str| {
        format!("transfer {amount} USD --from 100 --to 101 --once {id}@{until}")
    };

    let first = shell.json(&pay("1", "A"));
    let again = shell.json(&pay("1", "A"));
    assert_eq!(again["outcomes"], serde_json::json!(["repeated", "repeated"]));
    assert_eq!(again["first_use"]["ran"]["outcome"], "settled");
    assert_eq!(again["first_use"]["ran"]["height"], first["height"]);
    assert!(shell.expect(3, &pay("2", "A")).contains("used with other terms"));
    assert_eq!(shell.balance(101, 0), before + 100);

    // A failure is final for its id, even once the money is there.
    shell.expect(3, &pay("2000000", "B"));
    shell.ok("transfer 5000000 USD --from 0 --to 100");
    assert!(shell.expect(3, &pay("2000000", "B")).contains("insufficient_cash the first time"));

    // A suspension refuses the repeat, but what ran before has still run.
    let open = format!("upkeep open-account 7 --once C@{until}");
    let account = shell.json(&open)["created"][0].take();
    shell.ok("govern suspend 7");
    shell.ok("keys new other.key --development 8");
    shell.ok("keys new own.key --development 7");
    let again = shell.json(&format!("{open} --key other.key --key own.key"));
    assert_eq!(again["outcomes"][0], "suspended");
    assert_eq!(again["first_use"]["ran"]["created"], account);

    for (id, reason) in
        [("D@2020-01-01".into(), "has passed"), (format!("D@{}", time_in(32 * 86_400)), "31 days")]
    {
        shell.fails(&format!("transfer 1 USD --from 100 --to 101 --once {id}"), reason);
    }
}

#[test]
fn a_transfer_goes_only_to_the_member_that_is_meant_and_only_with_its_consent() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    let deliver = "transfer 1 S101 --from 100 --to 101";
    shell.fails(&format!("{deliver} --to-member member-2"), "belongs to member 1, not to member 2");
    shell.ok(&format!("{deliver} --to-member member-1"));

    shell.ok("upkeep require-consent 101");
    assert!(shell.ok("account 101").contains("deliveries need consent"));
    assert!(shell.expect(3, deliver).starts_with("no_consent"));
    shell.ok("transfer 1 USD --from 100 --to 101");
    shell.ok("upkeep require-consent 101 --off");
    shell.ok(deliver);
    assert_eq!(shell.balance(101, 101), 2);
}

#[test]
fn a_trade_that_is_withheld_from_its_match_on_settles_only_after_its_release() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    let date = tallyrun_client::now() + 3_600_000;
    let terms = format!("10 S101 --cash 5 --trade T@{date} --settle-on {}", time_in(0));
    shell.ok(&format!("instruct deliver {terms} --account 100 --counterparty 1 --withhold"));
    shell.ok(&format!("instruct receive {terms} --account 101 --counterparty 0"));
    wait_for(|| shell.ok("obligations 1 --due").contains("counterparty withholds it"));
    let id = shell.json("obligations 1")["obligations"][0]["obligation"]["id"].take();
    let id = id.as_str().unwrap();

    assert!(shell.expect(3, &format!("settle {id}")).starts_with("withheld"));
    assert!(
        shell.expect(3, &format!("withhold {id} --member 1 --release")).starts_with("not_withheld")
    );
    assert!(shell.ok(&format!("withhold {id} --member 0 --release")).starts_with("done: release"));
    shell.run(&format!("settle {id}"));
    assert_eq!(shell.balance(101, 101), 10);
}

#[test]
fn a_new_party_cannot_be_named_by_digits_alone() {
    let shell = Shell::new();
    shell.ok("keys new new.key");
    shell.fails(
        "genesis enrol --name 123 --role member --key new.key --network-name test",
        "taken for an id",
    );
    assert!(shell.expect(2, "govern admit-party 123 member KEY").contains("taken for an id"));
}
