//! Which instructions are signed: only a trade's newest, and only if there is no doubt that it is.

use std::{
    collections::{HashMap, HashSet},
    hash::Hash,
};

use anyhow::Result;
use tallyrun_iso20022::{
    incoming::{Reason, Request, SettlementInstruction},
    note::Run,
};
use tallyrun_protocol::{
    DatedInstruction, Digest, Entry, Outcome, Reference, Timestamp, Transaction,
};

use super::{
    book::{Book, Sent, Slot, slot},
    decisions::{Decision, Message},
    history::History,
    inbox::Arrival,
    intents::{Intents, Thread},
    likeness::{Particulars, Retry, Rivals},
    terms::{Due, Vocabulary},
    waivers::{self, Standing},
};
use crate::session::Session;

const TXID_IS_USED: &str = "TxId: an instruction with other terms has had it; use a new one";

/// What stays the same throughout a run.
pub(super) struct Instructor<'a> {
    pub run: Run,
    pub session: &'a Session,
    pub vocabulary: &'a Vocabulary,
    /// As [`super::tolerance::amounts`] gives them.
    pub amounts_to_take: HashMap<Digest, u64>,
    /// The member says that it has corrected no rejected instruction without a link.
    pub are_uncorrected: bool,
}

/// What becomes of a correction that would stand beside a live side of its trade.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum IfBlocked {
    /// This run's requests to cancel are yet to be sent.
    Wait,
    Refuse,
}

/// An instruction that could be understood.
struct Candidate<'a> {
    /// Its place among those that are due.
    place: usize,
    file: &'a str,
    message: &'a SettlementInstruction,
    side: DatedInstruction,
    terms: Particulars,
    thread: &'a Thread<'a>,
    age: Run,
    /// It corrects the instruction that has its `CmonId`, and so takes that one's place on the ledger.
    amends: bool,
}

