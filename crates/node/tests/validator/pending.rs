//! A validator calls an envelope pending only while it holds it, and refuses none that it holds.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
};

use futures::future::join_all;
use parking_lot::Mutex;
use tallyrun_consensus::{Message, Now};
use tallyrun_node::{Hooks, Interceptor, Outgoing};
use tallyrun_protocol::{
    Decision, Envelope, Height, Reconfiguration, Transaction, ValidatorId,
    api::{BINARY, Code, Fate},
    development,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::{
    epochs::replace_keys,
    gaps::start_by_snapshot,
    network::{Network, PATIENCE, PAYER, eventually, parse},
    refusals::start_with_a_brake,
    sieve::sieve,
    snapshots::{frequent, running, snapshot_above},
};

async fn fate(network: &Network, validator: usize, envelope: &Envelope) -> Result<Fate, Code> {
    network.get(validator, &format!("/v1/envelopes/{}?wait=none", envelope.id())).await
}

/// Validator 3 lacks the history in which the envelope settled.
pub(crate) async fn settled_in_a_gap() -> (Network, Envelope) {
    let mut network = running(frequent()).await;
    network.stop(3);
    while network.settle(0, &network.payment(1, 100_000)).await.height() < Height(30) {}
    let envelope = network.payment(25, 100_000);
    let settled = network.settle(0, &envelope).await.height();
    for peer in 0..3 {
        snapshot_above(&mut network, peer, settled + 1).await;
    }
    // Links keep their last frames for a peer that is away, and those can hold the whole chain.
    (0..3).for_each(|peer| network.stop(peer));
    (0..3).for_each(|peer| network.start(peer, Hooks::default()));
    // Its budget keeps the gap open, as a long absence does for as long as it has lasted.
    fs::remove_dir_all(&network.config(3).data).unwrap();
    network.config(3).history.retention_mib = Some(0);
    start_by_snapshot(&mut network, 3, settled + 1).await;
    assert!(network.until(3, |status| status.health.healthy).await.oldest > settled);
    (network, envelope)
}

#[tokio::test]
async fn an_envelope_that_committed_in_a_gap_is_not_called_pending() {
    let (network, envelope) = settled_in_a_gap().await;
    for wait in ["certified&timeout_ms=3000", "none", "none&hold=true"] {
        let answer = eventually(async || network.submit(3, wait, envelope.bytes()).await.ok());
        assert_eq!(answer.await, Fate::Unknown, "with wait={wait}");
    }
    network.settle(3, &network.payment(1, 100_000)).await;
}

#[tokio::test]
async fn an_envelope_that_committed_in_a_gap_is_not_called_pending_while_execution_is_slow() {
    let (mut network, envelope) = settled_in_a_gap().await;
    network.stop(3);
    network.config(3).admission.max_lag_ms = 60_000;
    let brake = start_with_a_brake(&mut network, 3);
    network.start_the_rest().await;
    let _held = brake.lock_arc();
    let answer = async || network.submit(3, "none", envelope.bytes()).await;
    let answer = eventually(async || Some(answer().await).filter(|it| *it != Ok(Fate::Unknown)));
    assert_eq!(answer.await, Err(Code::CatchingUp));
}

/// Execution drops it here, as it does one that is beyond its payer's overdraft or too early for its block.
#[tokio::test]
async fn an_envelope_that_execution_drops_is_no_longer_pending_and_its_sender_is_told() {
    let mut network = Network::lay_out(1);
    let envelope = network.payment(1, 110_000);
    let id = envelope.id();
    let before_block =
        Box::new(move |_: &_, envelopes: &mut Vec<Envelope>| envelopes.retain(|it| it.id() != id));
    network.start(0, Hooks { before_block: Some(before_block), ..Hooks::default() });
    network.start_the_rest().await;

    let answer = eventually(async || {
        network.submit(0, "certified&timeout_ms=60000", envelope.bytes()).await.ok()
    });
    assert_eq!(timeout(PATIENCE / 2, answer).await, Ok(Fate::Unknown));
    assert_eq!(fate(&network, 0, &envelope).await, Ok(Fate::Unknown));
}

/// What is admitted never reaches a batch, as when the validator is paused just then.
struct NeverSeals;

impl Interceptor for NeverSeals {
    fn received(&mut self, _: Now, _: ValidatorId, _: &Message) {}

    fn send(&mut self, _: Now, outgoing: Vec<Outgoing>) -> Vec<Outgoing> {
        outgoing
    }

    fn takes_envelopes(&self) -> bool {
        false
    }

    fn deadline(&self) -> Option<u64> {
        None
    }
}

#[tokio::test]
async fn a_validator_that_loses_its_vote_calls_nothing_pending() {
    let mut network = Network::lay_out(5);
    network.start(4, Hooks { messages: Some(Box::new(NeverSeals)), ..Hooks::default() });
    network.start_the_rest().await;
    let envelope = network.payment(1, 110_000);
    let taken = eventually(async || network.submit(4, "none", envelope.bytes()).await.ok());
    assert_eq!(taken.await, Fate::Pending);

    let change = Reconfiguration::ChangeValidators { add: vec![], remove: vec![ValidatorId(4)] };
    let decision = Decision::Reconfigure { change }.into();
    let removal = network.sign([Transaction::Propose { decision }], &development::governor_key());
    network.settle(0, &removal).await;
    network.until(4, |status| status.epoch.0 == 1).await;
    eventually(async || (fate(&network, 4, &envelope).await == Ok(Fate::Unknown)).then_some(()))
        .await;
    let new = network.payment(2, 110_000);
    assert_eq!(network.submit(4, "none", new.bytes()).await, Err(Code::NotAValidator));
    // Its lane would order it if the vote came back.
    assert_eq!(network.submit(4, "none", envelope.bytes()).await, Ok(Fate::Unknown));
}

#[tokio::test]
async fn a_validator_that_misses_the_end_of_an_epoch_refuses_nothing_that_it_has_taken() {
    let (mut network, is_cut) = (Network::lay_out(4), Arc::new(AtomicBool::new(false)));
    for validator in 0..3 {
        let is_cut = is_cut.clone();
        network.start(validator, sieve(move |_, to| to.index() != 3 || !is_cut.load(Relaxed)));
    }
    let (lend, black_holes) = mpsc::channel();
    let hooks = Hooks {
        messages: Some(Box::new(NeverSeals)),
        black_holes: Some(Box::new(move |holes| lend.send(holes).unwrap())),
        ..Hooks::default()
    };
    network.start(3, hooks);
    network.start_the_rest().await;
    let envelope = network.payment(1, 110_000);
    let taken = eventually(async || network.submit(3, "none", envelope.bytes()).await.ok());
    assert_eq!(taken.await, Fate::Pending);

    // It hears of the end over TCP. It must stay behind, so it may not ask for a snapshot either.
    black_holes.recv().unwrap().set(&[0, 1, 2].map(ValidatorId));
    is_cut.store(true, Relaxed);
    replace_keys(&mut network, 1).await;
    let has_heard = async || fate(&network, 3, &envelope).await == Err(Code::CatchingUp);
    eventually(async || has_heard().await.then_some(())).await;
    assert_eq!(network.submit(3, "none", envelope.bytes()).await, Ok(Fate::Pending));
}

#[tokio::test]
async fn what_a_validator_took_and_executed_as_it_fell_behind_gets_its_result_once_it_has_caught_up()
 {
    let (mut network, brake) = (Network::lay_out(4), Arc::new(Mutex::new(())));
    let ((lend, lent), held) = (mpsc::channel(), brake.clone());
    let hooks = Hooks {
        before_block: Some(Box::new(move |_, envelopes| {
            drop((!envelopes.is_empty()).then(|| held.lock()))
        })),
        black_holes: Some(Box::new(move |holes| lend.send(holes).unwrap())),
        ..Hooks::default()
    };
    let is_cut = Arc::new(AtomicBool::new(false));
    for validator in 0..3 {
        let is_cut = is_cut.clone();
        network.start(validator, sieve(move |_, to| to.index() != 3 || !is_cut.load(Relaxed)));
    }
    network.start(3, hooks);
    network.start_the_rest().await;
    let (holes, held, envelope) =
        (lent.recv().unwrap(), brake.lock_arc(), network.payment(1, 110_000));
    let taken = eventually(async || network.submit(3, "none", envelope.bytes()).await.ok());
    assert_eq!(taken.await, Fate::Pending);
    let head = format!(
        "POST /v1/envelopes?wait=certified&timeout_ms=60000 HTTP/1.0\r\ncontent-type: {BINARY}"
    );
    let mut waiting = network.send(3, &head, envelope.bytes()).await;
    let height = eventually(async || match fate(&network, 0, &envelope).await {
        Ok(Fate::Certified(result)) => Some(result.height()),
        _ => None,
    })
    .await;
    network.until(3, |status| status.committed >= height).await;

    holes.set(&[0, 1, 2].map(ValidatorId));
    is_cut.store(true, Relaxed);
    replace_keys(&mut network, 1).await;
    let has_heard = async || fate(&network, 3, &envelope).await == Err(Code::CatchingUp);
    eventually(async || has_heard().await.then_some(())).await;
    let offers = [crate::groups::offer(&envelope, 0)];
    let [in_a_group] = crate::groups::reports(&network, 3, "submissions", offers).await;
    assert_eq!(in_a_group.last(), Some(&Ok(Fate::Pending)));
    drop(held);
    network.until(3, |status| status.executed >= height).await;
    let mut again = network.send(3, &head.replace("certified", "none"), envelope.bytes()).await;
    // One that cannot wait is told to come back, and not that the envelope is unknown.
    let (mut hasty, mut answer) =
        (network.send(3, &head.replace("60000", "0"), envelope.bytes()).await, String::new());
    hasty.read_to_string(&mut answer).await.unwrap();
    assert!(answer.contains(r#""code":"catching_up""#), "{answer}");
    is_cut.store(false, Relaxed);
    holes.set(&[]);
    for socket in [&mut waiting, &mut again] {
        let mut answer = String::new();
        socket.read_to_string(&mut answer).await.unwrap();
        match parse((true, answer.split_once("\r\n\r\n").unwrap().1.into())).unwrap() {
            Fate::Certified(result) => assert_eq!(result.height(), height),
            Fate::Committed(receipt) => assert_eq!(receipt.height, height),
            other => panic!("{other:?}"),
        }
    }
}

#[tokio::test]
async fn an_envelope_is_not_refused_for_the_room_that_its_own_copy_has_taken() {
    let mut network = Network::lay_out(1);
    // A party may have one such envelope pending, but not two.
    network.config(0).admission.max_lag_work = 300_000;
    network.config(0).admission.max_commit_gap_ms = 60_000;
    network.start_the_rest().await;
    let payment = network.payment(1, 60_000).content().entries[0].transaction.clone();
    let key = development::party_key(development::member_of(PAYER));
    let envelope = network.sign(vec![payment; 8_000], &key);
    let head = format!(
        "POST /v1/envelopes?wait=none HTTP/1.0\r\ncontent-type: {BINARY}\r\ncontent-length: {}\r\n\r\n",
        envelope.bytes().len()
    );
    let request = [head.as_bytes(), envelope.bytes()].concat();
    let (most, last) = request.split_at(request.len() - 1);

    // Their last bytes come together, so that each request finds the envelope unknown.
    let mut sockets = Vec::new();
    for _ in 0..8 {
        let mut socket = TcpStream::connect(network.config(0).api.listen).await.unwrap();
        socket.set_nodelay(true).unwrap();
        socket.write_all(most).await.unwrap();
        sockets.push(socket);
    }
    network.until(0, |_| true).await;
    let answers = join_all(sockets.iter_mut().map(async |socket| {
        let mut answer = String::new();
        socket.write_all(last).await.unwrap();
        socket.read_to_string(&mut answer).await.unwrap();
        answer
    }));
    for answer in answers.await {
        assert!(answer.starts_with("HTTP/1.0 200"), "{answer}");
    }
}
