//! What a block has to tell each member.

use std::collections::BTreeMap;

use tallyrun_protocol::codec::push_with;
use tallyrun_protocol::{DatedEnd, DatedInstruction, End, Ending, Event, Notice, PartyId, What};

use crate::Registry;
use crate::matching::Given;

#[derive(Default)]
pub(crate) struct Notices(BTreeMap<PartyId, Lists>);

/// One member's endings and events, cut into notices.
#[derive(Default)]
pub(crate) struct Lists {
    endings: Vec<Vec<Ending>>,
    events: Vec<Vec<Event>>,
}

/// How an instruction has ended.
#[derive(Clone, Copy)]
pub(crate) enum AnyEnd {
    /// A dated one can be cancelled or expire too.
    Plain(End),
    /// With the index of the transaction.
    Dated(DatedEnd, u32),
}

impl Notices {
    pub(crate) fn of(&mut self, member: PartyId) -> &mut Lists {
        self.0.entry(member).or_default()
    }

    pub(crate) fn members(&mut self) -> impl Iterator<Item = (&PartyId, &mut Lists)> {
        self.0.iter_mut()
    }

    pub(crate) fn number(self, registry: &mut Registry) -> Vec<Notice> {
        let mut notices = Vec::new();
        for (member, Lists { endings, events }) in self.0 {
            let count = &mut registry.record_mut(member).notices;
            let of_endings = endings.into_iter().map(|endings| (endings, Vec::new()));
            let of_events = events.into_iter().map(|events| (Vec::new(), events));
            for (endings, events) in of_endings.chain(of_events) {
                notices.push(Notice { member, number: *count, endings, events });
                *count += 1;
            }
        }
        notices
    }
}

impl Lists {
    /// `coming` says how many are about to be added, with this one.
    #[inline]
    pub(crate) fn end(&mut self, side: Given<'_>, end: AnyEnd, coming: usize) {
        let Given { instruction, reference, dated, .. } = side;
        let (end, index) = match end {
            AnyEnd::Plain(end) if dated.is_none() => {
                let ending = || Ending { instruction: *instruction, reference: *reference, end };
                return push(&mut self.endings, ending, coming);
            }
            AnyEnd::Plain(End::Cancelled { index }) => (DatedEnd::Cancelled, Some(index)),
            AnyEnd::Plain(End::Expired) => (DatedEnd::Expired, None),
            AnyEnd::Plain(End::Settled { .. }) => unreachable!("a dated instruction only matches"),
            AnyEnd::Dated(end, index) => (end, Some(index)),
        };
        let dated = *dated.expect("only a dated instruction ends in this way");
        let instruction = DatedInstruction { instruction: *instruction, dated };
        let (what, reference) = (What::Instruction { end, instruction }, *reference);
        push(&mut self.events, || Event { index, postings: Vec::new(), reference, what }, coming);
    }

    pub(crate) fn tell(&mut self, event: Event) {
        push(&mut self.events, || event, 1);
    }
}

#[inline]
fn push<T>(lists: &mut Vec<Vec<T>>, make: impl FnOnce() -> T, coming: usize) {
    if lists.last().is_none_or(|last| last.len() == Notice::MAX_ENDINGS) {
        lists.push(Vec::with_capacity(coming.min(Notice::MAX_ENDINGS)));
    }
    push_with(lists.last_mut().expect("there is one"), make);
}