impl Instructor<'_> {
    /// A message for each that is due, but for those that wait.
    pub(super) async fn decide(
        &self,
        due: &[Due<'_>],
        arrivals: &[Arrival],
        history: &History<'_>,
        if_blocked: IfBlocked,
    ) -> Result<Vec<Message>> {
        let mut book = Book::of(history);
        let intents = Intents::of(history, arrivals, due, self.run);
        let mut decisions = Vec::from_iter(
            due.iter().map(|due| due.terms.as_ref().err().cloned().map(Decision::Refused)),
        );
        let mut left = Candidate::all(due, &intents, &book);
        left.retain(|it| {
            decisions[it.place] = self.unless_newest(it, &intents, &book);
            decisions[it.place].is_none()
        });
        let ties = ties(&left, &book);
        for (place, reason) in self.doubtful_retries(&left, &intents, &book).into_iter().chain(ties)
        {
            decisions[place] = Some(Decision::Refused(reason));
        }

        let mut live = HashMap::<usize, Vec<(Reference, Slot)>>::new();
        let trades: HashSet<_> = left.iter().map(|it| it.thread.trade).collect();
        for thread in intents.threads().iter().filter(|thread| trades.contains(&thread.trade)) {
            if let Some(slot) = book.live(thread.reference) {
                live.entry(thread.trade).or_default().push((thread.reference, slot));
            }
        }
        let references = live.values().flatten().map(|&(reference, _)| reference);
        let standings = match if_blocked {
            IfBlocked::Wait => HashMap::new(),
            IfBlocked::Refuse => waivers::standings(references, &book, self.session).await?,
        };
        let mut left = left.iter().peekable();
        let mut messages = Vec::with_capacity(due.len());
        for (place, (Due { arrival, terms }, decision)) in due.iter().zip(decisions).enumerate() {
            let candidate = left.next_if(|it| it.place == place);
            let decision = decision.or_else(|| {
                let it = candidate.expect("all others were refused");
                match live.get(&it.thread.trade).and_then(|live| it.blocked_by(live, &standings)) {
                    Some(_) if if_blocked == IfBlocked::Wait => None,
                    Some(reason) => Some(Decision::Refused(reason)),
                    None => Some(self.take(it, history.messages.len() + messages.len(), &mut book)),
                }
            });
            let message = decision.map(|decision| arrival.decided(decision, self.run));
            messages.extend(message.map(|message| message.with_terms(terms.as_ref().ok())));
        }
        Ok(messages)
    }

    /// Nothing, if this is what the member wants of its trade, and the ledger does not have it yet.
    fn unless_newest<'a>(
        &self,
        it: &Candidate<'a>,
        intents: &Intents<'a>,
        book: &Book,
    ) -> Option<Decision> {
        let refused = |code, text: String| Some(Decision::Refused(Reason::new(code, text)));
        let fits = |request: &_| self.vocabulary.contradiction(request, &it.side, None).is_none();
        // The member takes an amendment to have replaced the live side, which its request must then end.
        let is_amendment = it.age == self.run && it.amends;
        let withdrawal = it.thread.withdrawal(it.age, fits).filter(|_| !is_amendment);
        let successor = intents.successor(it.thread, it.age);
        match (it.on_the_ledger(book), successor, withdrawal) {
            (Some(sent), ..) if sent.terms != it.terms => refused("REFE", TXID_IS_USED.into()),
            (Some(sent), ..) if sent.failure.is_none() || successor.or(withdrawal).is_some() => {
                Some(Decision::Repeats(sent.nth))
            }
            (_, Some(file), _) => refused(
                "REFE",
                format!(
                    "it is not sent, since {file} has a newer instruction for this trade; if they are two \
                     trades, give this a new TxId and no link"
                ),
            ),
            (_, _, Some(file)) => refused(
                "OTHR",
                format!(
                    "it is not sent, since {file} asks to cancel it; to instruct it after all, give it a \
                     new TxId"
                ),
            ),
            (_, None, None) => self.doubt(it, intents).map(Decision::Refused),
        }
    }

    fn doubt(&self, it: &Candidate, intents: &Intents) -> Option<Reason> {
        // A fence relies on this if the latest trade date is lost.
        if it.terms.trade_date() > self.session.client.now() + Timestamp::DAY_MS {
            let text =
                "TradDt: it is later than tomorrow; mend it, or run --again on the day before";
            return Some(Reason::new("DTRD", text));
        }
        let unknown = intents.broken_link(it.thread);
        let unknown =
            unknown.map(|other| format!("this journal has read no instruction {other:?}"));
        let unclear = intents.unclear_link(it.thread).map(|other| {
            format!("{other:?} has a link with a position, and so may correct another instruction")
        });
        let remedy =
            "use a new TxId, and name the instruction that is live, or none if there is none";
        unknown.or(unclear).map(|cause| Reason::new("INVL", format!("Lnkgs: {cause}; {remedy}")))
    }

    fn doubtful_retries(
        &self,
        candidates: &[Candidate],
        intents: &Intents,
        book: &Book,
    ) -> Vec<(usize, Reason)> {
        // One that keeps a trade id which is in use cannot become a second trade.
        let retries = Vec::from_iter(candidates.iter().filter(|it| {
            it.thread.versions[0].age < self.run && it.on_the_ledger(book).is_none() && !it.amends
        }));
        if retries.is_empty() {
            return Vec::new();
        }
        // A message that was mended since is itself the correction.
        let by_text =
            |it: &&Candidate| Retry { terms: it.terms, since: it.age, trade: it.thread.trade };
        let by_id = |it: &&Candidate| Retry { since: it.thread.versions[0].age, ..by_text(it) };
        let rivals = Rivals::of(intents, book);
        let resends = rivals.resends(&Vec::from_iter(retries.iter().map(by_id)));
        let by_texts = Vec::from_iter(retries.iter().map(by_text));
        let (corrections, strangers) = (rivals.corrections(&by_texts), rivals.strangers(&by_texts));
        let refusal = |it: &&Candidate| {
            let same = resends.get(&by_id(it)).map(|file| (file, "the same terms"));
            let similar = corrections.get(&by_text(it)).map(|file| (file, "nearly the same terms"));
            let text = match same.or(similar) {
                Some((file, terms)) => format!(
                    "since this failed, {file} has come with {terms}; if they are two trades, give this a \
                     new TxId"
                ),
                None if self.are_uncorrected => return None,
                None => format!(
                    "since this failed, other instructions have come, such as {}; remove this if one of them \
                     corrects it, and else add --uncorrected",
                    strangers.get(&by_text(it))?
                ),
            };
            Some((it.place, Reason::new("REFE", text)))
        };
        retries.iter().filter_map(refusal).collect()
    }

    fn take(&self, it: &Candidate, nth: usize, book: &mut Book) -> Decision {
        let side = match it.on_the_ledger(book) {
            // A copy, of which this run has just taken another.
            Some(Sent { nth, failure: None, .. }) => return Decision::Repeats(nth),
            // Another id would double the trade.
            Some(sent) => Ok(sent.side),
            None if it.message.common_id.is_some() => book.with_common_id(it.side, it.amends),
            None => Ok(book.with_free_id(it.message, it.side)),
        };
        side.map_or_else(Decision::Refused, |mut side| {
            if let Some(&cash) = self.amounts_to_take.get(&it.side.id()) {
                side.instruction.cash = cash;
            }
            let (reference, run) = (it.message.reference, self.run);
            book.enter(reference, Sent { nth, run, side, terms: it.terms, failure: None });
            row(side, reference)
        })
    }
}

