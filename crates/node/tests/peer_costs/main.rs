//! The worst that each kind of frame can cost a validator. It is counted in pairings, allocations and
//! bytes. With `--nocapture` the first test prints a table, which has the times too.

#[expect(dead_code, reason = "the benchmark `under_attack` reads the rest")]
mod cases;
#[expect(dead_code, reason = "these tests need only a part of it")]
#[path = "../validator/network.rs"]
mod network;
mod seat;
mod subject;

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use tallyrun_consensus::{Message, Vote};
use tallyrun_node::{
    Hooks, PeerMessage, backfill_message as backfill,
    snapshot_message::{self as snapshots, Reply},
};
use tallyrun_protocol::{
    AccountId, AssetId, Committee, Digest, Epoch, Height, PartyId, Transaction, ValidatorId, View,
    development,
};

use cases::{Case, LIARS, Maker, SENDER};
use network::{Network, eventually};
use seat::Seat;
use subject::{KINDS, NETWORK, Step, Subject, VALIDATORS, limit};

/// The longest answer, with the frame that takes it past its limit.
const PAGE_BYTES: usize = backfill::ANSWER_BYTES + Message::max_bytes(4);

#[test]
fn no_kind_of_frame_costs_more_than_its_limit_or_a_pairing_that_nobody_pays_for() {
    let (genesis, committee) = &*NETWORK;
    let all = |frame_bytes| Maker { genesis, committee, sign: subject::sign, frame_bytes }.all();
    let mut kinds = BTreeSet::new();
    println!(
        "| Frame | Bytes | Decoding, ms | MiB | Longest step, ms | Its pairings | All pairings | Charged |"
    );
    for Case { name, before, message, .. } in cases::frame_lengths().into_iter().flat_map(all) {
        kinds.insert(limit(&message).kind);
        let (frame, mut subject) = (message.frame(), Subject::new());
        assert!(
            frame.len() <= Message::max_bytes(VALIDATORS.into()),
            "{name} is too long to arrive"
        );
        for (from, message) in before {
            subject.take(ValidatorId(from), &message.frame());
        }
        let cost = subject.take(ValidatorId(SENDER), &frame);
        let most = |of: fn(&Step) -> u64| cost.steps.iter().map(of).max().unwrap_or(0);
        println!(
            "| {name}{} | {} | {:.2} | {:.1} | {:.2} | {} | {} | {} |",
            if cost.kind.is_none() { " (refused)" } else { "" },
            frame.len(),
            cost.decoding.time.as_secs_f64() * 1e3,
            cost.decoding.allocated_bytes as f64 / f64::from(1 << 20),
            most(|step| step.time.as_micros() as u64) as f64 / 1e3,
            most(|step| step.pairings),
            cost.steps.iter().map(|step| step.pairings).sum::<u64>(),
            cost.charged_pairings,
        );
    }
    assert!(kinds.into_iter().eq(0..KINDS), "a kind of frame has no worst case");
}

#[tokio::test]
async fn false_tcs_and_votes_from_f_liars_are_charged_to_them_and_make_no_honest_peer_wait() {
    let mut network = Network::lay_out(VALIDATORS);
    network.start(0, Hooks::default());
    let (layout, genesis) = (&network.layout, &network.layout.genesis);
    let committee = &Committee::new(genesis).unwrap();
    let maker = Maker { genesis, committee, sign: seat::sign, frame_bytes: 0 };
    let Case { before, message, .. } = maker.certificates().swap_remove(2);
    let mut honest = Seat::link(layout, 1).await;
    before.iter().for_each(|(_, qc)| honest.send(qc.frame()));
    honest.probe().await;

    let mut liars = Vec::new();
    for liar in LIARS {
        liars.push(Seat::link(layout, liar).await);
    }
    liars.iter().for_each(|liar| (0..100).for_each(|_| liar.send(message.frame())));
    // Too few others are there for a quorum, so the suspects' votes are checked.
    let (view, block, signature) = (View(100), Digest::ZERO, seat::sign(0..1, &Digest::ZERO));
    let false_vote =
        PeerMessage::Consensus(Epoch(0), Message::Vote(Vote { view, block, signature }));
    let metrics = eventually(async || {
        liars.iter().for_each(|liar| liar.send(false_vote.frame()));
        honest.probe().await;
        let (_, metrics) = network.exchange(0, "GET /metrics HTTP/1.0", &[]).await;
        let seconds = |peer: u16| {
            let name = format!("tallyrun_peer_work_seconds_total{{peer=\"{peer}\"}} ");
            metrics.lines().find_map(|line| line.strip_prefix(&name)?.parse::<f64>().ok())
        };
        // Each has sent about as many frames as the honest peer, so the difference is in pairings.
        let honest = seconds(1)?;
        let is_charged = |liar| seconds(liar) > Some(2.0 * honest + 0.02);
        let waits = String::from_iter(metrics.lines().filter(|line| !line.ends_with(" 0")));
        LIARS.into_iter().all(is_charged).then_some(waits)
    });
    assert!(!metrics.await.contains("tallyrun_peer_waits_total{peer=\"1\""));
}

