//! A reader never goes back, and no liar can use that to hold it up.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyrun_client::{Client, Verdict};
use tallyrun_protocol::{
    AccountId, CertifiedAccount, CertifiedBlock, Checkpoint, Envelope, EnvelopeResult, Epoch,
    EpochRecord, Genesis, Height, Identify, Outcome, PartyId, Timestamp, ValidatorId,
    api::{Fate, PendingInstruction, Receipt, Status, Whose},
    codec, development, results_tree,
};
use tokio::time::Instant;

use crate::{
    chain::Chain,
    endings::sale,
    simulated::{self, Answer, asked},
    stage::{AMPLE, envelope, status_of},
};

const ACCOUNT: AccountId = AccountId(7);
const TOP: u64 = 9;

fn genesis() -> Genesis {
    development::genesis(4, 100, Timestamp(0))
}

/// Validators at these heights of a chain that stands still. `special` answers first, if it likes.
fn client_of(
    heights: [u64; 4],
    special: impl Fn(usize, &str) -> Option<Answer> + Send + Sync + 'static,
) -> Client {
    let mut chain = Chain::new(&genesis());
    (1..TOP).for_each(|_| chain.append(Vec::new()));
    let answer = move |validator: usize, path: &str| {
        let height = heights[validator];
        if let Some(answer) = special(validator, path) {
            answer
        } else if path == "/v1/status" {
            let (proposed, validator) = (Height(height), ValidatorId(validator as u16));
            Answer::of(&Status { proposed, committed: proposed, validator, ..status_of(&chain) })
        } else if asked(path, "min_height") > height {
            Answer::Never
        } else if path.starts_with("/v1/accounts") {
            let proof = chain.blocks[height as usize - 1].proof.clone();
            let id = AccountId(path.split(['/', '?']).nth(3).unwrap().parse().unwrap());
            Answer::of(&CertifiedAccount { proof, ..chain.account(id) })
        } else if path.starts_with("/v1/members") {
            Answer::List(Height(height), vec![0])
        } else if path.starts_with("/v1/parties") {
            Answer::List(Height(height), b"[]".into())
        } else {
            Answer::Never
        }
    };
    simulated::client(&genesis(), simulated::config(4, answer))
}

/// An answer that puts the envelope at this height, with a proof or as a mere receipt.
fn placing(envelope: &Envelope, height: u64, is_proven: bool) -> Fate {
    if !is_proven {
        return Fate::Committed(Receipt { height: Height(height), first_index: 0 });
    }
    let mut chain = Chain::new(&genesis());
    (2..height).for_each(|_| chain.append(Vec::new()));
    Fate::Certified(chain.commit(envelope).into())
}

/// The height that the caller is told. It must not learn of one in any other way.
fn told(verdict: Verdict, claimed: u64) -> Option<Height> {
    match verdict {
        Verdict::Certified(result) => Some(result.height()),
        other => {
            assert!(!format!("{other:?}").contains(&claimed.to_string()), "{other:?}");
            None
        }
    }
}

/// One validator alone says where an envelope is. Without a proof, the caller gives up.
async fn after_an_answer(heights: [u64; 4], giver: usize, claimed: u64, is_proven: bool) -> Client {
    let envelope = envelope(&client_of(heights, |_, _| None));
    let fate = placing(&envelope, claimed, is_proven);
    let client = client_of(heights, move |validator, path| {
        (validator == giver && path.starts_with("/v1/envelopes?")).then(|| Answer::of(&fate))
    });
    let verdict = client.submit(&envelope, AMPLE / 2).await;
    assert_eq!(told(verdict, claimed), is_proven.then_some(Height(claimed)));
    // The home has failed the envelope, and must be forgiven for that to be asked first.
    tokio::time::sleep(Duration::from_secs(300)).await;
    client
}

#[tokio::test(start_paused = true)]
async fn no_read_is_older_than_a_place_that_the_caller_was_told() {
    // The home is cut off, and another lies that it has seen nothing.
    let client = after_an_answer([3, TOP, TOP, 1], 1, TOP, true).await;
    assert_eq!(client.account(ACCOUNT, AMPLE).await.unwrap().height(), Height(TOP));
}

