//! Ends a block: changes the obligations as its transactions have decided, lets those fall due or lapse
//! whose turn has come, and tells their members.

use std::sync::Arc;

use tallyrun_executor::{Engine, Team};
use tallyrun_protocol::api::PendingSide;
use tallyrun_protocol::{
    Amounts, AssetId, Booking, Change, Dated, Digest, DuePlace, Event, Height, Instruction, Mark,
    Obligation, Obligor, PartyId, Posting, Side, Timestamp, What, Withholding,
};

use super::{Clearing, Owed, OwingSide, OwnTerms, Prepared, Step, book, waive};
use crate::cover::Pair;
use crate::notices::Notices;
use crate::{Books, Cover};

/// One change to one obligation.
pub(crate) struct Update<'a> {
    /// Of the transaction that decided it, if one did.
    index: Option<u32>,
    action: Action<'a>,
}

enum Action<'a> {
    Book(&'a book::Prepared<'a>),
    /// With what it would be if it were new.
    Match(Box<Owed>),
    Settle(&'a Digest, &'a Amounts),
    Mark(&'a waive::Prepared<'a>),
    Withhold(&'a Withholding),
    /// It falls due, lapses or is renewed.
    Turn(&'a Digest),
}

/// What an update means outside the obligation. An addition to a net has none.
#[derive(Default)]
struct Effect {
    counted_before: [Option<u32>; 2],
    counted_after: [Option<u32>; 2],
    events: Vec<(PartyId, Event)>,
    /// The index of a waiver that has set a mark, and left the obligation standing.
    pending: Option<u32>,
    /// That of a transaction which has opened it.
    opening: Option<u32>,
}

/// What an update needs to know of its block.
struct Context {
    height: Height,
    now: Timestamp,
    protocol: u32,
    /// As it was before the block.
    cover: Cover,
}

/// What a block's steps have come to.
pub(crate) struct Recorded<'a> {
    /// The waivers whose outcome is `pending`.
    pub waiting: Vec<Step<'a>>,
    /// The index of each transaction that has opened an obligation.
    pub openings: Vec<u32>,
}

/// Records the steps that did not fail, and the `matches` of dated instructions.
pub(crate) fn record<'a>(
    books: &mut impl Books,
    (clearing, height): (&'a Clearing<'a>, Height),
    (succeeded, matches): (impl Fn(usize) -> bool, Vec<Update<'a>>),
    notices: &mut Notices,
    team: Team<'_>,
) -> Recorded<'a> {
    let mut updates = matches;
    updates.reserve(clearing.steps.len());
    let steps = clearing.steps.iter().zip(&clearing.prepared);
    for (step, prepared) in steps.filter(|(step, _)| succeeded(step.group)) {
        let update = |action| Update { index: Some(step.index), action };
        match prepared {
            Prepared::Book(book) => updates.push(update(Action::Book(book))),
            Prepared::Waive(waive) => updates.push(update(Action::Mark(waive))),
            Prepared::Withhold(step) => updates.push(update(Action::Withhold(step.withholding))),
            Prepared::Settle(settle) => updates.extend(settle.legs.iter().map(|leg| {
                update(Action::Settle(&leg.id, leg.moves.as_ref().expect("the step did not fail")))
            })),
        }
    }
    updates.sort_by_key(|update| update.index);
    let (pending, openings) = apply(books, &updates, (height, clearing.now), notices, team);
    let step = |index: u32| clearing.steps[clearing.positions[index as usize] as usize];
    Recorded { waiting: pending.into_iter().map(step).collect(), openings }
}

/// Returns how many have had their turn.
pub(crate) fn take_turns(
    books: &mut impl Books,
    (height, now): (Height, Timestamp),
    notices: &mut Notices,
    engine: &impl Engine,
) -> usize {
    let ids = books.owed_in_turn(now, Obligation::TURNS_PER_BLOCK);
    let updates =
        Vec::from_iter(ids.iter().map(|id| Update { index: None, action: Action::Turn(id) }));
    apply(books, &updates, (height, now), notices, engine.team(ids.len()));
    ids.len()
}

