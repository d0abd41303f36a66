//! The lines between members, and how much room each has.
//!
//! The ledger checks each set against the room, so a false cover costs only a refusal, and one validator's word
//! will do. That a line exists lets the settler plan freely, so f+1 must agree on that.

use foldhash::{HashMap, HashSet};
use tallyrun_client::Listed;
use tallyrun_protocol::{Amounts, Height, Line, Obligation, PartyId, PriceList, Timestamp, Worth};

/// No sum of the values that a plan is made with overflows.
const MOST_WORTH: i128 = 1 << 96;

/// Two members, the lower first.
pub(crate) type Pair = [PartyId; 2];

pub(crate) fn pair_of(&Obligation { low, high, .. }: &Obligation) -> Pair {
    [low.member.min(high.member), low.member.max(high.member)]
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct LineId {
    pub creditor: PartyId,
    pub debtor: PartyId,
}

impl LineId {
    fn of(line: &Line) -> Self {
        Self { creditor: line.creditor, debtor: line.debtor }
    }

    pub(crate) fn between([one, other]: Pair) -> [Self; 2] {
        [Self { creditor: one, debtor: other }, Self { creditor: other, debtor: one }]
    }
}

#[derive(Default)]
pub(crate) struct Lines {
    /// The members that need no line to bind them.
    pub trusted: HashSet<PartyId>,
    given: HashSet<LineId>,
    closed_out: HashSet<Pair>,
    covers: HashMap<LineId, Worth>,
    /// Blocks up to this one were in the covers when they were read.
    read_at: Height,
    prices: HashMap<PartyId, PriceList>,
}

/// What all of an obligation is worth to the debtor of a line.
#[derive(Clone, Copy, Default)]
pub(crate) struct Stake {
    pub worth: i128,
    /// A part's cash is rounded up, so the part can be worth this much more than its share.
    pub rounding: u128,
}

impl Lines {
    /// As f+1 validators agree.
    pub(crate) fn note_terms(&mut self, agreed: &[Line]) {
        self.given = agreed.iter().filter(|line| line.credit.is_some()).map(LineId::of).collect();
        let closed_out = agreed.iter().filter(|line| line.survivor.is_some());
        let pair = |line: &Line| [line.creditor.min(line.debtor), line.creditor.max(line.debtor)];
        self.closed_out = closed_out.map(pair).collect();
    }

    pub(crate) fn note_values(&mut self, listed: &Listed<Vec<Line>>, prices: Vec<PriceList>) {
        self.read_at = listed.height;
        self.covers = listed.list.iter().map(|line| (LineId::of(line), line.cover)).collect();
        self.prices = prices.into_iter().map(|list| (list.member, list)).collect();
    }

    /// The block at `height` has settled so much of the obligation.
    pub(crate) fn note_settlement(&mut self, height: Height, owed: &Obligation, moved: Amounts) {
        for line in LineId::between(pair_of(owed)).into_iter().filter(|_| height > self.read_at) {
            let prices = self.prices.get(&line.creditor);
            if let Some((cover, prices)) = self.covers.get_mut(&line).zip(prices) {
                *cover -= prices.worth(owed, moved);
            }
        }
    }

    pub(crate) fn of(&self, pair: Pair) -> impl Iterator<Item = LineId> {
        LineId::between(pair).into_iter().filter(|line| self.given.contains(line))
    }

    /// Whether neither member can gain by the order in which their nets settle, or it is trusted not to try.
    pub(crate) fn binds_both(&self, pair: Pair) -> bool {
        let is_bound =
            |line: &LineId| self.trusted.contains(&line.debtor) || self.given.contains(line);
        pair[0] == pair[1] || LineId::between(pair).iter().all(is_bound)
    }

    pub(crate) fn is_closed_out(&self, pair: Pair) -> bool {
        self.closed_out.contains(&pair)
    }

    pub(crate) fn room(&self, line: LineId, now: Timestamp) -> i128 {
        let prices = self.prices.get(&line.creditor);
        let is_current = prices.is_some_and(|prices| prices.terms.is_current(now));
        let cover = self.covers.get(&line).filter(|_| is_current);
        cover.map_or(0, |&cover| clamped(cover).max(0))
    }

    /// Nothing if the prices have not been read, or if the gain is too large to plan with.
    pub(crate) fn stake(&self, line: LineId, owed: &Obligation) -> Option<Stake> {
        let prices = self.prices.get(&line.creditor)?;
        let worth = clamped(prices.worth(owed, owed.remaining()));
        let debtor_is_paid = (owed.cash > 0) == (owed.low.member == line.debtor);
        let is_rounded = owed.quantity != 0 && owed.cash != 0 && debtor_is_paid;
        let rounding = if is_rounded { prices.price(owed.currency).bid.into() } else { 0 };
        (worth < MOST_WORTH).then_some(Stake { worth, rounding })
    }
}

fn clamped(worth: Worth) -> i128 {
    let within = worth.clamp(Worth::from(-MOST_WORTH), Worth::from(MOST_WORTH));
    within.to_i128().expect("it has been clamped")
}
