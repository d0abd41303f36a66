//! The largest block that the rules allow passes everybody who has to read it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{
        Arc,
        mpsc::{self, Sender},
    },
};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tallyrun_client::now;
use tallyrun_consensus::Message;
use tallyrun_protocol::{
    AccountId, AssetId, Booking, CertifiedBlock, Entry, Envelope, Height, Instruction, Notice,
    Obligation, PartyId, Side, Timestamp, Transaction, ValidatorId, api::Fate, codec, development,
};

use crate::{
    gaps::start_by_snapshot,
    network::{Network, PATIENCE, eventually},
    sieve::sieve_and_smuggler,
    snapshots::{frequent, snapshot_above},
};

const PER_ENVELOPE: usize = 1_800;
/// What a link's queue holds.
const QUEUE_BYTES: usize = 32 << 20;

/// Instructions that nobody will match, with trade ids of so many digits, from three members in turn.
fn instructions(
    network: &Network,
    numbers: Range<usize>,
    (digits, amount, reference): (usize, u64, &str),
    valid_until: Timestamp,
) -> Vec<Envelope> {
    let envelope = |(nth, first): (u64, usize)| {
        let member = PartyId(nth % 3);
        let instruct = |number| {
            Transaction::Instruct(Box::new(Instruction {
                member,
                side: Side::Deliver,
                account: AccountId(member.0),
                counterparty: PartyId(50),
                asset: AssetId(1),
                quantity: amount,
                cash: amount,
                trade: format!("{number:0digits$}").parse().unwrap(),
                valid_until,
                hold: false,
            }))
        };
        let entry =
            |number| Entry::new(instruct(number)).with_reference(reference.parse().unwrap());
        let entries = (first..first + PER_ENVELOPE).map(entry).collect();
        let (network, key) = (network.layout.genesis.network(), development::party_key(member));
        Envelope::sign(network, now() + 100_000, 0, entries, &[&key]).unwrap()
    };
    (0..).zip(numbers.step_by(PER_ENVELOPE)).map(envelope).collect()
}

/// More nets than a few blocks let fall due, with long amounts.
fn nets(network: &Network, settle_at: Timestamp) -> Vec<Envelope> {
    let envelope = |from| {
        let book = |nth: u64| {
            let (to, asset, currency) =
                (AccountId(50 + nth % 4), AssetId(1 + nth / 4), AssetId::CASH);
            let booking = Booking { from, to, asset, quantity: !0, currency, cash: !0, settle_at };
            Entry::new(Transaction::Book(booking.into()))
        };
        let (network, key) =
            (network.layout.genesis.network(), development::party_key(development::VENUE));
        Envelope::sign(network, now() + 100_000, 0, (0..4_000).map(book).collect(), &[&key])
            .unwrap()
    };
    (0..12).map(AccountId).map(envelope).collect()
}

/// What the three validators have tried to send since ordering was stopped.
#[derive(Default)]
struct Pause {
    timed_out: BTreeSet<ValidatorId>,
    /// How many envelopes each batch has, by its lane and its place there.
    batches: BTreeMap<(ValidatorId, u64), usize>,
    /// Who has acknowledged which of them.
    held: BTreeSet<(ValidatorId, ValidatorId, u64)>,
}

impl Pause {
    fn lets_pass(&mut self, from: ValidatorId, message: &Message) -> bool {
        match message {
            Message::Timeout(_) => _ = self.timed_out.insert(from),
            Message::Batch(batch) => {
                self.batches.insert((from, batch.tip().sequence), batch.envelopes.len());
            }
            Message::LaneAcks(acks) => {
                let tips = acks.tips.iter().chain(&acks.vouched);
                self.held.extend(tips.map(|(lane, tip)| (from, *lane, tip.sequence)));
            }
            _ => {}
        }
        matches!(message, Message::Batch(_) | Message::LaneAcks(_))
    }

    /// Whether the next leader can order so many envelopes.
    fn all_hold(&self, envelopes: usize) -> bool {
        let last = BTreeMap::from_iter(self.batches.keys().copied());
        let holds_all = |&holder: &ValidatorId| {
            let mut others = last.iter().filter(|(lane, _)| **lane != holder);
            others.all(|(&lane, &sequence)| self.held.contains(&(holder, lane, sequence)))
        };
        self.batches.values().sum::<usize>() >= envelopes && self.timed_out.iter().all(holds_all)
    }
}

