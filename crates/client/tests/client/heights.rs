//! A reader never goes back, and no liar can use that to hold it up for good.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyrun_client::{Client, ReadError, Verdict};
use tallyrun_protocol::{
    AccountId, CertifiedAccount, CertifiedBlock, Checkpoint, EnvelopeResult, Genesis, Height,
    Outcome, PartyId, Timestamp, ValidatorId,
    api::{Fate, PendingInstruction, Receipt, Status, Whose},
    codec, development, results_tree,
};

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
            let id = if path.starts_with("/v1/accounts/0") { AccountId(0) } else { ACCOUNT };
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

/// The caller gives up on an envelope for which one validator has given a receipt at this height.
async fn after_a_receipt(heights: [u64; 4], giver: usize, claimed: u64) -> Client {
    let client = client_of(heights, move |validator, path| {
        let receipt = Fate::Committed(Receipt { height: Height(claimed), first_index: 0 });
        (validator == giver && path.starts_with("/v1/envelopes?")).then(|| Answer::of(&receipt))
    });
    let (envelope, mut seen) = (envelope(&client), Vec::new());
    let on_receipt = |_, receipt: Receipt| seen.push(receipt.height.0);
    let verdict = client.submit_with_receipts(&envelope, AMPLE / 2, on_receipt).await;
    assert!(!matches!(verdict, Verdict::Certified(_)) && seen == [claimed]);
    // The home has failed the envelope, and must be forgiven for that to be asked first.
    tokio::time::sleep(Duration::from_secs(300)).await;
    client
}

#[tokio::test(start_paused = true)]
async fn no_read_is_older_than_a_true_receipt() {
    // The home is cut off, and another lies that it has seen nothing.
    let client = after_a_receipt([3, TOP, TOP, 1], 1, TOP).await;
    assert_eq!(client.account(ACCOUNT, AMPLE).await.unwrap().height(), Height(TOP));
}

