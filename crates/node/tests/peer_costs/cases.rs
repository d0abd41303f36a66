//! The costliest frames of each kind that we know how to make, for a network of 100.

use std::{iter::successors, ops::Range};

use bytes::Bytes;
use tallyrun_columns::Columns;
use tallyrun_consensus::{
    BatchRange, Certificates, Change, Endorsement, LaneAcks, Message, Proposal, ShortProposal, Tc,
    Timeout, Vote,
};
use tallyrun_node::{PeerMessage, backfill_message as backfill, snapshot_message as snapshots};
use tallyrun_protocol::{
    AccountId, Aggregate, AssetId, Batch, BatchBody, Block, BlockBody, Checkpoint, CheckpointProof,
    Committee, Digest, Entry, Envelope, Epoch, EpochChange, EpochRecord, Genesis, Height, Identify,
    PartyId, Qc, Release, Schedule, Signature, StateCertificate, Statement, Timestamp, Tip,
    Transaction, ValidatorId, View,
    api::share::Share,
    bls, codec, development,
    leader_election::{self, Backing, Petition, Plea, Verdict},
    validity::genesis_block,
};
use tallyrun_state::Seal;

pub(crate) const LIARS: Range<u16> = 67..100;
pub(crate) const SENDER: u16 = LIARS.start;
const QUORUM: Range<u16> = 33..100;

pub(crate) struct Case {
    pub name: &'static str,
    /// What others have sent first, each with its sender.
    pub before: Vec<(u16, PeerMessage)>,
    pub message: PeerMessage,
    /// Whether it takes honest validators' signatures.
    pub needs_the_honest: bool,
}

pub(crate) struct Maker<'a> {
    pub genesis: &'a Genesis,
    pub committee: &'a Committee,
    pub sign: fn(Range<u16>, &Digest) -> bls::Signature,
    /// Lists that nothing else bounds are made to fill this many bytes.
    pub frame_bytes: usize,
}

/// The limits that frames have, less some room for what surrounds the list that fills one.
pub(crate) fn frame_lengths() -> [usize; 3] {
    [Message::max_usual_bytes(100), Message::MAX_LOAD_BYTES, Message::max_bytes(100)]
        .map(|most| most - (16 << 10))
}

fn consensus(message: Message) -> PeerMessage {
    PeerMessage::Consensus(Epoch(0), message)
}

fn lie(name: &'static str, message: Message) -> Case {
    other(name, consensus(message))
}

fn other(name: &'static str, message: PeerMessage) -> Case {
    Case { name, before: Vec::new(), message, needs_the_honest: false }
}

fn after(name: &'static str, before: impl Iterator<Item = (u16, Message)>, last: Message) -> Case {
    let before = before.map(|(from, message)| (from, consensus(message))).collect();
    Case { name, before, message: consensus(last), needs_the_honest: true }
}

