//! Appending to the chain, and knowing which records a restart would still need.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use serde::Serialize;
use tallyrun_consensus::{Evidence, Record, Recovered, Safety};
use tallyrun_protocol::{
    Batch, Block, Digest, Epoch, EpochChange, Height, Qc, Tip, ValidatorId, codec,
};

use super::{Commit, History, Label};
use crate::{
    Error, Result,
    log::{Log, Place},
};

/// One proof convicts. A liar must not be able to fill the disk with more.
const MAX_EVIDENCE_PER_CULPRIT: usize = 4;

#[derive(Debug)]
pub(crate) struct Chain {
    log: Arc<Log>,
    pub history: Arc<History>,
    root: Option<Root>,
    safety: Option<Alive>,
    blocks: BTreeMap<(Height, Digest), Alive>,
    batches: BTreeMap<(ValidatorId, Tip), Alive>,
    evidence: Vec<Alive>,
    /// The proof of each, which is never pruned.
    epochs: BTreeMap<Epoch, Alive>,
    /// Why the start recovered only the first of those, if it did.
    pub lost_proof: Option<Error>,
}

/// A record that a restart would need. It stays in memory, so that damage cannot keep it from being written again.
#[derive(Debug)]
struct Alive {
    place: Place,
    body: Body,
}

#[derive(Debug, Serialize)]
#[serde(untagged)]
enum Body {
    Safety(Box<Safety>),
    Block(Block),
    Batch(Batch),
    Evidence(Box<Evidence>),
    Epoch(Arc<EpochChange>),
}

impl Body {
    fn label(&self) -> Label {
        match self {
            Self::Safety(_) => Label::Safety,
            Self::Block(block) => Label::Block(block.height),
            Self::Batch(batch) => Label::Batch { lane: batch.lane, sequence: batch.tip().sequence },
            Self::Evidence(_) => Label::Evidence,
            Self::Epoch(change) => Label::Epoch(change.next.epoch),
        }
    }

    fn append_to(self, log: &Log) -> Alive {
        Alive { place: self.write(log), body: self }
    }

    fn write(&self, log: &Log) -> Place {
        log.append(None, &(self.label(), self))
    }
}

/// The last commit.
#[derive(Debug)]
struct Root {
    place: Place,
    commit: Commit,
}

impl Root {
    fn covers(&self, lane: ValidatorId, sequence: u64) -> bool {
        self.commit.cut.get(lane.index()).is_some_and(|&reached| sequence <= reached)
    }
}

impl Chain {
    pub(crate) fn open(dir: &Path, segment_bytes: u32) -> Result<(Self, Recovered)> {
        let mut scan = Scan::default();
        let log = Log::open(dir, segment_bytes, |place, record| scan.see(place, record))?;
        scan.finish(log)
    }

    pub(crate) fn inspect(dir: &Path) -> Result<(Self, Recovered)> {
        let mut scan = Scan::default();
        let log = Log::inspect(dir, |place, record| scan.see(place, record))?;
        scan.finish(log)
    }

    pub(crate) fn append(&mut self, record: &Record) -> Result<()> {
        match record {
            Record::Safety(safety) => {
                self.safety = Some(Body::Safety(safety.clone().into()).append_to(&self.log));
            }
            Record::Block(block) if block.height > self.height() => {
                let alive = Body::Block(block.clone()).append_to(&self.log);
                self.blocks.insert((block.height, block.id()), alive);
            }
            Record::Batch(batch) if !self.covers(batch.lane, batch.tip().sequence) => {
                self.place(batch);
            }
            Record::Commit(committed) => {
                assert_eq!(committed.block.height, self.height() + 1, "commits come in order");
                let batches = committed.batches.iter().map(|batch| (batch.lane, self.place(batch)));
                let batches = batches.collect();
                let from = self.root.as_ref().map_or(Height(1), |root| root.commit.unbroken_from);
                self.commit(&committed.block, committed.qc.as_ref(), from, batches);
            }
            Record::Restore(block) if block.height > self.height() => {
                self.commit(block, None, block.height + 1, Vec::new());
            }
            // Nothing is written: the next segment's opening just does not list them.
            Record::Abandon { lane, tips } => {
                for &tip in tips {
                    self.batches.remove(&(*lane, tip));
                }
            }
            Record::Evidence(evidence) => self.keep(evidence),
            Record::Epoch(change) => {
                let epoch = change.next.epoch;
                self.epochs.insert(epoch, Body::Epoch(change.clone()).append_to(&self.log));
            }
            // The committed chain has passed them.
            Record::Block(_) | Record::Batch(_) | Record::Restore(_) => {}
            // They have files of their own.
            Record::Stranded(_) => {}
        }
        if self.log.should_roll() {
            self.roll();
        }
        self.log.spill()
    }

