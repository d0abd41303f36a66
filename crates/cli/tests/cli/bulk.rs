use rustix::process::Signal;
use tallyrun_protocol::{
    AccountId, AssetId, Digest, Entry, Envelope, PartyId, Transaction, development,
};

use crate::shell::{OPENING_CASH, Shell, wait_for};

const HEADER: &str = "kind,from,to,asset,quantity,cash,linked\n";

#[test]
fn rows_settle_in_order_and_each_gets_its_result() {
    let shell = Shell::new();
    let _devnet = shell.devnet("");
    let rows = "trade,100,101,S101,10,523.00,\nsweep,101,102,S101,,,\n\
                transfer,102,103,S101,4,,true\ntransfer,102,103,S101,7,,\n";
    shell.write("day.csv", &format!("{HEADER}{rows}"));
    assert!(shell.expect(3, "submit day.csv").contains("2 settled"));
    let results = shell.read("day.results.csv");
    let outcomes = Vec::from_iter(results.lines().map(|line| line.split(',').nth(2).unwrap()));
    assert_eq!(outcomes[1..], ["settled", "settled", "linked_failure", "insufficient_securities"]);

    shell.expect(3, "submit day.csv");
    assert_eq!((shell.read("day.results.csv"), shell.balance(102, 101)), (results, 10));
    shell.write("day.csv", &format!("{HEADER}{rows}{rows}"));
    shell.fails("submit day.csv", "other rows");
}

#[test]
fn killed_again_and_again_it_pays_each_row_once() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--delays continents-half");
    let rows = 12_000;
    shell.write("day.csv", &format!("{HEADER}{}", "transfer,100,101,id:0,1,,\n".repeat(rows)));
    let signed = || shell.read("day.csv.journal").matches("\"signed\"").count();
    for envelopes in 1..=3 {
        let job = shell.spawn("submit day.csv");
        wait_for(|| signed() >= envelopes);
        job.stop(Signal::KILL);
    }
    // As if it had died after the last envelope committed, but before it heard of that.
    shell.ok("submit day.csv");
    let journal = shell.read("day.csv.journal");
    shell.write("day.csv.journal", &journal[..journal.len() - 10]);

    assert_eq!(shell.json("submit day.csv")["counts"]["settled"], rows);
    assert_eq!(shell.balance(100, 0), OPENING_CASH - rows as u64);
}

#[test]
fn rows_whose_envelope_has_provably_expired_are_signed_anew() {
    let shell = Shell::new();
    let _devnet = shell.devnet("");
    let file = format!("{HEADER}transfer,100,101,id:0,1,,\n");
    shell.write("day.csv", &file);

    let network: Digest = serde_json::from_value(shell.json("status")["network"].take()).unwrap();
    let (from, to, asset) = (AccountId(100), AccountId(101), AssetId::CASH);
    let transaction = Transaction::Transfer { from, to, asset, quantity: 1 };
    let entries = vec![Entry::new(transaction)];
    let key = development::party_key(PartyId(0));
    let stale = Envelope::sign(network, tallyrun_client::now(), 1, entries, &[&key]).unwrap();
    let file = Digest::of_bytes("bulk-file", file.as_bytes());
    let begun = serde_json::json!({ "begun": { "network": network, "file": file } });
    let signed = serde_json::json!({ "signed": hex::encode(stale.bytes()) });
    shell.write("day.csv.journal", &format!("{begun}\n{signed}\n"));

    shell.ok("submit day.csv");
    assert!(shell.read("day.csv.journal").contains("expired"));
    assert_eq!(shell.balance(100, 0), OPENING_CASH - 1);
}

#[test]
fn a_run_that_is_killed_leaves_no_results_that_call_paid_rows_unsent() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--delays continents-half");
    shell.write("day.csv", &format!("{HEADER}{}", "transfer,100,101,id:0,1,,\n".repeat(35_000)));
    shell.write("day.results.csv", "row,reference,result\n1,1,unsent\n");
    let job = shell.spawn("submit day.csv");
    wait_for(|| shell.read("day.csv.journal").contains("\"certified\""));
    job.stop(Signal::KILL);
    assert!(!shell.read("day.results.csv").contains("unsent"));
}