#[tokio::test(start_paused = true)]
async fn a_read_rather_fails_than_goes_back_behind_a_place_that_the_caller_was_told() {
    let client = after_an_answer([3; 4], 0, TOP, true).await;
    client.account(ACCOUNT, AMPLE).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_false_receipt_blocks_no_read() {
    for claimed in [TOP + 1, u64::MAX] {
        let client = after_an_answer([TOP; 4], 0, claimed, false).await;
        let began = tokio::time::Instant::now();
        let read = client.account(ACCOUNT, Duration::from_secs(1)).await;
        assert_eq!(read.unwrap().height(), Height(TOP));
        client.list::<Vec<()>>("/v1/parties", AMPLE).await.unwrap();
        client.instructions(PartyId(0), Whose::Own, AMPLE).await.unwrap();
        assert_eq!(began.elapsed(), Duration::ZERO);
    }
}

/// Unlike the others it is played to a whole client.
#[tokio::test(start_paused = true)]
async fn the_transcript_of_heights_is_followed() {
    let (script, floor) = (Arc::new(Mutex::new(None::<(usize, Fate)>)), Arc::new(Mutex::new(0)));
    let network = |validators| {
        let (script, floor) = (script.clone(), floor.clone());
        let answer = move |validator, path: &str| match &*script.lock() {
            _ if path.starts_with("/v1/accounts/7") => {
                *floor.lock() = asked(path, "min_height");
                Answer::Never
            }
            Some((giver, fate)) if *giver == validator && path.starts_with("/v1/envelopes") => {
                Answer::of(fate)
            }
            _ => Answer::of(&Fate::Unknown),
        };
        simulated::client(&genesis(), simulated::config(validators, answer))
    };
    let mut client = network(1);
    let lines = include_str!("../transcripts/heights.txt").lines();
    for line in lines.filter(|line| !line.is_empty() && !line.starts_with('#')) {
        let (command, expected) = line.split_once("->").unwrap_or((line, ""));
        let got = match Vec::from_iter(command.split_whitespace())[1..] {
            ["network", validators, ..] => {
                client = network(validators.parse().unwrap());
                String::new()
            }
            [kind @ ("receipt" | "result"), validator, height] => {
                let (envelope, height) = (envelope(&client), height.parse().unwrap());
                let fate = placing(&envelope, height, kind == "result");
                *script.lock() = Some((validator.parse().unwrap(), fate));
                let told = told(client.lookup(&envelope, AMPLE / 20).await, height);
                told.map_or("unknown".into(), |height| format!("certified at {height}"))
            }
            ["floor"] => {
                *floor.lock() = u64::MAX;
                client.account(ACCOUNT, Duration::from_millis(10)).await.unwrap_err();
                floor.lock().to_string()
            }
            _ => panic!("{command} is no command"),
        };
        assert_eq!(got, expected.trim(), "{line}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_list_is_older_than_what_the_client_has_seen() {
    let client = after_an_answer([3, TOP, TOP, TOP], 1, TOP, true).await;
    let listed = client.list::<Vec<()>>("/v1/parties", AMPLE).await.unwrap();
    assert_eq!(listed.height, Height(TOP));
    let listed = client.instructions(PartyId(0), Whose::Own, AMPLE).await.unwrap();
    assert_eq!(listed.height, Height(TOP));
}

#[tokio::test(start_paused = true)]
async fn the_height_of_a_list_counts_as_seen_and_a_false_one_is_passed_over() {
    let boast = |validator, path: &str| {
        (validator == 0 && path.starts_with("/v1/members"))
            .then(|| Answer::List(Height(u64::MAX), vec![0]))
    };
    let client = client_of([3, TOP, TOP, TOP], boast);
    let listed = client.instructions(PartyId(0), Whose::Own, AMPLE).await.unwrap();
    assert_eq!((listed.height, client.min_height()), (Height(TOP), Height(TOP)));
}

#[tokio::test(start_paused = true)]
async fn the_present_height_is_not_that_of_a_home_which_is_cut_off() {
    let client = client_of([3, 1, TOP, TOP], |_, _| None);
    assert_eq!(client.present_height(AMPLE).await, Ok(Height(TOP)));
    let silent = |validator, _: &str| (validator > 1).then_some(Answer::Never);
    client_of([3, 1, TOP, TOP], silent).present_height(AMPLE).await.unwrap_err();
}

/// The fourth, which is silent, may have made a certificate of the others' endorsements.
#[tokio::test(start_paused = true)]
async fn the_present_height_is_not_below_a_block_that_may_have_been_certified() {
    let client_where = |claims: [Option<u64>; 4]| {
        let status = status_of(&Chain::new(&genesis()));
        client_of([TOP; 4], move |address, path: &str| match claims[address] {
            None => Some(Answer::Never),
            Some(proposed) => (path == "/v1/status").then(|| {
                let validator = ValidatorId(address as u16);
                Answer::of(&Status { validator, proposed: Height(proposed), ..status.clone() })
            }),
        })
    };
    let stalled = client_where([Some(TOP + 1), Some(TOP + 1), Some(TOP), None]);
    stalled.present_height(AMPLE).await.unwrap_err();
    let beside_a_liar = client_where([Some(u64::MAX), Some(TOP), Some(TOP), Some(TOP)]);
    assert_eq!(beside_a_liar.present_height(AMPLE).await, Ok(Height(TOP)));
}

/// The first endorsed the last block of the epoch, and the second is further behind. Both are cut off from the
/// next committee, which may have gone on without them. The third lies, and the fourth is silent.
#[tokio::test(start_paused = true)]
async fn the_present_height_takes_no_quorum_of_a_committee_whose_epoch_has_ended() {
    let mut chain = Chain::new(&genesis());
    (2..TOP).for_each(|_| chain.append(Vec::new()));
    let next = EpochRecord { epoch: Epoch(1), ..chain.committee.record().clone() };
    let before = chain.account(AccountId::NONE);
    let end = Checkpoint {
        height: Height(TOP),
        next_epoch: Some(next.identify()),
        ..*before.proof.checkpoint()
    };
    let closing = CertifiedAccount { proof: chain.certify(end, 3), ..before.clone() };
    let answer = move |address: usize, path: &str| {
        if address == 3 {
            Answer::Never
        } else if path == "/v1/status" {
            let proposed = Height(if address == 1 { TOP - 1 } else { TOP });
            let validator = ValidatorId(address as u16);
            Answer::of(&Status { proposed, validator, ..status_of(&chain) })
        } else if asked(path, "min_height") < TOP {
            Answer::of(&before)
        } else if address == 2 && asked(path, "min_height") == TOP {
            Answer::of(&closing)
        } else {
            Answer::Never
        }
    };
    let client = simulated::client(&genesis(), simulated::config(4, answer));
    client.present_height(AMPLE).await.unwrap_err();
    assert!(client.verifier().epochs().closing().is_some());
}

/// The first two answer from below that height unless they are asked for it, and the fourth is silent.
#[tokio::test(start_paused = true)]
async fn one_that_executes_slowly_counts_once_another_has_proven_what_it_has_seen() {
    let mut chain = Chain::new(&genesis());
    (1..TOP).for_each(|_| chain.append(Vec::new()));
    let answer = move |address: usize, path: &str| {
        let height = asked(path, "min_height").max(TOP - 2);
        if address == 3 || height > if address == 2 { TOP - 2 } else { TOP } {
            Answer::Never
        } else if path == "/v1/status" {
            let proposed = Height(if address == 2 { TOP } else { TOP - 2 });
            let validator = ValidatorId(address as u16);
            Answer::of(&Status { proposed, validator, ..status_of(&chain) })
        } else {
            let proof = chain.blocks[height as usize - 1].proof.clone();
            Answer::of(&CertifiedAccount { proof, ..chain.account(AccountId::NONE) })
        }
    };
    let client = simulated::client(&genesis(), simulated::config(4, answer));
    assert_eq!(client.present_height(AMPLE).await, Ok(Height(TOP)));
}

#[tokio::test(start_paused = true)]
async fn the_present_height_counts_no_host_twice() {
    // The first is cut off, and so is the host at the next two addresses, which names its own seat at
    // both, or another's. The rest are silent.
    for (seats, addresses) in [([0, 1, 1], 4), ([0, 1, 2], 5)] {
        let chain = Chain::new(&genesis());
        let answer = move |address: usize, path: &str| match seats.get(address) {
            Some(&seat) if path == "/v1/status" => {
                Answer::of(&Status { validator: ValidatorId(seat), ..status_of(&chain) })
            }
            Some(_) => Answer::of(&chain.account(AccountId::NONE)),
            None => Answer::Never,
        };
        let client = simulated::client(&genesis(), simulated::config(addresses, answer));
        client.present_height(AMPLE).await.unwrap_err();
    }
}

#[tokio::test(start_paused = true)]
async fn observers_and_validators_that_have_gone_do_not_count_among_those_that_are_down() {
    let chain = Chain::new(&genesis());
    let answer = move |address: usize, path: &str| match address {
        3.. => Answer::Never,
        _ if path == "/v1/status" => {
            let validator = ValidatorId(address.try_into().unwrap());
            Answer::of(&Status { validator, ..status_of(&chain) })
        }
        _ => Answer::of(&chain.account(AccountId::NONE)),
    };
    let mut config = simulated::config(12, answer);
    for (gone, by_seat) in [(4..12, false), (6..12, true)] {
        (config.gone, config.by_seat) = (gone.collect(), by_seat);
        simulated::client(&genesis(), config.clone()).present_height(AMPLE).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_home_that_has_gone_is_not_waited_for() {
    for gone in [0, 4] {
        let chain = Chain::new(&genesis());
        let answer = move |address: usize, _: &str| match address == gone {
            true => Answer::Never,
            false => Answer::of(&chain.account(ACCOUNT)),
        };
        let mut config = simulated::config(5, answer);
        (config.home, config.gone) = (gone, vec![gone]);
        let (client, started) = (simulated::client(&genesis(), config), Instant::now());
        client.account(ACCOUNT, AMPLE).await.unwrap();
        assert!(started.elapsed() < Duration::from_millis(100), "{:?}", started.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_height_is_given_to_the_keeper_before_the_caller_sees_it() {
    let (client, kept) = (client_of([TOP; 4], |_, _| None), Arc::new(Mutex::new(Height(0))));
    let keeper = kept.clone();
    client.verifier().keep_with(move |memory| *keeper.lock() = memory.height());
    client.account(ACCOUNT, AMPLE).await.unwrap();
    assert_eq!(*kept.lock(), Height(TOP));
}

#[tokio::test(start_paused = true)]
async fn a_list_of_instructions_that_never_ends_is_left_for_an_honest_one() {
    for per_page in [PendingInstruction::PAGE, PendingInstruction::PAGE + 1] {
        let sent = Arc::new(Mutex::new(0));
        let counter = sent.clone();
        let endless = move |validator, path: &str| {
            (validator == 0 && path.starts_with("/v1/members")).then(|| {
                *counter.lock() += per_page;
                assert!(*counter.lock() < 200_000, "the client goes on gathering pages");
                let (height, instruction) = (Height(asked(path, "height") + 1), sale());
                let reference = Default::default();
                let one = |index| PendingInstruction { height, index, instruction, reference };
                let page = Vec::from_iter((0..per_page as u32).map(one));
                Answer::List(Height(TOP), codec::encode(&page))
            })
        };
        let client = client_of([TOP; 4], endless);
        let listed = client.instructions(PartyId(0), Whose::Own, AMPLE).await.unwrap();
        assert_eq!(listed.list.len(), 0);
        assert!(
            *sent.lock() <= if per_page == PendingInstruction::PAGE { 101_000 } else { per_page }
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_resumes_inside_a_block_repeats_nothing() {
    let (chain, signer) = (Chain::new(&genesis()), client_of([1; 4], |_, _| None));
    let envelopes = Vec::from_iter((0..3).map(|_| envelope(&signer)));
    let results = Vec::from_iter(envelopes.iter().zip(0..).map(|(envelope, first_index)| {
        let (envelope, outcomes) = (envelope.id(), vec![Outcome::Settled]);
        EnvelopeResult { envelope, first_index, outcomes, created: vec![], swept: vec![] }
    }));
    let results_root = results_tree(&results, &[]).root();
    let checkpoint = Checkpoint { height: Height(1), results_root, ..Default::default() };
    let proof = chain.certify(checkpoint, 3);
    // A liar sends the true block, but all of it.
    let page = [CertifiedBlock { results, notices: vec![], envelopes, proof }].to_vec();
    let client = simulated::client(&genesis(), simulated::config(1, move |_, _| Answer::of(&page)));
    for index in 0..=3 {
        let followed = client.follow(Height(1), index).next(AMPLE).await.unwrap();
        let indices = Vec::from_iter(followed.executed().map(|(_, result)| result.first_index));
        assert_eq!(indices, Vec::from_iter(index..3));
        assert_eq!(client.blocks(Height(1), index, AMPLE).await.unwrap(), [followed]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_with_two_addresses_reads_nothing_older_than_it_has_told() {
    // The home has committed the block, and the other is behind.
    for has_certificate in [false, true] {
        let mut chain = Chain::new(&genesis());
        (1..3).for_each(|_| chain.append(Vec::new()));
        let envelope = envelope(&client_of([1; 4], |_, _| None));
        let (receipt, later) =
            (placing(&envelope, TOP, false), placing(&envelope, TOP, has_certificate));
        let answer = move |validator: usize, path: &str| match validator {
            0 if path.starts_with("/v1/envelopes?") => Answer::of(&receipt),
            0 if path.starts_with("/v1/envelopes/") => Answer::of(&later),
            1 if path.starts_with("/v1/accounts") && asked(path, "min_height") <= 3 => {
                Answer::of(&chain.account(ACCOUNT))
            }
            _ => Answer::Never,
        };
        let client = simulated::client(&genesis(), simulated::config(2, answer));
        let told = told(client.submit(&envelope, AMPLE / 2).await, TOP);
        let read = client.account(ACCOUNT, AMPLE).await.ok().map(|read| read.height());
        let expected =
            if has_certificate { (Some(Height(TOP)), None) } else { (None, Some(Height(3))) };
        assert_eq!((told, read), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn no_list_is_older_than_max_age() {
    let cut_off = |validators: usize| {
        let mut chain = Chain::new(&genesis());
        for age_ms in [600_000, 0] {
            chain.age_ms = age_ms;
            chain.append(Vec::new());
        }
        let answer = move |validator: usize, path: &str| {
            let height = if validator < validators { 2 } else { 3 };
            if path.starts_with("/v1/accounts") {
                let proof = chain.blocks[height as usize - 1].proof.clone();
                return Answer::of(&CertifiedAccount { proof, ..chain.account(AccountId::NONE) });
            }
            let empty = if path.starts_with("/v1/parties") { b"[]".into() } else { vec![0] };
            Answer::List(Height(height), empty)
        };
        simulated::client(&genesis(), simulated::config(4, answer))
    };
    for (validators, expected) in [(1, Some(Height(3))), (4, None)] {
        let client = || cut_off(validators);
        let (member, start) = (PartyId(0), (Height(0), 0));
        let heights = [
            client().list::<Vec<()>>("/v1/parties", AMPLE).await.map(|it| it.height),
            client().pending_sides(member, Whose::Own, AMPLE).await.map(|it| it.height),
            client().pending_page(member, Whose::Own, start, AMPLE).await.map(|it| it.height),
            client().obligations(Default::default(), AMPLE).await.map(|it| it.height),
        ];
        assert_eq!(heights.map(Result::ok), [expected; 4]);
    }
}
