//! Judges the invariant of cover from nothing, by the books before a block and after it.
//!
//! It knows no room, no sum and no order of checks, and shares no code with the ledger or with the rulebook. So
//! a rule that is wrong in both still shows here.

use std::collections::BTreeMap;

use ethnum::I256;
use foldhash::HashMap;
use tallyrun_protocol::{
    Account, AccountId, AssetId, BlockResults, Change, Digest, Entry, Envelope, Line, Mark,
    NewMark, Obligation, Outcome, PartyId, PriceList, Timestamp, Transaction,
};

/// What a reader can see between two blocks.
#[derive(Clone, Default)]
pub struct Books {
    pub time: Timestamp,
    pub obligations: Vec<Obligation>,
    pub lines: Vec<Line>,
    /// Those of all members that have any terms.
    pub prices: Vec<PriceList>,
}

/// A creditor and a debtor.
type Way = (PartyId, PartyId);

fn ensure(holds: bool, violation: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(violation()) }
}

fn ways(obligation: &Obligation) -> impl Iterator<Item = Way> + use<> {
    let (low, high) = (obligation.low.member, obligation.high.member);
    [(low, high), (high, low)].into_iter().filter(|way| way.0 != way.1)
}

impl Books {
    fn list(&self, member: PartyId) -> Option<&PriceList> {
        self.prices.iter().find(|list| list.member == member)
    }

    fn record(&self, way: Way) -> Option<&Line> {
        self.lines.iter().find(|line| (line.creditor, line.debtor) == way)
    }

    fn has_line(&self, way: Way) -> bool {
        self.record(way).is_some_and(|line| line.credit.is_some())
    }

    fn survivor(&self, (one, other): Way) -> Option<PartyId> {
        [(one, other), (other, one)].into_iter().find_map(|way| self.record(way)?.survivor)
    }

    /// Of what the debtor is to get, or to give if that is negative.
    fn value(&self, creditor: PartyId, asset: AssetId, amount: i128) -> I256 {
        let quotes = self.list(creditor).map_or(&[][..], |list| &list.quotes);
        let found = quotes.binary_search_by_key(&asset, |quote| quote.asset);
        let (bid, ask) = found.map_or((0, u64::MAX), |at| (quotes[at].bid, quotes[at].ask));
        I256::from(amount) * I256::from(if amount < 0 { ask } else { bid })
    }

    fn worth(&self, creditor: PartyId, obligation: &Obligation) -> I256 {
        let sign = if obligation.low.member == creditor { 1 } else { -1 };
        self.value(creditor, obligation.asset, sign * obligation.quantity)
            + self.value(creditor, obligation.currency, -sign * obligation.cash)
    }

    /// That of each of these lines, at these prices and credits, with the obligations and pledges of `other`.
    fn covers_with(&self, other: &Self) -> BTreeMap<Way, I256> {
        let credits = self
            .lines
            .iter()
            .filter_map(|line| Some(((line.creditor, line.debtor), I256::from(line.credit?))));
        let mut covers = BTreeMap::from_iter(credits);
        for obligation in &other.obligations {
            for way in ways(obligation) {
                covers.entry(way).and_modify(|cover| *cover += self.worth(way.0, obligation));
            }
        }
        for line in &other.lines {
            for pledge in &line.pledges {
                let value = self.value(line.creditor, pledge.asset, pledge.quantity.into());
                covers.entry((line.creditor, line.debtor)).and_modify(|cover| *cover += value);
            }
        }
        covers
    }
}

/// Says what is wrong with a block, if anything. `account` reads the accounts as they are after it.
pub fn judge(
    (before, after): (&Books, &Books),
    (envelopes, results): (&[Envelope], &BlockResults),
    account: impl Fn(AccountId) -> Option<Account>,
) -> Result<(), String> {
    let groups = groups_that_ran(envelopes, results);
    stated_covers_are_true(after)?;
    no_trade_has_bypassed_a_line(before, after)?;
    pledges_are_held(after, &account)?;
    only_the_right_member_released(before, &groups, &account)?;
    let forgiven = ends_are_fair((before, after.time), results, &groups)?;

    let ended = before.covers_with(after);
    for (way, began) in before.covers_with(before) {
        let is_current = before.list(way.0).is_some_and(|list| after.time <= list.terms.good_until);
        let slack = began.max(I256::ZERO) >> 62;
        let least = if is_current { began.min(I256::ZERO) - slack } else { began };
        let cover = ended[&way] + forgiven.get(&way).copied().unwrap_or_default();
        ensure(cover >= least || before.survivor(way).is_some(), || {
            format!("the cover of the line {way:?} has gone from {began} to {cover}")
        })?;
    }
    Ok(())
}

/// Each linked group that did not fail, after the index of its first transaction.
fn groups_that_ran<'a>(
    envelopes: &'a [Envelope],
    results: &BlockResults,
) -> BTreeMap<u32, &'a [Entry]> {
    let by_id = HashMap::from_iter(envelopes.iter().map(|envelope| (envelope.id(), envelope)));
    let mut groups = BTreeMap::new();
    for result in &results.envelopes {
        let mut position = 0;
        for group in
            by_id[&result.envelope].content().entries.split_inclusive(|entry| !entry.linked)
        {
            if !Outcome::is_failure(result.outcomes[position]) {
                groups.insert(result.first_index + position as u32, group);
            }
            position += group.len();
        }
    }
    groups
}

