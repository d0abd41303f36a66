//! Ends a block: its lines, prices and close-outs take effect, and each line that it has touched is valued again.

use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use tallyrun_executor::Engine;
use tallyrun_protocol::{AssetId, CoverOutline, PartyId, Price, Quote, Worth, price_among};

use super::member::{KeptLine, MemberCover};
use super::{Cover, Pair, Running, Sums, due};
use crate::Books;

/// About how many payments take as long as a new price list of one member can.
const REPRICING_WEIGHT: usize = 2_048;

/// The obligations must have been recorded. `weight` is the block's.
pub(crate) fn close(books: &mut impl Books, weight: usize, engine: &impl Engine) {
    due::close_block(books);
    let Running { before, .. } = std::mem::take(&mut books.registry_mut().running);
    let mut cover = std::mem::take(&mut books.registry_mut().cover);
    for ((creditor, debtor), gain) in books.sums_mut().catch_up(&before, engine.team(weight)) {
        cover.edit(creditor).edit_line(debtor).worth += gain;
    }
    cover.end_close_outs(books.sums());
    if !Arc::ptr_eq(&cover.members, &before.members) {
        cover.revalue(&before, books.sums(), weight, engine);
    }
    books.registry_mut().cover = cover;
}

impl Cover {
    /// A close-out is over when no obligation and no pledge is left. The lines go with it.
    fn end_close_outs(&mut self, sums: &Sums) {
        let is_over = |&pair: &Pair| {
            let mut lines = pair.ways().into_iter().filter_map(|way| self.kept(way.0, way.1));
            !sums.has_obligations(pair) && lines.all(|line| line.pledges.items().is_empty())
        };
        for pair in Vec::from_iter(self.closed_out.iter().copied().filter(is_over)) {
            Arc::make_mut(&mut self.closed_out).remove(&pair);
            for (creditor, debtor) in pair.ways() {
                self.edit(creditor).put_line(debtor, None);
            }
        }
    }

    fn revalue(&mut self, before: &Self, sums: &Sums, weight: usize, engine: &impl Engine) {
        let is_repriced = |&(id, member): &(PartyId, &Arc<MemberCover>)| {
            member.terms.number != before.terms(id).number
        };
        let weight = weight + REPRICING_WEIGHT * self.members().filter(is_repriced).count();
        let slots = (0..).map(PartyId).zip(Arc::make_mut(&mut self.members));
        let edited = slots
            .filter(|(_, slot)| slot.as_ref().is_some_and(|member| member.digest.get().is_none()));
        engine.team(weight).map(edited, |(id, slot)| {
            let member = Arc::make_mut(slot.as_mut().expect("it was edited"));
            member.revalue(id, before.member(id).map(Arc::as_ref), sums);
            member.digest(id);
            slot.take_if(|member| member.is_empty());
        });
        self.root = CoverOutline::root(&self.digests());
    }
}

impl MemberCover {
    /// The worth of each line that there was `before` is that of its present obligations at the old prices.
    fn revalue(&mut self, id: PartyId, before: Option<&Self>, sums: &Sums) {
        self.lines.retain(|line| !line.is_empty());
        let quotes = self.quotes.items();
        let repriced = before.filter(|before| !before.quotes.is_shared_with(&self.quotes));
        let changes = repriced.map_or(Vec::new(), |before| changes(before.quotes.items(), quotes));
        for line in &mut self.lines {
            if changes.is_empty() && line.digest.get().is_some() {
                continue;
            }
            let members = [id, line.debtor];
            let earlier = before.and_then(|before| before.line(line.debtor));
            let values = match earlier.filter(|earlier| earlier.credit.is_some()) {
                _ if line.credit.is_none() => (Worth::ZERO, Worth::ZERO),
                None => (line.pledges_at(quotes), sums.worth(members, quotes)),
                Some(earlier) => {
                    let pledged = if line.pledges.is_shared_with(&earlier.pledges) {
                        line.pledged + line.pledges_revalued(&changes)
                    } else {
                        line.pledges_at(quotes)
                    };
                    (pledged, line.worth + sums.revalued(members, &changes))
                }
            };
            if values != (line.pledged, line.worth) {
                (line.pledged, line.worth) = values;
                line.digest.take();
            }
        }
    }
}

impl KeptLine {
    fn pledges_at(&self, quotes: &[Quote]) -> Worth {
        let pledges = self.pledges.items().iter();
        pledges.map(|pledge| price_among(quotes, pledge.asset).worth(pledge.quantity.into())).sum()
    }

    fn pledges_revalued(&self, changes: &[(AssetId, [Price; 2])]) -> Worth {
        let gains = self.pledges.items().iter().filter_map(|pledge| {
            let at = changes.binary_search_by_key(&pledge.asset, |&(asset, _)| asset).ok()?;
            let [old, new] = changes[at].1.map(|price| price.worth(pledge.quantity.into()));
            Some(new - old)
        });
        gains.sum()
    }
}

/// Each asset whose price differs, with the old one and the new one.
fn changes(old: &[Quote], new: &[Quote]) -> Vec<(AssetId, [Price; 2])> {
    let both = old.iter().merge_join_by(new, |old, new| old.asset.cmp(&new.asset));
    let prices = both.map(|quotes| match quotes {
        EitherOrBoth::Both(old, new) => (old.asset, [old.price(), new.price()]),
        EitherOrBoth::Left(old) => (old.asset, [old.price(), Price::NONE]),
        EitherOrBoth::Right(new) => (new.asset, [Price::NONE, new.price()]),
    });
    prices.filter(|(_, [old, new])| old != new).collect()
}