#[tokio::test]
async fn no_query_is_answered_with_more_than_a_page_however_much_history_there_is() {
    let mut network = Network::lay_out(4);
    let history = &mut network.config(0).history;
    (history.snapshot_period_ms, history.snapshot_min_mib) = (500.try_into().unwrap(), 0);
    (0..3).for_each(|validator| network.start(validator, Hooks::default()));
    let (from, to, asset) = (AccountId(u64::MAX - 1), AccountId(u64::MAX), AssetId(u64::MAX));
    let trade = Transaction::Trade { from, to, asset, quantity: u64::MAX, cash: u64::MAX };
    let (mut ordered, mut height) = (0, Height(0));
    while ordered < PAGE_BYTES + (2 << 20) {
        let key = |member| development::party_key(PartyId(member));
        let envelopes = Vec::from_iter(
            (0..6).map(|member| network.sign(vec![trade.clone(); 4_200], &key(member))),
        );
        ordered += envelopes.iter().map(|envelope| envelope.bytes().len()).sum::<usize>();
        let settling =
            envelopes.iter().enumerate().map(|(nth, envelope)| network.settle(nth % 3, envelope));
        height = join_all(settling).await[0].height();
    }

    let mut asker = Seat::link(&network.layout, 3).await;
    let offer = PeerMessage::SnapshotRequest(snapshots::Request::Offer { above: height });
    let seal = eventually(async || {
        answers(&mut asker, &offer).await.into_iter().find_map(|(_, answer)| match answer {
            PeerMessage::SnapshotReply(Reply::Offer(seal) | Reply::OfferBesideBlocks(seal)) => {
                Some(seal)
            }
            _ => None,
        })
    });
    let block = seal.await.block;
    let genesis = &network.layout.genesis;
    let committee = &Committee::new(genesis).unwrap();
    let maker = Maker { genesis, committee, sign: seat::sign, frame_bytes: 0 };
    // Long answers can be overtaken, so they are told apart by their kinds.
    let mut bytes_by_kind = BTreeMap::<usize, usize>::new();
    let mut count = |answers: Vec<(usize, PeerMessage)>| {
        for (bytes, answer) in answers {
            *bytes_by_kind.entry(limit(&answer).kind).or_default() += bytes;
        }
        bytes_by_kind.values().filter(|&&bytes| bytes > backfill::PAGE_BYTES).count()
    };
    let queries = maker.queries(&block.cut, block.height);
    let nothing = PeerMessage::Consensus(Epoch(0), Message::Probe { nonce: 0 });
    let metric = async |name: &str| {
        let (_, metrics) = network.exchange(0, "GET /metrics HTTP/1.0", &[]).await;
        metrics.lines().find_map(|line| line.strip_prefix(name)).unwrap().trim().to_owned()
    };
    let has_sent_all = async || metric("tallyrun_peer_queued_bytes ").await == "0";
    let dropped = async || metric("tallyrun_dropped_queries_total ").await;
    for Case { message, .. } in &queries {
        // A validator drops a query that has waited for long, or whose link is backed up. A peer then asks again.
        eventually(async || {
            let (before, mut heard) = (dropped().await, answers(&mut asker, message).await);
            while !has_sent_all().await {
                heard.extend(answers(&mut asker, &nothing).await);
            }
            heard.extend(answers(&mut asker, &nothing).await);
            let is_answered = heard.iter().any(|(_, it)| is_answer(message, it));
            let was_dropped = !is_answered && dropped().await != before;
            count(heard);
            (!was_dropped).then_some(())
        })
        .await;
    }
    eventually(async || {
        let has_sent_all = has_sent_all().await;
        (count(answers(&mut asker, &nothing).await) == 2 && has_sent_all).then_some(())
    })
    .await;
    assert!(bytes_by_kind.values().all(|&bytes| bytes <= PAGE_BYTES), "{bytes_by_kind:?}");
}

fn is_answer(query: &PeerMessage, heard: &PeerMessage) -> bool {
    use PeerMessage::*;
    match (query, heard) {
        (Consensus(_, query), Consensus(_, heard)) => matches!(
            (query, heard),
            (Message::FetchBlocks { .. }, Message::Blocks { .. })
                | (Message::FetchBatches(_), Message::Batches(_))
                | (Message::FetchEpochs { .. }, Message::Epochs(_))
        ),
        (SnapshotRequest(_), SnapshotReply(_)) => true,
        (BackfillRequest(query), BackfillReply(heard)) => query.nonce == heard.nonce,
        _ => false,
    }
}

/// Each with its length. Queries are taken in order, so the answer to a later one shows that it was, or was dropped.
async fn answers(asker: &mut Seat, query: &PeerMessage) -> Vec<(usize, PeerMessage)> {
    let (nonce, mut heard) = (rand::random(), Vec::new());
    let mark = backfill::Request {
        nonce,
        top: Height(0),
        bottom: Height(0),
        skip: 0,
        wanted: backfill::Wanted::Page,
    };
    asker.send(query.frame());
    eventually(async || {
        asker.send(PeerMessage::BackfillRequest(mark).frame());
        heard.extend(asker.probe().await);
        let is_mark = |message: &PeerMessage| matches!(message, PeerMessage::BackfillReply(reply) if reply.nonce == nonce);
        heard.iter().any(|(_, message)| is_mark(message)).then_some(())
    })
    .await;
    // The validator also sends what it sends to everybody.
    heard.retain(|(_, message)| match message {
        PeerMessage::Consensus(_, message) => {
            matches!(message, Message::Blocks { .. } | Message::Batches(_) | Message::Epochs(_))
        }
        _ => true,
    });
    heard
}
