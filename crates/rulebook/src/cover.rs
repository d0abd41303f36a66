//! What `line`, `prices`, `pledge`, `release` and a close-out do, and the check of cover.
//!
//! No cover is kept. It is worked out from what the two members owe each other whenever it is needed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ethnum::I256;
use tallyrun_protocol::{
    AccountId, AssetId, CreditorTerms, Line, LineRule, LineTerms, Obligation,
    Outcome::{self, *},
    PartyId, Pledge, PledgeRelease, Pledged, PosterAppointment, PriceList, PriceUpdate, PublicKey,
    Quote, Role, Worth,
};

use crate::{Place, Rulebook, need};

/// A creditor and a debtor.
pub(crate) type Way = (PartyId, PartyId);

#[derive(Clone, Default)]
pub(crate) struct Cover {
    terms: BTreeMap<PartyId, CreditorTerms>,
    quotes: BTreeMap<PartyId, Arc<BTreeMap<AssetId, Quote>>>,
    credits: BTreeMap<Way, i128>,
    pledges: BTreeMap<(Way, AssetId, AccountId), u64>,
    /// The survivor of each close-out, under each way that had a record when it was decided.
    survivors: BTreeMap<Way, PartyId>,
    /// The ways that have had a line or a pledge at some moment of this block.
    records: BTreeSet<Way>,
}

/// What the running block knows of the lines.
#[derive(Default)]
pub(crate) struct Rooms {
    before: Arc<Cover>,
    /// For each line that the block has looked at: the size of a unit, and how many units are left.
    left: BTreeMap<Way, (I256, I256)>,
    /// The units that were taken, in order.
    taken: Vec<(Way, I256)>,
}

impl Rooms {
    pub(crate) fn savepoint(&self) -> usize {
        self.taken.len()
    }

    pub(crate) fn roll_back(&mut self, savepoint: usize) {
        for (way, units) in self.taken.drain(savepoint..) {
            self.left.get_mut(&way).expect("it was taken from").1 += units;
        }
    }

    pub(crate) fn survivor(&self, obligation: &Obligation) -> Option<PartyId> {
        self.before.survivor(ways_of(obligation)[0])
    }

    pub(crate) fn secures(&self, obligation: &Obligation) -> bool {
        ways_of(obligation).iter().any(|way| self.before.credits.contains_key(way))
    }
}

fn ways_of(obligation: &Obligation) -> [Way; 2] {
    let [low, high] = obligation.sides().map(|side| side.member);
    [(low, high), (high, low)]
}

/// Who is to give how much of which asset to whom, if this quantity and this cash are owed.
pub(crate) fn debts(
    obligation: &Obligation,
    (quantity, cash): (i128, i128),
) -> [((PartyId, PartyId, AssetId), u128); 2] {
    let [low, high] = obligation.sides().map(|side| side.member);
    [(obligation.asset, quantity), (obligation.currency, -cash)].map(|(asset, amount)| {
        let (from, to) = if amount > 0 { (low, high) } else { (high, low) };
        ((from, to, asset), amount.unsigned_abs())
    })
}

fn rounded_up(amount: I256, unit: I256) -> I256 {
    (amount + unit - 1) / unit
}

impl Cover {
    fn survivor(&self, (one, other): Way) -> Option<PartyId> {
        self.survivors.get(&(one, other)).or(self.survivors.get(&(other, one))).copied()
    }

    fn terms(&self, member: PartyId) -> CreditorTerms {
        self.terms.get(&member).copied().unwrap_or_default()
    }

    fn quote(&self, member: PartyId, asset: AssetId) -> Quote {
        let listed = self.quotes.get(&member).and_then(|quotes| quotes.get(&asset));
        listed.copied().unwrap_or(Quote { asset, bid: 0, ask: u64::MAX, pledge_limit: 0 })
    }

    fn pledges_on(&self, way: Way) -> impl Iterator<Item = Pledged> {
        let later = self.pledges.range((way, AssetId(0), AccountId(0))..);
        let own = later.take_while(move |(key, _)| key.0 == way);
        own.map(|(&(_, asset, account), &quantity)| Pledged { asset, account, quantity })
    }

