//! One validator's core among 100, which counts what each frame costs it. The fuzzer uses it too.

use std::{
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use rustix::time::{ClockId, clock_gettime};
use tallyrun_consensus::{
    Action, Event, Message, Now, Recovered, Replica, ReplicaSetup, Safety, SignatureScheme,
};
use tallyrun_node::{PeerMessage, snapshot_message as snapshots};
use tallyrun_protocol::{
    Aggregate, Committee, Digest, Epochs, Genesis, Timestamp, ValidatorId, bls, development,
};

pub(crate) const VALIDATORS: u16 = 100;
/// A poll does one step of the search of a spoiled sum, and may then make the certificate.
const PAIRINGS_OF_A_SEARCH_STEP: u64 = 6;

pub(crate) static NETWORK: LazyLock<(Arc<Genesis>, Arc<Committee>)> = LazyLock::new(|| {
    let genesis = development::genesis(VALIDATORS, 0, Timestamp(1_000_000));
    let committee = Committee::new(&genesis).unwrap();
    (genesis.into(), committee.into())
});

/// The most that one frame of a kind may cost.
pub(crate) struct Limit {
    /// Its place among the kinds, of which there are [`KINDS`].
    pub kind: usize,
    /// Beyond [`PeerMessage::most_pairings`]: for the sum that it completes, or as evidence.
    pub pairings: u64,
    /// Whether the validator answers it from its disk, on another thread and under another budget.
    pub is_query: bool,
}

pub(crate) const KINDS: usize = 34;

/// A new kind must be given a limit here, and then a worst case in `cases.rs`.
pub(crate) fn limit(message: &PeerMessage) -> Limit {
    let (kind, pairings, is_query) = match message {
        PeerMessage::Consensus(_, message) => match message {
            Message::Proposal(_) => (0, 0, false),
            Message::Vote(_) => (1, 2, false),
            // Each signer can make a group of its own in the TC.
            Message::Timeout(_) => (2, VALIDATORS.into(), false),
            Message::Certificates(_) => (3, 0, false),
            Message::Endorsement(_) => (4, 1, false),
            Message::Batch(_) => (5, 0, false),
            Message::LaneAcks(_) => (6, 0, false),
            Message::Probe { .. } => (7, 0, false),
            Message::ProbeReply { .. } => (8, 0, false),
            Message::FetchBlocks { .. } => (9, 0, true),
            Message::Blocks { .. } => (10, 0, false),
            Message::FetchBatches(_) => (11, 0, true),
            Message::Batches(_) => (12, 0, false),
            Message::FetchEpochs { .. } => (13, 0, true),
            Message::Epochs(_) => (14, 0, false),
            Message::Beat { .. } => (23, 0, false),
            Message::ShortProposal(_) => (26, 0, false),
            Message::ShortAcks(_) => (27, 0, false),
            Message::Complaint { .. } => (32, 0, false),
            Message::Verdict(_) => (33, 0, false),
            Message::Consent(_) => (30, 0, false),
            Message::Waiting(_) => (31, 0, false),
        },
        PeerMessage::SnapshotRequest(snapshots::Request::Offer { .. }) => (15, 0, true),
        PeerMessage::SnapshotRequest(snapshots::Request::Piece(_)) => (16, 0, true),
        PeerMessage::SnapshotReply(snapshots::Reply::Offer(_)) => (17, 0, false),
        PeerMessage::SnapshotReply(snapshots::Reply::OfferBesideBlocks(_)) => (18, 0, false),
        PeerMessage::SnapshotReply(snapshots::Reply::Piece(_)) => (19, 0, false),
        PeerMessage::SnapshotRequest(snapshots::Request::Renewal(_)) => (24, 0, true),
        PeerMessage::SnapshotReply(snapshots::Reply::Renewal(_)) => (25, 0, false),
        PeerMessage::BackfillRequest(_) => (20, 0, true),
        PeerMessage::BackfillReply(_) => (21, 0, false),
        PeerMessage::Release(_) => (22, 0, false),
        PeerMessage::SignOfLife(_) => (28, 0, false),
        PeerMessage::Share(_) => (29, 0, false),
        // Each is decoded as a batch is, and becomes one.
        PeerMessage::Packed(_) | PeerMessage::Columns(..) => (5, 0, false),
        #[cfg(feature = "next-protocol")]
        PeerMessage::CompactBatch(..) => (5, 0, false),
    };
    Limit { kind, pairings, is_query }
}

/// Of one step, which nothing can interrupt.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Step {
    pub pairings: u64,
    pub allocations: u64,
    pub allocated_bytes: u64,
    /// Without the pairings, which are only counted. Nothing is asserted of it.
    pub time: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Cost {
    /// Absent if the frame was refused.
    pub kind: Option<usize>,
    pub decoding: Step,
    /// Handling the message, and the polls that follow from it.
    pub steps: Vec<Step>,
    pub charged_pairings: u64,
    /// Whether the validator has learnt of a certificate or a block.
    pub was_news: bool,
}

pub(crate) struct Subject {
    replica: Replica,
    now: Now,
    pairings: Arc<AtomicU64>,
}

impl Subject {
    pub(crate) fn new() -> Self {
        let ((genesis, committee), pairings) = (NETWORK.clone(), Arc::<AtomicU64>::default());
        let (me, counter) = (ValidatorId(0), pairings.clone());
        static KEY: LazyLock<tallyrun_protocol::SecretKey> =
            LazyLock::new(|| development::validator_keys(ValidatorId(0)).identity);
        let now = Now { ms: 0, wall: genesis.time + 10_000 };
        let setup = ReplicaSetup {
            genesis,
            epochs: Epochs::new(committee),
            me,
            keyring: Box::new(move |_| (KEY.clone(), Box::new(Counted(counter.clone())))),
            config: Default::default(),
            nonce: 0,
        };
        let first = Recovered { safety: Some(Safety::default()), ..Recovered::default() };
        let mut replica = Replica::new(setup, first, now);
        replica.poll(now);
        Self { replica, now, pairings }
    }

    /// Takes a frame as the ordering thread does if it has asked for blocks. Panics if it costs more than any frame may.
    pub(crate) fn take(&mut self, from: ValidatorId, frame: &[u8]) -> Cost {
        let (mut cost, mut message) = (Cost::default(), None);
        let fits = PeerMessage::fits(frame, VALIDATORS.into(), || true);
        cost.decoding = self.measure(|_| {
            message = fits.then(|| PeerMessage::parse(frame).ok()?.unpacked()).flatten()
        });
        let limit = message.as_ref().map(limit);
        let foreseen = message.as_ref().map_or(0, PeerMessage::most_pairings) as u64;
        cost.kind = limit.as_ref().map(|limit| limit.kind);
        if let Some((PeerMessage::Consensus(epoch, message), limit)) = message.zip(limit) {
            let before = self.replica.status().view;
            let event = Event::Message { from, epoch, message };
            cost.steps.push(self.measure(|it| it.replica.handle(it.now, event)));
            let mut actions = Vec::new();
            while cost.steps.len() < 2 || self.is_searching(&cost) {
                self.now.ms += 1;
                let poll = self.measure(|it| actions.extend(it.replica.poll(it.now).1));
                cost.steps.push(poll);
            }
            let is_news =
                |action: &Action| matches!(action, Action::Append(_) | Action::Certified(_));
            cost.was_news = self.replica.status().view > before || actions.iter().any(is_news);
            cost.charged_pairings = self.replica.take_charges().iter().map(|it| it.pairings).sum();

            assert!(limit.is_query || !actions.iter().any(|it| matches!(it, Action::Query(_))));
            let most = foreseen + limit.pairings + PAIRINGS_OF_A_SEARCH_STEP;
            assert!(cost.steps.iter().all(|step| step.pairings <= most), "{cost:?}");
            let pairings: u64 = cost.steps.iter().map(|step| step.pairings).sum();
            assert!(cost.was_news || cost.charged_pairings >= pairings, "nobody pays: {cost:?}");
        }
        // An honest batch of empty envelopes takes a megabyte or two for next to no bytes.
        // Committing a page of new blocks takes more, but nobody can make that happen twice.
        for step in cost.steps.iter().filter(|_| !cost.was_news).chain([&cost.decoding]) {
            assert!(step.allocated_bytes <= (4 << 20) + 8 * frame.len() as u64, "{cost:?}");
            assert!(step.allocations <= 70_000, "{cost:?}");
        }
        cost
    }

    fn is_searching(&self, cost: &Cost) -> bool {
        self.replica.deadline() == self.now.ms + 1
            && cost.steps.last().is_some_and(|it| it.pairings > 0)
    }

    fn measure(&mut self, work: impl FnOnce(&mut Self)) -> Step {
        let thread_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let began = thread_time();
        let allocated = allocation_counter::measure(|| work(self));
        Step {
            time: thread_time() - began,
            pairings: self.pairings.swap(0, Relaxed),
            allocations: allocated.count_total,
            allocated_bytes: allocated.bytes_total,
        }
    }
}

/// Signatures that add up as those of BLS do, and that take no time to make or to check.
pub(crate) fn sign(signers: impl IntoIterator<Item = u16>, digest: &Digest) -> bls::Signature {
    let key = |id: u16| (u64::from(id) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(23);
    let keys = signers.into_iter().map(key).fold(0, u64::wrapping_add);
    signature(keys.wrapping_mul(number(&digest.0) | 1))
}

fn signature(number: u64) -> bls::Signature {
    bls::Signature(std::array::from_fn(|at| *number.to_le_bytes().get(at).unwrap_or(&0)))
}

fn number(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().unwrap())
}

struct Counted(Arc<AtomicU64>);

impl SignatureScheme for Counted {
    fn sign(&self, digest: &Digest) -> bls::Signature {
        sign([0], digest)
    }

    fn sum(&self, signatures: &[bls::Signature]) -> Option<bls::Signature> {
        Some(signature(signatures.iter().map(|it| number(&it.0)).fold(0, u64::wrapping_add)))
    }

    fn verifies(&self, digest: &Digest, aggregate: &Aggregate) -> bool {
        self.0.fetch_add(1, Relaxed);
        let signers = (0..VALIDATORS).filter(|&id| aggregate.signers.contains(ValidatorId(id)));
        aggregate.signature == sign(signers, digest)
    }
}
