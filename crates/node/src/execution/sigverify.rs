//! Parses the envelopes of batches and checks their signatures, between arrival and commit.
//!
//! A large group of signatures costs a fraction as much for each as single checks do, so a proposal's
//! batches are checked together, as soon as it is here. This is only a head start: execution checks
//! whatever is not ready, with the same result. The verdicts are kept until the batches commit, so a
//! block that replaces another costs no second check.
//!
//! What is an envelope depends on the protocol version of the block. So a verdict is kept with the version
//! that it was reached under, and a block of another version has no use of it.
//!
//! An honest validator checks each envelope before it puts it into a batch. So a batch that holds a
//! forgery is a liar's, and is dropped whole: nobody has to search it for the good ones.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use anyhow::Result;
use parking_lot::{Condvar, Mutex};
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};
use tallyrun_protocol::{Batch, Envelope, Genesis, Tip, ValidatorId, ed25519};

use crate::setup::config::Execution;

/// The fewest signatures that are worth another thread, and the most that are checked as one. Each share
/// pays again for its signers' keys, and the least takes some 10 ms, which pass while the votes travel.
const SHARE: std::ops::RangeInclusive<usize> = 1024..=4096;
/// Less work than this is parsed by one thread, in a few milliseconds.
const PARSED_ALONE: u64 = 1 << 20;
/// A group waits for this much work, or for so many envelopes. Among a few validators batches
/// come one by one, and a signature in a small group takes four times as long. Execution checks what is left.
const LEAST_GROUP_WORK: u64 = 512 << 10;
const LEAST_GROUP_ENVELOPES: usize = 128;
/// The proof of a voting key takes about as long as this many.
const SIGNATURES_IN_A_PAIRING: usize = 128;

pub(crate) struct SigVerify {
    table: Mutex<Table>,
    arrived: Condvar,
    checked: Condvar,
    helpers: Option<ThreadPool>,
    vectors: ed25519::Vectors,
    /// What a lane may have uncommitted, and as much again for what has committed and waits for execution.
    max_lane_work: u64,
}

struct Table {
    lanes: Vec<Lane>,
    /// Whether a group may be waiting to be checked.
    waiting: bool,
    /// The work and the envelopes that have been offered since the last group.
    offered: (u64, usize),
    closed: bool,
}

#[derive(Default)]
struct Lane {
    slots: BTreeMap<u64, (Job, Stage)>,
    work: u64,
    /// It has carried a bad signature, so it is checked apart, where it spoils no group.
    suspect: bool,
}

/// A batch, and the protocol version under which it is to be opened.
#[derive(Clone)]
struct Job {
    batch: Batch,
    protocol: u32,
}

enum Stage {
    Waiting,
    Checking,
    Done(Arc<Vec<Envelope>>),
}

impl SigVerify {
    pub(crate) fn new(genesis: &Genesis, config: &Execution) -> Result<Self> {
        let threads = config.signature_threads;
        let pool = ThreadPoolBuilder::new().num_threads(threads.get());
        let helpers = (threads.get() > 1)
            .then(|| pool.thread_name(|number| format!("signatures-{number}")).build());
        let lanes = genesis.validators.iter().map(|_| Lane::default()).collect();
        let table = Table { lanes, offered: (0, 0), waiting: false, closed: false };
        Ok(Self {
            table: Mutex::new(table),
            arrived: Condvar::new(),
            checked: Condvar::new(),
            helpers: helpers.transpose()?,
            vectors: config.signature_vectors,
            max_lane_work: 2 * genesis.parameters.max_lane_work,
        })
    }

