//! Looks for signs that a journal without turns is not whole. It decides nothing.
//!
//! Such a journal may be a new one in place of a lost one, or an old copy, and nothing in it tells. The best sign is a
//! *foreign* side: one that looks like a folder's, and that the journal has not signed.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result};
use serde::Deserialize;
use tallyrun_client::{Failure, ReadError};
use tallyrun_export::DatabaseUrl;
use tallyrun_iso20022::{incoming::Subject, note::Foreign, trade_id};
use tallyrun_protocol::{
    Checkpoint, DatedEnd, DatedInstruction, Digest, Height, Mark, Obligation, Outcome, PartyId,
    Reference, Timestamp, TradeId,
    api::{Code, Whose},
};
use tallyrun_sender::{Fate, SeriesId};

use super::{
    Folder, book::Book, cancelling::DueRequest, history::History, inbox::Arrival, intents::Intents,
    likeness::Particulars, terms::Due, traces,
};
use crate::{premises, session::Session};

/// Each finds the oldest notice, which is the next to be pruned.
const MOST_SEARCHES: usize = 8;

#[derive(Default)]
pub(super) struct Findings {
    /// The first sign, in words.
    pub doubt: Option<String>,
    /// Those that may be of the folder's trades.
    pub foreign: Vec<Foreign>,
    /// The latest trade date of the other foreign sides.
    pub earlier: Option<Timestamp>,
}

#[derive(Default)]
struct Survey {
    foreign: Vec<Foreign>,
    /// The ids of the sides that need no further look, and their obligations, each with its member.
    known: HashSet<(PartyId, Digest)>,
    ended: HashSet<Digest>,
    /// By member and obligation: when it got the mark that it has, or else the one that was taken back.
    marked: HashMap<(PartyId, Digest), Height>,
    withdrawn: HashMap<(PartyId, Digest), Height>,
    is_pruned: bool,
}

