//! The `Outbox` of `tallyrun-sender`, in a program of its own that the network cannot tell from a gateway.

use std::{fs, ops::Range, sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use rustix::process::{Signal, kill_process};
use tallyrun_client::{Client, Config, Verifier};
use tallyrun_protocol::{AccountId, AssetId, Entry, Outcome, PartyId, Transaction, development};
use tallyrun_sender::{
    Options, Outbox, OutboxError, Patience, Receipt, SeriesId, Stop, TurnedBack,
};
use tokio::time::timeout;

use crate::shell::{OPENING_CASH, Shell};

async fn open(shell: &Shell, folder: &str, series: &str, home: usize) -> Result<Outbox, Stop> {
    open_with(shell, folder, series, home, Patience::default()).await
}

async fn open_with(
    shell: &Shell,
    folder: &str,
    series: &str,
    home: usize,
    patience: Patience,
) -> Result<Outbox, Stop> {
    let genesis = serde_json::from_str(&shell.read("net/genesis.json")).unwrap();
    let validators = shell.validators();
    let urls = validators.iter().map(|validator| validator["api"].as_str().unwrap());
    let client =
        Client::new(Verifier::new(&genesis).unwrap(), Config { home, ..Config::new(urls) });
    let series = SeriesId { party: PartyId(0), name: series.parse().unwrap() };
    let options = Options::new(series, vec![Arc::new(development::party_key(PartyId(0)))]);
    Outbox::open(&shell.path(folder), client.unwrap(), Options { patience, ..options }).await
}

fn transfer(from: u64, to: u64, quantity: u64) -> Vec<Entry> {
    let (from, to) = (AccountId(from), AccountId(to));
    vec![Entry::new(Transaction::Transfer { from, to, asset: AssetId::CASH, quantity })]
}

/// Each fee is a cent from account 100.
async fn pay_fees(outbox: &Outbox, numbers: Range<usize>) -> Vec<Receipt> {
    let calls =
        numbers.map(|nth| outbox.send(&format!("fee-{nth}"), transfer(100, 101, 1), Vec::new()));
    let receipts = Vec::from_iter(join_all(calls).await.into_iter().map(Result::unwrap));
    assert!(receipts.iter().all(|receipt| receipt.outcomes == [Outcome::Settled]));
    receipts
}

fn place(receipt: &Receipt) -> (u64, usize) {
    (receipt.certified.height().0, receipt.certified.result.first_index as usize + receipt.offset)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keys_run_once_and_in_order_also_from_an_old_folder_or_an_empty_one() {
    let shell = Shell::new();
    let _devnet = shell.devnet("");
    let outbox = open(&shell, "first", "fees", 0).await.unwrap();
    let mut first = pay_fees(&outbox, 0..10).await;
    for folder in ["old", "rebuilt"] {
        fs::create_dir(shell.path(folder)).unwrap();
        shell.write(&format!("{folder}/outbox.journal"), &shell.read("first/outbox.journal"));
    }
    first.extend(pay_fees(&outbox, 10..30_000).await);
    assert!(first.iter().map(place).is_sorted() && !first.iter().any(|receipt| receipt.is_repeat));
    assert!(open(&shell, "first", "fees", 0).await.is_err());
    outbox.close().await;
    let late = outbox.send("late", transfer(100, 101, 1), Vec::new()).await;
    assert_eq!(late.unwrap_err(), OutboxError::Closed);

    assert!(shell.json("recover rebuilt")["turns"].as_u64() > Some(1));
    for folder in ["first", "old", "empty", "rebuilt"] {
        let outbox = open(&shell, folder, "fees", 1).await.unwrap();
        let again = pay_fees(&outbox, 0..30_001).await;
        assert!(
            first
                .iter()
                .zip(&again)
                .all(|(first, again)| again.is_repeat && place(first) == place(again))
        );
    }
    assert_eq!(shell.balance(100, 0), OPENING_CASH - 30_001);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_copies_that_send_at_once_pay_each_key_once() {
    let shell = Shell::new();
    let _devnet = shell.devnet("");
    let one = open(&shell, "one", "fees", 0).await.unwrap();
    let other = open(&shell, "other", "fees", 2).await.unwrap();
    for start in (0..24_000).step_by(8_000) {
        // They begin at different keys, so that their turns are rivals.
        let (ones, others) = tokio::join!(
            pay_fees(&one, start..start + 7_000),
            pay_fees(&other, start + 1_000..start + 8_000)
        );
        assert!(ones[1_000..].iter().map(place).eq(others[..6_000].iter().map(place)));
    }
    assert_eq!(shell.balance(100, 0), OPENING_CASH - 24_000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bad_call_spoils_no_other_and_a_key_keeps_its_first_result() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    let outbox = open(&shell, "outbox", "fees", 0).await.unwrap();
    let theirs = || vec![Arc::new(development::party_key(PartyId(1))) as _];
    let calls = [
        outbox.send("", transfer(100, 101, 1), Vec::new()),
        outbox.send("a", transfer(100, 100, 1), Vec::new()),
        outbox.send("a", transfer(100, 101, 1), Vec::new()),
        outbox.send("a", transfer(100, 101, 1), Vec::new()),
        outbox.send("a", transfer(100, 101, 2), Vec::new()),
        outbox.send("b", transfer(101, 102, 1), theirs()),
        outbox.send("c", transfer(101, 102, 1), Vec::new()),
        outbox.send("c", transfer(101, 102, 1), theirs()),
    ];
    let told = join_all(calls).await.into_iter().map(|answer| match answer {
        Ok(receipt) => receipt.outcomes[0].to_string(),
        Err(OutboxError::Invalid(_)) => "invalid".into(),
        Err(error) => format!("{error:?}"),
    });
    let expected = "invalid invalid settled settled KeyInUse settled unauthorized unauthorized";
    assert_eq!(Vec::from_iter(told).join(" "), expected);
    assert_eq!(shell.balance(100, 0), OPENING_CASH - 1);

    outbox.close().await;
    let refusal = open(&shell, "outbox", "other", 0).await.err().unwrap();
    assert!(refusal.to_string().contains("another series"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn under_protocol_2_it_says_what_it_needs() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1 --protocol 2");
    let refusal = open(&shell, "outbox", "fees", 0).await.err().unwrap();
    assert!(refusal.to_string().contains("needs protocol 3"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_call_is_turned_back_only_if_nothing_has_left_under_its_key() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    let patience = Patience { longest: Some(Duration::from_millis(500)), in_overload: None };
    let outbox = open_with(&shell, "outbox", "fees", 0, patience).await.unwrap();
    let send = |key: &str| outbox.send(key, transfer(100, 101, 1), Vec::new());
    while send("paid").await.is_err() {}

    let validator = shell.pids()[0];
    kill_process(validator, Signal::STOP).unwrap();
    // Each is signed, until the outbox has all the turns on their way that it allows itself.
    let mut calls = Vec::new();
    let turned_back = loop {
        let key = calls.len().to_string();
        let mut call = Box::pin(send(&key));
        match timeout(Duration::from_millis(100), &mut call).await {
            Ok(answer) => panic!("{answer:?}"),
            Err(_) => calls.push(call),
        }
        let answer = |(nth, call): (usize, &mut _)| Some((nth, FutureExt::now_or_never(call)?));
        if let Some((nth, answer)) = calls.iter_mut().enumerate().find_map(answer) {
            assert_eq!(answer.unwrap_err(), OutboxError::TurnedBack(TurnedBack::Waited));
            break nth;
        }
    };
    let repeats = [send("paid"), send("0")];
    assert!(matches!(send("last").await, Err(OutboxError::TurnedBack(_))));

    kill_process(validator, Signal::CONT).unwrap();
    assert!(join_all(repeats).await.iter().all(|repeat| repeat.as_ref().unwrap().is_repeat));
    assert!(join_all(calls.drain(..turned_back)).await.iter().all(Result::is_ok));
    assert_eq!(shell.balance(100, 0), OPENING_CASH - 1 - turned_back as u64);
    let again = loop {
        if let Ok(receipt) = send(&turned_back.to_string()).await {
            break receipt;
        }
    };
    assert!(!again.is_repeat && again.outcomes == [Outcome::Settled]);
}
