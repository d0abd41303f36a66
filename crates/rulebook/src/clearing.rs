//! What `book`, `settle`, `waive`, `withhold`, `appoint` and a match of dated instructions do, and in which order
//! each is checked.

use std::collections::{BTreeMap, BTreeSet};

use tallyrun_protocol::{
    Appointment, AssetId, Booking, Digest, DuePlace, Entry, Mark, NewMark, Obligation, Obligor,
    Outcome::{self, *},
    PartyId, PublicKey, Reference, Role, SettlementLeg, Timestamp, TradeId, Transaction, Waiver,
    Withholding,
    api::ListedObligation,
};

use crate::obligations::{Decided, Kept};
use crate::{Place, Rulebook, need};

/// Of a trade that is an obligation of its own: its id, whether it is whole, and the seller's and the
/// buyer's references.
pub(crate) type Own = (TradeId, bool, [Reference; 2]);

impl Rulebook {
    /// By member, and then by venue.
    pub fn appointments(&self) -> impl Iterator<Item = Appointment> {
        self.registry.appointments.values().copied()
    }

    pub(crate) fn appoint(
        &mut self,
        new: Appointment,
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        let Appointment { member, venue, books, settles, currency } = new;
        self.issuer(currency)?;
        self.in_role(member, Role::Member).and(self.in_role(venue, Role::Venue))?;
        self.authorize(&[member], signers)?;
        need(self.party(member).mandates.iter().any(|mandate| mandate.venue == venue), NoMandate)?;
        self.registry.appointments.remove(&(member, venue));
        self.registry.appointments.extend((books || settles).then_some(((member, venue), new)));
        Ok(())
    }

    fn appointed_by(&self, member: PartyId) -> impl Iterator<Item = &Appointment> {
        let own =
            self.registry.appointments.range((member, PartyId(0))..=(member, PartyId(u64::MAX)));
        own.map(|(_, appointment)| appointment)
    }

    /// Of the member and the venues that `may`, one that has signed, and if possible one that is not suspended.
    fn representative(
        &self,
        member: PartyId,
        may: impl Fn(&Appointment) -> bool,
        signers: &[PublicKey],
    ) -> Option<PartyId> {
        let venues = self.appointed_by(member).filter(|&appointment| may(appointment));
        let parties = [member].into_iter().chain(venues.map(|appointment| appointment.venue));
        let signed = parties.filter(|&party| signers.contains(&self.party(party).key));
        signed.min_by_key(|&party| self.party(party).suspended)
    }

    pub(crate) fn book_trade(
        &mut self,
        trade: Booking,
        signers: &[PublicKey],
    ) -> Result<Outcome, Outcome> {
        let Booking { from, to, asset, quantity, currency, cash, settle_at } = trade;
        let members = [self.member(from)?, self.member(to)?];
        self.issuer(asset).and(self.issuer(currency))?;
        let agent =
            |member| self.representative(member, |venue| venue.books, signers).ok_or(Unauthorized);
        let agents = [agent(members[0])?, agent(members[1])?];
        need(members.iter().chain(&agents).all(|&party| !self.party(party).suspended), Suspended)?;
        need(settle_at <= self.time() + 31 * Timestamp::DAY_MS, TooFarAhead)?;
        need(settle_at > self.time(), NetClosed)?;
        let new = self.obligation_of(trade, agents, None)?;
        // One member may have both accounts, and then both legs can count against one limit.
        let mut given = BTreeMap::<(PartyId, PartyId), [u128; 2]>::new();
        for (side, (gives, amount)) in [(asset, quantity), (currency, cash)].into_iter().enumerate()
        {
            let (member, agent) = (members[side], agents[side]);
            let mandate = self.party(member).mandates.iter().find(|mandate| mandate.venue == agent);
            if mandate.is_some_and(|given| {
                given.limits.cash_per_day.or(given.limits.units_per_day).is_some()
            }) {
                let appointed = self.registry.appointments[&(member, agent)].currency;
                need(appointed == asset || appointed == currency, MandateExceeded)?;
                let is_cash = gives == appointed || gives == AssetId::CASH;
                given.entry((member, agent)).or_default()[usize::from(!is_cash)] +=
                    u128::from(amount);
            }
        }
        let mut charges = Vec::new();
        for ((member, agent), amounts) in given {
            charges.extend(self.mandate_used(member, agent, amounts, settle_at)?);
        }
        self.has_room_to_get(trade, &new)?;
        let exists = self.obligations.kept.contains_key(&new.listed.obligation.id);
        need(
            exists || agents.iter().all(|&party| self.has_room_to_keep(party)),
            InstructionsQuota,
        )?;
        self.cover_trade(&new.listed.obligation)?;
        self.charge_mandates(charges);
        self.oblige(new);
        Ok(Matched)
    }