    pub(crate) fn recent_qcs(&self) -> Result<Vec<Qc>> {
        let mut qcs = Vec::new();
        if let Some(root) = &self.root {
            qcs.extend(self.log.read::<(Label, Block, Option<Qc>)>(root.place)?.2);
        }
        self.log.scan_around(self.height(), |record| {
            if let Ok((Label::Safety, body)) = postcard::take_from_bytes(record)
                && let Ok(safety) = postcard::from_bytes::<Safety>(body)
            {
                qcs.extend(safety.certificates.qc.filter(|qc| qcs.last() != Some(qc)));
            }
        })?;
        Ok(qcs)
    }

    fn height(&self) -> Height {
        self.root.as_ref().map_or(Height(0), |root| root.commit.height)
    }

    fn covers(&self, lane: ValidatorId, sequence: u64) -> bool {
        self.root.as_ref().is_some_and(|root| root.covers(lane, sequence))
    }

    fn place(&mut self, batch: &Batch) -> Place {
        let append = || Body::Batch(batch.clone()).append_to(&self.log);
        self.batches.entry((batch.lane, batch.tip())).or_insert_with(append).place
    }

    fn commit(
        &mut self,
        block: &Block,
        qc: Option<&Qc>,
        unbroken_from: Height,
        batches: Vec<(ValidatorId, Place)>,
    ) {
        let height = block.height;
        let commit = |batches| {
            let cut = block.cut.iter().map(|tip| tip.sequence).collect();
            Commit { height, unbroken_from, cut, batches }
        };
        let place = self.log.append(Some(height), &(Label::Commit(commit(batches)), block, qc));
        let root = self.root.insert(Root { place, commit: commit(Vec::new()) });
        self.blocks.retain(|&(pending, _), _| pending > height);
        for (lane, reached) in (0..).map(ValidatorId).zip(&root.commit.cut) {
            let last = Tip { sequence: *reached, batch: Digest([0xff; 32]), work: u64::MAX };
            self.batches.extract_if((lane, Tip::START)..=(lane, last), |_, _| true).for_each(drop);
        }
        self.history.advance(block, unbroken_from);
    }

    fn keep(&mut self, evidence: &Evidence) {
        let mut kept = self.history.evidence.lock();
        let against = kept.iter().filter(|kept| kept.culprit() == evidence.culprit()).count();
        if against < MAX_EVIDENCE_PER_CULPRIT && !kept.contains(evidence) {
            kept.push(evidence.clone());
            self.evidence.push(Body::Evidence(evidence.clone().into()).append_to(&self.log));
        }
    }

    fn roll(&mut self) {
        let pending = self
            .blocks
            .values_mut()
            .chain(self.batches.values_mut())
            .chain(self.epochs.values_mut());
        let mut alive: Vec<_> = pending.chain(&mut self.safety).chain(&mut self.evidence).collect();
        alive.sort_unstable_by_key(|it| it.place);

        // What lingers is copied forward, a little at a time, or it would pin old segments for ever.
        let closing = self.log.last_segment();
        let mut allowance = i64::from(self.log.segment_bytes() / 16);
        for old in alive.iter_mut().take_while(|it| it.place.start.segment + 1 < closing) {
            old.place = old.body.write(&self.log);
            allowance -= i64::from(old.place.len);
            if allowance <= 0 {
                break;
            }
        }
        let root = self
            .root
            .as_ref()
            .map(|root| (root.place, Label::Commit(root.commit.without_batches())));
        let labelled = alive.into_iter().map(|it| (it.place, it.body.label())).chain(root);
        self.log
            .roll_labelled(labelled.map(|(place, label)| (place, codec::encode(&label))).collect());
    }
}

