//! Taking a snapshot from peers: from one that lies, and in the moment after it has come.

use std::{
    sync::mpsc,
    time::{Duration, Instant},
};

use tallyrun_net::{BlackHoles, Receiver, Sender};
use tallyrun_node::{
    Hooks, PeerMessage,
    config::History,
    snapshot_message::{Piece, Reply, Request},
};
use tallyrun_protocol::{
    Block, Checkpoint, Content, Decision, Digest, Envelope, Height, PartyId, Signature,
    Transaction, Urgency, ValidatorId,
    api::{BINARY, Code, Fate, Problem},
    codec, development,
};
use tallyrun_state::{Seal, SnapshotFile};
use tallyrun_store::Reader;
use tokio::{io::AsyncReadExt, time::timeout};

use crate::{
    network::{Network, OPENING_CASH, PATIENCE, eventually},
    snapshots::{cash, frequent, pruned_past, running, snapshot_above, snapshots},
};

const VICTIM: ValidatorId = ValidatorId(3);

#[tokio::test]
async fn no_expiry_is_signed_between_a_restore_and_the_next_block() {
    let mut network = Network::lay_out(4);
    for peer in 0..3 {
        network.config(peer).history = History { retention_mib: Some(0), ..frequent() };
    }
    let ((release, held), (lend, lent)) = (mpsc::channel::<()>(), mpsc::channel());
    let mut last = Height(0);
    let hold_after_a_jump = move |block: &Block, _: &mut Vec<Envelope>| {
        if block.height > std::mem::replace(&mut last, block.height) + 1 {
            let _ = held.recv();
        }
    };
    let hooks = Hooks {
        before_block: Some(Box::new(hold_after_a_jump)),
        black_holes: Some(Box::new(move |holes| lend.send(holes).unwrap())),
        ..Hooks::default()
    };
    network.start(3, hooks);
    network.start_the_rest().await;
    let holes = lent.recv().unwrap();
    holes.set(&[0, 1, 2].map(ValidatorId));
    let alone = |reason: &String| reason.contains("1 validators are connected");
    network.until(3, |status| status.health.reason.as_ref().is_some_and(alone)).await;

    let envelope = network.payment(25, 5_000);
    let expiry = envelope.content().expiry;
    network.settle(0, &envelope).await;
    let closed = network.until(0, |status| status.time > expiry).await.committed;
    for peer in 0..3 {
        pruned_past(&network, peer, closed).await;
    }
    holes.set(&[]);

    // Its results are whole as far as they go, and its state is past the expiry.
    network.until(3, |status| status.certified > closed).await;
    let (id, body) = (envelope.id(), envelope.outline().body);
    let path = format!("/v1/envelopes/{id}?wait=none&expiry={expiry}&body={body}");
    assert_eq!(network.get::<Fate>(3, &path).await, Ok(Fate::Unknown));
    drop(release);
    assert_eq!(cash(&network, 3).await, OPENING_CASH - 25);
    assert_eq!(network.get::<Fate>(3, &path).await, Ok(Fate::Unknown));
}

/// Validator 3 is cut off, and its peers keep no history, so that it can only come back by a snapshot.
async fn with_one_cut_off() -> (Network, BlackHoles) {
    let mut network = Network::lay_out(4);
    for peer in 0..3 {
        network.config(peer).history = History { retention_mib: Some(0), ..frequent() };
    }
    let (lend, lent) = mpsc::channel();
    let black_holes = Box::new(move |holes| lend.send(holes).unwrap());
    network.start(3, Hooks { black_holes: Some(black_holes), ..Hooks::default() });
    network.start_the_rest().await;
    let holes = lent.recv().unwrap();
    holes.set(&[0, 1, 2].map(ValidatorId));
    let alone = |reason: &String| reason.contains("1 validators are connected");
    network.until(3, |status| status.health.reason.as_ref().is_some_and(alone)).await;
    (network, holes)
}