    /// Takes note of a batch that may commit under `protocol`. `admitted` is its envelopes, if the ingress
    /// has already checked them, which may have been under another version.
    pub(crate) fn offer(&self, batch: &Batch, protocol: u32, admitted: Option<Vec<Envelope>>) {
        let is_known = |envelope: &Envelope| envelope.first_protocol() <= protocol;
        let admitted = admitted.filter(|envelopes| envelopes.iter().all(is_known));
        let (sequence, work) = (batch.tip().sequence, batch.work());
        let mut table = self.table.lock();
        let lane = table.lane(batch.lane);
        if lane.work + work > self.max_lane_work || lane.slots.contains_key(&sequence) {
            return;
        }
        let waits = admitted.is_none();
        lane.slots.insert(
            sequence,
            (
                Job { batch: batch.clone(), protocol },
                admitted.map(Arc::new).map_or(Stage::Waiting, Stage::Done),
            ),
        );
        lane.work += work;
        if waits {
            table.offered.0 += work;
            table.offered.1 += batch.envelopes.len();
        }
    }

    /// Sets the batches offered so far on their way, as one group, if they are enough.
    pub(crate) fn flush(&self) {
        let mut table = self.table.lock();
        let (work, envelopes) = table.offered;
        if work >= LEAST_GROUP_WORK || envelopes >= LEAST_GROUP_ENVELOPES {
            table.offered = (0, 0);
            table.waiting = true;
            self.arrived.notify_one();
        }
    }

    /// Checks group after group until [`close`](Self::close).
    pub(crate) fn run(&self) {
        while let Some(group) = self.next_group() {
            let screened = self.screen(&group);
            let mut table = self.table.lock();
            for (job, envelopes) in group.iter().zip(screened) {
                table.finish(job, Arc::new(envelopes));
            }
            self.checked.notify_all();
        }
    }

    pub(crate) fn close(&self) {
        self.table.lock().closed = true;
        self.arrived.notify_all();
    }

    /// The envelopes that are well formed under a block's `protocol`, of those of its batches that hold no
    /// forgery, in order.
    pub(crate) fn envelopes(&self, batches: &[Batch], protocol: u32) -> Vec<Envelope> {
        let jobs =
            Vec::from_iter(batches.iter().map(|batch| Job { batch: batch.clone(), protocol }));
        let mut table = self.table.lock();
        let claimed: Vec<bool> = jobs.iter().map(|job| table.claim(job)).collect();
        drop(table);
        let mine = jobs.iter().zip(&claimed).filter(|(_, claimed)| **claimed);
        let mine: Vec<Job> = mine.map(|(job, _)| job.clone()).collect();
        let mut screened = self.screen(&mine).into_iter().map(Arc::new);

        let mut table = self.table.lock();
        let mut lists = Vec::with_capacity(batches.len());
        for (job, claimed) in jobs.iter().zip(claimed) {
            if claimed {
                let list = screened.next().expect("each claimed batch was screened");
                table.finish(job, list.clone());
                lists.push(list);
                continue;
            }
            loop {
                match table.stage(job).expect("only this thread removes a slot") {
                    Stage::Done(list) => break lists.push(list.clone()),
                    _ => self.checked.wait(&mut table),
                }
            }
        }
        drop(table);
        lists.iter().flat_map(|list| list.iter().cloned()).collect()
    }

    /// Drops the verdicts up to a committed cut. Only the thread that asks for envelopes may.
    pub(crate) fn forget(&self, cut: &[Tip]) {
        for (lane, tip) in self.table.lock().lanes.iter_mut().zip(cut) {
            lane.forget_up_to(tip.sequence);
        }
    }

    fn next_group(&self) -> Option<Vec<Job>> {
        let mut table = self.table.lock();
        self.arrived.wait_while(&mut table, |table| !table.waiting && !table.closed);
        if table.closed {
            return None;
        }
        table.waiting = false;
        let mut group = Vec::new();
        for (job, stage) in table.lanes.iter_mut().flat_map(|lane| lane.slots.values_mut()) {
            if let Stage::Waiting = stage {
                *stage = Stage::Checking;
                group.push(job.clone());
            }
        }
        Some(group)
    }

