//! The export of instructions, of one member's part, and from a snapshot.

use std::{fs, process::Command};

use rustix::process::Signal;
use tallyrun_state::SnapshotFile;

use crate::{
    export::{export_all, ledger, random_rows},
    postgres::Postgres,
    shell::{DAY, Shell, time_in, wait_for},
};

const BALANCES: &str = "SELECT account, asset, amount FROM balances WHERE amount > 0 ORDER BY 1, 2";

/// Member 1 sells 10 S102 to member 2. The side is `deliver` or `receive`. It is valid for a day
/// unless `more` says otherwise.
fn side(side: &str, trade: &str, more: &str) -> String {
    let (account, counterparty) = if side == "deliver" { (101, 2) } else { (102, 1) };
    let a_day = format!("--valid-until {}", time_in(DAY));
    let validity = if more.contains("--valid-until") { "" } else { &a_day };
    format!(
        "instruct {side} 10 S102 --account {account} --counterparty {counterparty} \
         --trade {trade} {validity} {more}"
    )
}

#[test]
fn a_trade_id_without_a_date_is_free_again_once_its_validity_has_ended() {
    let (shell, postgres) = (Shell::new(), Postgres::new());
    let _devnet = shell.devnet("");
    // On a busy machine it may expire before it is cancelled, and is then given longer.
    let cancelled_within = |seconds| {
        let more = format!("--valid-until {} --reference FIRST", time_in(seconds));
        let first = side("deliver", "T", &more);
        let commands = [first.as_str(), "cancel T --member 1 --counterparty 2"];
        commands.iter().all(|it| shell.run(it).status.success()).then_some(first)
    };
    let first = [4, 8, 16, 32].into_iter().find_map(cancelled_within).unwrap();
    wait_for(|| shell.expect(3, &first).starts_with("validity_ended"));
    shell.ok(&side("deliver", "T", "--reference SECOND"));
    shell.ok("cancel T --member 1 --counterparty 2");
    export_all(&shell, &postgres, "");
    let cancelled = "SELECT reference FROM instructions WHERE status = 'cancelled' ORDER BY height";
    assert_eq!(postgres.query(cancelled).unwrap(), "FIRST\nSECOND");
}

#[test]
fn each_instruction_shows_what_became_of_it_and_each_side_its_own_reference() {
    let (shell, postgres) = (Shell::new(), Postgres::new());
    let _devnet = shell.devnet("");
    let query = |sql| postgres.query(sql).unwrap();
    // Only an id with a date can be valid for so long.
    let (for_ever, date) =
        ("--valid-until 9000000y", format!("@{}", tallyrun_client::now() + 3_600_000));
    let query = |sql| query(sql).replace(&date, "");
    let a = format!(r"A\1{date}");
    shell.ok(&side("deliver", &a, &format!(r"--cash 5 --reference OURS\N --hold {for_ever}")));
    shell.ok(&side("receive", "B", "--reference B-FIRST"));
    shell.ok(&side("deliver", "C", "--reference C-CANCELLED"));
    shell.ok(&side("deliver", &format!("D{date}"), &format!("--reference D-WAITS {for_ever}")));
    export_all(&shell, &postgres, "");
    assert_eq!(query("SELECT count(*) FROM pending_instructions"), "4");

    shell.expect(3, &side("receive", &a, "--cash 6 --reference TOO-MUCH"));
    shell.ok(&side("receive", &a, "--cash 5 --reference THEIRS"));
    shell.ok(&side("deliver", "B", "--reference B-SECOND"));
    shell.ok("cancel C --member 1 --counterparty 2");
    shell.ok(&side("deliver", "E", &format!("--reference E-EXPIRES --valid-until {}", time_in(5))));
    let strange = format!("--account 101 --counterparty {} --trade F{date} {for_ever}", u64::MAX);
    shell.expect(3, &format!("instruct deliver 1 S102 {strange}"));
    wait_for(|| {
        export_all(&shell, &postgres, "");
        query("SELECT count(*) FROM failed_instructions WHERE trade = 'E'") == "1"
    });
    // Its validity is over, so the id is free again.
    shell.ok(&side("receive", "E", "--reference E-AGAIN"));
    shell.ok(&side("deliver", "E", "--reference E-SETTLES"));
    export_all(&shell, &postgres, "");

    assert_eq!(
        query("SELECT trade, member, account, status FROM instructions ORDER BY height"),
        "A\\1|1|101|settled\nB|2|102|settled\nC|1|101|cancelled\nD|1|101|pending\n\
         A\\1|2|102|mismatch_cash\nA\\1|2|102|settled\nB|1|101|settled\nE|1|101|expired\n\
         F|1|101|unknown_party\nE|2|102|settled\nE|1|101|settled"
    );
    assert_eq!(
        query("SELECT trade, reference, valid_until FROM pending_instructions"),
        "D|D-WAITS|infinity"
    );
    assert_eq!(
        query("SELECT trade, reference, status FROM failed_instructions ORDER BY trade"),
        "A\\1|TOO-MUCH|mismatch_cash\nC|C-CANCELLED|cancelled\nE|E-EXPIRES|expired\nF||unknown_party"
    );
    assert_eq!(
        query(
            "SELECT account, reference, amount FROM statement WHERE trade IS NOT NULL
               ORDER BY account, height, asset"
        ),
        "101|OURS\\N|5.00\n101|OURS\\N|-10\n101|B-SECOND|-10\n101|E-SETTLES|-10\n\
         102|THEIRS|-5.00\n102|THEIRS|10\n102|B-FIRST|10\n102|E-AGAIN|10"
    );
    assert!(query(BALANCES) == ledger(&shell, 1_100).0);
    for example in include_str!("../../../../docs/connect/export.md").split("```sql").skip(1) {
        query(example.split_once("```").unwrap().0);
    }
}