#[tokio::test]
async fn a_reader_that_waits_for_a_height_which_a_snapshot_then_skips_is_told_that_it_is_pruned() {
    let (network, holes) = with_one_cut_off().await;
    let skipped = network.settle(0, &network.payment(1, 100_000)).await.height();
    for peer in 0..3 {
        pruned_past(&network, peer, skipped).await;
    }
    let request = format!("GET /v1/blocks?height={skipped}&timeout_ms=60000 HTTP/1.0");
    let (mut waiting, mut answer) = (network.send(3, &request, &[]).await, String::new());
    // By the time that a later request is answered, the first has begun to wait.
    network.until(3, |status| status.certified < skipped).await;
    holes.set(&[]);
    waiting.read_to_string(&mut answer).await.unwrap();
    assert!(answer.contains(r#""code":"pruned""#), "{answer}");
}

#[tokio::test]
async fn a_validator_that_lacks_the_history_of_an_envelope_does_not_refuse_it_for_good() {
    let (network, holes) = with_one_cut_off().await;
    let party = PartyId(7);
    let open = Transaction::OpenAccount { member: party };
    let envelope = network.sign([open], &development::party_key(party));
    network.settle(0, &envelope).await;
    let decision = Decision::Suspend { party }.into();
    let suspension =
        network.sign([Transaction::Propose { decision }], &development::governor_key());
    let suspended = network.settle(0, &suspension).await.height();
    for peer in 0..3 {
        pruned_past(&network, peer, suspended).await;
    }
    holes.set(&[]);
    network.until(3, |status| status.certified > suspended && status.health.healthy).await;
    let request = format!("POST /v1/envelopes HTTP/1.0\r\ncontent-type: {BINARY}");
    // It asks its state, which a busy machine can keep from answering in time.
    let answer = async || network.submit(3, "none", envelope.bytes()).await;
    let answer =
        eventually(async || Some(answer().await).filter(|it| *it != Err(Code::CatchingUp)));
    assert_eq!(answer.await, Ok(Fate::Unknown));
    // Of one that has expired, or is of another network, not even the state can tell.
    let content = Content { network: Digest::ZERO, ..envelope.content().clone() };
    let foreign = Envelope::new(content, vec![Signature([1; 64])]).unwrap();
    let (_, answer) = network.exchange(3, &request, foreign.bytes()).await;
    let problem: Problem = serde_json::from_str(&answer).unwrap();
    assert!(problem.code == Code::WrongNetwork && problem.retry_after_ms.is_some(), "{problem:?}");
}

#[tokio::test]
async fn a_snapshot_from_peers_is_passed_on_until_every_disk_has_been_replaced() {
    let mut network = running(History { retention_mib: Some(0), ..frequent() }).await;
    let height = network.settle(0, &network.payment(25, 100_000)).await.height();
    for validator in 0..4 {
        pruned_past(&network, validator, height).await;
    }
    // The chain is now too quiet for another snapshot.
    for validator in 0..4 {
        network.stop(validator);
        network.config(validator).history = History::default();
    }
    network.start_the_rest().await;
    for validator in 0..4 {
        network.stop(validator);
        std::fs::remove_dir_all(&network.config(validator).data).unwrap();
        network.start_the_rest().await;
        snapshot_above(&mut network, validator, height).await;
        assert_eq!(cash(&network, validator).await, OPENING_CASH - 25);
    }
}

/// Holds validator 0's key, port and snapshot, and takes no part in ordering.
struct Source {
    sender: Sender,
    receiver: Receiver,
    offer: Seal,
    file: SnapshotFile,
}

impl Source {
    fn replace_validator_0(network: &mut Network) -> Self {
        Self::replace(network, 0)
    }

    /// The same with another validator's key and port.
    fn replace(network: &mut Network, validator: u16) -> Self {
        network.stop(validator.into());
        let file =
            SnapshotFile::open(&snapshots(&network.config(0).data).pop().unwrap().1).unwrap();
        let (config, genesis) = (network.config(validator.into()).clone(), &network.layout.genesis);
        let offer = file.seal().unwrap().clone();
        let keys = genesis.validators.iter().map(|validator| validator.identity_key);
        let links = tallyrun_net::Config {
            observers: [].into(),
            max_frame_bytes: tallyrun_net::MAX_FRAME_BYTES,
            network: genesis.network(),
            validators: keys.zip(config.peers.addresses).map(Some).collect(),
            delays: Default::default(),
            tuning: Default::default(),
        };
        let key = development::validator_keys(ValidatorId(validator)).identity;
        let port = tallyrun_net::Network::bind(config.peers.listen).unwrap();
        let (sender, receiver) = port.start(links, &key).unwrap();
        Self { sender, receiver, offer, file }
    }

    /// Makes the offer, and answers through `alter` until the victim asks for offers again.
    /// Returns how many pieces it asked for.
    async fn serve(&mut self, offer: Seal, alter: fn(Piece) -> Option<Piece>) -> usize {
        self.reply(Reply::Offer(offer.into()));
        self.answer(alter).await
    }

    /// The same without an offer.
    async fn answer(&mut self, alter: fn(Piece) -> Option<Piece>) -> usize {
        let (mut frames, mut asked) = (Vec::new(), 0);
        loop {
            self.receiver.recv(&mut frames).await;
            for (_, frame) in frames.drain(..).filter(|(from, _)| *from == VICTIM) {
                match codec::decode(&frame).unwrap() {
                    PeerMessage::SnapshotRequest(Request::Offer { .. }) => return asked,
                    PeerMessage::SnapshotRequest(Request::Piece(id)) => {
                        asked += 1;
                        let piece = alter(Piece::read(&self.file, id).unwrap().unwrap());
                        piece.into_iter().for_each(|piece| self.reply(Reply::Piece(piece)));
                    }
                    _ => {}
                }
            }
        }
    }

    fn reply(&self, reply: Reply) {
        self.sender.send(VICTIM, PeerMessage::SnapshotReply(reply).frame(), Urgency::Prompt);
    }
}

/// Only the source has a snapshot, which is well above the height that is returned.
async fn with_one_source() -> (Network, Source, Height) {
    let mut network = Network::lay_out(4);
    network.config(0).history = frequent();
    network.start_the_rest().await;
    let height = network.settle(0, &network.payment(25, 100_000)).await.height();
    snapshot_above(&mut network, 0, height + 20).await;
    // Its snapshot now stays the newest, until the chain carries a certificate for it.
    network.stop(0);
    network.config(0).history = History::default();
    network.start_the_rest().await;
    let started = network.until(0, |_| true).await.committed;
    network.until(0, |status| status.committed > started + 20).await;
    let source = Source::replace_validator_0(&mut network);
    (network, source, height)
}

/// The victim's replay stands still until the sender is dropped, so it keeps asking for a snapshot. The
/// receiver gets the heights that it executes.
fn wipe_the_victim(network: &mut Network) -> (mpsc::Sender<()>, mpsc::Receiver<Height>) {
    network.stop(3);
    std::fs::remove_dir_all(&network.config(3).data).unwrap();
    network.config(3).history.max_replay_mib = 0;
    let (release, held) = mpsc::channel::<()>();
    let (note, executed) = mpsc::channel();
    let hold_the_replay = move |block: &Block, _: &mut Vec<Envelope>| {
        let _ = (note.send(block.height), held.recv());
    };
    network.start(3, Hooks { before_block: Some(Box::new(hold_the_replay)), ..Hooks::default() });
    (release, executed)
}

fn flipped(Piece { id, pieces, bytes }: Piece) -> Option<Piece> {
    let mut bytes = bytes.to_vec();
    *bytes.last_mut().unwrap() ^= u8::from(id.chunk > 0);
    Some(Piece { id, pieces, bytes: bytes.into() })
}

fn dying(piece: Piece) -> Option<Piece> {
    (piece.id.chunk == 0).then_some(piece)
}

#[tokio::test]
async fn false_chunks_do_not_earn_a_liar_the_time_that_a_slow_line_would() {
    let (mut network, mut source, _) = with_one_source().await;
    let _held = wipe_the_victim(&mut network);
    let script = async {
        // If each of these doubled the victim's patience, it would then bear a silence of 16 minutes.
        for _ in 0..7 {
            while source.serve(source.offer.clone(), flipped).await < 2 {}
        }
        while source.serve(source.offer.clone(), dying).await < 2 {}
    };
    timeout(PATIENCE, script).await.expect("the victim stopped asking");
}

#[tokio::test]
async fn the_patience_that_a_lone_liar_has_earned_ends_when_the_others_are_back() {
    let (mut network, mut source, height) = with_one_source().await;
    for peer in [1, 2] {
        network.stop(peer);
        network.config(peer).history = frequent();
        network.start(peer, Hooks::default());
        snapshot_above(&mut network, peer, height).await;
    }
    [1, 2].into_iter().for_each(|peer| network.stop(peer));
    let _held = wipe_the_victim(&mut network);
    // After these the victim bears a silence of a minute.
    for _ in 0..3 {
        while source.serve(source.offer.clone(), dying).await < 2 {}
    }
    let data = network.config(3).data.clone();
    let fall_silent = async { while source.serve(source.offer.clone(), dying).await < 2 {} };
    tokio::select! {
        () = fall_silent => panic!("the victim gave up by itself"),
        () = eventually(async || crate::snapshots::is_fetching(&data).then_some(())) => {}
    }
    [1, 2].into_iter().for_each(|peer| network.start(peer, Hooks::default()));
    let fetched = snapshot_above(&mut network, 3, height);
    timeout(Duration::from_secs(45), fetched).await.expect("the victim waits for the liar");
}

#[tokio::test]
async fn a_liar_that_offers_now_and_then_takes_no_patience_from_a_lone_slow_source() {
    let (mut network, mut source, _) = with_one_source().await;
    let mut liar = Source::replace(&mut network, 1);
    network.stop(2);
    let _held = wipe_the_victim(&mut network);
    let offer = source.offer.clone();
    // After this the victim bears a silence of 15 s, where it bore 7.5.
    while source.serve(offer.clone(), dying).await < 2 {}
    // Both offer in the next round. False chunks end a download at once, and so earn no patience.
    liar.reply(Reply::Offer(offer.clone().into()));
    let offer_again = async { while source.serve(offer.clone(), flipped).await < 2 {} };
    let lie = async {
        loop {
            liar.answer(flipped).await;
        }
    };
    tokio::select! {
        () = offer_again => {}
        () = lie => {}
    }
    let began = Instant::now();
    while source.serve(offer.clone(), dying).await < 2 {}
    assert!(began.elapsed() >= Duration::from_secs(15), "it gave up after {:?}", began.elapsed());
}

#[tokio::test]
async fn forged_offers_do_not_use_up_the_time_that_peers_have_to_supply_a_block() {
    let (mut network, mut source, _) = with_one_source().await;
    (1..4).for_each(|validator| network.stop(validator));
    std::fs::remove_dir_all(&network.config(3).data).unwrap();
    network.start(3, Hooks::default());
    let mut forged = source.offer.clone();
    forged.proof.certificate.checkpoint.state_root = Digest::ZERO;
    let script = async {
        for _ in 0..14 {
            assert_eq!(source.serve(forged.clone(), Some).await, 0);
        }
        for _ in 0..3 {
            assert_eq!(source.serve(source.offer.clone(), flipped).await, 0, "it did not wait");
        }
        while source.serve(source.offer.clone(), flipped).await == 0 {}
    };
    timeout(PATIENCE, script).await.expect("the wait never ended");
}

#[tokio::test]
async fn forged_offers_false_chunks_and_a_dying_source_cost_only_time() {
    let (mut network, mut source, height) = with_one_source().await;
    let history =
        Reader::inspect(&network.config(0).data.clone(), network.layout.genesis.network());
    let other_block = history.unwrap().block(height).unwrap().unwrap().0;
    let (release, executed) = wipe_the_victim(&mut network);

    let forgeries: [&dyn Fn(&mut Seal); 4] = [
        &|offer| offer.proof.certificate.checkpoint.state_root = Digest::ZERO,
        &|offer| offer.proof.certificate.quorum.signers = Default::default(),
        &|offer| offer.proof.links = vec![Checkpoint { work: 1 << 40, ..*offer.checkpoint() }],
        &|offer| offer.block = other_block.clone(),
    ];
    let script = async {
        // It asks for the first chunk, which is true, and then for others.
        while source.serve(source.offer.clone(), flipped).await < 2 {}
        for forge in forgeries {
            let mut offer = source.offer.clone();
            forge(&mut offer);
            assert_eq!(source.serve(offer, Some).await, 0);
        }
        for conduct in [dying, Some] {
            while source.serve(source.offer.clone(), conduct).await < 2 {}
        }
    };
    timeout(PATIENCE, script).await.expect("the victim stopped asking");
    drop(release);

    // Without validator 0, nothing is certified unless the victim has the true state.
    network.settle(3, &network.payment(1, 100_000)).await;
    assert!(executed.try_iter().all(|it| it == Height(1) || it > height + 20));
    assert_eq!(cash(&network, 3).await, OPENING_CASH - 26);
}