#[tokio::test(start_paused = true)]
async fn a_read_rather_fails_than_goes_back_behind_a_receipt_that_nothing_refutes() {
    // Two have seen the block, and nobody has its certificate yet.
    let client = client_of([3, 8, 8, 1], |validator, path| {
        let receipt = Fate::Committed(Receipt { height: Height(8), first_index: 0 });
        match validator {
            1 if path.starts_with("/v1/envelopes?") => Some(Answer::of(&receipt)),
            1 | 2 if path.starts_with("/v1/accounts") => Some(Answer::Never),
            _ => None,
        }
    });
    client.submit(&envelope(&client), AMPLE / 2).await;
    client.account(ACCOUNT, AMPLE).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue R52")]
async fn a_false_receipt_blocks_no_read() {
    let client = after_a_receipt([TOP; 4], 0, u64::MAX).await;
    let read = client.account(ACCOUNT, Duration::from_secs(1)).await;
    assert!(!matches!(read, Err(ReadError::TimedOut(_))), "known issue R52: {read:?}");
    assert_eq!(read.unwrap().height(), Height(TOP));
    let again = tokio::time::Instant::now();
    client.account(ACCOUNT, AMPLE).await.unwrap();
    assert_eq!(again.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_false_receipt_holds_up_reads_only_until_its_envelope_settles_or_expires() {
    for (addresses, settles) in [(4, true), (4, false), (2, true), (2, false)] {
        let chain = Arc::new(Mutex::new(Chain::new(&genesis())));
        let truth = chain.clone();
        let answer = move |validator, path: &str| {
            let chain = truth.lock();
            let id = path.strip_prefix("/v1/envelopes/").map(|rest| rest[..64].parse().unwrap());
            let is_reached = asked(path, "min_height") <= chain.blocks.len() as u64;
            match (validator, id.and_then(|id| chain.result(id))) {
                (0, _) if path.starts_with("/v1/envelopes?") => {
                    let receipt = Receipt { height: Height(u64::MAX), first_index: 0 };
                    Answer::of(&Fate::Committed(receipt))
                }
                (0, _) => Answer::Never,
                (_, Some(result)) => Answer::of(&Fate::Certified(result.into())),
                _ if path.starts_with("/v1/accounts") && is_reached => {
                    let id =
                        if path.starts_with("/v1/accounts/0") { AccountId(0) } else { ACCOUNT };
                    Answer::of(&chain.account(id))
                }
                _ => Answer::Never,
            }
        };
        let client = simulated::client(&genesis(), simulated::config(addresses, answer));
        let sent = envelope(&client);
        client.submit(&sent, Duration::from_millis(100)).await;
        client.account(ACCOUNT, AMPLE).await.unwrap_err();

        if settles {
            chain.lock().commit(&sent);
        } else {
            let mut chain = chain.lock();
            chain.append(Vec::new());
            let time = Timestamp(sent.content().expiry.0 + 1);
            let late = Checkpoint { time, ..*chain.blocks[1].proof.checkpoint() };
            chain.blocks[1].proof = chain.certify(late, 3);
        }
        assert_eq!(client.account(ACCOUNT, AMPLE).await.unwrap().height(), Height(2));

        // It can do that only once.
        let on_receipt = |_, receipt| panic!("{receipt:?} is a liar's");
        client.submit_with_receipts(&envelope(&client), AMPLE / 2, on_receipt).await;
        client.account(ACCOUNT, AMPLE).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_host_with_many_addresses_refutes_no_true_receipt() {
    // The last three are one host, which is behind, and names another seat at each address.
    let client = client_of([TOP, 3, 3, 3], |validator, path| match validator {
        0 if path.starts_with("/v1/envelopes?") => {
            Some(Answer::of(&Fate::Committed(Receipt { height: Height(TOP), first_index: 0 })))
        }
        0 => Some(Answer::Never),
        _ => None,
    });
    client.submit(&envelope(&client), AMPLE / 2).await;
    client.account(ACCOUNT, AMPLE).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn no_list_is_older_than_what_the_client_has_seen() {
    let client = after_a_receipt([3, TOP, TOP, TOP], 1, TOP).await;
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
            Some(_) => Answer::of(&chain.account(AccountId(0))),
            None => Answer::Never,
        };
        let client = simulated::client(&genesis(), simulated::config(addresses, answer));
        client.present_height(AMPLE).await.unwrap_err();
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
async fn a_client_with_two_addresses_reads_nothing_older_than_a_true_receipt() {
    // The home has committed the block and has no certificate yet. The other is behind.
    let mut chain = Chain::new(&genesis());
    (1..3).for_each(|_| chain.append(Vec::new()));
    let answer = move |validator: usize, path: &str| {
        let (height, seat) = (Height([TOP, 3][validator]), ValidatorId(validator as u16));
        let status = status_of(&chain);
        match validator {
            _ if path == "/v1/status" => Answer::of(&Status {
                proposed: height,
                committed: height,
                validator: seat,
                ..status
            }),
            0 if path.starts_with("/v1/envelopes?") => {
                Answer::of(&Fate::Committed(Receipt { height, first_index: 0 }))
            }
            1 if path.starts_with("/v1/accounts") && asked(path, "min_height") <= height.0 => {
                Answer::of(&chain.account(ACCOUNT))
            }
            _ => Answer::Never,
        }
    };
    let (client, mut seen) = (simulated::client(&genesis(), simulated::config(2, answer)), vec![]);
    let on_receipt = |_, receipt: Receipt| seen.push(receipt.height);
    client.submit_with_receipts(&envelope(&client), AMPLE / 2, on_receipt).await;
    assert_eq!(seen, [Height(TOP)]);
    let read = client.account(ACCOUNT, AMPLE).await.map(|read| read.height());
    assert!(read.is_err(), "it read {read:?}");
}