#[test]
fn the_guides_query_tells_the_first_side_why_its_trades_wait() {
    let (shell, postgres) = (Shell::new(), Postgres::new());
    let _devnet = shell.devnet("");
    for (trade, quantity, answer) in [("CENT", 1, "5.01"), ("SHORT", 9_999, "5"), ("NONE", 1, "")] {
        let terms =
            format!("{quantity} S101 --trade {trade} --valid-until {} --cash", time_in(DAY));
        shell.ok(&format!("instruct deliver {terms} 5 --account 100 --counterparty 1"));
        if !answer.is_empty() {
            let theirs =
                format!("instruct receive {terms} {answer} --account 101 --counterparty 0");
            shell.expect(3, &theirs);
        }
    }
    export_all(&shell, &postgres, "--member 0");
    let guide = include_str!("../../../../docs/connect/integrating.md");
    let (query, _) = guide.split_once("```sql").unwrap().1.split_once("```").unwrap();
    assert_eq!(
        postgres.query(query).unwrap(),
        "CENT|mismatch_cash|1|501\nNONE|||\nSHORT|insufficient_securities|9999|500"
    );
}

#[test]
fn nobody_can_put_an_instruction_into_another_members_books() {
    let (shell, postgres) = (Shell::new(), Postgres::new());
    let _devnet = shell.devnet("");
    shell.ok(&side("deliver", "A", "--reference ORDER-1"));
    shell.write(
        "forged.csv",
        "kind,member,account,counterparty,trade,asset,quantity,cash,valid_until,reference\n\
         deliver,1,101,2,A,S102,10,free,2999-01-01T00:00:00Z,ORDER-1\n\
         deliver,1,777777,2,A,S102,10,free,2999-01-01T00:00:00Z,ORDER-1\n",
    );
    shell.ok("keys new stranger.key --development 3");
    shell.expect(3, "submit forged.csv --key stranger.key");
    export_all(&shell, &postgres, "");

    let query = |sql| postgres.query(sql).unwrap();
    assert_eq!(
        query("SELECT outcome FROM transactions WHERE trade = 'A' ORDER BY height, index"),
        "pending\nunauthorized\nunknown_account"
    );
    assert_eq!(query("SELECT status FROM instructions WHERE member = 1"), "pending");
    assert_eq!(query("SELECT count(*) FROM failed_instructions"), "0");
}

#[test]
fn nobodys_failures_fill_another_members_part() {
    let (shell, postgres) = (Shell::new(), Postgres::new());
    let _devnet = shell.devnet("");
    shell.ok("keys new stranger.key --development 3");
    for command in [
        "upkeep freeze 101",
        "transfer 1 USD --from 101 --to 103",
        "transfer 999999999 USD --from 103 --to 101",
        "trade 999999 S103 --from 103 --to 101 --cash 1",
        &format!(
            "instruct deliver 999999 S103 --account 103 --counterparty 1 --trade UNASKED --hold --valid-until {}",
            time_in(DAY)
        ),
        "cancel UNASKED --member 3 --counterparty 1",
    ] {
        shell.expect(3, &format!("{command} --key stranger.key"));
    }
    shell.expect(3, "transfer 999999999 USD --from 101 --to 102 --reference OWN");
    shell.expect(3, "trade 999999 S102 --from 102 --to 101 --cash 1 --reference BY-ITS-VENUE");
    shell.ok(&side("deliver", "A", "--cash 5 --reference A"));
    shell.ok(&side("deliver", "B", "--cash 5 --reference B"));
    // A restarted exporter knows which instructions have had an answer.
    for (trade, nth) in [("A", 1), ("A", 2), ("B", 1)] {
        for reference in [format!("{trade}-{nth}"), "AGAIN".into()] {
            shell.expect(3, &side("receive", trade, &format!("--cash 6 --reference {reference}")));
        }
        export_all(&shell, &postgres, "--member 1");
    }
    assert_eq!(
        postgres.query("SELECT reference, outcome FROM transactions ORDER BY height").unwrap(),
        "OWN|insufficient_cash\nBY-ITS-VENUE|insufficient_securities\nA|pending\nB|pending\n\
         A-1|mismatch_cash\nB-1|mismatch_cash"
    );
}

