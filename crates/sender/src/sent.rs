//! What a journal says of the entries that it has sent.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use tallyrun_protocol::{
    CertifiedResult, CheckpointProof, Digest, Envelope, Epoch, Epochs, Height, Outcome, Timestamp,
    Transaction,
};

use crate::{Batch, SeriesId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Certified {
        outcome: Outcome,
        height: Height,
        index: u32,
        envelope: Digest,
        nth_result: usize,
    },
    /// It is in this envelope, which is on its way, or whose result this run could not confirm.
    Unknown(Digest),
    /// Its turn has run, so it is never sent again, but validators have pruned the result.
    Lost,
    Unsent,
}

impl Fate {
    pub fn outcome(self) -> Option<Outcome> {
        match self {
            Self::Certified { outcome, .. } => Some(outcome),
            Self::Unknown(_) | Self::Lost | Self::Unsent => None,
        }
    }

    pub fn has_failed(self) -> bool {
        self.outcome().is_some_and(|outcome| outcome.is_failure())
    }
}

/// An envelope that has run.
pub(crate) struct Ran {
    /// The position of its first entry.
    first: usize,
    /// Of a turn.
    pub head: Option<Digest>,
    pub result: Option<Arc<CertifiedResult>>,
    /// The entries that can create an id, by their places among those after the turn.
    creators: Vec<(u32, Transaction)>,
}

/// A turn that was signed, and follows the last that ran or another of these.
struct Open {
    batch: Batch,
    /// Whether its latest envelope may have run, or still can. If not, a copy of the journal could still sign it.
    is_in_doubt: bool,
}

#[derive(Default)]
pub struct Sent {
    pub(crate) ran: Vec<Ran>,
    entries: usize,
    /// How many of those that ran this run has verified itself.
    pub(crate) confirmed: usize,
    /// The latest epoch that was known when it did.
    confirmed_in: Option<Epoch>,
    /// The plain envelopes in doubt. Their fates are recorded in this order.
    pub(crate) plain: VecDeque<Batch>,
    /// So many entries stand before those, since their envelope has expired. They are dropped next.
    /// Release 0.4.0 signed just these again.
    pub(crate) gap: Option<usize>,
    /// Of all that was signed. A false epoch's clock can put it far ahead, and its fate may be false too.
    pub(crate) latest_expiry: Option<Timestamp>,
    pub(crate) series: Option<SeriesId>,
    turns: usize,
    /// The head after the last turn that ran, and a height by which it had.
    pub(crate) tip: (Digest, Height),
    open: Vec<Open>,
    /// Whether this run has seen the journal lead to the ledger's head, and nothing since that says otherwise.
    pub(crate) leads_to_head: bool,
}

impl Sent {
    /// How many have run. Turns themselves are not counted.
    pub fn entries(&self) -> usize {
        self.entries
    }

    /// How many envelopes have run.
    pub fn results(&self) -> usize {
        self.ran.len()
    }

    /// How many of those were turns.
    pub fn turns(&self) -> usize {
        self.turns
    }

    pub fn has_signed(&self) -> bool {
        self.latest_expiry.is_some()
    }

    /// If not, another copy of the journal may have sent what this one calls unsent or failed.
    pub fn is_whole(&self) -> bool {
        self.series.is_none() || self.leads_to_head
    }

    /// What may have run after the rest, or still can, in order.
    pub fn in_doubt(&self) -> impl Iterator<Item = &Batch> {
        let turns = self.open.iter().filter(|open| open.is_in_doubt).map(|open| &open.batch);
        self.plain.iter().chain(turns)
    }

    /// Positions count the entries that have run, from 0, and then those in doubt.
    pub fn fate(&self, position: usize) -> Fate {
        match self.recorded_fate(position) {
            Fate::Certified { envelope, nth_result, .. } if nth_result >= self.confirmed => {
                Fate::Unknown(envelope)
            }
            fate => fate,
        }
    }

    /// At each position, without end.
    pub fn fates(&self) -> impl Iterator<Item = Fate> {
        (0..).map(|position| self.fate(position))
    }

    /// The same as [`Self::fate`], with results that this run has not confirmed.
    pub fn recorded_fate(&self, position: usize) -> Fate {
        if let Some(beyond) = position.checked_sub(self.entries) {
            return self.fate_in_doubt(beyond).unwrap_or(Fate::Unsent);
        }
        let (nth_result, offset) = self.place(position);
        self.ran[nth_result].result.as_ref().map_or(Fate::Lost, |certified| Fate::Certified {
            outcome: certified.result.outcomes[offset],
            height: certified.height(),
            index: certified.result.first_index + offset as u32,
            envelope: certified.result.envelope,
            nth_result,
        })
    }

    /// The id that each entry has created, by the height and the index of its [`Fate`].
    pub fn created_ids(&self) -> HashMap<(Height, u32), u64> {
        let mut ids = HashMap::new();
        for ran in &self.ran {
            let Some(certified) = &ran.result else { continue };
            let (result, turns) = (&certified.result, u32::from(ran.head.is_some()));
            let places = ran.creators.iter().filter_map(|(place, transaction)| {
                let outcome = result.outcomes[(turns + place) as usize];
                let index = result.first_index + turns + place;
                transaction.creates_an_id(outcome).then_some((certified.height(), index))
            });
            // A turn's own is the first.
            ids.extend(places.zip(result.created.iter().copied().skip(turns as usize)));
        }
        ids
    }

