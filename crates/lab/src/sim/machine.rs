//! One simulated computer: a disk, a clock, and the validator that may be running on it.

use std::{collections::BTreeMap, sync::Arc};

use rand::RngExt;
use tallyrun_consensus::{
    Certificates, Event, Message, Now, Position, Provenance, Record, Replica, ReplicaSetup,
};
use tallyrun_protocol::{BatchBody, Epoch, EpochChange, Epochs, Height, Timestamp, ValidatorId};

use super::{
    Dice,
    cast::{Cast, Part, Role},
    chain::{Chain, Life},
    disk::{Disk, Image},
    executor::Tentative,
    processor::{Prices, Thread},
    time::START,
};
use crate::liars::{Liar, Means};

/// The most that a sync, and executing a block, may take.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pace {
    pub sync_ms: u64,
    pub execute_ms: u64,
}

impl Pace {
    pub(super) const BRISK: Self = Self { sync_ms: 8, execute_ms: 15 };
}

pub(super) struct Machine {
    pub part: Part,
    pub life: Life,
    pub disk: Disk,
    /// What an operator might one day put back.
    pub backup: Image,
    /// Its disk was rolled back or lost, and it is not yet voting again.
    pub stale: bool,
    /// While it is stale, the first epoch in which that is a fault. It knows that the earlier ones have ended.
    pub stale_from: Epoch,
    /// It is a newcomer that has never caught up.
    pub is_new: bool,
    /// Rule 11: the proofs beside its key. Only a network that grows has them.
    pub key_epochs: Vec<Arc<EpochChange>>,
    /// Rule 12, likewise.
    pub provenance: Provenance,
    /// It outlasts a restart, and so does the date of the last block before it.
    pub is_doubted: bool,
    /// Where and until when it last ran beyond doubt.
    pub stall_note: Option<(Position, Timestamp)>,
    /// In such a network, a backup from each epoch that it has been in.
    pub archive: BTreeMap<Epoch, Image>,
    pub pace: Pace,
    pub prices: Prices,
    pub skew_ms: i64,
    /// Until this time its clock is that much further ahead.
    pub leap: (u64, u64),
    /// The furthest that its clock has been from the true time, forwards. A validator may run on from there.
    pub most_ahead_ms: i64,
    pub paused_until: u64,
    /// It loses power right after its next vote or timeout, and starts again this much later.
    pub trip_ms: Option<u64>,
    pub process: Option<Process>,
    /// The first answer from each peer to its probes, which the network may deliver again at any start.
    pub old_replies: BTreeMap<(ValidatorId, Epoch), Message>,
    /// Since when it could prove results up to each height.
    pub answerable: Vec<(Height, u64)>,
}

pub(super) struct Process {
    pub core: Replica,
    pub thread: Thread,
    pub liar: Option<Liar>,
    /// If it is faulty, the last certificates that it has sent.
    pub contraband: Option<Certificates>,
    pub inbox: Vec<Event>,
    pub alarm: Option<u64>,
    /// When the disk finishes the syncs that it has been given.
    pub synced_at: u64,
    pub executing: bool,
    pub tentative: Tentative,
    pub committed: Height,
    pub executed: Height,
    pub certified: Height,
    /// The epoch after the last one whose closing certificate it has reported, perhaps without a proof yet.
    pub first_open: Epoch,
    /// What had been certified anywhere when it started. It must not answer from before that.
    pub owed: Height,
    /// The committed height when it last considered fetching a snapshot.
    pub reviewed: Height,
}

impl Machine {
    pub(super) fn new(index: usize, part: Part) -> Self {
        Self {
            part,
            life: Life { machine: index, number: 0 },
            disk: Disk::new(Image::first()),
            backup: Image::first(),
            stale: false,
            stale_from: Epoch(0),
            is_new: false,
            key_epochs: Vec::new(),
            provenance: Provenance::default(),
            is_doubted: false,
            stall_note: None,
            archive: BTreeMap::new(),
            pace: Pace::BRISK,
            // Liars can buy all the processors that they want.
            prices: if part.role == Role::Honest { Prices::REAL } else { Prices::default() },
            skew_ms: 0,
            leap: (0, 0),
            most_ahead_ms: i64::MIN,
            paused_until: 0,
            trip_ms: None,
            process: None,
            old_replies: BTreeMap::new(),
            answerable: Vec::new(),
        }
    }

    pub(super) fn is_honest(&self) -> bool {
        self.part.role == Role::Honest
    }

