//! Records the fixtures from a short life of a real network, with a change of epoch and a lost disk in it.

use std::{collections::BTreeMap, fs, path::Path, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;
use tallyrun_client::Verdict;
use tallyrun_consensus::{LaneAcks, Message, Now};
use tallyrun_node::{
    Hooks, Interceptor, Outgoing, PeerMessage, backfill_message,
    config::{DelayProfile, History},
    snapshot_message::{Piece, PieceId, Reply, Request},
};
use tallyrun_protocol::{
    CertifiedAccount, CertifiedBlock, Decision, Entry, Epoch, EpochChange, Height, Parameters,
    PartyId, Reconfiguration, Release, Tip, Transaction, ValidatorId,
    api::{Fate, Status, ValidatorStatus},
    codec, development,
};
use tallyrun_state::SnapshotFile;
use tallyrun_store::Reader;

use crate::{
    VALIDATORS, copy_folder, kind,
    network::{Network, PATIENCE, PAYER, eventually},
};

pub(crate) const VECTORS: &str = include_str!("../../../protocol/tests/vectors.json");

/// The longest frame of each kind, since that shows the most of its format.
#[derive(Clone, Default)]
struct Frames(Arc<Mutex<BTreeMap<String, Bytes>>>);

impl Frames {
    fn keep(&self, message: PeerMessage) {
        let (mut frames, frame) = (self.0.lock(), message.frame());
        let kept = frames.entry(kind(&message)).or_default();
        if frame.len() > kept.len() {
            *kept = frame;
        }
    }

    fn hooks(&self) -> Hooks {
        Hooks { messages: Some(Box::new(self.clone())), ..Hooks::default() }
    }
}

impl Interceptor for Frames {
    fn received(&mut self, _: Now, _: ValidatorId, message: &Message) {
        self.keep(PeerMessage::Consensus(Epoch(0), message.clone()));
    }

    fn send(&mut self, _: Now, outgoing: Vec<Outgoing>) -> Vec<Outgoing> {
        outgoing
    }

    fn deadline(&self) -> Option<u64> {
        None
    }
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn record(folder: &Path) {
    let _ = fs::remove_dir_all(folder);
    ["answers", "frames"].iter().for_each(|it| fs::create_dir_all(folder.join(it)).unwrap());
    crate::large::record(&folder.join("large"));
    let (mut network, frames) = (Network::lay_out(VALIDATORS as u16), Frames::default());
    for validator in 0..VALIDATORS {
        let config = network.config(validator);
        // With distances an idle chain grows slowly, which keeps the files small.
        config.development.delays = DelayProfile::ContinentsHalf;
        let snapshot_period_ms = 4_000.try_into().unwrap();
        config.history = History { snapshot_period_ms, snapshot_min_mib: 0, ..History::default() };
        network.start(validator, frames.hooks());
    }
    network.start_the_rest().await;
    let payment = network.payment(1, 60_000);
    let height = network.settle(0, &payment).await.proof.checkpoint().height;
    let never_sent = network.payment(2, 0);

    // The others time out without it, and then it asks them for all that it lacks.
    network.stop(3);
    fs::remove_dir_all(&network.config(3).data).unwrap();
    send_every_kind_of_transaction(&network).await;
    take_obligations_through_their_lives(&network).await;
    network.until(0, |status| status.timeouts > 0).await;
    network.start(3, frames.hooks());
    network.start_the_rest().await;
    // The interceptor is not told a message's epoch, so it keeps only those of the first.
    let frames = Frames(Arc::new(Mutex::new(frames.0.lock().clone())));

    let parameters = network.layout.genesis.parameters;
    let parameters = Parameters { max_skew_ms: parameters.max_skew_ms + 1, ..parameters };
    let decision = Decision::Reconfigure { change: Reconfiguration::SetParameters { parameters } };
    let proposal = Transaction::Propose { decision: decision.into() };
    network.settle(0, &network.sign([proposal], &development::governor_key())).await;
    network.until(0, |status| status.epoch > Epoch(0) && status.health.healthy).await;
    let last = network.settle(0, &network.payment(3, 60_000)).await.proof.checkpoint().height;

    let answers = Answers { network: &network, folder: &folder.join("answers") };
    let (id, expiry) = (never_sent.id(), never_sent.content().expiry.0);
    answers.save::<Fate>("result", &format!("envelopes/{}", payment.id())).await;
    let body = never_sent.outline().body;
    answers.save::<Fate>("expiry", &format!("envelopes/{id}?expiry={expiry}&body={body}")).await;
    answers
        .save::<CertifiedAccount>("account", &format!("accounts/{PAYER}?min_height={last}"))
        .await;
    answers.save::<Vec<CertifiedBlock>>("blocks", &format!("blocks?height={height}&limit=8")).await;
    answers.save::<Status>("status", "status").await;
    answers.save::<Vec<ValidatorStatus>>("validators", "validators").await;
    let changes = answers.save::<Vec<EpochChange>>("epochs", "epochs").await;
    let changes = changes.into_iter().map(Arc::new).collect();
    frames.keep(PeerMessage::Consensus(Epoch(0), Message::FetchEpochs { after: Epoch(0) }));
    frames.keep(PeerMessage::Consensus(Epoch(1), Message::Epochs(changes)));
    let acks = LaneAcks { tips: vec![(ValidatorId(0), Tip::START)], vouched: Vec::new() };
    frames.keep(PeerMessage::Consensus(Epoch(0), Message::LaneAcks(acks)));
    frames.keep(PeerMessage::Release(Release::current()));

    let data = network.config(0).data.clone();
    let snapshot = eventually(async || {
        let mut files = fs::read_dir(data.join("snapshots")).ok()?.flatten();
        files.find_map(|it| SnapshotFile::open(&it.path()).ok().filter(|it| it.seal().is_some()))
    })
    .await;
    for validator in 0..VALIDATORS {
        network.until(validator, |status| status.certified >= last).await;
    }
    for validator in 0..VALIDATORS {
        network.stop(validator);
        copy_folder(&network.config(validator).data, &folder.join(format!("data-{validator}")));
    }
    keep_frames_of_history(&frames, &snapshot, &data, &network, height);
    fs::copy(&network.layout.genesis_path, folder.join("genesis.json")).unwrap();
    for (kind, frame) in frames.0.lock().iter() {
        fs::write(folder.join(format!("frames/{kind}.bin")), frame).unwrap();
    }
}

/// Those of the published vectors, by each of the parties that they name. Many fail, which pins how.
async fn send_every_kind_of_transaction(network: &Network) {
    let vectors: Value = serde_json::from_str(VECTORS).unwrap();
    let published = vectors["envelopes"].as_array().unwrap().iter();
    let entries = published.chain([&vectors["clearing"]["envelope"]]).flat_map(|envelope| {
        serde_json::from_value::<Vec<Entry>>(envelope["json"]["content"]["entries"].clone())
            .unwrap()
    });
    let signers = [PartyId(0), PartyId(1), development::VENUE, development::ISSUER];
    let (keys, client) = (signers.map(development::party_key), network.client(0));
    let envelopes =
        entries.map(|it| client.sign(vec![Entry { linked: false, ..it }], &keys.each_ref()));
    let sending = envelopes.map(async |it| client.submit(&it.unwrap(), PATIENCE).await);
    // One that holds a proof of possession for the vectors' own network is refused.
    let verdicts = futures::future::join_all(sending).await;
    assert!(verdicts.iter().filter(|it| matches!(it, Verdict::Certified(_))).count() > 10);
}

/// A trade's own is left due, partly settled and marked, and a net open, so that the snapshots have both.
async fn take_obligations_through_their_lives(network: &Network) {
    use tallyrun_protocol::*;

    let (keys, client) = ([0, 1].map(PartyId).map(development::party_key), network.client(0));
    let (now, tomorrow) = (tallyrun_client::now(), tallyrun_client::now() + Timestamp::DAY_MS);
    let (from, to, trade) = (AccountId(0), AccountId(1), TradeId::dated("T", tomorrow).unwrap());
    let (asset, currency, quantity, cash) = (AssetId(1), AssetId::CASH, 10, 5_000);
    let side = |member: u64, side| {
        let (account, counterparty, member) =
            (AccountId(member), PartyId(1 - member), PartyId(member));
        let (valid_until, hold) = (tomorrow, false);
        let instruction = Instruction {
            member,
            side,
            account,
            counterparty,
            asset,
            quantity,
            cash,
            trade,
            valid_until,
            hold,
        };
        Transaction::InstructDated(instruction.dated(Dated::on(now)).into())
    };
    let obligation = Obligation::id_of_trade([0, 1].map(PartyId), trade);
    for transaction in [
        side(0, Side::Deliver),
        side(1, Side::Receive),
        Transaction::Settle(SettlementSet { legs: vec![SettlementLeg { obligation, part: 4 }] }),
        Transaction::Waive(
            Waiver { member: PartyId(0), obligation, mark: NewMark::Stopped }.into(),
        ),
        Transaction::Book(
            Booking { from, to, asset, quantity, currency, cash, settle_at: tomorrow }.into(),
        ),
    ] {
        let envelope = client.sign(vec![Entry::new(transaction)], &keys.each_ref()).unwrap();
        let Verdict::Certified(certified) = client.submit(&envelope, PATIENCE).await else {
            panic!()
        };
        assert!(!certified.result.outcomes[0].is_failure(), "{certified:?}");
    }
}

/// These do not pass the interceptor, so they are made as a validator would make them.
fn keep_frames_of_history(
    frames: &Frames,
    snapshot: &SnapshotFile,
    data: &Path,
    network: &Network,
    height: Height,
) {
    let seal = snapshot.seal().unwrap().clone();
    let id = PieceId { snapshot: seal.checkpoint().height, chunk: 0, piece: 0 };
    frames.keep(PeerMessage::SnapshotRequest(Request::Offer { above: height }));
    frames.keep(PeerMessage::SnapshotReply(Reply::Offer(seal.into())));
    frames.keep(PeerMessage::SnapshotRequest(Request::Piece(id)));
    frames.keep(PeerMessage::SnapshotReply(Reply::Piece(
        Piece::read(snapshot, id).unwrap().unwrap(),
    )));

    let history = Reader::inspect(data, network.layout.genesis.network()).unwrap();
    let epochs = network.client(0).verifier().epochs();
    let request = backfill_message::Request {
        nonce: 1,
        top: height,
        bottom: height,
        skip: 0,
        wanted: backfill_message::Wanted::Page,
    };
    frames.keep(PeerMessage::BackfillRequest(request));
    frames.keep(PeerMessage::BackfillReply(request.answer(&history, &epochs).remove(0)));
}

struct Answers<'a> {
    network: &'a Network,
    folder: &'a Path,
}

impl Answers<'_> {
    /// As JSON and as canonical bytes.
    async fn save<T: Serialize + DeserializeOwned>(&self, name: &str, path: &str) -> T {
        let (found, json) =
            self.network.exchange(0, &format!("GET /v1/{path} HTTP/1.0"), &[]).await;
        assert!(found, "{path}: {json}");
        let value = serde_json::from_str(&json).unwrap();
        fs::write(self.folder.join(format!("{name}.json")), json).unwrap();
        fs::write(self.folder.join(format!("{name}.bin")), codec::encode(&value)).unwrap();
        value
    }
}
