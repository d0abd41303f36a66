//! What the ledger holds of a member that this journal has not signed.
//!
//! Any journal may be a new one in place of a lost one, or an old copy, and nothing in it tells. So each run that has
//! something to decide asks the ledger first. A *foreign* side is never taken over. It only puts trades in doubt.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ops::Range,
    time::Duration,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tallyrun_client::{Failure, NoticeFollower, ReadError};
use tallyrun_iso20022::{
    incoming::{Request, Subject},
    trade_id,
};
use tallyrun_protocol::{
    Checkpoint, DatedEnd, DatedInstruction, Digest, Height, Instruction, Mark, PartyId, Reference,
    Timestamp,
    api::{Code, Whose},
};

use super::{
    history::{History, Run},
    inbox::Arrival,
    intents::{Intents, Thread},
    likeness::Particulars,
    terms::Due,
};
use crate::{premises, session::Session};

/// Each finds the oldest notice, which is the next to be pruned.
const MOST_SEARCHES: usize = 8;

/// A side that the ledger has accepted, but not from this journal.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Foreign {
    member: PartyId,
    pub(super) reference: Reference,
    /// The one that it has become, or would.
    pub(super) obligation: Digest,
    /// Unless only that obligation is left of it.
    pub(super) side: Option<DatedInstruction>,
    /// The first run after the one that found it. Nothing, while that one lasts.
    #[serde(skip)]
    known_from: Option<Run>,
}

impl Foreign {
    /// Adds those of one line of the journal, which has so many messages before that.
    pub(crate) fn append(all: &mut Vec<Self>, line: Vec<Self>, messages: usize) {
        all.extend(line.into_iter().map(|it| Self { known_from: Some(Run(messages)), ..it }));
    }

    fn trade_date(&self) -> Option<Timestamp> {
        trade_id::day(&self.side?.instruction.trade)
    }
}

#[derive(Default)]
pub(super) struct Survey {
    foreign: HashMap<Reference, Vec<Foreign>>,
    /// The obligations of those, and all whose sides are unknown, with the member.
    used: HashSet<(PartyId, Digest)>,
    /// By trade date: the reference of an obligation whose side is pruned, and of which no message speaks.
    unexplained: HashMap<Timestamp, Reference>,
    /// By trade date: the one that was found last.
    latest: HashMap<Timestamp, Foreign>,
    /// The ids of the sides that are the journal's own or among the foreign ones, and of their obligations.
    known: HashSet<Digest>,
    /// The ids of the sides that were cancelled or have expired.
    unmatched: HashSet<Digest>,
    /// The obligations that have ended.
    ended: HashSet<Digest>,
    /// When a member has waived or stopped an obligation.
    marked: HashMap<(PartyId, Digest), BTreeSet<Height>>,
    /// If notices are pruned: the time up to which a trade may have settled unseen.
    blind_until: Option<Timestamp>,
}

