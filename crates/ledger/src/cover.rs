//! Lines, prices and pledges: what secures the obligations between two members.
//!
//! **Until a close-out, no block leaves a line's cover below 0, or below where it began if that was lower,**
//! at the block's first prices and credit. Gains that the creditor has waived outside a close-out group are
//! added back.
//!
//! Transactions see the lines and prices as they were before the block. Whatever can lower a cover takes as much
//! from the line's room, which is a scratch counter that is debited and never read (`rooms`). The transactions
//! that change lines, prices and pledges are upkeep (`rules`). When the block ends, the lines are valued again
//! (`closing`) from two sums for each pair of members and asset (`sums`), so no obligation is looked at.

mod closing;
pub(crate) mod due;
mod member;
pub(crate) mod rooms;
pub(crate) mod rules;
mod sums;

use std::collections::BTreeSet;
use std::sync::Arc;

use tallyrun_protocol::{
    AssetId, CoverOutline, CreditorTerms, Digest, Line, LineFilter, PartyId, Price, PriceList,
    Timestamp, price_among,
};

pub(crate) use self::closing::close;
use self::member::KeptLine;
pub use self::member::MemberCover;
pub use self::sums::{Position, Shifts, Sums};
use crate::Books;

/// The first protocol version with these rules.
pub(crate) const PROTOCOL: u32 = 3;

/// That of all members. Copies share what they have not changed.
#[derive(Clone, Debug, Default)]
pub struct Cover {
    /// By id. Between blocks, a member that has nothing here has no record.
    members: Arc<Vec<Option<Arc<MemberCover>>>>,
    /// The pairs that are in a close-out, which follow from the lines.
    closed_out: Arc<BTreeSet<Pair>>,
    /// As of the last block's end.
    root: Option<Digest>,
}

/// Two members, the lower id first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Pair([u32; 2]);

impl Pair {
    /// The pair of an id that no party has is some other pair.
    #[inline]
    pub(crate) fn of([one, other]: [PartyId; 2]) -> Self {
        Self([one.min(other), one.max(other)].map(|id| id.0 as u32))
    }

    /// The creditor and the debtor of each line that the two could have.
    #[inline]
    fn ways(self) -> [(PartyId, PartyId); 2] {
        let [low, high] = self.0.map(|id| PartyId(id.into()));
        [(low, high), (high, low)]
    }
}

/// What the running block needs. It is no part of the state, and is empty between blocks.
#[derive(Clone, Debug, Default)]
pub(crate) struct Running {
    now: Timestamp,
    /// The cover as the block found it.
    pub before: Cover,
    /// Whether any member had a line then, or required one.
    has_terms: bool,
    rooms: rooms::Rooms,
    due: due::Counters,
}

/// Begins a block, once the mandates that have ended are gone.
pub(crate) fn open(books: &mut impl Books, now: Timestamp) {
    let registry = books.registry_mut();
    let before = registry.cover.clone();
    let has_terms = before.members().any(|(_, member)| member.has_terms());
    registry.running = Running { now, before, has_terms, ..Running::default() };
    due::open_block(books);
}

impl Cover {
    /// From the members of a state, in any order.
    pub fn of(members: impl IntoIterator<Item = (PartyId, MemberCover)>) -> Self {
        let mut cover = Self::default();
        for (id, member) in members {
            let closed = member.lines.iter().filter(|line| line.survivor.is_some());
            let pairs = closed.map(|line| Pair::of([id, line.debtor]));
            Arc::make_mut(&mut cover.closed_out).extend(pairs);
            *cover.slot(id) = Some(Arc::new(member));
        }
        cover.root = CoverOutline::root(&cover.digests());
        cover
    }

    /// That of its section of the state. Nothing while it is empty.
    pub fn root(&self) -> Option<Digest> {
        self.root
    }

    /// Those that have a record, by id.
    pub fn members(&self) -> impl Iterator<Item = (PartyId, &Arc<MemberCover>)> {
        let slots = (0..).map(PartyId).zip(self.members.iter());
        slots.filter_map(|(id, member)| Some((id, member.as_ref()?)))
    }

    pub fn digests(&self) -> Vec<(PartyId, Digest)> {
        self.members().map(|(id, member)| (id, member.digest(id))).collect()
    }

    /// The members that have a record, and had none or perhaps another in an `earlier` state.
    pub fn changed_since(&self, earlier: &Self) -> Vec<PartyId> {
        let is_shared = |id, member| earlier.member(id).is_some_and(|old| Arc::ptr_eq(old, member));
        self.members().filter(|&(id, member)| !is_shared(id, member)).map(|(id, _)| id).collect()
    }

    #[inline]
    pub fn member(&self, id: PartyId) -> Option<&Arc<MemberCover>> {
        self.members.get(usize::try_from(id.0).ok()?)?.as_ref()
    }

    pub fn prices(&self, member: PartyId) -> PriceList {
        let quotes = self.member(member).map(|record| record.quotes.items().to_vec());
        PriceList { member, terms: self.terms(member), quotes: quotes.unwrap_or_default() }
    }

    pub fn line(&self, creditor: PartyId, debtor: PartyId) -> Option<Line> {
        self.kept(creditor, debtor).map(|line| line.shown(creditor))
    }

    /// By creditor, and then by debtor.
    pub fn lines(&self, filter: LineFilter) -> impl Iterator<Item = Line> {
        let first = filter.after.map_or(PartyId(0), |(creditor, _)| creditor);
        let creditors = self.members().skip_while(move |&(id, _)| id < first);
        creditors.flat_map(move |(creditor, member)| {
            let candidates = match filter.member {
                Some(debtor) if debtor != creditor => {
                    member.line(debtor).map_or(&[][..], std::slice::from_ref)
                }
                _ => &member.lines[..],
            };
            let wanted = candidates.iter().filter(move |line| filter.admits(creditor, line.debtor));
            wanted.map(move |line| line.shown(creditor))
        })
    }

    fn terms(&self, member: PartyId) -> CreditorTerms {
        self.member(member).map(|record| record.terms).unwrap_or_default()
    }

    #[inline]
    fn price(&self, member: PartyId, asset: AssetId) -> Price {
        self.member(member).map_or(Price::NONE, |record| price_among(record.quotes.items(), asset))
    }

    #[inline]
    fn kept(&self, creditor: PartyId, debtor: PartyId) -> Option<&KeptLine> {
        self.member(creditor)?.line(debtor)
    }

    #[inline]
    fn has_line(&self, creditor: PartyId, debtor: PartyId) -> bool {
        self.kept(creditor, debtor).is_some_and(|line| line.credit.is_some())
    }

    /// Whether either has given the other a line.
    pub(crate) fn secures(&self, pair: Pair) -> bool {
        pair.ways().into_iter().any(|(creditor, debtor)| self.has_line(creditor, debtor))
    }

    /// If the two are in a close-out.
    #[inline]
    pub(crate) fn survivor(&self, pair: Pair) -> Option<PartyId> {
        if !self.closed_out.contains(&pair) {
            return None;
        }
        pair.ways().into_iter().find_map(|(creditor, debtor)| self.kept(creditor, debtor)?.survivor)
    }

    fn slot(&mut self, id: PartyId) -> &mut Option<Arc<MemberCover>> {
        let members = Arc::make_mut(&mut self.members);
        members.resize(members.len().max(id.0 as usize + 1), None);
        &mut members[id.0 as usize]
    }

    /// The member must exist. Its record is made if it has none.
    fn edit(&mut self, id: PartyId) -> &mut MemberCover {
        let member = Arc::make_mut(self.slot(id).get_or_insert_default());
        member.digest.take();
        member
    }
}