    pub(super) fn clock(&mut self, ms: u64) -> Now {
        let (until, ahead_ms) = self.leap;
        let ahead_ms = if ms < until { ahead_ms } else { 0 };
        let wall = Timestamp((START + ms + ahead_ms).0.saturating_add_signed(self.skew_ms));
        self.most_ahead_ms = self.most_ahead_ms.max(ahead_ms as i64 + self.skew_ms);
        Now { ms, wall }
    }

    /// Starts the validator from its disk, with the state of a snapshot that may lag behind it.
    pub(super) fn start(&mut self, cast: &Cast, dice: &mut Dice, ms: u64, chain: &Chain) {
        let (Part { id, config, .. }, owed) = (self.part, chain.certified);
        let mut epochs = Epochs::new(cast.committee.clone());
        let stored = self.disk.synced.epochs.len();
        for change in self.key_epochs.iter().skip(stored) {
            self.disk.append(Record::Epoch(change.clone()));
        }
        for change in self.disk.synced.epochs.iter().chain(&self.key_epochs) {
            epochs.extend_with(change.clone(), |_, _| Ok(())).expect("it was verified before");
        }
        let thread = Thread::new(self.prices, cast.committee.size());
        let keyring = thread.meter(cast.keyring(id, chain.head().block.epoch));
        let setup = ReplicaSetup {
            genesis: cast.genesis.clone().into(),
            epochs,
            me: id,
            keyring,
            config,
            nonce: dice.random(),
        };
        let mut core = Replica::new(setup, self.disk.synced.recovered(), self.clock(ms));
        core.recall(&self.disk.synced);
        let liar = self.part.liar(cast, core.status().epoch, dice);
        let committed = self.disk.synced.height();
        let snapshot = Height(committed.0.saturating_sub(dice.random_range(0..6)));
        let replay = |(&(from, epoch), reply): (_, &Message)| Event::Message {
            from,
            epoch,
            message: reply.clone(),
        };
        self.process = Some(Process {
            core,
            thread,
            liar,
            contraband: None,
            inbox: self.old_replies.iter().map(replay).collect(),
            alarm: None,
            synced_at: ms,
            executing: false,
            tentative: Tentative::default(),
            committed,
            executed: snapshot.max(self.disk.synced.floor()),
            certified: Height(0),
            first_open: Epoch(0),
            owed,
            reviewed: committed,
        });
    }

    pub(super) fn lose_power(&mut self, dice: &mut Dice) {
        self.disk.lose_power(
            [usize::MAX, usize::MAX, 0, dice.random_range(1..6)][dice.random_range(0..4)],
        );
        self.life.number += 1;
        (self.process, self.paused_until, self.trip_ms) = (None, 0, None);
    }

    pub(super) fn note_answerable(&mut self, ms: u64) {
        let Some(process) = &self.process else { return };
        let height = process.certified.min(process.executed);
        if height > self.answerable.last().map_or(Height(0), |&(last, _)| last) {
            self.answerable.push((height, ms));
        }
    }

    pub(super) fn answerable_since(&self, height: Height) -> Option<u64> {
        let first = self.answerable.partition_point(|&(reached, _)| reached < height);
        self.answerable.get(first).map(|&(_, ms)| ms)
    }
}

impl Process {
    /// The work of the envelopes that wait for the core.
    pub(super) fn submitted_work(&self) -> u64 {
        let work = |event: &Event| match event {
            Event::Submit(envelope) => BatchBody::envelope_work(envelope),
            _ => 0,
        };
        self.inbox.iter().map(work).sum()
    }
}

impl Part {
    /// A liar begins anew in each epoch in which it has a seat, even one without a vote.
    pub(super) fn liar(&self, cast: &Cast, epoch: Epoch, dice: &mut Dice) -> Option<Liar> {
        let (committee, me) = (cast.succession.committee(epoch).clone(), self.id);
        let Role::Liar(kind) = self.role else { return None };
        let (_, scheme) = cast.keyring(me, epoch)(&committee);
        let (genesis, gang) = (cast.genesis.clone(), cast.faulty());
        let gang_schemes = gang.iter().map(|&id| cast.keyring(id, epoch)(&committee).1).collect();
        (me.index() < committee.seats()).then(|| {
            Liar::new(
                kind,
                Means {
                    genesis,
                    committee,
                    me,
                    scheme,
                    gang,
                    gang_schemes,
                    seed: dice.random(),
                    envelopes_are_read: false,
                },
            )
        })
    }
}