/// Returns the indexes of the waivers that are left pending, and those of the openings.
fn apply(
    books: &mut impl Books,
    updates: &[Update<'_>],
    (height, now): (Height, Timestamp),
    notices: &mut Notices,
    team: Team<'_>,
) -> (Vec<u32>, Vec<u32>) {
    let registry = books.registry();
    let (protocol, cover) = (registry.epoch().protocol, registry.running.before.clone());
    let block = Context { height, now, protocol, cover };
    let apply_one = |update: &Update<'_>, slot: &mut Option<Owed>| update.apply(slot, &block);
    let (mut pending, mut openings) = (Vec::new(), Vec::new());
    for effect in books.change_owed(updates, Update::id, apply_one, team) {
        books.registry_mut().recount_obligation(effect.counted_before, effect.counted_after);
        effect.events.into_iter().for_each(|(member, event)| notices.of(member).tell(event));
        pending.extend(effect.pending);
        openings.extend(effect.opening);
    }
    (pending, openings)
}

impl Update<'_> {
    /// For the two sides of a dated trade. The second has just arrived, with these further terms.
    pub(crate) fn of_match(
        [first, second]: [PendingSide; 2],
        dated: &Dated,
        now: Timestamp,
    ) -> Self {
        let PendingSide { height, index, instruction, .. } = second;
        let Instruction { member, counterparty, trade, .. } = instruction;
        let both =
            if instruction.side == Side::Deliver { [second, first] } else { [first, second] };
        let terms = instruction.dated(*dated).trade_with(first.instruction.account);
        let sides = both.map(|side| {
            let Instruction { account, member, .. } = side.instruction;
            let withheld = side.dated.is_some_and(|dated| dated.withheld);
            OwingSide { withheld, ..OwingSide::new(account, member, member) }
        });
        let opening = DuePlace { time: now, height, index };
        let owed = if dated.nets_at(now) {
            open(terms.net(), &terms, sides, opening)
        } else {
            let references = low_first(&terms, both.map(|side| side.reference));
            let whole = both.iter().flat_map(|side| side.dated).any(|dated| dated.whole);
            let own = Some(Arc::new(OwnTerms { trade, whole, references }));
            let id = Obligation::id_of_trade([member, counterparty], trade);
            Owed { own, ..open(id, &terms, sides, opening) }
        };
        Self { index: Some(index), action: Action::Match(Box::new(owed)) }
    }

    #[inline]
    fn id(&self) -> &Digest {
        match &self.action {
            Action::Book(book) => &book.net,
            Action::Match(new) => &new.id,
            Action::Mark(waive) => &waive.waiver.obligation,
            Action::Withhold(withholding) => &withholding.obligation,
            Action::Settle(id, _) | Action::Turn(id) => id,
        }
    }

    #[inline]
    fn apply(&self, slot: &mut Option<Owed>, block: &Context) -> Option<Effect> {
        let Context { height, now, protocol, ref cover } = *block;
        let Some(owed) = slot else {
            let counted_after = slot.insert(self.opened(height, now)?).counts_against();
            return Some(Effect { counted_after, opening: self.index, ..Effect::default() });
        };
        let mut effect = Effect { counted_before: owed.counts_against(), ..Effect::default() };
        let is_given_up =
            |owed: &Owed| owed.is_given_up(cover.survivor(Pair::of(owed.members())), protocol);
        let mut moved = Amounts::default();
        let change = match self.action {
            Action::Book(book) => return add(owed, book.booking.amounts()),
            Action::Match(ref new) => return add(owed, new.remaining),
            Action::Settle(_, &amounts) => {
                moved = amounts;
                owed.remaining.quantity -= moved.quantity;
                owed.remaining.cash -= moved.cash;
                Change::Settled
            }
            Action::Withhold(&Withholding { member, on, .. }) => {
                let own = owed.sides.iter_mut().filter(|side| side.obligor().member == member);
                own.for_each(|side| side.withheld = on);
                Change::Marked
            }
            Action::Mark(waive) => {
                let (member, mark) = (waive.waiver.member, waive.recorded_mark());
                for side in owed.sides.iter_mut().filter(|side| side.obligor().member == member) {
                    side.withheld |=
                        protocol >= 3 && (side.mark, mark) == (Mark::Stopped, Mark::Waived);
                    side.mark = mark;
                }
                let ends = is_given_up(owed) && !owed.is_open_net();
                effect.pending = self.index.filter(|_| !ends && mark != Mark::None);
                if ends { Change::Waived } else { Change::Marked }
            }
            Action::Turn(_) => match owed.due_since {
                Some(since) if cover.secures(Pair::of(owed.members())) => {
                    owed.renewals = (now.since(since) / Obligation::LAPSE_MS) as u32;
                    return None;
                }
                Some(_) => Change::Lapsed,
                None if is_given_up(owed) => Change::Waived,
                None => {
                    owed.due_since = Some(now);
                    Change::Due
                }
            },
        };
        let obligation = owed.obligation();
        effect.events = events(self.index, (change, obligation), moved, owed);
        if change.ends(&obligation) {
            *slot = None;
        } else {
            effect.counted_after = owed.counts_against();
        }
        Some(effect)
    }

    /// Nothing for a member that changes its mark or its flag just after the other's has ended the obligation.
    fn opened(&self, height: Height, now: Timestamp) -> Option<Owed> {
        match &self.action {
            Action::Book(book) => {
                let opening = DuePlace { time: now, height, index: self.index? };
                Some(open(book.net, book.booking, book.sides(), opening))
            }
            Action::Match(new) => Some((**new).clone()),
            Action::Mark(_) | Action::Withhold(_) => None,
            Action::Settle(..) | Action::Turn(_) => unreachable!("nothing else has named it"),
        }
    }
}