    fn pledged(&self, way: Way) -> I256 {
        let value = |pledge: Pledged| {
            I256::from(pledge.quantity) * I256::from(self.quote(way.0, pledge.asset).bid)
        };
        self.pledges_on(way).map(value).sum()
    }

    /// To the debtor.
    fn worth(
        &self,
        (creditor, _): Way,
        debts: impl IntoIterator<Item = ((PartyId, PartyId, AssetId), u128)>,
    ) -> I256 {
        let worth = |((from, _, asset), amount): (_, u128)| {
            let Quote { bid, ask, .. } = self.quote(creditor, asset);
            I256::from(amount) * if from == creditor { I256::from(bid) } else { -I256::from(ask) }
        };
        debts.into_iter().map(worth).sum()
    }

    fn stands(&self, way: Way) -> bool {
        self.credits.contains_key(&way)
            || self.survivors.contains_key(&way)
            || self.pledges_on(way).next().is_some()
    }

    /// What an account has pledged of an asset, to all creditors.
    pub(crate) fn held(&self, (account, asset): Place) -> u64 {
        let own = self.pledges.iter().filter(|(key, _)| (key.2, key.1) == (account, asset));
        own.map(|(_, quantity)| quantity).sum()
    }
}

impl Rulebook {
    /// By creditor, and then by debtor.
    pub fn lines(&self) -> Vec<Line> {
        let cover = &self.registry.cover;
        let shown = |value: I256| value.to_string().parse::<Worth>().expect("both have 256 bits");
        let line = |&way: &Way| {
            let credit = cover.credits.get(&way).copied();
            let values = credit.map(|credit| {
                [
                    I256::from(credit),
                    cover.pledged(way),
                    cover.worth(way, self.obligations.between(way)),
                ]
            });
            let values = values.unwrap_or_default();
            Line {
                creditor: way.0,
                debtor: way.1,
                credit,
                pledged: shown(values[1]),
                worth: shown(values[2]),
                cover: shown(values.into_iter().sum()),
                survivor: cover.survivors.get(&way).copied(),
                pledges: cover.pledges_on(way).collect(),
            }
        };
        cover.records.iter().map(line).collect()
    }

    pub fn prices(&self, member: PartyId) -> PriceList {
        let cover = &self.registry.cover;
        let quotes = cover.quotes.get(&member).into_iter().flat_map(|quotes| quotes.values());
        PriceList { member, terms: cover.terms(member), quotes: quotes.copied().collect() }
    }

    fn cover_mut(&mut self) -> &mut Cover {
        Arc::make_mut(&mut self.registry.cover)
    }

    pub(crate) fn open_cover(&mut self) {
        self.rooms = Rooms { before: self.registry.cover.clone(), ..Rooms::default() };
    }

    /// It follows the block's changes to obligations.
    pub(crate) fn close_cover(&mut self) {
        let mut cover = Arc::unwrap_or_clone(std::mem::take(&mut self.registry.cover));
        for way in Vec::from_iter(cover.survivors.keys().copied()) {
            let ways = [way, (way.1, way.0)];
            let has_pledges = ways.iter().any(|&way| cover.pledges_on(way).next().is_some());
            if !has_pledges && !self.obligations.exist_between(way) {
                cover.survivors.retain(|way, _| !ways.contains(way));
                cover.credits.retain(|way, _| !ways.contains(way));
            }
        }
        cover.records = cover.records.iter().copied().filter(|&way| cover.stands(way)).collect();
        self.registry.cover = Arc::new(cover);
    }