/// For the trades of what is due, or for all if the folder is `joining` a series.
pub(super) async fn take(
    Folder { path, args, arrivals, session, .. }: &Folder<'_>,
    (due, requests): (&[Due<'_>], &[DueRequest<'_>]),
    history: &History<'_>,
    joining: Option<&SeriesId>,
) -> Result<Findings> {
    let (now, book) = (session.client.now(), Book::of(history));
    let intents = Intents::of(history, arrivals, due, history.decisions.next_run());
    let trade = |arrival: &Arrival| Some(intents.find(arrival.subject()?.reference())?.trade);
    let files = due.iter().map(|due| due.arrival).chain(requests.iter().map(|due| due.arrival));
    let trades: HashSet<_> = files.clone().filter_map(trade).collect();
    let threads = intents.threads().iter().filter(|thread| trades.contains(&thread.trade));
    let terms = Vec::from_iter(threads.clone().flat_map(|thread| thread.terms()));
    let mut members = BTreeSet::from_iter(terms.iter().filter_map(Particulars::member));
    let mut days = Vec::from_iter(terms.iter().map(Particulars::trade_date));
    if let Some(series) = joining {
        members.insert(series.party);
        days.extend(arrivals.iter().filter_map(Arrival::trade_date));
        days.extend(book.all().map(|(_, sent)| sent.terms.trade_date()).max());
    }
    let first_day =
        days.into_iter().fold(Timestamp(now.0 - now.0 % Timestamp::DAY_MS), Timestamp::min);

    let mut survey = Survey::default();
    let accepted = (0..history.messages.len()).filter(|&nth| history.has_succeeded(nth));
    for side in accepted.filter_map(|nth| history.messages[nth].instruction()) {
        let ids = [side.id(), premises::obligation_of(&side.instruction)];
        survey.known.extend(ids.map(|id| (side.instruction.member, id)));
    }
    survey
        .known
        .extend(history.decisions.foreign.iter().map(|side| (side.member, side.obligation)));
    for found in &history.decisions.old.found {
        found.side.inspect(|&side| survey.meet(found.reference, side));
    }
    for member in members {
        let read = survey.read(member, first_day, joining.is_some(), session).await;
        read.context("cannot find out whether these trades were instructed before")?;
        if let Some(url) = args.folder.postgres.as_ref().filter(|_| joining.is_some()) {
            survey.read_the_export(member, url, session).await?;
        }
    }
    let mut recorded: HashSet<_> = history.decisions.foreign.iter().copied().collect();
    let news = survey.foreign.iter().copied().filter(|&side| recorded.insert(side));
    // An earlier folder may have had the same `TxId`s.
    let (foreign, others): (Vec<_>, Vec<_>) = news.partition(|side| {
        side.trade_date >= first_day
            || book.latest(side.reference).is_some()
            || intents.find(side.reference).is_some() && !survey.ended.contains(&side.obligation)
    });
    let by_side = foreign.first().map(|side| {
        format!("the ledger has instructions that this journal lacks, such as {:?}", side.reference)
    });

    let traces = traces::read(path, session)?;
    let contents: HashSet<_> = history.messages.iter().map(|message| message.content).collect();
    let mut accepted_at = HashMap::new();
    for (nth, message) in
        history.messages.iter().enumerate().filter(|(nth, _)| history.has_succeeded(*nth))
    {
        if let Some((_, Fate::Certified { height, .. })) = history.sent(nth) {
            accepted_at.insert(message.subject, height);
        }
    }
    let was_withdrawn = |DueRequest { arrival, request, .. }: &&DueRequest| {
        let Some(sent) = book.latest(request.reference) else { return false };
        let id = premises::obligation_of(&sent.side.instruction);
        let last = accepted_at.get(&Some(Subject::Cancellation(request.reference)));
        survey.withdrawn.get(&(sent.side.instruction.member, id)) > last
            || arrival.latest.is_none()
                && traces.contains(&traces::of_request(&arrival.file, arrival.content, id))
    };
    let by_request = requests.iter().find(was_withdrawn).map(|due| {
        format!(
            "{} may be a request that this journal lacks, and that was withdrawn",
            due.arrival.file
        )
    });
    let by_trace = files
        .clone()
        .find(|file| traces.contains(&file.content) && !contents.contains(&file.content));
    let by_trace =
        by_trace.map(|file| format!("{} was rejected in a run that this journal lacks", file.file));

    // Nothing shows a trade that has settled. The ledger takes the same trade id only once, but another `TxId` of the
    // trade, or another of identical trades, gets another id.
    let mut twins = HashMap::<_, usize>::new();
    let duplicates =
        book.all().filter(|(_, sent)| sent.failure == Some(Outcome::DuplicateInstruction));
    let unsent = due.iter().filter_map(|due| due.terms.as_ref().ok()).map(Particulars::of);
    for terms in duplicates.map(|(_, sent)| sent.terms).chain(unsent) {
        *twins.entry(terms.numbered()).or_default() += usize::from(!terms.has_common_id());
    }
    let mut sizes = HashMap::<_, usize>::new();
    threads.clone().for_each(|thread| *sizes.entry(thread.trade).or_default() += 1);
    let unaccepted = |reference| book.latest(reference).is_none_or(|sent| sent.failure.is_some());
    let unseen =
        threads.filter(|thread| survey.is_pruned && unaccepted(thread.reference)).find(|thread| {
            let is_ambiguous = |terms: Particulars| {
                joining.is_some()
                    || sizes[&thread.trade] > 1
                    || twins.get(&terms.numbered()) > Some(&1)
            };
            thread.terms().any(|terms| terms.settle_at() <= now && is_ambiguous(terms))
        });
    let by_pruning = unseen.map(|thread| {
        format!(
            "validators have pruned the notices that would show whether {:?} has settled",
            thread.reference
        )
    });
    let earlier = others.iter().map(|side| side.trade_date).max();
    Ok(Findings { doubt: by_side.or(by_request).or(by_trace).or(by_pruning), foreign, earlier })
}