impl Maker<'_> {
    /// With requests for a chain that has not begun.
    pub(crate) fn all(&self) -> Vec<Case> {
        let groups = [
            self.certificates(),
            self.signatures(),
            self.blocks(),
            vec![self.true_page()],
            self.batches(),
            self.queries(&[Tip::START; 100], Height(1)),
            self.the_rest(),
        ];
        groups.into_iter().flatten().collect()
    }

    /// The QC that the TCs here come with. It is news only once.
    pub(crate) fn high_qc(&self) -> Qc {
        self.qc(View(99), Digest::ZERO)
    }

    pub(crate) fn certificates(&self) -> Vec<Case> {
        let show = |tc| Certificates { qc: Some(self.high_qc()), tc: Some(tc) };
        let known =
            || [(1, Message::Certificates(Certificates { tc: None, ..show(self.tc(0..0)) }))];
        let false_qc = Qc { view: View(1 << 40), ..self.high_qc() };
        let (mut far, mut nearly_true) = (self.tc(0..0), self.tc(33..67));
        far.groups.push((
            View(99),
            Aggregate { signers: (0..34).map(ValidatorId).collect(), ..self.junk() },
        ));
        nearly_true.groups[7].1.signature = self.junk().signature;
        let wide = Tc { groups: self.fill((View(0), self.junk())), ..self.tc(0..0) };
        let reply = Message::ProbeReply { nonce: 0, certificates: show(far.clone()) };
        let timeout = Timeout {
            view: View(1 << 41),
            high_qc: Some(false_qc.clone()),
            signature: self.junk().signature,
        };
        let told = |name, message| Case {
            needs_the_honest: false,
            ..after(name, known().into_iter(), message)
        };
        vec![
            lie("a false QC", Message::Certificates(Certificates { qc: Some(false_qc), tc: None })),
            lie("a timeout with a false QC", Message::Timeout(timeout)),
            told("a false TC with a true group for each liar", Message::Certificates(show(far))),
            told("the same in the answer to a probe", reply),
            told("a TC that is a frame full of groups", Message::Certificates(show(wide))),
            after(
                "a TC of 34 groups, of which one is false",
                known().into_iter(),
                Message::Certificates(show(nearly_true)),
            ),
            after(
                "a true TC of 34 groups",
                known().into_iter(),
                Message::Certificates(show(self.tc(33..67))),
            ),
        ]
    }

    pub(crate) fn signatures(&self) -> Vec<Case> {
        let signed = |id: u16, statement, is_bad: bool| {
            if is_bad { self.junk() } else { self.sum(id..id + 1, statement) }.signature
        };
        let vote = |id: u16, block, is_bad| {
            let signature = signed(id, Statement::Vote { view: View(1), block }, is_bad);
            Message::Vote(Vote { view: View(1), block, signature })
        };
        let checkpoint = Checkpoint { height: Height(1), ..Checkpoint::default() };
        let endorsement = |id| {
            let signature = signed(id, checkpoint.statement(), false);
            Message::Endorsement(Endorsement { checkpoint, signature })
        };
        let timeout = |id: u16| {
            let (view, high_qc) =
                (View(100), View(if id < LIARS.start { 99 } else { (id - 66).into() }));
            let signature = signed(id, Statement::Timeout { view, high_qc }, false);
            let high_qc = Some(Qc { view: high_qc, ..self.high_qc() });
            Message::Timeout(Timeout { view, high_qc, signature })
        };
        let rest = || QUORUM.filter(|&id| id != SENDER);
        // Every other signature is bad, so that no half is sound.
        let spoiled = rest().map(|id| (id, vote(id, Digest::ZERO, id % 2 == 0)));
        let first_vote = [(SENDER, vote(SENDER, Digest::ZERO, false))].into_iter();
        vec![
            after(
                "the vote that completes a sum with 33 bad ones",
                spoiled,
                vote(SENDER, Digest::ZERO, false),
            ),
            after("a second vote in one view", first_vote, vote(SENDER, Digest([1; 32]), false)),
            after(
                "the timeout that completes a TC of 34 groups",
                rest().map(|id| (id, timeout(id))),
                timeout(SENDER),
            ),
            after(
                "the endorsement that completes a quorum",
                rest().map(|id| (id, endorsement(id))),
                endorsement(SENDER),
            ),
        ]
    }

    pub(crate) fn blocks(&self) -> Vec<Case> {
        let first = genesis_block(self.genesis, self.committee);
        let page = (self.frame_bytes / 5_000).clamp(2, 384);
        let chain = |quorum: &dyn Fn(Statement) -> Aggregate| {
            let chain = successors(Some(first.clone()), |parent| Some(self.child(parent, quorum)));
            Vec::from_iter(chain.skip(1).take(page))
        };
        let junk = chain(&|_| self.junk());
        let last = &junk[page - 1];
        let false_qc = Some(Qc { view: last.view, block: last.id(), quorum: self.junk() });
        let propose = |block: Block| {
            let key = development::validator_keys(block.author).identity;
            let signature = key.sign(&self.committee.digest(Statement::Proposal(block.id())));
            Message::Proposal(Proposal { block, signature, certificates: Certificates::default() })
        };
        let long = Block::new(BlockBody { cut: self.fill(Tip::START), ..BlockBody::clone(&first) });
        let tiny =
            BlockBody { cut: Vec::new(), schedule: Default::default(), ..BlockBody::clone(&first) };
        let schedule = Schedule { benched: self.fill(ValidatorId(0)), ..Default::default() };
        let benched = Block::new(BlockBody { schedule, ..BlockBody::clone(&first) });
        let seal = || {
            let certificate =
                StateCertificate { checkpoint: Checkpoint::default(), quorum: self.junk() };
            let proof = CheckpointProof { links: self.fill(Checkpoint::default()), certificate };
            Box::new(Seal { proof, block: first.clone() })
        };
        let short = |count: usize| {
            let Message::Proposal(whole) = propose(junk[0].clone()) else { unreachable!() };
            let change =
                Change { unchanged: 0, more_batches: 1, batch: Digest::ZERO, more_work: 1 };
            let changes = self.fill(change).into_iter().take(count).collect();
            let short = ShortProposal { changes, ..ShortProposal::of(&whole, &first).unwrap() };
            Message::ShortProposal(short.into())
        };
        vec![
            lie("a short proposal with a false state certificate", short(0)),
            lie("a short proposal that is a frame full of changes", short(usize::MAX)),
            lie("a proposal with a false state certificate", propose(junk[0].clone())),
            lie("a proposal that is a frame full of lanes", propose(long)),
            lie("a page of blocks with a false QC", Message::Blocks { blocks: junk, qc: false_qc }),
            lie(
                "a page that is one block with a frame full of benched",
                Message::Blocks { blocks: vec![benched], qc: None },
            ),
            lie(
                "a frame full of tiny blocks",
                Message::Blocks { blocks: self.fill(Block::new(tiny)), qc: None },
            ),
            other(
                "an offer of a snapshot with a frame full of links",
                PeerMessage::SnapshotReply(snapshots::Reply::Offer(seal())),
            ),
            other(
                "the same beside blocks",
                PeerMessage::SnapshotReply(snapshots::Reply::OfferBesideBlocks(seal())),
            ),
            other(
                "the same links as a renewal",
                PeerMessage::SnapshotReply(snapshots::Reply::Renewal(seal().proof.into())),
            ),
            other(
                "a request for a renewal",
                PeerMessage::SnapshotRequest(snapshots::Request::Renewal(Height(1))),
            ),
        ]
    }

    /// It is news only to one who is catching up, and then its state certificates must all be verified.
    pub(crate) fn true_page(&self) -> Case {
        let first = genesis_block(self.genesis, self.committee);
        let quorum = |statement| self.sum(QUORUM, statement);
        let chain = successors(Some(first), |parent| Some(self.child(parent, &quorum)));
        let blocks = Vec::from_iter(chain.skip(1).take((self.frame_bytes / 5_000).clamp(2, 384)));
        let qc = blocks.last().map(|last| self.qc(last.view, last.id()));
        after(
            "a page of true blocks that are all new",
            [].into_iter(),
            Message::Blocks { blocks, qc },
        )
    }

    pub(crate) fn batches(&self) -> Vec<Case> {
        let empties = |count: usize| self.batch(vec![Bytes::new(); count.min(self.frame_bytes)]);
        let most = (BatchBody::MAX_WORK / BatchBody::ENVELOPE_WORK) as usize - 4;
        let tips = (0..100).map(|lane| (ValidatorId(lane), Tip::START)).collect();
        let every_lane = LaneAcks { tips, vouched: Vec::new() };
        vec![
            lie("a batch with as many empty envelopes as fit", Message::Batch(empties(most))),
            lie(
                "a batch that is a frame full of empty envelopes",
                Message::Batch(empties(usize::MAX)),
            ),
            lie(
                "a batch that is one envelope as long as a frame",
                Message::Batch(self.batch(vec![self.bytes()])),
            ),
            lie(
                "as many empty envelopes as a message may hold",
                Message::Batches(vec![empties(most / 2 - 4), empties(most)]),
            ),
            lie(
                "a frame full of batches of empty envelopes",
                Message::Batches(self.fill(empties(most))),
            ),
            lie(
                "as many empty batches as a message may hold",
                Message::Batches(vec![empties(0); 2_048.min(self.frame_bytes / 128)]),
            ),
            lie("a frame full of empty batches", Message::Batches(self.fill(empties(0)))),
            lie("a mark for every lane", Message::ShortAcks(every_lane.shortened([0; 16]))),
            other("columns of as many transfers as fit, all alike", self.columns()),
            lie(
                "a frame full of acknowledgements",
                Message::LaneAcks(LaneAcks {
                    vouched: Vec::new(),
                    tips: self.fill((ValidatorId(0), Tip::START)),
                }),
            ),
        ]
    }

    fn columns(&self) -> PeerMessage {
        let (from, to, asset) = (AccountId(1 << 20), AccountId(1 << 21), AssetId(1 << 7));
        let entries =
            vec![Entry::new(Transaction::Transfer { from, to, asset, quantity: 1 }); 1_000];
        let key = development::party_key(PartyId(0));
        let envelope = Envelope::sign(Digest::ZERO, self.genesis.time, 0, entries, &[&key]);
        let batch = self.batch(vec![envelope.unwrap().bytes().clone(); 18]);
        PeerMessage::Columns(Epoch(0), Columns::of(&batch).unwrap().into())
    }

    /// Each asks for all that there is.
    pub(crate) fn queries(&self, cut: &[Tip], snapshot: Height) -> Vec<Case> {
        let ranges =
            (0..).map(ValidatorId).zip(cut).map(|(lane, &tip)| BatchRange { lane, after: 0, tip });
        let piece = snapshots::PieceId { snapshot, chunk: 0, piece: 0 };
        let history = backfill::Request {
            nonce: 0,
            top: snapshot,
            bottom: Height(0),
            skip: 0,
            wanted: backfill::Wanted::Page,
        };
        vec![
            lie(
                "a request for all blocks",
                Message::FetchBlocks { after: Height(0), toward: Digest::ZERO },
            ),
            lie("a request for all batches", Message::FetchBatches(ranges.collect())),
            lie("a request for all epochs", Message::FetchEpochs { after: Epoch(0) }),
            other(
                "a request for an offer",
                PeerMessage::SnapshotRequest(snapshots::Request::Offer { above: Height(0) }),
            ),
            other(
                "a request for a piece of a snapshot",
                PeerMessage::SnapshotRequest(snapshots::Request::Piece(piece)),
            ),
            other("a request for all history", PeerMessage::BackfillRequest(history)),
        ]
    }

    pub(crate) fn the_rest(&self) -> Vec<Case> {
        let change = |seats| {
            let next = EpochRecord { epoch: Epoch(1), seats, ..self.committee.record().clone() };
            let checkpoint = Checkpoint {
                height: Height(1),
                next_epoch: Some(next.identify()),
                ..Checkpoint::default()
            };
            let quorum = Aggregate { signers: QUORUM.map(ValidatorId).collect(), ..self.junk() };
            EpochChange { certificate: StateCertificate { checkpoint, quorum }, next }.into()
        };
        let seats = &self.committee.record().seats;
        let range = BatchRange { lane: ValidatorId(0), after: 0, tip: Tip::START };
        let id = snapshots::PieceId { snapshot: Height(1), chunk: 0, piece: 0 };
        let piece = snapshots::Piece { id, pieces: 1, bytes: self.bytes() };
        let parts = backfill::Reply {
            nonce: 0,
            position: 0,
            parts: self.bytes(),
            then: backfill::Then::EndOfPage,
        };
        let (party, time) = (PartyId(0), Timestamp(u64::MAX));
        let share = Share { party, time, part: 0, signature: Signature([0; 64]) };
        let (leader, plea) = (ValidatorId(0), Plea::Complaint(ValidatorId(0)));
        let complain = |by: u16| {
            let key = development::validator_keys(ValidatorId(by)).identity;
            Backing::sign(self.committee, &key, ValidatorId(by), plea, View(1))
        };
        let forged = Backing { view: View(2), ..complain(SENDER) };
        let verdict =
            |backings| Message::Verdict(Verdict { leader, complaints: Petition(backings) });
        let mut majority =
            Vec::from_iter((0..leader_election::majority(self.committee) as u16).map(complain));
        majority[0].view = View(2);
        let lanes = self.committee.validators().take(self.committee.max_faulty());
        let far = Tip { sequence: u64::MAX, work: u64::MAX, ..Tip::START };
        let software = "0".repeat(self.frame_bytes);
        vec![
            lie("a probe", Message::Probe { nonce: 0 }),
            lie("a beat that declines every turn", Message::Beat { first_turn: View(u64::MAX) }),
            lie("a forged complaint", Message::Complaint { leader, complaint: forged }),
            lie("a verdict with one forged complaint", verdict(majority)),
            lie("a verdict that is a frame full of complaints", verdict(self.fill(forged))),
            lie("a forged consent", Message::Consent(forged)),
            lie(
                "f lanes that wait without end",
                Message::Waiting(lanes.map(|lane| (lane, far)).collect()),
            ),
            lie(
                "a frame full of lanes that wait",
                Message::Waiting(self.fill((leader, Tip::START))),
            ),
            lie(
                "a request that is a frame full of ranges",
                Message::FetchBatches(self.fill(range)),
            ),
            lie("a frame full of false epochs", Message::Epochs(self.fill(change(seats.clone())))),
            lie(
                "a false epoch with a frame full of seats",
                Message::Epochs(vec![change(self.fill(seats[0].clone()))]),
            ),
            other(
                "a piece of a snapshot as long as a frame",
                PeerMessage::SnapshotReply(snapshots::Reply::Piece(piece)),
            ),
            other(
                "a request for a sign of life",
                PeerMessage::SignOfLife(tallyrun_node::SignOfLife::Wanted { nonce: Digest::ZERO }),
            ),
            other("a page of history as long as a frame", PeerMessage::BackfillReply(parts)),
            other("a member's share that is not signed", PeerMessage::Share(share)),
            other(
                "a release whose name is as long as a frame",
                PeerMessage::Release(Release { software, newest_protocol: 1 }),
            ),
        ]
    }

    /// For view 100. Each liar has a group of its own, and these honest validators have one together.
    fn tc(&self, honest: Range<u16>) -> Tc {
        let view = View(if honest.is_empty() { 1 << 40 } else { 100 });
        let group =
            |signers, high_qc| (high_qc, self.sum(signers, Statement::Timeout { view, high_qc }));
        let liars = LIARS.map(|liar| group(liar..liar + 1, View((liar - LIARS.start).into())));
        let honest = (!honest.is_empty()).then(|| group(honest, View(99)));
        Tc { view, groups: liars.chain(honest).collect() }
    }

    fn qc(&self, view: View, block: Digest) -> Qc {
        Qc { view, block, quorum: self.sum(QUORUM, Statement::Vote { view, block }) }
    }

    fn sum(&self, signers: Range<u16>, statement: Statement) -> Aggregate {
        let signature = (self.sign)(signers.clone(), &self.committee.digest(statement));
        Aggregate { signers: signers.map(ValidatorId).collect(), signature }
    }

    /// It names a quorum, and is a true signature on something else, so it takes a pairing to refute.
    fn junk(&self) -> Aggregate {
        let signature = (self.sign)(SENDER..SENDER + 1, &Digest::ZERO);
        Aggregate { signers: QUORUM.map(ValidatorId).collect(), signature }
    }

    /// A valid block, which carries a state certificate for its parent.
    fn child(&self, parent: &Block, quorum: &dyn Fn(Statement) -> Aggregate) -> Block {
        let (view, height) = (parent.view + 1, parent.height + 1);
        let checkpoint =
            Checkpoint { height: parent.height, block: parent.id(), ..Checkpoint::default() };
        Block::new(BlockBody {
            height,
            view,
            author: leader_election::leader(self.committee, parent, view),
            parent: parent.id(),
            time: parent.time + 1,
            schedule: leader_election::after(self.committee, parent, view),
            certificate: Some(StateCertificate {
                checkpoint,
                quorum: quorum(checkpoint.statement()),
            }),
            ..BlockBody::clone(parent)
        })
    }

    fn batch(&self, envelopes: Vec<Bytes>) -> Batch {
        let (lane, signature) = (ValidatorId(SENDER), Signature([0; 64]));
        Batch::new(BatchBody {
            epoch: Epoch(0),
            lane,
            parent: Tip::START,
            envelopes,
            surcharge: 0,
            signature,
        })
    }

    fn bytes(&self) -> Bytes {
        vec![0; self.frame_bytes].into()
    }

    fn fill<T: Clone + serde::Serialize>(&self, item: T) -> Vec<T> {
        let count = (self.frame_bytes / codec::encoded_len(&item)).max(1);
        vec![item; count]
    }
}