    /// The obligation of this trade alone, unless it is frozen. The sponsors are the seller's and the buyer's.
    pub(crate) fn obligation_of(
        &self,
        trade: Booking,
        mut sponsors: [PartyId; 2],
        own: Option<Own>,
    ) -> Result<Kept, Outcome> {
        let Booking { from, to, asset, currency, settle_at, .. } = trade;
        let side = |account| Ok(Obligor::new(account, self.member(account)?));
        let (low, high) = (side(from.min(to))?, side(from.max(to))?);
        let mut references = own.map(|(.., references)| references).unwrap_or_default();
        if to < from {
            sponsors.reverse();
            references.reverse();
        }
        let id = match own {
            Some((trade, ..)) => Digest::of(
                "obligation",
                &(low.member.min(high.member), low.member.max(high.member), trade),
            ),
            None => Digest::of("net", &(low.account, high.account, asset, currency, settle_at)),
        };
        self.unfrozen(&[from, to])?;
        self.obligations.kept.get(&id).map_or(Ok(()), |net| unstopped(&net.listed.obligation))?;
        let sign = if from < to { 1 } else { -1 };
        let obligation = Obligation {
            id,
            low,
            high,
            asset,
            currency,
            settle_at,
            quantity: sign * i128::from(trade.quantity),
            cash: sign * i128::from(trade.cash),
            trades: 1,
            whole: own.is_some_and(|(_, whole, _)| whole),
            trade: own.map(|(trade, ..)| trade),
            due_since: None,
        };
        let (time, height, index) = self.now;
        let place = DuePlace { time: time.max(settle_at), height, index };
        let [low_reference, high_reference] = references;
        Ok(Kept {
            listed: ListedObligation { place, obligation, low_reference, high_reference },
            sponsors,
            renewed_until: None,
        })
    }

    pub(crate) fn has_room_to_get(&self, trade: Booking, new: &Kept) -> Result<(), Outcome> {
        let exists = self.obligations.kept.contains_key(&new.listed.obligation.id);
        for (account, asset, amount) in
            [(trade.to, trade.asset, trade.quantity), (trade.from, trade.currency, trade.cash)]
        {
            let is_full = self.is_full(self.member(account)?);
            need(exists || !is_full || asset == AssetId::CASH || amount == 0, HoldingsQuota)?;
        }
        Ok(())
    }

    pub(crate) fn oblige(&mut self, new: Kept) {
        self.obligations.decided.push((
            self.now.2,
            new.listed.obligation.id,
            Decided::Add(new.into()),
        ));
    }

    pub(crate) fn settle_set(
        &mut self,
        legs: &[SettlementLeg],
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        let mut moves = Vec::new();
        for leg in legs {
            let kept = self.obligations.kept.get(&leg.obligation).ok_or(UnknownObligation)?;
            let obligation = kept.listed.obligation;
            self.may_settle(&obligation, signers)?;
            need(obligation.due_since.is_some(), NotDue)?;
            let amounts = part_of(&obligation, leg.part.into())?;
            need(self.rooms.survivor(&obligation).is_none(), ClosedOut)?;
            self.unfrozen(&[obligation.low.account, obligation.high.account])?;
            unstopped(&obligation)?;
            need(!obligation.low.withheld && !obligation.high.withheld, Withheld)?;
            moves.push((obligation, amounts));
        }
        let mut sums = BTreeMap::<Place, i128>::new();
        let mut currencies = BTreeSet::from([AssetId::CASH]);
        for (Obligation { id, low, high, asset, currency, .. }, (quantity, cash)) in
            moves.iter().copied()
        {
            for (side, sign) in [(low, 1), (high, -1)] {
                need(self.obligations.take(id, side.account), ObligationTaken)?;
                *sums.entry((side.account, asset)).or_default() -= sign * quantity;
                *sums.entry((side.account, currency)).or_default() += sign * cash;
            }
            currencies.extend((cash != 0).then_some(currency));
            self.obligations.decided.push((self.now.2, id, Decided::Move { quantity, cash }));
        }
        let short = sums.iter().filter(|&(&place, &sum)| i128::from(self.balance(place)) + sum < 0);
        let short = Vec::from_iter(short.map(|(&(_, asset), _)| asset));
        need(short.iter().all(|asset| currencies.contains(asset)), InsufficientSecurities)?;
        need(short.is_empty(), InsufficientCash)?;
        for (place, sum) in sums.into_iter().filter(|&(_, sum)| sum != 0) {
            let (before, member) = (self.balance(place), self.member(place.0)?);
            let party = self.party(member);
            let most = party.quotas.holdings.saturating_add(party.quotas.instructions);
            let is_far_above = self.is_full(member) && party.used.holdings >= most;
            need(before > 0 || place.1 == AssetId::CASH || !is_far_above, HoldingsQuota)?;
            let after =
                u64::try_from(i128::from(before) + sum).expect("no balance passes the supply");
            self.change(place, (before, after), None);
        }
        self.cover_removal(&moves)
    }

