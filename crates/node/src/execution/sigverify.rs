//! Parses the envelopes of batches and checks their signatures, between arrival and commit.
//!
//! A large group of signatures costs a fraction as much for each as single checks do, so a proposal's
//! batches are checked together, as soon as it is here. This is only a head start: execution screens
//! whatever is not ready, with the same result. The verdicts are kept until the batches commit, so a
//! block that replaces another costs no second check.

use std::{
    collections::{BTreeMap, HashMap},
    num::NonZeroUsize,
    sync::Arc,
};

use anyhow::Result;
use parking_lot::{Condvar, Mutex};
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};
use tallyrun_protocol::{Batch, Envelope, Genesis, Tip, ed25519};

/// The fewest envelopes that are worth another thread, and the most that are checked as one.
const SHARE: std::ops::RangeInclusive<usize> = 64..=2048;

pub struct SigVerify {
    table: Mutex<Table>,
    arrived: Condvar,
    checked: Condvar,
    helpers: Option<ThreadPool>,
    max_lane_work: u64,
}

struct Table {
    lanes: Vec<Lane>,
    /// Whether a group may be waiting to be checked.
    waiting: bool,
    /// Whether a batch has been offered since the last flush.
    offered: bool,
    closed: bool,
}

#[derive(Default)]
struct Lane {
    slots: BTreeMap<u64, (Batch, Stage)>,
    work: u64,
    /// It has carried a bad signature, so it is checked apart, where it spoils no group.
    suspect: bool,
}

enum Stage {
    Waiting,
    Checking,
    Done(Arc<Vec<Envelope>>),
}

impl SigVerify {
    pub fn new(genesis: &Genesis, threads: NonZeroUsize) -> Result<Self> {
        let pool = ThreadPoolBuilder::new().num_threads(threads.get());
        let helpers = (threads.get() > 1)
            .then(|| pool.thread_name(|number| format!("signatures-{number}")).build());
        let lanes = genesis.validators.iter().map(|_| Lane::default()).collect();
        let table = Table { lanes, offered: false, waiting: false, closed: false };
        Ok(Self {
            table: Mutex::new(table),
            arrived: Condvar::new(),
            checked: Condvar::new(),
            helpers: helpers.transpose()?,
            max_lane_work: genesis.parameters.max_lane_work,
        })
    }

    /// Takes note of a batch that may commit. `admitted` is its envelopes, if the ingress has already
    /// checked them.
    pub fn offer(&self, batch: &Batch, admitted: Option<Vec<Envelope>>) {
        let (sequence, work) = (batch.tip().sequence, batch.work());
        let mut table = self.table.lock();
        let lane = &mut table.lanes[batch.lane.index()];
        if lane.work + work > self.max_lane_work || lane.slots.contains_key(&sequence) {
            return;
        }
        let waits = admitted.is_none();
        lane.slots.insert(
            sequence,
            (batch.clone(), admitted.map(Arc::new).map_or(Stage::Waiting, Stage::Done)),
        );
        lane.work += work;
        table.offered |= waits;
    }

    /// Sets the batches offered so far on their way, as one group.
    pub fn flush(&self) {
        let mut table = self.table.lock();
        if std::mem::take(&mut table.offered) {
            table.waiting = true;
            self.arrived.notify_one();
        }
    }

    /// Checks group after group until [`close`](Self::close).
    pub fn run(&self) {
        while let Some(group) = self.next_group() {
            let screened = self.screen(&group);
            let mut table = self.table.lock();
            for (batch, envelopes) in group.iter().zip(screened) {
                table.finish(batch, Arc::new(envelopes));
            }
            self.checked.notify_all();
        }
    }

    pub fn close(&self) {
        self.table.lock().closed = true;
        self.arrived.notify_all();
    }