#[test]
fn a_signature_counts_for_the_party_that_had_the_key() {
    let (shell, postgres) = (Shell::new(), Postgres::new());
    let _devnet = shell.devnet("");
    shell.ok("trade 1 S102 --from 101 --to 102 --cash 1 --reference BEFORE");
    let key = shell.json("keys new next.key")["public_key"].take();
    shell.ok(&format!("upkeep rotate-key 1 {}", shell.ok("keys prove next.key --signing 1")));
    shell.ok("transfer 1 USD --from 101 --to 102 --key next.key --reference AFTER");
    export_all(&shell, &postgres, "");

    let signers = format!(
        "SELECT reference, party, to_jsonb(key) = '{key}'
         FROM transactions JOIN signers USING (height, index)
         WHERE reference IS NOT NULL ORDER BY height, position"
    );
    assert_eq!(postgres.query(&signers).unwrap(), "BEFORE|1|f\nBEFORE|100|f\nAFTER|1|t");
}

#[test]
fn an_export_crosses_a_change_of_epoch_and_a_restarted_one_begins_from_it() {
    let (shell, postgres) = (Shell::new(), Postgres::new());
    let _devnet = shell.devnet("");
    let query = |sql| postgres.query(sql).unwrap();
    let exporter = shell.spawn(&format!("export --postgres {}", postgres.url()));
    shell.ok("govern change-validators --remove 3 --allow-lower-f");
    wait_for(|| {
        shell.json("transfer 1 USD --from 100 --to 101")["certified"]["proof"]["certificate"]["checkpoint"]
            ["epoch"]
            == 1
    });
    // A memory begins with the number of its changes.
    let end = &shell.json("epoch")["after_height"];
    let crossed = format!(
        "SELECT count(*) > 0 FROM transactions, memory WHERE height > {end} AND get_byte(saved, 0) = 1"
    );
    wait_for(|| postgres.query(&crossed).as_deref() == Ok("t"));
    exporter.stop(Signal::KILL);

    shell.ok("transfer 1 USD --from 100 --to 101");
    export_all(&shell, &postgres, "");
    assert!(query(BALANCES) == ledger(&shell, 1_100).0);
    // This is how it would stand, had retired keys given it a block before it knew of their end.
    query("UPDATE progress SET checkpoint = reverse(checkpoint)");
    shell.ok("transfer 1 USD --from 100 --to 101");
    shell.fails(&format!("export --postgres {} --once", postgres.url()), "does not go on from");
    // Only an exporter that verifies the stored proof can notice this.
    query("UPDATE memory SET saved = set_byte(saved, 11, get_byte(saved, 11) # 1)");
    fs::remove_dir_all(shell.path("state")).unwrap();
    shell.fails(
        &format!("export --postgres {} --until 1", postgres.url()),
        "the signature does not verify",
    );
}

/// Leaves a stopped network of one validator, which takes a snapshot every second.
fn prepare_for_snapshots(shell: &Shell) {
    assert!(shell.devnet("--validators 1").stop(Signal::TERM));
    let config = "net/validator-0/config.toml";
    let often = (shell.read(config))
        .replace("snapshot_period_ms = 60000", "snapshot_period_ms = 1000")
        .replace("snapshot_min_mib = 32", "snapshot_min_mib = 0");
    shell.write(config, &often);
}

/// Copies one that has all that has happened so far to `snapshot`, and returns its height.
fn copy_a_fresh_snapshot(shell: &Shell) -> u64 {
    let (now, copy) = (shell.json("account 0")["height"].as_u64().unwrap(), shell.path("snapshot"));
    let height = || SnapshotFile::open(&copy).map_or(0, |file| file.checkpoint().height.0);
    wait_for(|| {
        let files = fs::read_dir(shell.path("net/validator-0/data/snapshots")).into_iter();
        files
            .flatten()
            .flatten()
            .any(|file| fs::copy(file.path(), &copy).is_ok() && height() >= now)
    });
    height()
}

