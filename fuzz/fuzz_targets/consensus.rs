//! Four cores, of which the fuzzer rewrites one's messages and signs them anew with its keys.
//! The other three must not panic, fork or stop.

#![no_main]

#[path = "../../crates/lab/src/sim/scheme.rs"]
mod scheme;

use std::{
    mem,
    sync::{Arc, LazyLock},
};

use libfuzzer_sys::{
    arbitrary::{self, Arbitrary},
    fuzz_target,
};
use tallyrun_consensus::{
    Action, Archive, Config, Consensus, Event, Message, Notice, Now, Record, Recovered, Safety,
    Setup, SignatureScheme,
};
use tallyrun_fuzz::{Edit, edited};
use tallyrun_protocol::{
    Batch, BatchBody, Block, Checkpoint, CommittedBlock, Committee, Epoch, Genesis, Height, Qc,
    SecretKey, Statement, ValidatorId, View, codec, development,
};

use scheme::ToyNotary;

const LIAR: ValidatorId = ValidatorId(3);
const ROUND_MS: u64 = 60;
const LYING_ROUNDS: u8 = 32;
/// Five seconds more.
const ROUNDS: u8 = LYING_ROUNDS + 83;

static NETWORK: LazyLock<(Genesis, Arc<Committee>, [SecretKey; 4])> = LazyLock::new(|| {
    let genesis = Genesis { parties: vec![], assets: vec![], ..tallyrun_fuzz::genesis(4) };
    let committee = Arc::new(Committee::new(&genesis).unwrap());
    (
        genesis,
        committee,
        [0, 1, 2, 3].map(|id| development::validator_keys(ValidatorId(id)).identity),
    )
});

#[derive(Arbitrary, Debug)]
struct Lie {
    round: u8,
    /// Which of the latest messages of anybody to start from.
    model: u8,
    edits: Vec<Edit>,
    /// A bit for each honest validator.
    audience: u8,
    /// The audience hears nothing else from the liar in this round.
    alone: bool,
}

fuzz_target!(|lies: Vec<Lie>| {
    let (genesis, committee, _) = &*NETWORK;
    let clock = |round: u8| {
        let ms = u64::from(round) * ROUND_MS;
        Now { ms, wall: genesis.time + ms }
    };
    let mut cores: Vec<_> = committee.validators().map(|me| start(me, clock(0))).collect();
    let (mut next, mut overheard, mut chain) = (vec![vec![]; 4], vec![], Chain(vec![]));
    let mut height_when_lies_end = 0;
    for round in 0..ROUNDS {
        let mut inboxes = mem::replace(&mut next, vec![vec![]; 4]);
        for lie in lies.iter().filter(|lie| lie.round % LYING_ROUNDS == round) {
            tell(lie, &overheard, &mut inboxes);
        }
        for ((from, core), inbox) in committee.validators().zip(&mut cores).zip(inboxes) {
            let submission = (round % 4 == 0).then(|| Event::Submit(vec![round].into()));
            inbox.into_iter().chain(submission).for_each(|event| core.handle(clock(round), event));
            let mut send = |to: ValidatorId, event| next[to.index()].push(event);
            let mut actions = core.poll(clock(round));
            if let Some(&Action::Sync(id)) = actions.last() {
                core.handle(clock(round), Event::Synced(id));
                actions.extend(core.poll(clock(round)));
            }
            for action in actions {
                match action {
                    Action::Sync(id) => send(from, Event::Synced(id)),
                    Action::Append(Record::Commit(commit)) => {
                        send(from, Event::Executed(chain.commit(commit)));
                    }
                    Action::Append(Record::Evidence(proof)) => assert_eq!(proof.culprit(), LIAR),
                    Action::Send { to, message, .. } => {
                        to.into_iter().for_each(|to| {
                            send(
                                to,
                                Event::Message { from, epoch: Epoch(0), message: message.clone() },
                            )
                        });
                        overheard.push(message);
                    }
                    Action::Query(query) => {
                        for (_, message) in query.answer(&chain) {
                            overheard.push(message.clone());
                            send(query.from, Event::Message { from, epoch: Epoch(0), message });
                        }
                    }
                    Action::Notice(Notice::Misbehaved { peer, .. }) => assert_eq!(peer, LIAR),
                    Action::Append(_)
                    | Action::Certified(_)
                    | Action::ExecuteTentatively(..)
                    | Action::Notice(_) => {}
                }
            }
        }
        if round <= LYING_ROUNDS {
            height_when_lies_end = chain.0.len() as u64;
        } else if cores[..3].iter().all(|core| core.status().delivered.0 > height_when_lies_end) {
            return;
        }
    }
    panic!("the honest validators stopped committing");
});