    /// The well-formed, well-signed envelopes of a block's batches, in order.
    pub fn envelopes(&self, batches: &[Batch]) -> Vec<Envelope> {
        let mut table = self.table.lock();
        let claimed: Vec<bool> = batches.iter().map(|batch| table.claim(batch)).collect();
        drop(table);
        let mine = batches.iter().zip(&claimed).filter(|(_, claimed)| **claimed);
        let mine: Vec<Batch> = mine.map(|(batch, _)| batch.clone()).collect();
        let mut screened = self.screen(&mine).into_iter().map(Arc::new);

        let mut table = self.table.lock();
        let mut lists = Vec::with_capacity(batches.len());
        for (batch, claimed) in batches.iter().zip(claimed) {
            if claimed {
                let list = screened.next().expect("each claimed batch was screened");
                table.finish(batch, list.clone());
                lists.push(list);
                continue;
            }
            loop {
                match table.stage(batch).expect("only this thread removes a slot") {
                    Stage::Done(list) => break lists.push(list.clone()),
                    _ => self.checked.wait(&mut table),
                }
            }
        }
        drop(table);
        lists.iter().flat_map(|list| list.iter().cloned()).collect()
    }

    /// Drops the verdicts up to a committed cut. Only the thread that asks for envelopes may.
    pub fn forget(&self, cut: &[Tip]) {
        for (lane, tip) in self.table.lock().lanes.iter_mut().zip(cut) {
            lane.forget_up_to(tip.sequence);
        }
    }

    fn next_group(&self) -> Option<Vec<Batch>> {
        let mut table = self.table.lock();
        self.arrived.wait_while(&mut table, |table| !table.waiting && !table.closed);
        if table.closed {
            return None;
        }
        table.waiting = false;
        let mut group = Vec::new();
        for (batch, stage) in table.lanes.iter_mut().flat_map(|lane| lane.slots.values_mut()) {
            if let Stage::Waiting = stage {
                *stage = Stage::Checking;
                group.push(batch.clone());
            }
        }
        Some(group)
    }

    /// The good envelopes of each batch.
    fn screen(&self, batches: &[Batch]) -> Vec<Vec<Envelope>> {
        let table = self.table.lock();
        let suspect = Vec::from_iter(batches.iter().map(|it| table.lanes[it.lane.index()].suspect));
        drop(table);
        let mut parsed: Vec<Vec<Envelope>> = batches.iter().map(parse).collect();
        for wanted in [false, true] {
            let chosen = parsed.iter().zip(&suspect).filter(|(_, suspect)| **suspect == wanted);
            let mut verdicts = self.check(&Vec::from_iter(chosen.flat_map(|it| it.0))).into_iter();
            for at in (0..batches.len()).filter(|&at| suspect[at] == wanted) {
                let before = parsed[at].len();
                parsed[at].retain(|_| verdicts.next().expect("each envelope has a verdict"));
                if parsed[at].len() < before {
                    self.table.lock().lanes[batches[at].lane.index()].suspect = true;
                }
            }
        }
        parsed
    }

    /// A member that leaves a validator gives each envelope to several others at once. Copies that
    /// are the same to the last byte share one check.
    fn check(&self, envelopes: &[&Envelope]) -> Vec<bool> {
        let mut distinct = Vec::with_capacity(envelopes.len());
        let mut first_by_id = HashMap::with_capacity(envelopes.len());
        let places = Vec::from_iter(envelopes.iter().map(|&envelope| {
            let first = *first_by_id.entry(envelope.id()).or_insert(distinct.len());
            if distinct.get(first).is_some_and(|it: &&Envelope| it.bytes() == envelope.bytes()) {
                return first;
            }
            distinct.push(envelope);
            distinct.len() - 1
        }));
        let verdicts = self.check_each(&distinct);
        places.into_iter().map(|place| verdicts[place]).collect()
    }

    fn check_each(&self, envelopes: &[&Envelope]) -> Vec<bool> {
        let check = |share: &[&Envelope]| ed25519::check_envelopes(share, rand::random());
        match &self.helpers {
            Some(helpers) if envelopes.len() >= 2 * SHARE.start() => {
                let share = envelopes.len().div_ceil(helpers.current_num_threads());
                let shares = envelopes.par_chunks(share.clamp(*SHARE.start(), *SHARE.end()));
                helpers.install(|| shares.flat_map_iter(check).collect())
            }
            _ => envelopes.chunks(*SHARE.end()).flat_map(check).collect(),
        }
    }
}