#[test]
fn results_under_an_earlier_name_do_not_go_on_calling_paid_rows_unsent() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    shell.write("day.csv", &format!("{HEADER}{}", "transfer,100,101,id:0,1,,\n".repeat(12_000)));
    begin_journal(&shell, "day.csv");
    for name in ["first.csv", "second.csv"] {
        shell.expect(6, &format!("submit day.csv --status --results {name}"));
        assert!(shell.read(name).contains("unsent"));
    }
    assert!(!shell.path("first.csv").exists());
    shell.write("second.csv", "something else");
    shell.ok("submit day.csv");
    assert_eq!(shell.read("second.csv"), "something else");
    assert_eq!(shell.balance(100, 0), OPENING_CASH - 12_000);
}

#[test]
fn files_that_differ_only_in_their_extension_have_results_of_their_own() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    for (name, amount) in [("pay.0104", 1), ("pay.0105", 2)] {
        shell.write(name, &format!("{HEADER}transfer,100,101,id:0,{amount},,\n"));
        shell.fails(&format!("submit {name} --results {name}.journal"), "another file");
        shell.ok(&format!("submit {name}"));
        assert!(shell.read(&format!("{name}.results.csv")).contains("settled"));
    }
}

#[test]
fn a_link_to_a_file_does_not_pay_its_rows_again() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    shell.write("day.csv", &format!("{HEADER}transfer,100,101,id:0,1,,\n"));
    shell.ok("submit day.csv");
    std::os::unix::fs::symlink("day.csv", shell.path("today.csv")).unwrap();
    std::os::unix::fs::symlink(".", shell.path("here")).unwrap();
    std::fs::hard_link(shell.path("day.csv"), shell.path("archived.csv")).unwrap();
    for _attempt in 0..2 {
        shell.fails("submit today.csv", "another name");
        shell.fails("submit archived.csv", "another name");
    }
    shell.ok("submit day.csv");
    shell.ok("submit here/day.csv");
    assert_eq!(shell.balance(100, 0), OPENING_CASH - 1);
}

#[test]
fn a_run_that_fails_after_it_has_paid_rows_does_not_say_that_nothing_was_sent() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    shell.write("day.csv", &format!("{HEADER}transfer,100,101,id:0,1,,\n"));
    // The longest name that a file can have leaves no room for that of the partial one.
    let told = shell.expect(6, &format!("submit day.csv --results {}", "r".repeat(255)));
    assert!(told.contains("cannot write"), "{told}");
    assert_eq!(shell.balance(100, 0), OPENING_CASH - 1);
}

/// As release 0.3.0 began one, which took an empty `cash`, `1.000` and any last line.
fn begin_journal(shell: &Shell, name: &str) {
    let network = shell.json("status")["network"].take();
    let file = Digest::of_bytes("bulk-file", shell.read(name).as_bytes());
    let begun = serde_json::json!({ "begun": { "network": network, "file": file } });
    shell.write(&format!("{name}.journal"), &format!("{begun}\n"));
}

#[test]
fn a_file_that_was_cut_off_pays_nothing_and_the_whole_one_can_take_its_place() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    let whole =
        "kind,from,to,asset,quantity\ntransfer,100,101,USD,1.00\ntransfer,100,101,USD,12500";
    let totals = "--rows 2 --total 12501.00";
    shell.write("day.csv", &whole[..whole.len() - 3]);
    shell.fails("submit day.csv", "day.csv, line 3: quantity: the file stops");
    shell.fails(&format!("submit day.csv {totals}"), "add up to 13, and --total says 12501");
    assert_eq!(shell.balance(100, 0), OPENING_CASH);

    shell.write("day.csv", whole);
    shell.ok(&format!("submit day.csv {totals}"));
    assert_eq!(shell.json("submit day.csv")["earlier"], 2);
    let told = shell.expect(6, "submit day.csv --rows 3");
    assert!(told.contains("do not replace it") && told.contains("may have been paid"), "{told}");
    assert_eq!(shell.balance(100, 0), OPENING_CASH - 1_250_100);
}