impl Survey {
    /// In the order of a side's life, so that one which moves on meanwhile is met later.
    async fn read(
        &mut self,
        member: PartyId,
        first_day: Timestamp,
        is_joining: bool,
        session @ Session { client, timeout, .. }: &Session,
    ) -> Result<()> {
        for pending in client.agreed_pending_sides(member, Whose::Own, |_| true, *timeout).await? {
            pending
                .dated
                .inspect(|&dated| self.meet(pending.reference, pending.instruction.dated(dated)));
        }
        // In the east, the trade date begins before its midnight in UTC.
        let is_reached = |block: &Checkpoint| block.time + Timestamp::DAY_MS >= first_day;
        for searches in 1.. {
            let span = client.agreed_notices_since(member, is_reached, *timeout).await?;
            self.is_pruned |= !span.is_whole;
            match self.follow(member, span.numbers, session).await {
                Err(ReadError::Refused(why) | ReadError::TimedOut(Some(Failure::Refused(why))))
                    if why.code == Code::Pruned && searches < MOST_SEARCHES => {}
                read => {
                    read?;
                    break;
                }
            }
        }
        if !self.is_pruned && !is_joining {
            return Ok(());
        }
        for listed in client.agreed_obligations_of(member, *timeout).await? {
            let Obligation { id, trade, .. } = listed.obligation;
            let references = [listed.low_reference, listed.high_reference];
            let sides = listed.obligation.sides().into_iter().zip(references);
            for ((_, reference), trade) in
                sides.filter(|(side, _)| side.member == member).zip(trade)
            {
                self.meet_the_rest(member, reference, trade, id);
            }
        }
        Ok(())
    }

    async fn follow(
        &mut self,
        member: PartyId,
        numbers: std::ops::Range<u64>,
        Session { client, timeout, .. }: &Session,
    ) -> Result<(), ReadError> {
        let mut notices = client.notices(member, numbers.start);
        for _ in numbers {
            let certified = notices.next(*timeout).await?;
            for event in &certified.notice.events {
                if let Some((end, &side)) = event.instruction() {
                    self.meet(event.reference, side);
                    if matches!(end, DatedEnd::Cancelled | DatedEnd::Expired) {
                        self.ended.insert(premises::obligation_of(&side.instruction));
                    }
                } else if let Some((change, owed)) = event.obligation() {
                    self.ended.extend(change.ends(owed).then_some(owed.id));
                    let key = (member, owed.id);
                    if premises::mark_of(owed, member) == Mark::None {
                        self.withdrawn.extend(self.marked.remove_entry(&key));
                    } else {
                        self.withdrawn.remove(&key);
                        self.marked.entry(key).or_insert(certified.height());
                    }
                }
            }
        }
        Ok(())
    }

    async fn read_the_export(
        &mut self,
        member: PartyId,
        url: &DatabaseUrl,
        session: &Session,
    ) -> Result<()> {
        #[derive(Deserialize)]
        struct Side {
            reference: Option<Reference>,
            counterparty: PartyId,
            trade: TradeId,
        }
        let export = url.database()?.read(&session.client, Some(member), session.timeout).await?;
        let query = format!(
            "SELECT reference, counterparty, trade FROM written_dated_instructions WHERE member = {member} AND id IS NOT NULL"
        );
        for Side { reference, counterparty, trade } in export.rows(&query).await? {
            let id = Obligation::id_of_trade([member, counterparty], trade);
            self.meet_the_rest(member, reference.unwrap_or_default(), trade, id);
        }
        export.close().await;
        Ok(())
    }

    fn meet(&mut self, reference: Reference, side: DatedInstruction) {
        let (member, obligation) =
            (side.instruction.member, premises::obligation_of(&side.instruction));
        self.known.insert((member, obligation));
        let is_new = self.known.insert((member, side.id())) && trade_id::may_be_of_a_message(&side);
        let trade_date = trade_id::day(&side.instruction.trade).filter(|_| is_new);
        self.foreign.extend(trade_date.map(|trade_date| Foreign {
            member,
            reference,
            trade_date,
            obligation,
        }));
    }

    /// Of this side, only the trade id is known.
    fn meet_the_rest(
        &mut self,
        member: PartyId,
        reference: Reference,
        trade: TradeId,
        obligation: Digest,
    ) {
        let trade_date = trade_id::day(&trade).filter(|day| day.0 % Timestamp::DAY_MS == 0);
        let trade_date = trade_date.filter(|_| self.known.insert((member, obligation)));
        self.foreign.extend(trade_date.map(|trade_date| Foreign {
            member,
            reference,
            trade_date,
            obligation,
        }));
    }
}