impl Table {
    /// The batch's stage, unless its slot is empty or holds another fork's batch.
    fn stage(&mut self, batch: &Batch) -> Option<&mut Stage> {
        let (held, stage) = self.lanes[batch.lane.index()].slots.get_mut(&batch.tip().sequence)?;
        (held.id() == batch.id()).then_some(stage)
    }

    fn finish(&mut self, batch: &Batch, envelopes: Arc<Vec<Envelope>>) {
        if let Some(stage) = self.stage(batch) {
            *stage = Stage::Done(envelopes);
        }
    }

    /// Whether it falls to the caller to screen the batch.
    fn claim(&mut self, batch: &Batch) -> bool {
        match self.stage(batch) {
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
            self.work -= first.remove().0.work();
        }
    }
}

/// The well-formed envelopes of a batch, whose signatures may still be bad.
pub fn parse(batch: &Batch) -> Vec<Envelope> {
    batch.envelopes.iter().filter_map(|bytes| Envelope::parse(bytes.clone()).ok()).collect()
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tallyrun_protocol::{
        AccountId, BatchBody, Digest, Entry, PartyId, Signature, Timestamp, Transaction,
        ValidatorId, development,
    };

    use super::*;

    fn envelope(nonce: u64) -> Envelope {
        let transaction = Transaction::Freeze { account: AccountId(0) };
        let entries = vec![Entry::new(transaction)];
        let key = development::party_key(PartyId(0));
        Envelope::sign(Digest::ZERO, Timestamp(0), nonce, entries, &[&key]).unwrap()
    }

    /// The lane's first batch: junk, a badly signed copy of its first envelope, and its envelopes.
    fn batch(lane: u16, envelopes: &[Envelope]) -> Batch {
        let forged = Envelope::new(envelopes[0].content().clone(), vec![Signature([1; 64])]);
        let bad = [Bytes::from("junk"), forged.unwrap().bytes().clone()];
        Batch::new(BatchBody {
            lane: ValidatorId(lane),
            parent: Tip::START,
            envelopes: bad
                .into_iter()
                .chain(envelopes.iter().map(|it| it.bytes().clone()))
                .collect(),
            signature: Signature([0; 64]),
        })
    }

    #[test]
    fn a_copy_shares_a_verdict_only_if_its_signatures_are_the_same() {
        let genesis = development::genesis(1, 1, Timestamp(0));
        let sigverify = SigVerify::new(&genesis, NonZeroUsize::MIN).unwrap();
        let good = envelope(0);
        let bad = Envelope::new(good.content().clone(), vec![Signature([1; 64])]).unwrap();
        assert_eq!(sigverify.check(&[&good, &bad, &good, &bad]), [true, false, true, false]);
        assert_eq!(sigverify.check(&[&bad, &good, &bad, &good]), [false, true, false, true]);
    }

    #[test]
    fn a_block_yields_the_same_envelopes_whatever_was_checked_ahead() {
        let genesis = development::genesis(3, 1, Timestamp(0));
        let good = Vec::from_iter((0..300).map(envelope));
        let batches = Vec::from_iter((0..).zip(good.chunks(100)).map(|(lane, it)| batch(lane, it)));
        let cut = Vec::from_iter(batches.iter().map(Batch::tip));
        let fork = batch(1, &[envelope(1_000)]);

        for threads in [1, 3] {
            let sigverify = SigVerify::new(&genesis, NonZeroUsize::new(threads).unwrap()).unwrap();
            std::thread::scope(|scope| {
                scope.spawn(|| sigverify.run());
                for ahead in [&[], &batches[..], &batches[1..], &[fork.clone(), batches[2].clone()]]
                {
                    ahead.iter().for_each(|batch| sigverify.offer(batch, None));
                    sigverify.flush();
                    assert_eq!(sigverify.envelopes(&batches), good);
                    // As for a block that replaces the first.
                    assert_eq!(sigverify.envelopes(&batches), good);
                    sigverify.forget(&cut);
                    assert!(sigverify.table.lock().lanes.iter().all(|lane| lane.work == 0));
                }
                sigverify.close();
            });
        }
    }
}