/// Long instructions become overdue, and nets due, while nothing is ordered. Then comes a block full of short
/// ones, each of which lets two of those expire. Nothing, if the first did not arrive within `allowed_ms`.
async fn make_largest_block(
    network: &Network,
    pause: &Mutex<Option<Pause>>,
    lanes: &[Sender<Bytes>],
    allowed_ms: u64,
) -> Option<CertifiedBlock> {
    let (deadline, first) = (now() + allowed_ms, allowed_ms as usize * 1_000);
    let work = network.layout.genesis.parameters.max_block_work;
    // Enough for the largest block, and for a few empty ones that may come before it.
    let overdue = CertifiedBlock::max_endings(work) as usize + 5 * Instruction::REMOVALS_PER_BLOCK;
    let long =
        instructions(network, first..first + overdue, (52, u64::MAX, &"r".repeat(35)), deadline);
    let count = work as usize / 64;
    let short = instructions(network, first..first + count, (30, 1, ""), deadline + 1_000_000);
    for wave in [nets(network, deadline), long].concat().chunks(12) {
        let settling = wave.iter().enumerate().map(|(nth, it)| network.settle(nth % 3, it));
        let results = join_all(settling).await;
        if results.iter().any(|it| it.result.outcomes[0].is_failure()) {
            return None;
        }
    }
    *pause.lock() = Some(Pause::default());
    // A leader that has not given up its view could still propose a part of them.
    eventually(async || (pause.lock().as_ref()?.timed_out.len() == 3).then_some(())).await;
    // If execution has lately lagged, admission takes only a part of them until something is executed.
    for (nth, envelope) in short.iter().enumerate() {
        lanes[nth % 3].send(envelope.bytes().clone()).unwrap();
    }
    eventually(async || pause.lock().as_ref()?.all_hold(short.len()).then_some(())).await;
    eventually(async || (now() > deadline).then_some(())).await;
    *pause.lock() = None;
    let path = format!("/v1/envelopes/{}?wait=none", short[0].id());
    let height = eventually(async || match network.get(0, &path).await {
        Ok(Fate::Certified(result)) => Some(result.height()),
        _ => None,
    })
    .await;
    Some(read(network, 0, height).await).filter(|block| codec::encoded_len(block) > QUEUE_BYTES)
}

/// Through the Rust client, which verifies it.
async fn read(network: &Network, validator: usize, height: Height) -> CertifiedBlock {
    network.client(validator).follow(height, 0).next(PATIENCE).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_fills_in_history_across_the_largest_block() {
    fill_in_history(Network::lay_out(4)).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it takes twice the time and memory of the one above, so `.ci/run` runs it alone"]
async fn a_validator_fills_in_history_across_the_largest_of_large_blocks() {
    fill_in_history(Network::planned(4, 1_000, true)).await;
}

async fn fill_in_history(mut network: Network) {
    let pause = Arc::new(Mutex::new(None::<Pause>));
    let mut lanes = Vec::new();
    for validator in 0..4 {
        let config = network.config(validator);
        config.history = frequent();
        config.admission.max_commit_gap_ms = 60_000;
        // Less than the block takes as JSON.
        config.api.limits.memory_mib = 128.try_into().unwrap();
        let (pause, (lane, envelopes)) = (pause.clone(), mpsc::channel());
        lanes.push(lane);
        let hooks = sieve_and_smuggler(envelopes, move |message, _| {
            let from = ValidatorId(validator as u16);
            pause.lock().as_mut().is_none_or(|pause| pause.lets_pass(from, message))
        });
        network.start(validator, hooks);
    }
    network.start_the_rest().await;
    network.stop(3);

    let mut largest = None;
    for allowed_ms in [8_000, 20_000, 50_000] {
        if largest.is_none() {
            largest = make_largest_block(&network, &pause, &lanes, allowed_ms).await;
        }
    }
    let block = largest.expect("no block was larger than a link's queue");
    let endings: usize = block.notices.iter().map(|notice| notice.endings.len()).sum();
    let bytes = codec::encoded_len(&block) - codec::encoded_len(&block.proof);
    println!("{bytes} bytes and {endings} endings");
    let work = network.layout.genesis.parameters.max_block_work;
    assert!(endings as u64 <= CertifiedBlock::max_endings(work));
    assert!(bytes <= CertifiedBlock::max_bytes(work));
    let items: usize = block.notices.iter().map(Notice::items).sum();
    assert_eq!(items - endings, 2 * Obligation::TURNS_PER_BLOCK);

    for peer in 0..3 {
        snapshot_above(&mut network, peer, block.height()).await;
    }
    start_by_snapshot(&mut network, 3, block.height()).await;
    network.until(3, |status| status.health.healthy && status.oldest == Height(1)).await;
    let filled_in = read(&network, 3, block.height()).await;
    assert!(filled_in.notices == block.notices && filled_in.envelopes == block.envelopes);
    let (_, metrics) = network.exchange(3, "GET /metrics HTTP/1.0", &[]).await;
    assert!(!metrics.contains("reason=\"lied\""));

    let path = format!("/v1/blocks?height={}&limit=1", block.height());
    let as_json: Vec<CertifiedBlock> = network.get(3, &path).await.unwrap();
    assert!(as_json[0].notices == block.notices && as_json[0].envelopes == block.envelopes);
}