fn row(side: DatedInstruction, reference: Reference) -> Decision {
    Decision::Sent(Entry::new(Transaction::InstructDated(side.into())).with_reference(reference))
}

impl<'a> Candidate<'a> {
    fn all(due: &[Due<'a>], intents: &'a Intents, book: &Book) -> Vec<Self> {
        due.iter()
            .enumerate()
            .filter_map(|(place, due)| Self::of(place, due, intents, book))
            .collect()
    }

    fn of(place: usize, due: &Due<'a>, intents: &'a Intents, book: &Book) -> Option<Self> {
        let (Ok(Request::Instruct(message)), &Ok(side)) = (&due.arrival.request, &due.terms) else {
            return None;
        };
        let thread = intents.thread(message.reference);
        let (terms, age) = (Particulars::of(&side), thread.age(due.arrival));
        let holder = message.common_id.and(book.holder(&side));
        let amends = holder.is_some_and(|holder| intents.corrects(thread, holder));
        Some(Self { place, file: &due.arrival.file, message, side, terms, thread, age, amends })
    }

    /// What the ledger has under its `TxId`. One that it called a duplicate may be there from elsewhere.
    fn on_the_ledger(&self, book: &Book) -> Option<Sent> {
        let sent = book.latest(self.message.reference).copied();
        sent.filter(|sent| matches!(sent.failure, None | Some(Outcome::DuplicateInstruction)))
    }

    /// Without a `CmonId` it gets one that is free.
    fn slot(&self) -> Option<Slot> {
        self.message.common_id.map(|_| slot(&self.side))
    }

    /// One that was meant as a correction must not become a second trade beside the first.
    fn blocked_by(
        &self,
        live: &[(Reference, Slot)],
        standings: &HashMap<Reference, Standing>,
    ) -> Option<Reason> {
        let mut others = live.iter().filter(|&&(_, slot)| Some(slot) != self.slot());
        let (other, remedy) = others.find_map(|(other, _)| {
            let remedy = match standings.get(other).unwrap_or(&Standing::Wanted) {
                Standing::Cancelled => return None,
                Standing::Wanted => {
                    "cancel that; if this is another trade, use a new TxId and no link"
                }
                Standing::Asked => {
                    "that can settle until the counterparty cancels it too; once it has, run --again"
                }
                Standing::Settled => {
                    "that has settled, wholly or in part; instruct only what is left, with a new TxId and \
                     no link"
                }
                Standing::Unknown => {
                    "no validator shows how that has ended; run --again, or instruct what is left with a \
                     new TxId and no link"
                }
            };
            Some((other, remedy))
        })?;
        Some(Reason::new("INVL", format!("Lnkgs: this would not replace {other:?}; {remedy}")))
    }
}

/// Those between which only the names of their files could decide.
fn ties(candidates: &[Candidate], book: &Book) -> Vec<(usize, Reason)> {
    let free_slot = |it: &Candidate| it.slot().filter(|_| book.holder(&it.side).is_none());
    let for_an_id = contenders(candidates, free_slot).map(|(place, file)| {
        let remedy = "to correct that, name it in Lnkgs/Ref/SctiesSttlmTxId";
        (place, Reason::new("IIND", format!("CmonId: {file} has it too; {remedy}")))
    });
    let for_a_trade = contenders(candidates, |it| Some(it.thread.trade)).map(|(place, file)| {
        let remedy = "send the right one with a new TxId, or two trades without a link";
        let text = format!("{file} has another instruction for this trade; {remedy}");
        (place, Reason::new("REFE", text))
    });
    for_an_id.chain(for_a_trade).collect()
}

/// The place of each that shares its key with a different one which is no older, and the file of that one.
fn contenders<'a, K: Eq + Hash>(
    candidates: &'a [Candidate],
    key: impl Fn(&Candidate) -> Option<K>,
) -> impl Iterator<Item = (usize, &'a str)> {
    let mut groups = HashMap::<K, Vec<&Candidate>>::new();
    for it in candidates {
        if let Some(key) = key(it) {
            groups.entry(key).or_default().push(it);
        }
    }
    candidates.iter().filter_map(move |it| {
        let contends = |other: &&&Candidate| {
            other.age >= it.age
                && (other.message.reference, other.terms) != (it.message.reference, it.terms)
        };
        Some((it.place, groups[&key(it)?].iter().find(contends)?.file))
    })
}
