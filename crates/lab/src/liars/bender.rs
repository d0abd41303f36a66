//! Changes one or two fields of any message, and signs it again. It follows no plan, so it finds what nobody
//! has thought of. As a real process it also bends its answers, and asks for snapshots and history at odd heights.

mod bending;

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rand::{RngExt, seq::IndexedRandom};
use serde::{Serialize, de::DeserializeOwned};
use tallyrun_columns::Columns;
use tallyrun_consensus::{BatchRange, LaneAcks, Message, ShortProposal};
use tallyrun_net::Sender;
use tallyrun_node::{
    Hooks, Outgoing, PeerMessage,
    backfill_message::{self as backfill, Part, Wanted},
    snapshot_message::{self as snapshots, PieceId},
};
use tallyrun_protocol::{
    BatchBody, Block, Checkpoint, CheckpointProof, Height, PartyId, Qc, Urgency, ValidatorId,
    api::share::Share, codec, development, leader_election::Plea,
};

use self::bending::Bending;
use super::{Liar, Lie, Means, Rogue};

/// It bends one in so many. Proposals are rare, and have the most fields.
const MESSAGES_FOR_A_LIE: u32 = 8;
const PROPOSALS_FOR_A_LIE: u32 = 2;
const ANSWERS_FOR_A_LIE: u32 = 2;
const PIECES_FOR_A_FLIP: u32 = 3;
const QUESTION_PERIOD_MS: u64 = 200;

#[derive(Clone)]
pub(crate) struct Bender {
    /// The thread that answers peers shares it.
    bending: Arc<Mutex<Bending>>,
    /// The simulator has none.
    links: Arc<OnceLock<Sender>>,
    next_question_ms: u64,
}

impl Bender {
    pub(super) fn new(seed: u64) -> Self {
        let bending = Arc::new(Mutex::new(Bending::new(seed)));
        Self { bending, links: Arc::default(), next_question_ms: 0 }
    }

    pub(super) fn hooks(means: Means) -> Hooks {
        let bender = Self::new(means.seed ^ means.genesis.time.0);
        let Self { bending, links, .. } = bender.clone();
        Hooks {
            messages: Some(Box::new(Liar::with(Rogue::new(means), Box::new(bender)))),
            links: Some(Box::new(move |sender| drop(links.set(sender)))),
            before_answer: Some(Box::new(move |answer| bend_answer(&mut bending.lock(), answer))),
            ..Hooks::default()
        }
    }

    fn ask(&self, rogue: &mut Rogue) {
        let bending = &mut *self.bending.lock();
        let question = question(bending, &rogue.latest_block());
        let question = if rogue.dice.random() { bending.bend(&question) } else { Some(question) };
        match (question, self.links.get()) {
            (Some(question), Some(links)) => links.broadcast(question.frame(), Urgency::Prompt),
            (Some(PeerMessage::Consensus(_, question)), None) => rogue.tell_honest(question),
            _ => {}
        }
        if let Some(links) = self.links.get()
            && let Some(share) = bending.bend(&share(rogue))
        {
            links.broadcast(share.frame(), Urgency::Lazy);
        }
    }

    /// Only real links carry the short forms, so these lies come on top of the others.
    fn bend_short_form(&self, rogue: &Rogue, message: &Message) -> Option<()> {
        let (links, bending) = (self.links.get()?, &mut *self.bending.lock());
        bending.dice.random_ratio(1, MESSAGES_FOR_A_LIE).then_some(())?;
        let epoch = rogue.committee.epoch();
        let short = match message {
            Message::Batch(batch) => PeerMessage::Columns(epoch, Columns::of(batch)?.into()),
            Message::Proposal(proposal) if bending.dice.random() => {
                let short = ShortProposal::of(proposal, &rogue.block(proposal.block.parent)?)?;
                PeerMessage::Consensus(epoch, Message::ShortProposal(short.into()))
            }
            Message::Proposal(proposal) => {
                let tips = (0..).map(ValidatorId).zip(proposal.block.cut.clone()).collect();
                let short = LaneAcks { tips, vouched: Vec::new() }.shortened(bending.dice.random());
                PeerMessage::Consensus(epoch, Message::ShortAcks(short))
            }
            _ => return None,
        };
        links.broadcast(bending.bend(&short)?.frame(), Urgency::Prompt);
        Some(())
    }
}

/// A whole bender is soon cut off, and is then asked for nothing.
pub(super) fn answers_only(seed: u64) -> Hooks {
    let bending = Mutex::new(Bending::new(seed));
    let bend = move |answer| {
        let bending = &mut *bending.lock();
        flipped(bending, &answer).unwrap_or_else(|| bend_answer(bending, answer))
    };
    Hooks { before_answer: Some(Box::new(bend)), ..Hooks::default() }
}

/// Bending takes long for a piece of a snapshot, and mostly changes its id, after which nobody reads it.
fn flipped(bending: &mut Bending, answer: &PeerMessage) -> Option<PeerMessage> {
    let PeerMessage::SnapshotReply(snapshots::Reply::Piece(piece)) = answer else { return None };
    if piece.bytes.is_empty() || !bending.dice.random_ratio(1, PIECES_FOR_A_FLIP) {
        return None;
    }
    let mut bytes = piece.bytes.to_vec();
    bytes[bending.dice.random_range(0..piece.bytes.len())] ^= 1;
    let piece = snapshots::Piece { bytes: bytes.into(), ..piece.clone() };
    Some(PeerMessage::SnapshotReply(snapshots::Reply::Piece(piece)))
}