impl Survey {
    /// For the trades of the instructions that are `due`, and of these `requests` to cancel.
    pub(super) async fn take(
        (due, requests): (&[Due<'_>], &[Reference]),
        arrivals: &[Arrival],
        history: &History<'_>,
        recorded: &[Foreign],
        session: &Session,
    ) -> Result<Self> {
        if due.is_empty() && requests.is_empty() {
            return Ok(Self::default());
        }
        let intents = Intents::of(history, arrivals, due, Run(history.messages.len()));
        let scope = scope((due, requests), arrivals, &intents, session.client.now());
        Self::within(scope, &intents, history, recorded, session).await
    }

    /// For instructions of the journal that have these terms.
    pub(super) async fn of_terms(
        terms: &[&Particulars],
        history: &History<'_>,
        recorded: &[Foreign],
        session: &Session,
    ) -> Result<Self> {
        let Some(first_day) = terms.iter().map(|it| it.trade_date()).min() else {
            return Ok(Self::default());
        };
        let members = terms.iter().filter_map(|it| it.member()).collect();
        let intents = Intents::of(history, &[], &[], Run(history.messages.len()));
        Self::within((members, first_day), &intents, history, recorded, session).await
    }

    async fn within(
        (members, first_day): (BTreeSet<PartyId>, Timestamp),
        intents: &Intents<'_>,
        history: &History<'_>,
        recorded: &[Foreign],
        session: &Session,
    ) -> Result<Self> {
        let mut survey = Self::default();
        let accepted = (0..history.messages.len()).filter(|&nth| history.has_succeeded(nth));
        for side in accepted.filter_map(|nth| history.messages[nth].instruction()) {
            survey.known.extend([side.id(), premises::obligation_of(&side.instruction)]);
        }
        recorded.iter().for_each(|foreign| survey.add(foreign.clone()));
        for member in members {
            let read = survey.read(member, first_day, intents, session).await;
            read.context("cannot find out whether these trades were instructed before")?;
        }
        Ok(survey)
    }

    /// In the order of a side's life, so that one which moves on meanwhile is met later.
    async fn read(
        &mut self,
        member: PartyId,
        first_day: Timestamp,
        intents: &Intents<'_>,
        Session { client, timeout, .. }: &Session,
    ) -> Result<()> {
        for pending in client.agreed_pending_sides(member, Whose::Own, |_| true, *timeout).await? {
            if let Some(dated) = pending.dated {
                self.meet(pending.reference, pending.instruction.dated(dated));
            }
        }
        // In the east, the trade date begins before its midnight in UTC.
        let is_reached = |block: &Checkpoint| block.time + Timestamp::DAY_MS >= first_day;
        let mut searches = 0;
        let is_whole = loop {
            let span = client.agreed_notices_since(member, is_reached, *timeout).await?;
            searches += 1;
            let notices = client.notices(member, span.numbers.start);
            match self.follow(member, notices, span.numbers, *timeout).await {
                Err(error) if is_pruned(&error) && searches < MOST_SEARCHES => {}
                read => break read.map(|()| span.is_whole)?,
            }
        };
        if is_whole {
            return Ok(());
        }
        for listed in client.agreed_obligations_of(member, *timeout).await? {
            let references = [listed.low_reference, listed.high_reference];
            let obligation = listed.obligation.id;
            let is_known = self.known.contains(&obligation);
            for (side, reference) in listed.obligation.sides().into_iter().zip(references) {
                if side.member != member || is_known {
                    continue;
                }
                if intents.find(reference).is_some() {
                    self.add(Foreign {
                        member,
                        reference,
                        obligation,
                        side: None,
                        known_from: None,
                    });
                } else {
                    self.used.insert((member, obligation));
                    let day = listed.obligation.trade.as_ref().and_then(trade_id::day);
                    self.unexplained.extend(day.map(|day| (day, reference)));
                }
            }
        }
        self.blind_until = Some(client.now());
        Ok(())
    }

    async fn follow(
        &mut self,
        member: PartyId,
        mut notices: NoticeFollower,
        numbers: Range<u64>,
        within: Duration,
    ) -> Result<(), ReadError> {
        let mut marks = HashMap::new();
        for _ in numbers {
            let certified = notices.next(within).await?;
            for event in &certified.notice.events {
                if let Some((end, &side)) = event.instruction() {
                    self.meet(event.reference, side);
                    if matches!(end, DatedEnd::Cancelled | DatedEnd::Expired) {
                        self.unmatched.insert(side.id());
                    }
                } else if let Some((change, owed)) = event.obligation() {
                    let mark = premises::mark_of(owed, member);
                    if change.ends(owed) {
                        self.ended.insert(owed.id);
                    } else if mark == Mark::None {
                        marks.remove(&owed.id);
                    } else if marks.insert(owed.id, mark) != Some(mark) {
                        self.marked
                            .entry((member, owed.id))
                            .or_default()
                            .insert(certified.height());
                    }
                }
            }
        }
        Ok(())
    }

    fn meet(&mut self, reference: Reference, side: DatedInstruction) {
        if trade_id::may_be_of_a_message(&side) && !self.known.contains(&side.id()) {
            let obligation = premises::obligation_of(&side.instruction);
            let member = side.instruction.member;
            self.add(Foreign { member, reference, obligation, side: Some(side), known_from: None });
        }
    }

    fn add(&mut self, foreign: Foreign) {
        self.known.extend(foreign.side.map(|side| side.id()));
        self.known.insert(foreign.obligation);
        self.used.insert((foreign.member, foreign.obligation));
        self.latest.extend(foreign.trade_date().map(|day| (day, foreign.clone())));
        self.foreign.entry(foreign.reference).or_default().push(foreign);
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &Foreign> {
        self.foreign.values().flatten()
    }

    /// Those that the journal is yet to record.
    pub(super) fn news(&self) -> Vec<Foreign> {
        self.all().filter(|it| it.known_from.is_none()).cloned().collect()
    }

    /// Those with this `TxId`, but for any that is known to be of none of these trade dates: an earlier folder may have
    /// had the same `TxId`s.
    pub(super) fn under(&self, reference: Reference, days: &[Timestamp]) -> Vec<&Foreign> {
        let may_be_it = |it: &&Foreign| {
            days.is_empty() || it.trade_date().is_none_or(|day| days.contains(&day))
        };
        self.foreign.get(&reference).into_iter().flatten().filter(may_be_it).collect()
    }

    /// One with this trade date that was not yet known in that run.
    pub(super) fn found_since(&self, run: Run, day: Timestamp) -> Option<&Foreign> {
        self.latest.get(&day).filter(|it| it.known_from.is_none_or(|known| run < known))
    }

    /// Whether a foreign side has had its trade id.
    pub(super) fn has_id_of(&self, side: &Instruction) -> bool {
        !self.used.is_empty() && self.used.contains(&(side.member, premises::obligation_of(side)))
    }

    pub(super) fn has_ended_unmatched(&self, side: &DatedInstruction) -> bool {
        self.unmatched.contains(&side.id())
    }

    /// Whether one with this `TxId`, of any trade date, is not known to have ended.
    pub(super) fn has_live(&self, reference: Reference) -> bool {
        self.under(reference, &[]).iter().any(|it| {
            !self.ended.contains(&it.obligation)
                && !it.side.is_some_and(|side| self.has_ended_unmatched(&side))
        })
    }

    pub(super) fn unexplained(&self, day: Timestamp) -> Option<Reference> {
        self.unexplained.get(&day).copied()
    }

    /// Oldest first.
    pub(super) fn marked_at(&self, side: &Instruction) -> impl DoubleEndedIterator<Item = &Height> {
        self.marked.get(&(side.member, premises::obligation_of(side))).into_iter().flatten()
    }

    /// Whether a trade with this settlement date, or with an unknown one, may have settled without a trace.
    pub(super) fn may_miss(&self, settle_at: Option<Timestamp>) -> bool {
        self.blind_until.is_some_and(|until| settle_at.is_none_or(|time| time <= until))
    }
}

fn is_pruned(error: &ReadError) -> bool {
    matches!(
        error,
        ReadError::Refused(problem) | ReadError::TimedOut(Some(Failure::Refused(problem)))
            if problem.code == Code::Pruned
    )
}

/// The members of those trades, and their first trade date.
fn scope(
    (due, requests): (&[Due<'_>], &[Reference]),
    arrivals: &[Arrival],
    intents: &Intents,
    now: Timestamp,
) -> (BTreeSet<PartyId>, Timestamp) {
    let understood = due.iter().filter(|due| due.terms.is_ok());
    let references = understood.filter_map(|due| due.arrival.subject()).map(Subject::reference);
    let threads = references.chain(requests.iter().copied()).filter_map(|it| intents.find(it));
    let trades: HashSet<_> = threads.map(|thread| thread.trade).collect();
    let is_open = |thread: &&Thread| trades.contains(&thread.trade);
    let terms = || intents.threads().iter().filter(is_open).flat_map(Thread::terms);
    // These include files whose names were not understood.
    let written = arrivals.iter().filter_map(|arrival| match &arrival.request {
        Ok(Request::Instruct(it)) if is_open(&intents.thread(it.reference)) => Some(it.trade_date),
        _ => None,
    });
    let days = terms().map(|it| it.trade_date()).chain(written);
    (terms().filter_map(|it| it.member()).collect(), days.fold(now, Timestamp::min))
}