    pub(crate) fn set_line(
        &mut self,
        terms: LineTerms,
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        let way =
            (self.in_role(terms.member, Role::Member)?, self.in_role(terms.other, Role::Member)?);
        self.authorize_alone(terms.member, true, signers)?;
        let cover = self.cover_mut();
        need(cover.survivor(way).is_none(), ClosedOut)?;
        let existed = cover.credits.remove(&way).is_some();
        need(existed || terms.credit.is_some() && !terms.existing, NoLine)?;
        cover.credits.extend(terms.credit.map(|credit| (way, credit)));
        cover.records.insert(way);
        need(cover.records.iter().filter(|other| other.0 == way.0).count() <= 1_024, LinesQuota)
    }

    pub(crate) fn require_lines(
        &mut self,
        rule: LineRule,
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        self.authorize_alone(self.in_role(rule.member, Role::Member)?, true, signers)?;
        self.cover_mut().terms.entry(rule.member).or_default().requires_lines = rule.on;
        Ok(())
    }

    pub(crate) fn appoint_poster(
        &mut self,
        PosterAppointment { member, poster }: PosterAppointment,
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        self.in_role(member, Role::Member)?;
        poster.map(|venue| self.in_role(venue, Role::Venue)).transpose()?;
        self.authorize_alone(member, true, signers)?;
        self.cover_mut().terms.entry(member).or_default().poster = poster;
        Ok(())
    }

    pub(crate) fn post_prices(
        &mut self,
        update: &PriceUpdate,
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        let quoted = update.quotes.iter().map(|quote| &quote.asset);
        quoted.chain(&update.remove).try_for_each(|&asset| self.issuer(asset).map(drop))?;
        let member = self.in_role(update.member, Role::Member)?;
        let poster = self.registry.cover.terms(member).poster;
        match poster.filter(|_| !signers.contains(&self.party(member).key)) {
            None => self.authorize_alone(member, true, signers)?,
            Some(poster) => {
                self.authorize(&[poster], signers)?;
                need(!self.party(member).suspended, Suspended)?;
            }
        }
        let cover = self.cover_mut();
        let terms = cover.terms.entry(member).or_default();
        terms.number += 1;
        terms.good_until = update.good_until;
        need(update.number == terms.number, PricesOutOfOrder)?;
        let quotes = Arc::make_mut(cover.quotes.entry(member).or_default());
        quotes.extend(update.quotes.iter().map(|&quote| (quote.asset, quote)));
        update.remove.iter().for_each(|asset| _ = quotes.remove(asset));
        need(quotes.len() <= 16_384, PricesQuota)
    }

    pub(crate) fn pledge(&mut self, pledge: Pledge, signers: &[PublicKey]) -> Result<(), Outcome> {
        let Pledge { account, creditor, asset, quantity } = pledge;
        let (debtor, _) = (self.member(account)?, self.issuer(asset)?);
        let way = (self.in_role(creditor, Role::Member)?, debtor);
        self.authorize(&[debtor], signers)?;
        self.unfrozen(&[account])?;
        let before = self.rooms.before.clone();
        need(before.survivor(way).is_none(), ClosedOut)?;
        need(before.credits.contains_key(&way), NoLine)?;
        let cover = self.cover_mut();
        let of_asset = cover.pledges_on(way).filter(|pledge| pledge.asset == asset);
        let total = of_asset.map(|pledge| u128::from(pledge.quantity)).sum::<u128>();
        let limit = before.quote(creditor, asset).pledge_limit;
        need(total + u128::from(quantity) <= u128::from(limit), PledgeLimit)?;
        *cover.pledges.entry((way, asset, account)).or_default() += quantity;
        need(cover.pledges_on(way).count() <= 128, PledgesQuota)?;
        self.debit((account, asset), quantity)
    }

