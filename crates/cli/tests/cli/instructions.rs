use crate::shell::{DAY, OPENING_CASH, Shell, time_in};

const SELL: &str = "instruct deliver 10 S101 --cash 523 --account 100 --counterparty 1 --hold";
const BUY: &str = "instruct receive 10 S101 --account 101 --counterparty 0";

#[test]
fn two_brokers_settle_with_their_own_keys_and_the_first_can_prove_the_end() {
    let shell = Shell::new();
    let _devnet = shell.devnet("");
    shell.ok("keys new alder.key --development 0");
    shell.ok("keys new birch.key --development 1");

    let trade = format!("--trade T-1 --valid-until {}", time_in(DAY));
    let first = shell.json(&format!("{SELL} {trade} --reference ALD/7 --key alder.key"));
    assert_eq!(first["outcomes"][0], "pending");
    let id = first["instructions"][0].as_str().unwrap();
    assert!(shell.ok("account 100").contains("1000 S101, of which 10 S101 held"));
    assert!(shell.ok("instructions 1").ends_with(&format!("instruction {id}\n")));
    assert!(shell.ok("instructions 0").contains("reference \"ALD/7\""));
    shell.expect(6, &format!("ending {id} --timeout 300ms"));
    let mut waiting = shell.spawn(&format!("ending {id} --validator 2"));

    let buy = |cash, key| format!("{BUY} {trade} --cash {cash} --key {key}");
    assert!(shell.expect(3, &buy("523", "alder.key")).starts_with("unauthorized"));
    assert!(shell.expect(3, &buy("532", "birch.key")).starts_with("mismatch_cash"));
    assert!(shell.ok(&(buy("523", "birch.key") + " --wait")).contains("with account 100"));
    assert!(shell.expect(3, &buy("523", "birch.key")).starts_with("duplicate_instruction"));
    assert!(waiting.0.wait().unwrap().success());
    assert_eq!((shell.balance(101, 101), shell.balance(100, 0)), (10, OPENING_CASH + 52_300));
    assert!(!shell.ok("account 100").contains("held"));

    let proof = shell.ok(&format!("ending {id} --json"));
    assert!(proof.contains("\"reference\":\"ALD/7\""));
    shell.write("end.json", &proof);
    assert!(shell.ok("verify end.json").contains("settled: trade \"T-1\""));
    shell.write("end.json", &proof.replacen("\"quantity\":\"10\"", "\"quantity\":\"11\"", 1));
    shell.fails("verify end.json", "does not verify");
}

#[test]
fn an_instruction_that_is_cancelled_or_expires_leaves_nothing_held() {
    let shell = Shell::new();
    let _devnet = shell.devnet("");
    let trade = format!("T-1@{}", tallyrun_client::now() + 3_600_000);
    let expired = shell.expect(3, &format!("{SELL} --trade {trade} --valid-until 5s --wait"));
    assert!(expired.starts_with("pending") && expired.contains("\nexpired: "), "{expired}");

    shell.write(
        "day.csv",
        &format!("kind,member,account,counterparty,trade,asset,quantity,cash,valid_until,hold,reference\n\
         deliver,0,100,1,T-2,S101,10,523.00,{tomorrow},true,007\n\
         receive,0,100,1,T-3,S102,10,523.00,{tomorrow},true,\n\
         cancel,0,,1,T-3,,,,,,\n", tomorrow = time_in(DAY)),
    );
    assert!(shell.ok("submit day.csv").contains("1 done, 2 pending"));
    let results = shell.read("day.results.csv");
    let rows = Vec::from_iter(results.lines().map(|line| Vec::from_iter(line.split(','))));
    assert_eq!(rows[1][..3], ["1", "007", "pending"]);
    assert!(shell.expect(3, &format!("ending {}", rows[2][6])).starts_with("cancelled"));
    shell.ok("cancel T-2 --member 0 --counterparty 1");
    assert!(
        shell
            .expect(3, "cancel T-2 --member 0 --counterparty 1")
            .starts_with("unknown_instruction")
    );
    assert!(!shell.ok("account 100").contains("held"));
}

#[test]
fn commands_that_both_brokers_run_again_cannot_settle_a_trade_twice() {
    let shell = Shell::new();
    let _devnet = shell.devnet("");
    // Run again tomorrow, these would be new instructions for an id that is free by then.
    for validity in ["", "--valid-until 1h"] {
        shell.fails(&format!("{SELL} --trade T-1 {validity}"), "would settle again");
    }
    let trade = format!("--trade T-1@{}", tallyrun_client::now() + 3_600_000);
    let sides = [format!("{SELL} {trade}"), format!("{BUY} --cash 523 {trade} --valid-until 1h")];
    sides.iter().for_each(|side| _ = shell.ok(side));
    assert!(sides.iter().all(|side| shell.expect(3, side).starts_with("duplicate_instruction")));
    let yesterday = tallyrun_client::now().0 - 1_000 * DAY;
    assert!(
        shell.expect(3, &format!("{SELL} --trade T-1@{yesterday}")).starts_with("sent_too_late")
    );
    assert_eq!(shell.balance(101, 101), 10);
}

#[test]
fn a_venue_stops_at_the_limit_of_its_mandate() {
    let shell = Shell::new();
    let _devnet = shell.devnet("");
    shell.ok("keys new venue.key --development 100");
    shell.ok("upkeep grant-mandate --member 1 --venue 100 --cash-per-day 1000 --until 30d");
    let take = |cash| format!("trade 1 S101 --from 100 --to 101 --cash {cash} --key venue.key");
    assert!(shell.expect(3, &take("1000000")).starts_with("mandate_exceeded"));
    shell.ok(&take("999.50"));
    shell.expect(3, &take("0.51"));
    assert!(shell.ok("mandates").contains("999.50 USD of 1000.00 USD"));
}