    fn may_settle(&self, obligation: &Obligation, signers: &[PublicKey]) -> Result<(), Outcome> {
        let members = obligation.sides().map(|side| side.member);
        let agents =
            members.map(|member| self.representative(member, |venue| venue.settles, signers));
        need(agents.iter().any(Option::is_some), Unauthorized)?;
        for (member, agent) in members.into_iter().zip(agents) {
            let is_needed =
                obligation.trade.is_none() || self.appointed_by(member).any(|venue| venue.settles);
            need(agent.is_some() || !is_needed, Unauthorized)?;
        }
        let mut parties = members.into_iter().chain(agents.into_iter().flatten());
        need(parties.all(|party| !self.party(party).suspended), Suspended)
    }

    /// Whether it is left `pending` shows only at the block's end.
    pub(crate) fn waive(
        &mut self,
        waiver: Waiver,
        (group, position): (&[Entry], usize),
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        let Waiver { member, obligation: id, .. } = waiver;
        let kept = **self.obligations.kept.get(&id).ok_or(UnknownObligation)?;
        let obligation = kept.listed.obligation;
        let sides = obligation.sides();
        let own = sides.iter().position(|side| side.member == member).ok_or(Unauthorized)?;
        self.authorize_alone(member, true, signers)?;
        let survivor = self.rooms.survivor(&obligation);
        need(survivor.is_none_or(|survivor| survivor == member), ClosedOut)?;
        let can_end = obligation.trade.is_some() || obligation.due_since.is_some();
        let (mark, is_last) = match waiver.mark {
            NewMark::None => (Mark::None, false),
            NewMark::Stopped => (Mark::Stopped, false),
            NewMark::Waived { quantity, cash, last } => {
                need(can_end, NotDue)?;
                need((quantity, cash) == (obligation.quantity, obligation.cash), BadPart)?;
                (Mark::Waived, last)
            }
        };
        let ends_alone = survivor.is_some() && can_end && mark != Mark::None;
        need(sides[own].mark != mark || ends_alone, AlreadyMarked)?;
        let other = sides[1 - own];
        let other_gives_up = other.member == member || self.gives_up(&obligation, other.mark);
        need(!is_last || ends_alone || other_gives_up, NotMarked)?;
        let is_others = |entry: &Entry| matches!(&entry.transaction, Transaction::Waive(row) if row.obligation == id && row.member != member && row.mark != NewMark::None);
        let follows_other = mark != Mark::None && group[..position].iter().any(is_others);
        let is_joint = follows_other || mark != Mark::None && group.iter().any(is_others);
        let mark = if is_joint && can_end && !self.gives_up(&obligation, mark) {
            Mark::Waived
        } else {
            mark
        };
        let takes_back = mark == Mark::None
            || self.gives_up(&obligation, sides[own].mark) && !self.gives_up(&obligation, mark);
        let takes_room = sides[own].mark == Mark::Stopped && kept.sponsors[own] == member;
        need(!takes_room || self.has_room_to_keep(member), InstructionsQuota)?;
        for side in sides.iter().filter(|side| side.member == member || takes_back) {
            need(self.obligations.take(id, side.account), ObligationTaken)?;
        }
        if can_end && (follows_other || is_last && !is_joint) {
            self.cover_removal(&[(obligation, (obligation.quantity, obligation.cash))])?;
        }
        self.obligations.decided.push((self.now.2, id, Decided::Mark(member, mark)));
        Ok(())
    }

    pub(crate) fn withhold(
        &mut self,
        Withholding { member, obligation: id, on }: Withholding,
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        let sides =
            self.obligations.kept.get(&id).ok_or(UnknownObligation)?.listed.obligation.sides();
        let own = sides.iter().find(|side| side.member == member).ok_or(Unauthorized)?;
        self.authorize_alone(member, true, signers)?;
        need(!(on && own.withheld), AlreadyWithheld)?;
        need(on || own.withheld, NotWithheld)?;
        for side in sides.iter().filter(|side| side.member == member) {
            need(self.obligations.take(id, side.account), ObligationTaken)?;
        }
        self.obligations.decided.push((self.now.2, id, Decided::Withhold(member, on)));
        Ok(())
    }
}

fn unstopped(obligation: &Obligation) -> Result<(), Outcome> {
    need(obligation.sides().iter().all(|side| side.mark != Mark::Stopped), Frozen)
}

fn part_of(
    &Obligation { quantity, cash, whole, .. }: &Obligation,
    part: u128,
) -> Result<(i128, i128), Outcome> {
    let size = if quantity != 0 { quantity.unsigned_abs() } else { cash.unsigned_abs() };
    if part == 0 || part == size {
        return Ok((quantity, cash));
    }
    need(part < size && !whole && cash.unsigned_abs() < 1 << 64 && 100 * part >= size, BadPart)?;
    let (share, rest) = (cash.unsigned_abs() * part / size, cash.unsigned_abs() * part % size);
    let paid = share + u128::from(rest > 0);
    need(rest == 0 || paid >= 1_000, BadPart)?;
    Ok((quantity.signum() * part as i128, cash.signum() * paid as i128))
}