#[test]
fn nobody_is_told_to_mend_a_file_whose_journal_has_begun() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    let rows = "kind,from,to,asset,quantity\ntransfer,100,101,S101,1.000\ntransfer,100,101,USD,12";
    shell.write("day.csv", rows);
    assert!(shell.expect(1, "submit day.csv").contains("line 2: quantity"));
    begin_journal(&shell, "day.csv");
    shell.ok("submit day.csv");
    assert_eq!(shell.json("submit day.csv")["earlier"], 2);

    std::os::unix::fs::symlink("day.csv", shell.path("today.csv")).unwrap();
    shell.fails("submit today.csv", "another name");
    shell.write("day.csv", &rows.replace("1.000", "1000"));
    shell.fails("submit day.csv", "every row could be paid again");
    assert_eq!((shell.balance(100, 0), shell.balance(101, 101)), (OPENING_CASH - 1_200, 1));
}

#[test]
fn files_whose_results_have_the_same_usual_name_never_replace_each_others() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    for (first, second, usual) in [("a", "a.csv", "a.results.csv"), ("b.csv", "b", "b.results.csv")]
    {
        shell.write(first, &format!("{HEADER}transfer,100,101,USD,1,,\n"));
        shell.write(second, &format!("{HEADER}transfer,100,101,USD,9999999,,\n"));
        shell.ok(&format!("submit {first} --another"));
        shell.fails(&format!("submit {second} --another"), "give --results");
        for precious in [first.to_owned(), format!("{first}.journal")] {
            shell.fails(&format!("submit {second} --another --results {precious}"), "another file");
        }
        begin_journal(&shell, second);
        shell.expect(3, &format!("submit {second} --another"));
        assert!(shell.read(&format!("{second}.results")).contains("insufficient_cash"));
        assert!(shell.read(usual).contains("settled"));
        assert_eq!(shell.json(&format!("submit {first}"))["results"], usual);
    }
}

#[test]
fn a_later_run_that_fails_does_not_say_that_nothing_of_the_file_was_sent() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    shell.write("day.csv", &format!("{HEADER}transfer,100,101,USD,1,,\n"));
    shell.fails("submit day.csv --key lost.key", "lost.key");
    shell.ok("submit day.csv");
    assert!(shell.expect(6, "submit day.csv --key lost.key").contains("may have been paid"));
    let held = std::fs::File::open(shell.path("day.csv.journal")).unwrap();
    held.lock().unwrap();
    assert!(shell.expect(6, "submit day.csv").contains("another process"));
    shell.write("day.csv.journal", "damaged\n");
    drop(held);
    assert!(shell.expect(6, "submit day.csv").contains("is damaged"));
}

#[test]
fn a_new_real_network_takes_no_file_that_could_have_been_cut() {
    let shell = Shell::new();
    let _validators = crate::ceremony::found(&shell);
    let header = "kind,from,to,asset,quantity,reference\n";
    shell.write("bare.csv", &format!("{header}transfer,1,0,EUR,1.00,\n"));
    shell.fails("submit bare.csv --key buyer.key", "does not say how many rows");
    shell.ok("submit bare.csv --key buyer.key --rows 1");
    shell.ok("submit bare.csv --key buyer.key");
    shell.write("counted.csv", &format!("{header}file,,,,1,DAY-1\ntransfer,1,0,EUR,2.00,\n"));
    shell.ok("submit counted.csv --key seller.key --key buyer.key");

    std::fs::remove_file(shell.path("counted.csv.journal")).unwrap();
    shell.fails("submit counted.csv --key buyer.key", "`tallyrun recover`");
    shell.fails("recover counted.csv", "--party");
    shell.ok("recover counted.csv --party buyer");
    assert_eq!(shell.json("submit counted.csv --status")["counts"]["settled"], 1);
    assert_eq!(shell.balance(0, 0), 300);
}