/// The obligation of one trade. The sides are the seller's and the buyer's.
fn open(id: Digest, trade: &Booking, sides: [OwingSide; 2], opening: DuePlace) -> Owed {
    Owed {
        id,
        place: DuePlace { time: opening.time.max(trade.settle_at), ..opening },
        sides: low_first(trade, sides),
        assets: [trade.asset, trade.currency].map(|AssetId(id)| id as u32),
        settle_at: trade.settle_at,
        remaining: trade.amounts(),
        trades: 1,
        due_since: None,
        own: None,
        renewals: 0,
    }
}

fn low_first<T>(trade: &Booking, [seller, buyer]: [T; 2]) -> [T; 2] {
    if trade.from < trade.to { [seller, buyer] } else { [buyer, seller] }
}

/// It takes 2^63 trades to overflow.
#[inline]
fn add(net: &mut Owed, trade: Amounts) -> Option<Effect> {
    net.remaining.quantity += trade.quantity;
    net.remaining.cash += trade.cash;
    net.trades += 1;
    None
}

/// One for each of its members.
fn events(
    index: Option<u32>,
    (change, obligation): (Change, Obligation),
    moved: Amounts,
    owed: &Owed,
) -> Vec<(PartyId, Event)> {
    let Obligation { low, high, .. } = obligation;
    let posting = |(side, asset, amount): (Obligor, AssetId, i128)| {
        let other = if side == low { high } else { low };
        Posting { account: side.account, other_account: Some(other.account), asset, amount }
    };
    let event = |(member, reference)| {
        let own = obligation.gains(moved).filter(|(side, ..)| side.member == member);
        let what = What::Obligation { change, obligation };
        (member, Event { index, postings: own.map(posting).collect(), reference, what })
    };
    let members = if low.member == high.member { 1 } else { 2 };
    [low.member, high.member].into_iter().zip(owed.references()).take(members).map(event).collect()
}