/// A true one, of a member that signs everything.
fn share(rogue: &Rogue) -> PeerMessage {
    let (party, time, part) = (PartyId(rogue.me.0.into()), tallyrun_client::now(), Share::WHOLE);
    let claim = Share::claim(rogue.committee.network(), party, time, part);
    let signature = development::party_key(party).sign(&claim);
    PeerMessage::Share(Share { party, time, part, signature })
}

impl Lie for Bender {
    fn hear(&mut self, _: &mut Rogue, _: ValidatorId, message: &Message) {
        self.bending.lock().learn(message);
    }

    fn say(&mut self, rogue: &mut Rogue, mut honest: Outgoing) {
        if rogue.now.ms >= self.next_question_ms {
            self.next_question_ms = rogue.now.ms + QUESTION_PERIOD_MS;
            self.ask(rogue);
        }
        self.bend_short_form(rogue, &honest.message);
        let is_proposal = matches!(honest.message, Message::Proposal(_));
        let period = if is_proposal { PROPOSALS_FOR_A_LIE } else { MESSAGES_FOR_A_LIE };
        if rogue.dice.random_ratio(1, period)
            && let Some(bent) = self.bending.lock().bend(&honest.message)
        {
            // Some get the lie, some the truth, and some both.
            let mut told = honest.to.clone();
            if rogue.dice.random() {
                told.retain(|_| rogue.dice.random());
            }
            honest.to.retain(|peer| !told.contains(peer) || rogue.dice.random_ratio(1, 3));
            rogue.tell(&told, signed_again(rogue, bent));
        }
        rogue.pass(honest);
    }

    fn drags_feet(&self) -> bool {
        false
    }
}

fn signed_again(rogue: &Rogue, message: Message) -> Message {
    match message {
        Message::Proposal(proposal) if proposal.block.author == rogue.me => {
            let body = (*proposal.block).clone();
            Message::Proposal(rogue.proposal(body, proposal.certificates))
        }
        Message::Vote(vote) => rogue.vote(vote.view, vote.block),
        Message::Timeout(timeout) => rogue.timeout(timeout.view, timeout.high_qc),
        Message::Complaint { leader, complaint } => Message::Complaint {
            leader,
            complaint: rogue.backing(Plea::Complaint(leader), complaint.view),
        },
        Message::Consent(consent) => Message::Consent(rogue.backing(Plea::Consent, consent.view)),
        Message::Endorsement(endorsement) => rogue.endorsement(endorsement.checkpoint),
        Message::Batch(batch) if batch.lane == rogue.me => Message::Batch(BatchBody::seal_stating(
            &rogue.committee,
            &rogue.identity,
            rogue.me,
            batch.parent,
            batch.envelopes.clone(),
            batch.work().saturating_sub(BatchBody::BASE_WORK),
        )),
        other => other,
    }
}

/// About this block, or about a height that is near it or extreme.
fn question(bending: &mut Bending, block: &Block) -> PeerMessage {
    let [top, bottom] = [(); 2].map(|()| Height(bending.odd(block.height.0)));
    let id = block.id();
    let history = |wanted| {
        PeerMessage::BackfillRequest(backfill::Request { nonce: 0, top, bottom, skip: 0, wanted })
    };
    let lane = bending.dice.random_range(0..block.cut.len());
    let tip = block.cut[lane];
    let batches =
        BatchRange { lane: ValidatorId(lane as u16), after: bending.odd(tip.sequence), tip };
    let piece = PieceId { snapshot: top, chunk: 0, piece: 0 };
    let questions = [
        history(Wanted::Page),
        history(Wanted::Checkpoints),
        history(Wanted::Foothold),
        history(Wanted::Results),
        history(Wanted::Block(id)),
        history(Wanted::Batches(id)),
        PeerMessage::SnapshotRequest(snapshots::Request::Offer { above: top }),
        PeerMessage::SnapshotRequest(snapshots::Request::Renewal(top)),
        PeerMessage::SnapshotRequest(snapshots::Request::Piece(piece)),
        PeerMessage::Consensus(block.epoch, Message::FetchBlocks { after: top, toward: id }),
        PeerMessage::Consensus(block.epoch, Message::FetchBatches(vec![batches])),
        PeerMessage::Consensus(block.epoch, Message::FetchEpochs { after: block.epoch }),
    ];
    questions.choose(&mut bending.dice).expect("they are listed").clone()
}

fn bend_answer(bending: &mut Bending, answer: PeerMessage) -> PeerMessage {
    bending.learn(&answer);
    if !bending.dice.random_ratio(1, ANSWERS_FOR_A_LIE) {
        return answer;
    }
    // A reply of history holds values of one of these types, one after another.
    if let PeerMessage::BackfillReply(reply) = &answer
        && bending.dice.random_ratio(5, 6)
        && let Some(parts) = bend_run::<Part>(bending, &reply.parts)
            .or_else(|| bend_run::<Checkpoint>(bending, &reply.parts))
            .or_else(|| bend_run::<CheckpointProof>(bending, &reply.parts))
            .or_else(|| bend_run::<(Block, Option<Qc>)>(bending, &reply.parts))
    {
        let parts = parts.into();
        return PeerMessage::BackfillReply(backfill::Reply { parts, ..reply.clone() });
    }
    bending.bend(&answer).unwrap_or(answer)
}

/// Nothing unless the bytes are values of this type.
fn bend_run<T: Serialize + DeserializeOwned>(
    bending: &mut Bending,
    mut bytes: &[u8],
) -> Option<Vec<u8>> {
    let mut values = Vec::new();
    while !bytes.is_empty() {
        let (value, length) = codec::decode_start::<T>(bytes).ok()?;
        values.push(value);
        bytes = &bytes[length..];
    }
    values.first().inspect(|first| bending.learn(first));
    Some(bending.bend(&values)?.iter().flat_map(codec::encode).collect())
}
