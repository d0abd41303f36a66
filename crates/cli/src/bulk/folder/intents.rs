//! Which of a trade's messages is the newest, and so says what the member wants.
//!
//! A *trade* is the messages that are joined by `TxId`s or by links. A message's *age* is the run that first saw
//! it, and retries and copies of an instruction keep that age. A correction is newer than what it names, and so
//! is a request to cancel that came in the same run. The names of files decide nothing.

use std::collections::{HashMap, HashSet};

use tallyrun_iso20022::{
    incoming::{CancellationRequest, Request, Subject},
    note::Run,
};
use tallyrun_protocol::{Digest, Reference};

use super::{
    cancelling::CONTRADICTS, decisions::Decision, history::History, inbox::Arrival,
    likeness::Particulars, terms::Due,
};

#[derive(Default)]
pub(super) struct Intents<'a> {
    /// In the order in which they were first mentioned.
    threads: Vec<Thread<'a>>,
    places: HashMap<Reference, usize>,
    trades: Vec<Trade<'a>>,
}

/// All that has been said under one `TxId`, or of it.
#[derive(Default)]
pub(super) struct Thread<'a> {
    pub reference: Reference,
    pub trade: usize,
    /// Oldest first.
    pub versions: Vec<Version<'a>>,
    /// Even if that run's decision was dropped.
    first_run: Option<Run>,
    /// The places of the threads that it names.
    originals: Vec<usize>,
    /// And of those that name it.
    corrections: Vec<usize>,
    /// The file of a correction.
    corrected_in: Option<&'a str>,
    requests: Vec<Withdrawal<'a>>,
    has_unclear_link: bool,
}

/// One text of an instruction.
#[derive(Clone, Copy)]
pub(super) struct Version<'a> {
    pub file: &'a str,
    content: Digest,
    pub age: Run,
    /// Unless it could not be understood.
    pub terms: Option<Particulars>,
}

struct Withdrawal<'a> {
    file: &'a str,
    age: Run,
    /// If it is yet to be compared with the instruction.
    unchecked: Option<&'a CancellationRequest>,
}

struct Trade<'a> {
    began: Option<Run>,
    /// Of the instructions that no correction names.
    newest: Option<(Run, &'a str)>,
}

impl<'a> Intents<'a> {
    pub(super) fn of(
        history: &History<'a>,
        arrivals: &'a [Arrival],
        due: &[Due<'a>],
        run: Run,
    ) -> Self {
        let mut intents = Self::default();
        intents.recall(history);
        for Due { arrival, terms } in due {
            if let Some(Subject::Instruction(reference)) = arrival.subject() {
                let terms = terms.as_ref().ok().map(Particulars::of);
                let version =
                    Version { file: &arrival.file, content: arrival.content, age: run, terms };
                intents.thread_mut(reference).add(version);
            }
        }
        for arrival in arrivals {
            let file = &*arrival.file;
            match (arrival.subject(), &arrival.request) {
                (Some(Subject::Instruction(reference)), _) => {
                    intents.link(reference, arrival.links(), file);
                    intents.thread_mut(reference).has_unclear_link |= arrival.has_unclear_link();
                }
                (Some(Subject::Cancellation(reference)), request) if arrival.latest.is_none() => {
                    let unchecked = request.as_ref().ok().and_then(Request::cancellation);
                    let request = Withdrawal { file, age: run, unchecked };
                    intents.thread_mut(reference).requests.push(request);
                }
                (None, _) => intents.hold_back(arrival.links(), file),
                _ => {}
            }
        }
        intents.join_trades();
        intents
    }

    fn recall(&mut self, history: &History<'a>) {
        for (nth, message) in history.messages.iter().enumerate() {
            let (file, age) = (&*message.file, history.age(nth));
            match (message.subject, &message.decision) {
                (Some(Subject::Instruction(reference)), Decision::Dropped) => {
                    self.thread_mut(reference).first_run.get_or_insert(age);
                }
                (Some(Subject::Instruction(reference)), _) => {
                    let terms = message.particulars();
                    let version = Version { file, content: message.content, age, terms };
                    self.thread_mut(reference).add(version);
                    self.link(reference, &message.links, file);
                    self.thread_mut(reference).has_unclear_link |= message.has_unclear_link;
                }
                (None, _) => self.hold_back(&message.links, file),
                (Some(Subject::Modification(_)), _) | (_, Decision::Dropped) => {}
                (_, Decision::Refused(reason)) if reason.code == CONTRADICTS => {}
                (Some(Subject::Cancellation(reference)), _) => {
                    let request = Withdrawal { file, age, unchecked: None };
                    self.thread_mut(reference).requests.push(request);
                }
            }
        }
    }

    fn place(&mut self, reference: Reference) -> usize {
        *self.places.entry(reference).or_insert_with(|| {
            self.threads.push(Thread { reference, ..Thread::default() });
            self.threads.len() - 1
        })
    }

    fn thread_mut(&mut self, reference: Reference) -> &mut Thread<'a> {
        let place = self.place(reference);
        &mut self.threads[place]
    }

