//! A trade is in doubt unless the journal knows all that the ledger may have of it. Nothing new is signed for such a one.
//!
//! The argument is in `journal/folder-rule.md`.

use std::collections::{HashMap, HashSet};

use tallyrun_iso20022::{incoming::Reason, trade_id};
use tallyrun_protocol::{DatedInstruction, Outcome, Reference};

use super::{
    book::Book,
    intents::{Intents, Thread},
    likeness::Particulars,
    survey::{Foreign, Survey},
};
use crate::premises;

/// So many numbers of identical trades are tried for an obligation whose side is pruned.
const NUMBERS_TRIED: u64 = 1_000;

pub(super) struct Doubts {
    /// By trade: one of its `TxId`s that has a foreign side, or whose side one has replaced.
    foreign: HashMap<usize, Reference>,
    /// By trade: a foreign side that may have been sent in its place. It was found after the trade began, is live
    /// under one of its `TxId`s, or has left only an obligation that may be of another correction.
    rivals: HashMap<usize, Reference>,
    /// By trade: those of its `TxId`s that may have settled, with their notices pruned.
    untraceable: HashMap<usize, Vec<Reference>>,
    /// The identical trades of whose numbers one is used, and nothing shows by which.
    miscounted: HashSet<Particulars>,
}

impl Doubts {
    pub(super) fn of(survey: &Survey, intents: &Intents, book: &Book) -> Self {
        let (mut foreign, mut rivals) = (HashMap::new(), HashMap::new());
        let mut untraceable = HashMap::<_, Vec<_>>::new();
        for thread @ &Thread { reference, trade, .. } in intents.threads() {
            let days = thread.trade_dates();
            let own = book.latest(reference).filter(|sent| sent.failure.is_none());
            if !survey.under(reference, &days).is_empty()
                || own.is_some_and(|sent| survey.has_id_of(&sent.side.instruction))
            {
                foreign.insert(trade, reference);
            }
            if thread.is_a_correction() {
                rivals.extend(days.iter().find_map(|&day| Some((trade, survey.unexplained(day)?))));
            }
            if own.is_none() && survey.has_live(reference) {
                rivals.insert(trade, reference);
            }
            let rival = days.iter().find_map(|&day| survey.found_since(intents.began(thread), day));
            rivals.extend(rival.map(|rival| (trade, rival.reference)));
            if own.is_none() && survey.may_miss(thread.terms().map(|it| it.settle_at()).min()) {
                untraceable.entry(trade).or_default().push(reference);
            }
        }
        let unexplained = book.all().map(|(_, sent)| sent).filter(|sent| {
            sent.failure == Some(Outcome::DuplicateInstruction)
                && survey.may_miss(Some(sent.terms.settle_at()))
                && !sent.terms.has_common_id()
                && !survey.has_id_of(&sent.side.instruction)
        });
        let miscounted = unexplained.map(|sent| sent.terms.numbered()).collect();
        Self { foreign, rivals, untraceable, miscounted }
    }

    /// Why no new side may be signed for this `TxId`. One that `amends` another needs no pruned notice, since the
    /// ledger takes it only while that is pending.
    pub(super) fn refusal(
        &self,
        thread: &Thread,
        terms: Particulars,
        amends: bool,
    ) -> Option<Reason> {
        let mut untraceable = self.untraceable.get(&thread.trade).into_iter().flatten();
        let text = if let Some(other) = self.foreign.get(&thread.trade) {
            format!(
                "Lnkgs: {other:?} was sent or changed without this journal; cancel that by hand, unless it \
                 has ended, and instruct what is left with a new TxId and no link"
            )
        } else if let Some(other) = untraceable.find(|&&other| !amends && other != thread.reference)
        {
            format!(
                "Lnkgs: validators have pruned the notices that would show whether {other:?} has settled; \
                 look in your export, and instruct what is left with a new TxId and no link"
            )
        } else if self.miscounted.contains(&terms.numbered()) {
            return Some(Reason::new(
                "REFE",
                "the ledger has had an identical trade, which may be this one, and validators have pruned \
                 its notices; look in your export, and if this is another, agree on a CmonId",
            ));
        } else {
            return None;
        };
        Some(Reason::new("INVL", text))
    }

    /// The same for a doubt that the member's word can end.
    pub(super) fn unless_uncorrected(&self, thread: &Thread) -> Option<Reason> {
        let text = format!(
            "the ledger has instructions that this journal lacks, such as {:?}, as after its loss; remove \
             this if one of them has taken its place, and else run --again --uncorrected",
            self.rivals.get(&thread.trade)?
        );
        Some(Reason::new("REFE", text))
    }

    /// Whether it cannot be said that this `TxId` was never sent.
    pub(super) fn may_have_settled(&self, thread: &Thread) -> bool {
        self.untraceable.get(&thread.trade).is_some_and(|all| all.contains(&thread.reference))
    }
}

/// If the foreign side has these terms: a side with its trade id and revision, which the ledger can only fail.
pub(super) fn repeat(
    foreign: &Foreign,
    mut terms: DatedInstruction,
    tolerance: u64,
) -> Option<DatedInstruction> {
    let has_common_id = Particulars::of(&terms).has_common_id();
    if let Some(side) = foreign.side {
        if has_common_id && terms.instruction.cash.abs_diff(side.instruction.cash) <= tolerance {
            // It may have taken the counterparty's amount.
            terms.instruction.cash = side.instruction.cash;
        }
        return (Particulars::of(&terms) == Particulars::of(&side)).then_some(side);
    }
    let day = trade_id::day(&terms.instruction.trade)?;
    for next in 1..=if has_common_id { 1 } else { NUMBERS_TRIED } {
        if premises::obligation_of(&terms.instruction) == foreign.obligation {
            return Some(terms);
        }
        terms.instruction.trade = trade_id::derived(&terms, day, next)?;
    }
    None
}