fn start(me: ValidatorId, now: Now) -> Consensus {
    let (genesis, committee, keys) = &*NETWORK;
    let (committee, identity) = (committee.clone(), keys[me.index()].clone());
    let (scheme, config) = (Box::new(ToyNotary::new(me, 4)), Config::default());
    let first = Recovered { safety: Some(Safety::default()), ..Recovered::default() };
    Consensus::new(Setup { genesis, committee, me, identity, scheme, config, nonce: 0 }, first, now)
}

fn tell(lie: &Lie, overheard: &[Message], inboxes: &mut [Vec<Event>]) {
    let model = overheard.iter().rev().nth(lie.model.into()).map(codec::encode).unwrap_or_default();
    let Ok(mut message) = postcard::from_bytes(&edited(model, &lie.edits)) else { return };
    sign(&mut message);
    for (_, inbox) in
        inboxes[..3].iter_mut().enumerate().filter(|(to, _)| lie.audience >> to & 1 == 1)
    {
        inbox.retain(|event| !(lie.alone && matches!(event, Event::Message { from: LIAR, .. })));
        inbox.insert(0, Event::Message { from: LIAR, epoch: Epoch(0), message: message.clone() });
    }
}

fn sign(message: &mut Message) {
    let (_, committee, [.., key]) = &*NETWORK;
    let sign = |statement| ToyNotary::new(LIAR, 4).sign(&committee.digest(statement));
    match message {
        Message::Vote(vote) => vote.signature = sign(vote.statement()),
        Message::Endorsement(it) => it.signature = sign(it.checkpoint.statement()),
        Message::Timeout(it) => {
            let high_qc = it.high_qc.as_ref().map_or(View(0), |qc| qc.view);
            it.signature = sign(Statement::Timeout { view: it.view, high_qc });
        }
        Message::Proposal(it) => {
            it.signature = key.sign(&committee.digest(Statement::Proposal(it.block.id())));
        }
        Message::Batch(it) => {
            *it = BatchBody::seal(committee, key, LIAR, it.parent, it.envelopes.clone())
        }
        _ => {}
    }
}

/// What anybody has committed, which is also everybody's archive.
struct Chain(Vec<CommittedBlock>);

impl Chain {
    fn commit(&mut self, commit: CommittedBlock) -> Checkpoint {
        let (height, block) = (commit.block.height, commit.block.id());
        let (time, work) = (commit.block.time, commit.block.work);
        match self.0.get(height.0 as usize - 1) {
            Some(first) => assert_eq!((first.block.id(), &first.batches), (block, &commit.batches)),
            None => self.0.push(commit),
        }
        let (results_root, state_root, previous) = (block, block, block);
        Checkpoint {
            height,
            block,
            time,
            work,
            results_root,
            state_root,
            previous,
            ..Checkpoint::default()
        }
    }
}

impl Archive for Chain {
    fn block(&self, height: Height) -> Option<(Block, Option<Qc>)> {
        let commit = self.0.iter().find(|commit| commit.block.height == height)?;
        Some((commit.block.clone(), commit.qc.clone()))
    }

    fn batch(&self, lane: ValidatorId, sequence: u64) -> Option<Batch> {
        let mut batches = self.0.iter().flat_map(|commit| &commit.batches);
        batches.find(|batch| (batch.lane, batch.tip().sequence) == (lane, sequence)).cloned()
    }
}