    fn fate_in_doubt(&self, beyond: usize) -> Option<Fate> {
        let mut left = beyond.checked_sub(self.gap.unwrap_or(0))?;
        for batch in self.in_doubt() {
            match left.checked_sub(batch.entries().len()) {
                Some(rest) => left = rest,
                None => return Some(Fate::Unknown(batch.envelope()?.id())),
            }
        }
        None
    }

    /// For an entry that has run: which envelope had it, and where.
    pub(crate) fn place(&self, position: usize) -> (usize, usize) {
        let nth = self.ran.partition_point(|ran| ran.first <= position) - 1;
        (nth, position - self.ran[nth].first + usize::from(self.ran[nth].head.is_some()))
    }

    /// A run may learn only halfway that the keys which it has believed so far are retired.
    pub fn doubt_if_an_epoch_has_ended(&mut self, epochs: &Epochs) {
        let latest = epochs.latest().epoch();
        if self.confirmed_in.replace(latest) != Some(latest) {
            self.confirmed = 0;
        }
    }

    /// The turn with this head, if it was signed here and is not known to have run.
    pub(crate) fn own(&self, head: Digest) -> Option<&Batch> {
        self.open.iter().map(|open| &open.batch).find(|batch| batch.head() == Some(head))
    }

    pub(crate) fn join(&mut self, series: SeriesId) {
        self.series = Some(series);
        self.open.clear();
        self.leads_to_head = false;
    }

    pub(crate) fn sign(&mut self, mut batch: Batch) {
        let expiry = batch.envelope().map(|envelope| envelope.content().expiry);
        self.latest_expiry = self.latest_expiry.max(expiry);
        if !batch.is_turn() {
            return match self.gap.take() {
                Some(_) => self.plain.push_front(batch),
                None => self.plain.push_back(batch),
            };
        }
        match self.open.iter_mut().find(|open| open.batch.head() == batch.head()) {
            Some(same) => {
                if batch.local.is_empty() {
                    batch.local = std::mem::take(&mut same.batch.local);
                }
                *same = Open { batch, is_in_doubt: true };
            }
            None => self.open.push(Open { batch, is_in_doubt: true }),
        }
    }

    pub(crate) fn certify(&mut self, result: CertifiedResult) -> Result<Batch> {
        let id = Some(result.result.envelope);
        let is_its = |batch: &Batch| batch.envelope().map(Envelope::id) == id;
        let batch = match self.plain.pop_front() {
            Some(batch) => batch,
            None => self.advance(is_its, result.height())?,
        };
        let outcomes = batch.entries().len() + usize::from(batch.is_turn());
        ensure!(result.result.outcomes.len() == outcomes, "a result is of another envelope");
        Ok(self.add(batch, Some(result)))
    }

    pub(crate) fn lose(&mut self, head: Digest, height: Height) -> Result<Batch> {
        let batch = self.advance(|batch| batch.head() == Some(head), height)?;
        Ok(self.add(batch, None))
    }

    /// Takes the turn that has run, and forgets its rivals.
    fn advance(&mut self, has_run: impl Fn(&Batch) -> bool, height: Height) -> Result<Batch> {
        let place = self.open.iter().position(|open| has_run(&open.batch));
        let batch = self.open.remove(place.context("a turn has run that was not signed")?).batch;
        self.tip = (batch.head().expect("only turns are open"), height);
        self.turns += 1;
        let mut heads = vec![self.tip.0];
        self.open.retain(|open| {
            let step = open.batch.step.filter(|(after, _)| heads.contains(after));
            heads.extend(step.map(|(_, head)| head));
            step.is_some()
        });
        Ok(batch)
    }

    fn add(&mut self, batch: Batch, result: Option<CertifiedResult>) -> Batch {
        let can_create = |transaction: &Transaction| {
            [Outcome::Settled, Outcome::Pending].iter().any(|&it| transaction.creates_an_id(it))
        };
        let creators =
            (0..).zip(batch.entries()).filter(|(_, entry)| can_create(&entry.transaction));
        self.ran.push(Ran {
            creators: creators.map(|(place, entry)| (place, entry.transaction.clone())).collect(),
            first: self.entries,
            head: batch.head(),
            result: result.map(Arc::new),
        });
        self.entries += batch.entries().len();
        batch
    }

    pub(crate) fn restore(&mut self, nth: usize, result: CertifiedResult) -> Result<()> {
        let end = self.ran.get(nth.saturating_add(1)).map_or(self.entries, |next| next.first);
        let ran = self.ran.get_mut(nth).context("a result is restored for no turn")?;
        ensure!(result.result.outcomes.len() == 1 + end - ran.first, "a result is of another turn");
        ran.result.get_or_insert(result.into());
        self.confirmed = self.confirmed.min(nth);
        Ok(())
    }

    pub(crate) fn renew(&mut self, nth: usize, proof: CheckpointProof) -> Result<()> {
        let result = self.ran.get_mut(nth).and_then(|ran| ran.result.as_mut());
        Arc::make_mut(result.context("the journal renews a result that it lacks")?).proof = proof;
        Ok(())
    }

    pub(crate) fn void(&mut self) {
        self.open.iter_mut().for_each(|open| open.is_in_doubt = false);
    }

    pub(crate) fn expire(&mut self) {
        let expired = self.plain.pop_front().filter(|_| !self.plain.is_empty());
        self.gap = expired.map(|batch| batch.entries().len());
    }
}
