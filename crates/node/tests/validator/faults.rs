//! Restarts, lost disks and a corrupted state.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tallyrun_consensus::{Message, Now};
use tallyrun_node::{BeforeBlock, Hook, Hooks, Interceptor, Outgoing, audit};
use tallyrun_protocol::{
    AssetId, Block, CertifiedAccount, Content, Envelope, Height, ValidatorId,
    api::{Code, Fate},
    development,
};
use tokio::time::timeout;

use crate::network::{Network, OPENING_CASH, PATIENCE, PAYER, eventually};

#[tokio::test]
async fn results_keep_their_place_when_all_restart_and_nobody_answers_alone() {
    let mut network = Network::running(4).await;
    let envelope = network.payment(25, 100_000);
    let before = network.settle(0, &envelope).await;
    (0..4).for_each(|validator| network.stop(validator));

    network.start(1, Hooks::default());
    let path = format!("/v1/envelopes/{}", envelope.id());
    assert_eq!(network.get::<Fate>(1, &path).await, Err(Code::CatchingUp));
    network.start_the_rest().await;
    let after = network.settle(1, &envelope).await;
    assert_eq!((after.height(), &after.result), (before.height(), &before.result));
    network.settle(2, &network.payment(1, 100_000)).await;

    network.stop(2);
    let report = audit(network.config(2), None, |_| {}).unwrap();
    assert_eq!((report.fault, report.transactions), (None, 2));
    assert!(report.certified >= before.height());
}

#[tokio::test]
async fn a_validator_that_lost_its_disk_catches_up_before_it_answers() {
    let mut network = Network::running(4).await;
    let envelope = network.payment(25, 100_000);
    let before = network.settle(3, &envelope).await;
    network.until(3, |status| status.certified > before.height() + 40).await;
    network.stop(3);
    std::fs::remove_dir_all(&network.config(3).data).unwrap();

    network.start(3, Hooks::default());
    let client = network.client(3);
    let payer = client.account(PAYER, PATIENCE).await.unwrap().state.account.unwrap();
    assert_eq!(payer.balance(AssetId::CASH), OPENING_CASH - 25);
    assert_eq!(network.settle(3, &envelope).await.result, before.result);
    network.settle(3, &network.payment(1, 100_000)).await;
}

#[tokio::test]
async fn a_validator_that_diverges_stops_answering_and_the_audit_names_the_place() {
    let mut network = Network::lay_out(4);
    let before_block = Box::new(|_: &_, envelopes: &mut Vec<Envelope>| envelopes.clear());
    network.start(3, Hooks { before_block: Some(before_block), ..Hooks::default() });
    network.start_the_rest().await;
    let envelope = network.payment(25, 100_000);
    let height = network.settle(0, &envelope).await.height();

    let diverged = |reason: &String| reason.contains("differs from the certified");
    let status = network.until(3, |it| it.health.reason.as_ref().is_some_and(diverged)).await;
    assert!(status.certified < height);
    assert_eq!(network.get::<CertifiedAccount>(3, "/v1/accounts/100").await, Err(Code::Diverged));
    assert_eq!(network.submit(3, "none", envelope.bytes()).await, Err(Code::Diverged));
    network.until(3, |later| later.committed > status.committed + 2).await;
    network.stop(3);

    let report = audit(network.config(3), None, |_| {}).unwrap();
    let fault = report.fault.unwrap();
    assert_eq!(report.height, height);
    assert!(fault.contains(&format!("transaction 0 (envelope {})", envelope.id())), "{fault}");
    assert!(fault.contains("account 100 should hold 99999975"), "{fault}");
}

#[tokio::test]
async fn a_restart_does_not_copy_results_that_differ_from_the_certified_ones() {
    let mut network = Network::lay_out(4);
    let before_block = Box::new(|_: &_, envelopes: &mut Vec<Envelope>| envelopes.clear());
    network.start(3, Hooks { before_block: Some(before_block), ..Hooks::default() });
    network.start_the_rest().await;
    let height = network.settle(0, &network.payment(25, 100_000)).await.height();
    network.until(3, |status| status.committed > height + 10).await;
    network.stop(3);

    let (before_block, executed) = witness();
    network.start(3, Hooks { before_block, ..Hooks::default() });
    let count = eventually(async || executed.lock().get(&height).copied()).await;
    assert_eq!(count, 1);
}