    /// The envelopes of each batch, or none if any of them is forged.
    fn screen(&self, jobs: &[Job]) -> Vec<Vec<Envelope>> {
        let mut table = self.table.lock();
        let suspect = Vec::from_iter(jobs.iter().map(|job| table.lane(job.batch.lane).suspect));
        drop(table);
        let open = |job: &Job| job.batch.open(job.protocol);
        let work: u64 = jobs.iter().map(|job| job.batch.work()).sum();
        let mut parsed: Vec<Vec<Envelope>> = match &self.helpers {
            Some(helpers) if work >= PARSED_ALONE => {
                helpers.install(|| jobs.par_iter().map(open).collect())
            }
            _ => jobs.iter().map(open).collect(),
        };
        let trusted = parsed.iter().zip(&suspect).filter(|(_, suspect)| !**suspect);
        let all_good = self.all_well_signed(trusted.flat_map(|(envelopes, _)| envelopes));
        for ((job, envelopes), suspect) in jobs.iter().zip(&mut parsed).zip(suspect) {
            if (suspect || !all_good) && !self.all_well_signed(envelopes.iter()) {
                envelopes.clear();
                self.table.lock().lanes[job.batch.lane.index()].suspect = true;
            }
        }
        parsed
    }

    /// Several lanes may carry one envelope. Copies that are the same to the last byte share one check.
    fn all_well_signed<'a>(&self, envelopes: impl Iterator<Item = &'a Envelope>) -> bool {
        let mut last_by_id = HashMap::new();
        let distinct = Vec::from_iter(envelopes.filter(|envelope| {
            last_by_id.insert(envelope.id(), envelope.bytes()) != Some(envelope.bytes())
        }));
        let threads = self.helpers.as_ref().map_or(1, ThreadPool::current_num_threads);
        let shares = shares(&distinct, threads);
        let check =
            |share: &&[&Envelope]| ed25519::all_well_signed(share, self.vectors, rand::random());
        match &self.helpers {
            Some(helpers) if shares.len() > 1 => helpers.install(|| shares.par_iter().all(check)),
            _ => shares.iter().all(check),
        }
    }
}

