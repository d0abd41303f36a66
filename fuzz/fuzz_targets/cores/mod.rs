//! A network of cores, of which one tells the fuzzer's lies. The others must not panic, fork or stop.

#[path = "../../../crates/lab/src/sim/scheme.rs"]
mod scheme;

use std::{mem, sync::Arc};

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use tallyrun_consensus::{
    Action, Archive, Config, Consensus, Event, Message, Notice, Now, Record, Recovered, Safety,
    Setup, SignatureScheme,
};
use tallyrun_fuzz::{Edit, edited};
use tallyrun_protocol::{
    Batch, BatchBody, Block, Checkpoint, CommittedBlock, Committee, Epoch, Genesis, Height, Qc,
    SecretKey, Statement, Tip, ValidatorId, View, codec, development,
    leader_election::{self, Backing, Petition, Plea, Verdict},
};

use scheme::ToyNotary;

const ROUND_MS: u64 = 60;
const LYING_ROUNDS: u8 = 32;
/// Five seconds more.
const ROUNDS: u8 = LYING_ROUNDS + 83;

pub struct Network {
    genesis: Genesis,
    committee: Arc<Committee>,
    keys: Vec<SecretKey>,
    liar: ValidatorId,
}

#[derive(Arbitrary, Debug)]
pub struct Lie {
    round: u8,
    /// Which of the latest messages of anybody to start from.
    model: u8,
    edits: Vec<Edit>,
    /// A bit for each validator.
    audience: u16,
    /// The audience hears nothing else from the liar in this round.
    alone: bool,
}

impl Network {
    pub fn of(validators: u16) -> Self {
        let genesis =
            Genesis { parties: vec![], assets: vec![], ..tallyrun_fuzz::genesis(validators) };
        let committee = Arc::new(Committee::new(&genesis).unwrap());
        let keys =
            committee.validators().map(|id| development::validator_keys(id).identity).collect();
        let liar = leader_election::order(&committee, View(0))[1];
        Self { genesis, committee, keys, liar }
    }

    pub fn play(&self, lies: &[Lie]) {
        let (Self { genesis, committee, .. }, size) = (self, self.committee.size());
        let clock = |round: u8| {
            let ms = u64::from(round) * ROUND_MS;
            Now { ms, wall: genesis.time + ms }
        };
        let mut cores: Vec<_> = committee.validators().map(|me| self.start(me, clock(0))).collect();
        let (mut next, mut overheard, mut chain) = (vec![vec![]; size], vec![], Chain(vec![]));
        let mut height_when_lies_end = 0;
        for round in 0..ROUNDS {
            let mut inboxes = mem::replace(&mut next, vec![vec![]; size]);
            for lie in lies.iter().filter(|lie| lie.round % LYING_ROUNDS == round) {
                self.tell(lie, &overheard, &mut inboxes);
            }
            for ((from, core), inbox) in committee.validators().zip(&mut cores).zip(inboxes) {
                let submission = (round % 4 == 0).then(|| Event::Submit(vec![round].into()));
                inbox
                    .into_iter()
                    .chain(submission)
                    .for_each(|event| core.handle(clock(round), event));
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
                        Action::Append(Record::Evidence(proof)) => {
                            assert_eq!(proof.culprit(), self.liar)
                        }
                        Action::Send { to, message, .. } => {
                            to.into_iter().for_each(|to| {
                                send(
                                    to,
                                    Event::Message {
                                        from,
                                        epoch: Epoch(0),
                                        message: message.clone(),
                                    },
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
                        Action::Notice(Notice::Misbehaved { peer, .. }) => {
                            assert_eq!(peer, self.liar)
                        }
                        Action::Append(_)
                        | Action::Certified(_)
                        | Action::ExecuteTentatively(..)
                        | Action::Notice(_) => {}
                    }
                }
            }
            if round <= LYING_ROUNDS {
                height_when_lies_end = chain.0.len() as u64;
            } else if committee.validators().zip(&cores).all(|(id, core)| {
                id == self.liar || core.status().delivered.0 > height_when_lies_end
            }) {
                return;
            }
        }
        panic!("the honest validators stopped committing");
    }

    fn start(&self, me: ValidatorId, now: Now) -> Consensus {
        let Self { genesis, committee, keys, .. } = self;
        let (committee, identity) = (committee.clone(), keys[me.index()].clone());
        let (scheme, config) = (Box::new(ToyNotary::new(me, keys.len())), Config::default());
        let first = Recovered { safety: Some(Safety::default()), ..Recovered::default() };
        Consensus::new(
            Setup { genesis, committee, me, identity, scheme, config, nonce: 0 },
            first,
            now,
        )
    }

    fn tell(&self, lie: &Lie, overheard: &[Message], inboxes: &mut [Vec<Event>]) {
        let rare = self.rare_messages();
        let model = rare.iter().chain(overheard.iter().rev()).nth(lie.model.into());
        let model = model.map(codec::encode).unwrap_or_default();
        let Ok(mut message) = postcard::from_bytes(&edited(model, &lie.edits)) else { return };
        self.sign(&mut message);
        for (_, inbox) in inboxes
            .iter_mut()
            .enumerate()
            .filter(|&(to, _)| to != self.liar.index() && lie.audience >> to & 1 == 1)
        {
            inbox.retain(|event| {
                !(lie.alone && matches!(event, Event::Message { from, .. } if *from == self.liar))
            });
            inbox.insert(
                0,
                Event::Message { from: self.liar, epoch: Epoch(0), message: message.clone() },
            );
        }
    }

    fn sign(&self, message: &mut Message) {
        let (committee, key) = (&self.committee, &self.keys[self.liar.index()]);
        let sign = |statement| {
            ToyNotary::new(self.liar, self.keys.len()).sign(&committee.digest(statement))
        };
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
                *it = BatchBody::seal(committee, key, self.liar, it.parent, it.envelopes.clone())
            }
            Message::Complaint { leader, complaint } => {
                *complaint = self.back(Plea::Complaint(*leader), complaint.view)
            }
            Message::Consent(consent) => *consent = self.back(Plea::Consent, consent.view),
            _ => {}
        }
    }

    fn back(&self, plea: Plea, view: View) -> Backing {
        Backing::sign(&self.committee, &self.keys[self.liar.index()], self.liar, plea, view)
    }

    /// Models for what nobody says while all is well.
    fn rare_messages(&self) -> Vec<Message> {
        let leader = ValidatorId(0);
        let complaint = self.back(Plea::Complaint(leader), View(1));
        let complaints = Petition(vec![complaint; leader_election::majority(&self.committee)]);
        vec![
            Message::Complaint { leader, complaint },
            Message::Verdict(Verdict { leader, complaints }),
            Message::Waiting(vec![(leader, Tip::START)]),
        ]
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