#[tokio::test]
async fn a_restart_executes_only_what_the_certified_results_name() {
    let mut network = Network::lay_out(1);
    let before_block = Box::new(|_: &_, envelopes: &mut Vec<Envelope>| {
        envelopes.retain(|envelope| envelope.content().nonce != 0);
    });
    network.start(0, Hooks { before_block: Some(before_block), ..Hooks::default() });
    network.start_the_rest().await;
    let Content { network: id, expiry, entries, .. } =
        network.payment(1, 100_000).content().clone();
    let key = development::party_key(development::member_of(PAYER));
    // It stands for one with a bad signature, which the ingress would not let in.
    let dropped = Envelope::sign(id, expiry, 0, entries, &[&key]).unwrap();
    network.submit(0, "none", dropped.bytes()).await.unwrap();
    let height = network.settle(0, &network.payment(25, 100_000)).await.height();
    network.until(0, |status| status.certified > height + 10).await;
    network.stop(0);

    network.start_the_rest().await;
    let payer = network.client(0).account(PAYER, PATIENCE).await.unwrap().state.account.unwrap();
    assert_eq!(payer.balance(AssetId::CASH), OPENING_CASH - 25);
}

#[tokio::test]
async fn an_envelope_taken_before_the_first_commit_is_not_refused_when_it_expires() {
    let mut network = Network::lay_out(4);
    network.config(0).admission.max_commit_gap_ms = PATIENCE.as_millis() as u64;
    // Without endorsements, no state certificate commits the block of the highest QC.
    let (lost, unendorsed) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicBool::new(true)));
    // A bare quorum, so that nobody turns up later with the proof of another commit.
    let start = |network: &mut Network| {
        for validator in 0..3 {
            let messages: Hook<dyn Interceptor> =
                Some(Box::new(Lost { votes: lost.clone(), endorsements: unendorsed.clone() }));
            network.start(validator, Hooks { messages, ..Hooks::default() });
        }
    };
    start(&mut network);
    let timeouts = network.until(0, |status| status.committed > Height(0)).await.timeouts;
    // Timing out stores the highest QC, whose block has not committed.
    lost.store(true, Relaxed);
    network.until(0, |status| status.timeouts > timeouts + 2).await;
    (0..3).for_each(|validator| network.stop(validator));
    start(&mut network);

    // It is refused at once until a quorum has answered, and after that it is held.
    let answer = eventually(async || {
        let envelope = network.payment(1, 1_000);
        let mut answer = pin!(network.submit(0, "certified", envelope.bytes()));
        timeout(Duration::from_secs(2), &mut answer).await.err()?;
        let read = network.get::<CertifiedAccount>(0, "/v1/accounts/100").await;
        assert_eq!(read.err(), Some(Code::CatchingUp));
        lost.store(false, Relaxed);
        unendorsed.store(false, Relaxed);
        Some(answer.await)
    });
    let answer = answer.await;
    assert!(matches!(answer, Ok(Fate::Certified(_) | Fate::Expired(_))), "{answer:?}");
}

/// Sends none of each kind while its flag is set.
struct Lost {
    votes: Arc<AtomicBool>,
    endorsements: Arc<AtomicBool>,
}

impl Interceptor for Lost {
    fn received(&mut self, _: Now, _: ValidatorId, _: &Message) {}

    fn send(&mut self, _: Now, mut outgoing: Vec<Outgoing>) -> Vec<Outgoing> {
        outgoing.retain(|it| match it.message {
            Message::Vote(_) => !self.votes.load(Relaxed),
            Message::Endorsement(_) => !self.endorsements.load(Relaxed),
            _ => true,
        });
        outgoing
    }

    fn deadline(&self) -> Option<u64> {
        None
    }
}

/// Notes how many envelopes each height is given to execute.
fn witness() -> (Hook<BeforeBlock>, Arc<Mutex<BTreeMap<Height, usize>>>) {
    let counts = Arc::new(Mutex::new(BTreeMap::new()));
    let notes = counts.clone();
    let note = move |block: &Block, envelopes: &mut Vec<Envelope>| {
        notes.lock().insert(block.height, envelopes.len());
    };
    (Some(Box::new(note)), counts)
}
