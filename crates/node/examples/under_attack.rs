//! Measures how long honest peers' messages wait at one real validator of 100, while 33 liars send it the
//! costliest frames that we know, as fast as it takes them. Each attack meets a fresh validator.
//!
//!     cargo run --release -p tallyrun-node --example under_attack -- [SECONDS] [PART OF A NAME]
//!
//! Ten honest peers each send a batch, a QC and a probe twenty times a second. What is timed is the whole
//! way to the probe's answer, so it includes both links. It fails unless 99 in 100 take under 20 ms, and
//! none over 100.

#[expect(dead_code, reason = "it needs no true page of blocks")]
#[path = "../tests/peer_costs/cases.rs"]
mod cases;
#[path = "../tests/peer_costs/seat.rs"]
mod seat;

use std::{
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::future::join_all;
use tallyrun_consensus::{Certificates, Message, Vote};
use tallyrun_node::{
    Hooks, Node, PeerMessage,
    config::DelayProfile,
    devnet::{self, Layout, Plan},
};
use tallyrun_protocol::{
    BatchBody, Committee, Digest, Epoch, Height, RELEASED_PROTOCOL, Statement, Tip, ValidatorId,
    View, development,
};
use tokio::{
    sync::Barrier,
    time::{sleep, sleep_until, timeout},
};

use cases::{LIARS, Maker};
use seat::Seat;

const HONEST: std::ops::Range<u16> = 1..11;
const PERIOD: Duration = Duration::from_millis(50);
const LIARS_THREADS: usize = 3;

fn main() -> ExitCode {
    let mut args = std::env::args().skip(1);
    let time =
        Duration::from_secs(args.next().map_or(10, |text| text.parse().expect("give seconds")));
    let only = args.next().unwrap_or_default();
    let folder = tempfile::tempdir().expect("there is room for a network");
    let plan = Plan {
        validators: 100,
        accounts: 1_000,
        protocol: RELEASED_PROTOCOL,
        large_blocks: false,
        delays: DelayProfile::None,
        first_port: None,
    };
    let layout = devnet::lay_out(folder.path(), &plan).expect("there is room for a network");
    let committee = Committee::new(&layout.genesis).expect("development keys are valid");
    let makers = cases::frame_lengths().map(|frame_bytes| Maker {
        genesis: &layout.genesis,
        committee: &committee,
        sign: seat::sign,
        frame_bytes,
    });
    let [short, load, long] = makers.each_ref().map(lies);
    // Each at the greatest length that is taken unasked, and at the greatest that is taken at all.
    let lengths =
        short.into_iter().zip(load).zip(long).map(|(((name, short), (_, load)), (_, long))| {
            let longest = |is_asked| {
                [&long, &load, &short]
                    .into_iter()
                    .find(|frame| PeerMessage::fits(frame, 100, || is_asked))
                    .cloned()
            };
            (name, Vec::from_iter(longest(false).into_iter().chain(longest(true))))
        });
    let mut attacks = Vec::from_iter(lengths);
    let all = attacks.iter().flat_map(|(_, frames)| frames.clone()).collect();
    attacks
        .extend([("all of these, each liar in an order of its own", all), ("nothing", Vec::new())]);

    println!(
        "| The liars send | Median, ms | p99 | Longest | Under 20 ms |\n|---|---|---|---|---|"
    );
    let mut is_met = true;
    for (name, frames) in attacks.iter().filter(|(name, _)| name.contains(&only)) {
        let mut waits = measure(&layout, &makers[0], frames, time);
        waits.sort_unstable();
        let [median, p99, longest] = [50, 99, 100]
            .map(|percent| waits[(waits.len() - 1) * percent / 100].as_secs_f64() * 1e3);
        let prompt = waits.partition_point(|&wait| wait < Duration::from_millis(20));
        println!(
            "| {name} | {median:.1} | {p99:.1} | {longest:.1} | {prompt} of {} |",
            waits.len()
        );
        is_met &= p99 < 20.0 && longest <= 100.0;
    }
    if is_met { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn lies(maker: &Maker) -> Vec<(&'static str, Bytes)> {
    let queries = maker.queries(&[Tip::START; 100], Height(1));
    let cases = [maker.certificates(), maker.blocks(), maker.batches(), queries, maker.the_rest()];
    let cases = cases.into_iter().flatten().filter(|case| !case.needs_the_honest);
    cases.map(|case| (case.name, case.message.frame())).collect()
}

fn measure(layout: &Layout, maker: &Maker, frames: &[Bytes], time: Duration) -> Vec<Duration> {
    let victim =
        Node::start(layout.validators[0].config.clone(), Hooks::default()).expect("it starts");
    let (ready, committee) = (&Barrier::new(1 + LIARS_THREADS), maker.committee);
    let qc = Message::Certificates(Certificates { qc: Some(maker.high_qc()), tc: None });
    let qc = PeerMessage::Consensus(Epoch(0), qc).frame();
    let waits = thread::scope(|scope| {
        for nth in 0..LIARS_THREADS {
            scope.spawn(move || {
                block_on(async {
                    let ids = LIARS.skip(nth).step_by(LIARS_THREADS);
                    let liars =
                        join_all(ids.map(async |id| (id, Seat::link(layout, id).await))).await;
                    ready.wait().await;
                    join_all(liars.into_iter().map(|liar| attack(liar, committee, frames, time)))
                        .await;
                });
            });
        }
        block_on(async {
            let mut peers =
                join_all(HONEST.map(async |id| (id, Seat::link(layout, id).await))).await;
            peers[0].1.send(qc.clone());
            peers[0].1.probe().await;
            ready.wait().await;
            join_all(peers.into_iter().map(|peer| behave(peer, committee, &qc, time)))
                .await
                .concat()
        })
    });
    victim.stop().expect("it stops");
    waits
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.expect("there is room for a runtime").block_on(work)
}

/// The clock starts when a message was due, so one that is held up by the one before counts that too.
async fn behave(
    (id, mut seat): (u16, Seat),
    committee: &Committee,
    qc: &Bytes,
    time: Duration,
) -> Vec<Duration> {
    let (lane, envelopes) = (ValidatorId(id), vec![Bytes::from(vec![0; 500]); 24]);
    let batch = BatchBody::seal(
        committee,
        &development::validator_keys(lane).identity,
        lane,
        Tip::START,
        envelopes,
    );
    let batch = PeerMessage::Consensus(Epoch(0), Message::Batch(batch)).frame();
    let (began, mut waits) =
        (Instant::now() + PERIOD * id.into() / HONEST.len() as u32, Vec::new());
    while let due = began + PERIOD * waits.len() as u32
        && due < began + time
    {
        sleep_until(due.into()).await;
        seat.send(batch.clone());
        seat.send(qc.clone());
        // One that is never answered counts as a wait of a second.
        let _ = timeout(Duration::from_secs(1), seat.probe()).await;
        waits.push(due.elapsed());
    }
    waits
}

/// Between its frames goes a good vote for a view long past, in case that should earn it anything.
async fn attack(
    (id, mut seat): (u16, Seat),
    committee: &Committee,
    frames: &[Bytes],
    time: Duration,
) {
    let (view, block) = (View(1), Digest::ZERO);
    let signature = seat::sign(id..id + 1, &committee.digest(Statement::Vote { view, block }));
    let vote =
        PeerMessage::Consensus(Epoch(0), Message::Vote(Vote { view, block, signature })).frame();
    let (end, mut frames) = (Instant::now() + time, frames.iter().cycle().skip(id.into()));
    while Instant::now() < end {
        let mut queued = seat.sender.links()[0].1.queued_bytes as usize;
        while queued < 32 << 10
            && let Some(frame) = frames.next()
        {
            [frame, &vote].into_iter().for_each(|frame| seat.send(frame.clone()));
            queued += frame.len() + 256;
        }
        let discard = async {
            loop {
                seat.receiver.recv(&mut Vec::new()).await;
            }
        };
        tokio::select! {
            () = sleep(PERIOD / 2) => {}
            _ = discard => {}
        }
    }
}