/// Cuts envelopes into runs that take about equally long to check. One envelope can take as long as
/// hundreds of others, so their number says little.
fn shares<'a>(envelopes: &'a [&'a Envelope], threads: usize) -> Vec<&'a [&'a Envelope]> {
    let signatures = |envelope: &&Envelope| {
        envelope.claims().count() + SIGNATURES_IN_A_PAIRING * envelope.credentials().count()
    };
    let total: usize = envelopes.iter().map(signatures).sum();
    let count = threads.min(total / SHARE.start()).max(total.div_ceil(*SHARE.end())).max(1);
    let mut taken = 0;
    let ends_a_share = |envelope: &&Envelope| {
        let before = taken;
        taken += signatures(envelope);
        taken * count / total > before * count / total
    };
    envelopes.split_inclusive(ends_a_share).collect()
}

impl Table {
    /// A new epoch can add lanes.
    fn lane(&mut self, lane: ValidatorId) -> &mut Lane {
        self.lanes.resize_with(self.lanes.len().max(lane.index() + 1), Lane::default);
        &mut self.lanes[lane.index()]
    }

    /// The batch's stage, unless its slot is empty, or is of another fork or another version.
    fn stage(&mut self, Job { batch, protocol }: &Job) -> Option<&mut Stage> {
        let (held, stage) = self.lane(batch.lane).slots.get_mut(&batch.tip().sequence)?;
        (held.batch.id() == batch.id() && held.protocol == *protocol).then_some(stage)
    }

    fn finish(&mut self, job: &Job, envelopes: Arc<Vec<Envelope>>) {
        if let Some(stage) = self.stage(job) {
            *stage = Stage::Done(envelopes);
        }
    }

    /// Whether it falls to the caller to check the batch.
    fn claim(&mut self, job: &Job) -> bool {
        match self.stage(job) {
            None => true,
            Some(stage @ Stage::Waiting) => {
                *stage = Stage::Checking;
                true
            }
            Some(_) => false,
        }
    }
}

impl Lane {
    fn forget_up_to(&mut self, sequence: u64) {
        while let Some(first) = self.slots.first_entry().filter(|first| *first.key() <= sequence) {
            self.work -= first.remove().0.batch.work();
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tallyrun_protocol::{
        AccountId, BatchBody, Credentials, Digest, Entry, Epoch, PartyId, Signature, Timestamp,
        Transaction, ValidatorId, development,
    };

    use super::*;

    fn on_threads(threads: usize) -> Execution {
        Execution { signature_threads: threads.try_into().unwrap(), ..Execution::default() }
    }

    fn envelope(nonce: u64) -> Envelope {
        let transaction = Transaction::Freeze { account: AccountId(0) };
        let entries = vec![Entry::new(transaction)];
        let key = development::party_key(PartyId(0));
        Envelope::sign(Digest::ZERO, Timestamp(0), nonce, entries, &[&key]).unwrap()
    }

    fn forged(envelope: &Envelope) -> Envelope {
        Envelope::new(envelope.content().clone(), vec![Signature([1; 64])]).unwrap()
    }

    /// The lane's first batch: junk, and then its envelopes.
    fn batch(lane: u16, envelopes: &[Envelope]) -> Batch {
        Batch::new(BatchBody {
            epoch: Epoch(0),
            lane: ValidatorId(lane),
            parent: Tip::START,
            envelopes: [Bytes::from("junk")]
                .into_iter()
                .chain(envelopes.iter().map(|it| it.bytes().clone()))
                .collect(),
            surcharge: 0,
            signature: Signature([0; 64]),
        })
    }

    #[test]
    fn a_copy_shares_a_verdict_only_if_its_signatures_are_the_same() {
        let genesis = development::genesis(1, 1, Timestamp(0));
        let sigverify = SigVerify::new(&genesis, &on_threads(1)).unwrap();
        let good = envelope(0);
        assert!(sigverify.all_well_signed([&good, &good].into_iter()));
        assert!(!sigverify.all_well_signed([&good, &forged(&good), &good].into_iter()));
        assert!(!sigverify.all_well_signed([&forged(&good), &good].into_iter()));
    }

    #[test]
    fn a_batch_that_states_less_work_than_its_envelopes_have_is_dropped_whole() {
        let genesis = development::genesis(1, 1, Timestamp(0));
        let sigverify = SigVerify::new(&genesis, &on_threads(1)).unwrap();
        let entries = vec![Entry::new(Transaction::Freeze { account: AccountId(0) }); 100];
        let key = development::party_key(PartyId(0));
        let slow = Envelope::sign(Digest::ZERO, Timestamp(0), 0, entries, &[&key]).unwrap();
        let owed = (slow.work() - BatchBody::least_work(slow.bytes())) as u32;
        let both = [envelope(0), slow];
        for (surcharge, kept) in [(owed, &both[..]), (owed - 1, &[])] {
            let batch = Batch::new(BatchBody { surcharge, ..(*batch(0, &both)).clone() });
            assert_eq!(sigverify.envelopes(&[batch], 1), kept);
        }
    }

    #[test]
    fn a_false_proof_of_a_voting_key_is_a_forgery_and_never_reaches_execution() {
        let genesis = development::genesis(1, 1, Timestamp(0));
        let sigverify = SigVerify::new(&genesis, &on_threads(1)).unwrap();
        let (validator, key) = (ValidatorId(0), development::party_key(PartyId(0)));
        let genuine = Credentials::new(
            Digest::ZERO,
            Some(validator),
            &development::validator_keys(validator),
            None,
        );
        let false_proof =
            Credentials { possession: genesis.validators[0].possession, ..genuine.clone() };
        for (credentials, kept) in [(genuine, 2), (false_proof, 0)] {
            let replace =
                Transaction::ReplaceCredentials { validator, credentials: credentials.into() };
            let replace =
                Envelope::sign(Digest::ZERO, Timestamp(0), 0, vec![Entry::new(replace)], &[&key])
                    .unwrap();
            let surcharge = replace.work() as u32;
            let batch =
                Batch::new(BatchBody { surcharge, ..(*batch(0, &[envelope(0), replace])).clone() });
            assert_eq!(sigverify.envelopes(&[batch], 1).len(), kept);
        }
    }

    /// Version 0 stands for one that lacks a kind, since it has none.
    #[test]
    fn only_the_version_of_the_block_counts_whatever_was_checked_ahead() {
        let genesis = development::genesis(1, 1, Timestamp(0));
        let envelopes = vec![envelope(0)];
        let batches = [batch(0, &envelopes)];
        for (ahead, admitted) in [(0, false), (0, true), (1, false), (1, true)] {
            let sigverify = SigVerify::new(&genesis, &on_threads(1)).unwrap();
            sigverify.offer(&batches[0], ahead, admitted.then(|| envelopes.clone()));
            let found = [ahead, 0, 1].map(|protocol| sigverify.envelopes(&batches, protocol).len());
            assert_eq!(found, [ahead as usize, 0, 1], "admitted: {admitted}");
        }
    }

    #[test]
    fn a_forgery_of_a_later_version_is_not_looked_at() {
        let genesis = development::genesis(1, 1, Timestamp(0));
        let sigverify = SigVerify::new(&genesis, &on_threads(1)).unwrap();
        for (protocol, is_found) in [(0, false), (1, true)] {
            sigverify.envelopes(&[batch(0, &[forged(&envelope(0))])], protocol);
            assert_eq!(sigverify.table.lock().lanes[0].suspect, is_found);
        }
    }

    #[test]
    fn a_few_envelopes_of_many_signers_are_shared_among_all_threads() {
        let keys = Vec::from_iter((0..128).map(PartyId).map(development::party_key));
        let entries = envelope(0).content().entries.clone();
        let large =
            Envelope::sign(Digest::ZERO, Timestamp(0), 0, entries, &Vec::from_iter(&keys)).unwrap();
        let lengths =
            |envelopes| Vec::from_iter(shares(envelopes, 4).iter().map(|share| share.len()));
        let small = envelope(0);
        let (few_large, many_small) = ([&large; 32], [&small; 200]);
        assert_eq!(lengths(&few_large), [8; 4]);
        assert_eq!(lengths(&many_small), [200]);
    }

    #[test]
    fn a_block_yields_the_same_envelopes_whatever_was_checked_ahead() {
        let genesis = development::genesis(4, 1, Timestamp(0));
        let good = Vec::from_iter((0..300).map(envelope));
        let mut batches =
            Vec::from_iter((0..).zip(good.chunks(100)).map(|(lane, it)| batch(lane, it)));
        batches.push(batch(3, &[envelope(500), forged(&good[0]), envelope(501)]));
        let cut = Vec::from_iter(batches.iter().map(Batch::tip));
        let fork = batch(1, &[envelope(1_000)]);

        for threads in [1, 3] {
            let sigverify = SigVerify::new(&genesis, &on_threads(threads)).unwrap();
            std::thread::scope(|scope| {
                scope.spawn(|| sigverify.run());
                for ahead in [&[], &batches[..], &batches[1..], &[fork.clone(), batches[2].clone()]]
                {
                    ahead.iter().for_each(|batch| sigverify.offer(batch, 1, None));
                    sigverify.flush();
                    assert_eq!(sigverify.envelopes(&batches, 1), good);
                    // As for a block that replaces the first.
                    assert_eq!(sigverify.envelopes(&batches, 1), good);
                    sigverify.forget(&cut);
                    assert!(sigverify.table.lock().lanes.iter().all(|lane| lane.work == 0));
                }
                sigverify.close();
            });
        }
    }
}