fn stated_covers_are_true(books: &Books) -> Result<(), String> {
    books.covers_with(books).into_iter().try_for_each(|(way, cover)| {
        let stated = books.record(way).expect("it is one of the lines").cover;
        ensure(stated.to_string() == cover.to_string(), || {
            format!("the line {way:?} states a cover of {stated}, and has {cover}")
        })
    })
}

fn no_trade_has_bypassed_a_line(before: &Books, after: &Books) -> Result<(), String> {
    let trades = HashMap::from_iter(before.obligations.iter().map(|old| (old.id, old.trades)));
    let grown = after.obligations.iter().filter(|new| trades.get(&new.id) != Some(&new.trades));
    grown.flat_map(ways).try_for_each(|way| {
        let terms = before.list(way.0).map(|list| list.terms).unwrap_or_default();
        let is_welcome = if before.has_line(way) {
            after.time <= terms.good_until
        } else {
            !terms.requires_lines
        };
        ensure(is_welcome && before.survivor(way).is_none(), || {
            format!("a trade has entered against the terms of {way:?}")
        })
    })
}

fn pledges_are_held(
    books: &Books,
    account: impl Fn(AccountId) -> Option<Account>,
) -> Result<(), String> {
    let mut pledged = BTreeMap::<_, u64>::new();
    for pledge in books.lines.iter().flat_map(|line| &line.pledges) {
        *pledged.entry((pledge.account, pledge.asset)).or_default() += pledge.quantity;
    }
    pledged.into_iter().try_for_each(|((id, asset), quantity)| {
        let held = account(id).map_or(0, |account| account.on_hold(asset));
        ensure(held >= quantity, || {
            format!("account {id} holds less of asset {asset} than it has pledged")
        })
    })
}

fn only_the_right_member_released(
    before: &Books,
    groups: &BTreeMap<u32, &[Entry]>,
    account: impl Fn(AccountId) -> Option<Account>,
) -> Result<(), String> {
    let member = |id| account(id).expect("a release has named it").member;
    groups.values().copied().flatten().try_for_each(|entry| {
        let Transaction::Release(release) = &entry.transaction else { return Ok(()) };
        let debtor = member(release.account);
        let owner = before.survivor((release.creditor, debtor)).unwrap_or(debtor);
        ensure(member(release.to) == owner, || format!("{release:?} was not member {owner}'s"))
    })
}

/// Returns the gains that each line's creditor has waived outside a close-out group.
fn ends_are_fair(
    (before, now): (&Books, Timestamp),
    results: &BlockResults,
    groups: &BTreeMap<u32, &[Entry]>,
) -> Result<BTreeMap<Way, I256>, String> {
    let mut forgiven = BTreeMap::new();
    let events = results
        .notices
        .iter()
        .flat_map(|notice| notice.events.iter().map(|event| (notice.member, event)));
    for (member, event) in events {
        let Some((change, obligation)) = event.obligation() else { continue };
        // Each member is told, so each event stands for the line that its own member gives.
        let Some(way) = ways(obligation).find(|way| way.0 == member) else { continue };
        let (id, survivor) = (obligation.id, before.survivor(way));
        match change {
            Change::Due | Change::Marked => {}
            Change::Settled => {
                ensure(survivor.is_none(), || format!("{id} has settled in a close-out"))?
            }
            Change::Lapsed => {
                ensure(!before.has_line(way), || format!("{id} has lapsed on a line"))?
            }
            Change::Waived => {
                let is_net = obligation.trade.is_none();
                ensure(!is_net || obligation.settle_at <= now, || {
                    format!("the open net {id} has ended")
                })?;
                let deciding = survivor.unwrap_or(member);
                let side = obligation.sides().into_iter().find(|side| side.member == deciding);
                let mark = side.expect("it is one of the two").mark;
                let is_strict = is_net && survivor.is_none() && before.has_line(way);
                let consents = if is_strict { mark == Mark::Waived } else { mark != Mark::None };
                ensure(consents, || format!("{id} has ended without member {deciding}'s waiver"))?;
                let group = event.index.and_then(|index| groups.range(..=index).next_back());
                if !group.is_some_and(|(_, group)| closes_out(group, id)) {
                    *forgiven.entry(way).or_default() +=
                        before.worth(member, obligation).max(I256::ZERO);
                }
            }
        }
    }
    Ok(forgiven)
}

/// Whether the group has both members' marks on the obligation, or one with `last`.
fn closes_out(group: &[Entry], id: Digest) -> bool {
    let marks = Vec::from_iter(group.iter().filter_map(|entry| match &entry.transaction {
        Transaction::Waive(waiver) if waiver.obligation == id && waiver.mark != NewMark::None => {
            Some(waiver)
        }
        _ => None,
    }));
    marks.iter().any(|waiver| {
        waiver.member != marks[0].member
            || matches!(waiver.mark, NewMark::Waived { last: true, .. })
    })
}