impl Commit {
    fn without_batches(&self) -> Self {
        Self { cut: self.cut.clone(), batches: Vec::new(), ..*self }
    }
}

/// The labels that recovery comes across. Bodies are read only for the records still alive.
#[derive(Default)]
struct Scan {
    root: Option<Root>,
    others: Vec<(Label, Place)>,
}

impl Scan {
    fn see(&mut self, place: Place, record: &[u8]) -> Option<Option<Height>> {
        match postcard::from_bytes(record).ok()? {
            Label::Commit(commit) => {
                Some(Some(self.root.insert(Root { place, commit }).commit.height))
            }
            label => {
                self.others.push((label, place));
                Some(None)
            }
        }
    }

    fn finish(self, log: Log) -> Result<(Chain, Recovered)> {
        let log = Arc::new(log);
        let mut chain = Chain {
            history: Arc::new(History::new(log.clone())),
            log: log.clone(),
            root: self.root,
            safety: None,
            blocks: BTreeMap::new(),
            batches: BTreeMap::new(),
            evidence: Vec::new(),
            epochs: BTreeMap::new(),
            lost_proof: None,
        };
        let mut proofs = BTreeMap::new();
        let mut recovered = Recovered::default();
        // The latest first, because a record may have been replaced or copied.
        for (label, place) in self.others.into_iter().rev() {
            match label {
                Label::Safety if chain.safety.is_none() => {
                    let (_, safety): (Label, Safety) = log.read(place)?;
                    recovered.safety = Some(safety.clone());
                    chain.safety = Some(Alive { place, body: Body::Safety(safety.into()) });
                }
                Label::Block(height) if height > chain.height() => {
                    let (_, block): (Label, Block) = log.read(place)?;
                    chain.blocks.entry((height, block.id())).or_insert_with(|| {
                        recovered.blocks.push(block.clone());
                        Alive { place, body: Body::Block(block) }
                    });
                }
                Label::Batch { lane, sequence } if !chain.covers(lane, sequence) => {
                    let (_, batch): (Label, Batch) = log.read(place)?;
                    chain.batches.entry((lane, batch.tip())).or_insert_with(|| {
                        recovered.batches.push(batch.clone());
                        Alive { place, body: Body::Batch(batch) }
                    });
                }
                Label::Epoch(epoch) => _ = proofs.entry(epoch).or_insert(place),
                Label::Evidence => {
                    let (_, evidence): (Label, Evidence) = match log.read(place) {
                        Err(error) if error.is_damage() => {
                            tracing::warn!("some evidence of equivocation is lost: {error}");
                            continue;
                        }
                        read => read?,
                    };
                    let mut kept = chain.history.evidence.lock();
                    if !kept.contains(&evidence) {
                        kept.push(evidence.clone());
                        chain.evidence.push(Alive { place, body: Body::Evidence(evidence.into()) });
                    }
                }
                _ => {}
            }
        }
        for (epoch, place) in proofs {
            let (_, change): (Label, Arc<EpochChange>) = match log.read(place) {
                Err(error) if error.is_damage() => {
                    chain.lost_proof = Some(error);
                    break;
                }
                read => read?,
            };
            recovered.epochs.push(change.clone());
            chain.epochs.insert(epoch, Alive { place, body: Body::Epoch(change) });
        }
        recovered.blocks.reverse();
        recovered.batches.reverse();
        if let Some(root) = &chain.root {
            let (_, block): (Label, Block) = log.read(root.place)?;
            chain.history.recover(&block, root.commit.unbroken_from);
            recovered.root = Some(block);
        }
        Ok((chain, recovered))
    }
}