    pub(crate) fn release(
        &mut self,
        release: PledgeRelease,
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        let PledgeRelease { account, creditor, asset, quantity, to } = release;
        let (debtor, receiver, _) = (self.member(account)?, self.member(to)?, self.issuer(asset)?);
        let way = (self.in_role(creditor, Role::Member)?, debtor);
        self.authorize(&[receiver], signers)?;
        let before = self.rooms.before.clone();
        let survivor = before.survivor(way);
        need(survivor.is_none_or(|survivor| survivor == receiver), ClosedOut)?;
        need(survivor.is_some() || to == account, Unauthorized)?;
        need(survivor.is_some() || !self.party(creditor).suspended, Suspended)?;
        self.unfrozen(&[to])?;
        let pledges = &mut self.cover_mut().pledges;
        let pledged = pledges.remove(&(way, asset, account)).unwrap_or(0);
        let rest = pledged.checked_sub(quantity).ok_or(NotPledged)?;
        pledges.extend((rest > 0).then_some(((way, asset, account), rest)));
        let value = I256::from(quantity) * I256::from(before.quote(creditor, asset).bid);
        self.take([(way, value)].into())?;
        self.touched.push((account, asset));
        if to != account {
            return self.credit((to, asset), quantity, receiver, None);
        }
        let available = self.balance((account, asset));
        self.change((account, asset), (available, available + quantity), None);
        Ok(())
    }

    /// For the obligation of one trade alone.
    pub(crate) fn cover_trade(&mut self, trade: &Obligation) -> Result<(), Outcome> {
        let before = self.rooms.before.clone();
        let ways = ways_of(trade).into_iter().filter(|way| way.0 != way.1);
        need(self.rooms.survivor(trade).is_none(), ClosedOut)?;
        let (lines, others): (Vec<_>, Vec<_>) =
            ways.partition(|way| before.credits.contains_key(way));
        need(others.iter().all(|way| !before.terms(way.0).requires_lines), NoLine)?;
        need(lines.iter().all(|way| self.time() <= before.terms(way.0).good_until), PricesExpired)?;
        let debts = debts(trade, (trade.quantity, trade.cash));
        self.take(lines.into_iter().map(|way| (way, -before.worth(way, debts))).collect())
    }

    /// For a quantity and cash that leave each of these obligations.
    pub(crate) fn cover_removal(
        &mut self,
        moves: &[(Obligation, (i128, i128))],
    ) -> Result<(), Outcome> {
        let mut takes = BTreeMap::new();
        for (obligation, amounts) in moves {
            for way in ways_of(obligation) {
                let worth = self.rooms.before.worth(way, debts(obligation, *amounts));
                *takes.entry(way).or_default() += worth;
            }
        }
        self.take(takes)
    }

    fn take(&mut self, mut takes: BTreeMap<Way, I256>) -> Result<(), Outcome> {
        let before = self.rooms.before.clone();
        takes.retain(|&way, &mut amount| {
            amount > 0 && before.credits.contains_key(&way) && before.survivor(way).is_none()
        });
        need(takes.keys().all(|way| self.time() <= before.terms(way.0).good_until), PricesExpired)?;
        for (way, amount) in takes {
            let (unit, left) = self.rooms.left.entry(way).or_insert_with(|| {
                let worth = before.worth(way, self.obligations.between(way));
                let room = (before.pledged(way) + worth + before.credits[&way]).max(I256::ZERO);
                let mut unit = I256::ONE;
                while room / unit >= 1 << 63 {
                    unit *= 2;
                }
                (unit, rounded_up(room, unit))
            });
            let units = rounded_up(amount, *unit);
            need(units <= *left, Uncovered)?;
            *left -= units;
            self.rooms.taken.push((way, units));
        }
        Ok(())
    }
}

impl crate::Registry {
    pub(crate) fn close_out(
        &mut self,
        defaulter: PartyId,
        survivor: PartyId,
    ) -> Result<(), Outcome> {
        for member in [defaulter, survivor] {
            let party = self.parties.get(member.0 as usize);
            need(party.is_some_and(|party| party.role == Role::Member), UnknownParty)?;
        }
        let cover = Arc::make_mut(&mut self.cover);
        let ways = [(defaulter, survivor), (survivor, defaulter)];
        need(ways.iter().any(|&way| cover.stands(way)), NoLine)?;
        for way in ways.into_iter().filter(|way| cover.records.contains(way)) {
            cover.survivors.insert(way, survivor);
        }
        Ok(())
    }
}