    fn link(&mut self, correction: Reference, originals: &[Reference], file: &'a str) {
        for &original in originals.iter().filter(|&&original| original != correction) {
            let (correction, original) = (self.place(correction), self.place(original));
            self.threads[correction].originals.push(original);
            self.threads[original].corrections.push(correction);
            self.threads[original].corrected_in = Some(file);
        }
    }

    /// For a correction whose own `TxId` cannot be read.
    fn hold_back(&mut self, originals: &[Reference], file: &'a str) {
        for &original in originals {
            self.thread_mut(original).corrected_in = Some(file);
        }
    }

    fn join_trades(&mut self) {
        let mut is_joined = vec![false; self.threads.len()];
        for first in 0..self.threads.len() {
            let mut trade = Trade { began: None, newest: None };
            let mut reached = vec![first];
            while let Some(place) = reached.pop() {
                if std::mem::replace(&mut is_joined[place], true) {
                    continue;
                }
                let thread = &mut self.threads[place];
                thread.trade = first;
                reached.extend(thread.originals.iter().chain(&thread.corrections));
                trade.began = trade.began.into_iter().chain(thread.first_run).min();
                if thread.corrected_in.is_none() {
                    let ages = thread.versions.iter().map(|version| (version.age, version.file));
                    trade.newest = trade.newest.max(ages.max());
                }
            }
            self.trades.push(trade);
        }
    }

    pub(super) fn threads(&self) -> &[Thread<'a>] {
        &self.threads
    }

    pub(super) fn thread(&self, reference: Reference) -> &Thread<'a> {
        &self.threads[self.places[&reference]]
    }

    pub(super) fn find(&self, reference: Reference) -> Option<&Thread<'a>> {
        self.places.get(&reference).map(|&place| &self.threads[place])
    }

    /// Whether it names `original`, or a correction of that.
    pub(super) fn corrects(&self, thread: &Thread, original: Reference) -> bool {
        self.originals(thread).any(|it| it.reference == original)
    }

    /// If its links end only in `TxId`s that no instruction is known to have had: one of those.
    pub(super) fn broken_link(&self, thread: &Thread) -> Option<Reference> {
        let ends = Vec::from_iter(self.originals(thread).filter(|it| it.originals.is_empty()));
        ends.iter().all(|it| it.versions.is_empty()).then_some(ends.first()?.reference)
    }

    /// One that it corrects, of which no version says clearly whether that corrects yet another.
    pub(super) fn unclear_link(&self, thread: &Thread) -> Option<Reference> {
        let is_unclear = |it: &&Thread| it.has_unclear_link && it.terms().next().is_none();
        self.originals(thread).find(is_unclear).map(|it| it.reference)
    }

    /// Those that it names, and that those name in turn.
    fn originals(&self, thread: &Thread) -> impl Iterator<Item = &Thread<'a>> {
        let (mut reached, mut visited) = (thread.originals.clone(), HashSet::new());
        std::iter::from_fn(move || {
            let place = reached.pop()?;
            if visited.insert(place) {
                reached.extend(&self.threads[place].originals);
            }
            Some(&self.threads[place])
        })
    }

    /// The run that saw the first instruction of its trade.
    pub(super) fn began(&self, thread: &Thread) -> Run {
        self.trades[thread.trade].began.unwrap_or_default()
    }

    /// The file of a newer instruction for the same trade.
    pub(super) fn successor(&self, thread: &Thread<'a>, age: Run) -> Option<&'a str> {
        let newer = self.trades[thread.trade].newest.filter(|&(newest, _)| newest > age);
        thread.corrected_in.or(newer.map(|(_, file)| file))
    }
}

impl<'a> Thread<'a> {
    fn add(&mut self, mut version: Version<'a>) {
        self.first_run.get_or_insert(version.age);
        if let Some(known) = self.versions.iter_mut().find(|it| it.content == version.content) {
            known.terms = version.terms.or(known.terms);
            return;
        }
        let alike = self.versions.iter().find(|it| it.terms.is_some() && it.terms == version.terms);
        version.age = alike.map_or(version.age, |original| original.age);
        self.versions.push(version);
    }

    /// Of the versions that could be understood.
    pub(super) fn terms(&self) -> impl Iterator<Item = Particulars> {
        self.versions.iter().filter_map(|version| version.terms)
    }

    /// Of an instruction that is due.
    pub(super) fn age(&self, arrival: &Arrival) -> Run {
        let version = self.versions.iter().find(|version| version.content == arrival.content);
        version.expect("all that are due were added").age
    }

    /// The file of a request to cancel an instruction of this age.
    pub(super) fn withdrawal(
        &self,
        age: Run,
        fits: impl Fn(&CancellationRequest) -> bool,
    ) -> Option<&'a str> {
        let mut newer = self.requests.iter().filter(|request| request.age >= age);
        newer.find(|request| request.unchecked.is_none_or(&fits)).map(|request| request.file)
    }
}