#[test]
fn a_members_part_from_a_snapshot_agrees_with_the_whole_from_the_genesis() {
    let (shell, whole, part) = (Shell::new(), Postgres::new(), Postgres::new());
    prepare_for_snapshots(&shell);
    let _devnet = shell.devnet("");
    let pay = |file| {
        shell.write(file, &random_rows(5_000));
        shell.expect(3, &format!("submit {file}"));
    };
    pay("before.csv");
    shell.ok(&side("receive", "EARLY", "--cash 5"));
    shell.ok(&side("deliver", "WAITS", "--cash 5"));
    let terms = format!("--trade OF-OTHERS --valid-until {}", time_in(DAY));
    shell.ok(&format!("instruct deliver 1 S104 --account 103 --counterparty 4 {terms}"));
    shell.ok("upkeep freeze 201");
    copy_a_fresh_snapshot(&shell);

    let export = format!("export --postgres {} --once", part.url());
    shell.fails(&format!("{export} --member 100 --snapshot snapshot"), "not a member");
    export_all(&shell, &part, "--member 1 --snapshot snapshot");
    shell.fails(&export, "the part of member 1");
    pay("after.csv");
    shell.ok(&side("deliver", "EARLY", "--cash 5"));
    let opened = shell.json("upkeep open-account 1")["created"][0].take();
    // The part knows nothing of the account that is swept.
    shell.ok(&format!("sweep USD --from 555 --to {opened}"));
    shell.ok("keys new own.key --development 1");
    shell.expect(3, "transfer 1 USD --from 777777 --to 888888 --key own.key --reference TYPO");
    export_all(&shell, &part, "--member 1");
    export_all(&shell, &whole, "");

    let opening = part.query("SELECT opening_height FROM progress").unwrap();
    let own = "IN (SELECT id FROM accounts WHERE member = 1)";
    let concerned = format!(
        "((from_account {own} OR to_account {own}) AND (outcome IN ('settled', 'pending') OR
            kind = 'trade' AND outcome ~ 'insufficient|frozen') OR kind = 'open_account' OR
          outcome <> 'settled' AND (height, index) IN (SELECT height, index FROM signers WHERE party = 1))"
    );
    let typo = "SELECT outcome FROM transactions WHERE reference = 'TYPO'";
    assert_eq!(part.query(typo).unwrap(), "unknown_account");
    for (columns, relation, ours) in [
        ("*", "accounts", "member = 1".to_owned()),
        (
            "account, asset, amount",
            "(SELECT * FROM balances WHERE amount > 0) AS held",
            format!("account {own}"),
        ),
        ("*", "statement", format!("account {own} AND height > {opening}")),
        ("*", "transactions", format!("{concerned} AND height > {opening}")),
        (
            "trade, member, height, index",
            "pending_instructions",
            "1 IN (member, counterparty)".into(),
        ),
    ] {
        let rows = |database: &Postgres, condition: &str| {
            let select = format!("SELECT {columns} FROM {relation} WHERE {condition}");
            database.query(&format!("SELECT it::text FROM ({select}) AS it ORDER BY 1")).unwrap()
        };
        let expected = rows(&whole, &ours);
        assert!(!expected.is_empty() && rows(&part, "true") == expected, "{relation} differs");
    }
}

#[test]
fn a_snapshot_of_another_history_is_refused() {
    let (shell, postgres) = (Shell::new(), Postgres::new());
    prepare_for_snapshots(&shell);
    // The same validator goes two ways from here, so the file is whole and even has a true seal.
    let copy = |from, to| {
        Command::new("cp").args(["-a".into(), shell.path(from), shell.path(to)]).status()
    };
    copy("net", "saved").unwrap();
    let fork = shell.devnet("");
    shell.ok("transfer 1 USD --from 100 --to 101");
    let height = copy_a_fresh_snapshot(&shell);
    assert!(fork.stop(Signal::TERM));
    for folder in ["net", "state"] {
        fs::remove_dir_all(shell.path(folder)).unwrap();
    }
    copy("saved", "net").unwrap();
    let _devnet = shell.devnet("");
    wait_for(|| shell.json("transfer 2 USD --from 100 --to 101")["height"].as_u64() > Some(height));

    let export = format!("export --postgres {} --once --snapshot snapshot", postgres.url());
    shell.fails(&export, "not the state that was certified");
    assert_eq!(postgres.query("SELECT to_regclass('progress') IS NULL").unwrap(), "t");
}

#[test]
fn a_snapshot_of_an_unknown_version_is_refused_and_not_called_damaged() {
    let (shell, postgres) = (Shell::new(), Postgres::new());
    let _devnet = shell.devnet("--validators 1");
    shell.write("snapshot", "tallyrun-state-9, with a layout of its own");
    let export = format!("export --postgres {} --once --snapshot snapshot", postgres.url());
    shell.fails(&export, "is of version 9, and this software reads only version 3");
}
