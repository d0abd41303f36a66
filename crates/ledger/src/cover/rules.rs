//! The rules for lines, prices, pledges and close-outs, in the order in which their outcomes take precedence.

use std::sync::Arc;

use itertools::Itertools;
use tallyrun_executor::View;
use tallyrun_protocol::{
    CreditorTerms, Line, LineRule, LineTerms, Outcome, PartyId, Pledge, PledgeRelease, Pledged,
    PosterAppointment, PriceList, PriceUpdate, PublicKey, Role,
};

use super::Pair;
use super::member::{KeptLine, List};
use super::rooms::{self, Take};
use crate::changes::Changes;
use crate::movement::{Failure, debit, deliver, require};
use crate::upkeep::require_role;
use crate::{Balance, Books, Registry};

pub(crate) fn set_line(
    registry: &mut Registry,
    changes: &mut Changes,
    terms: &LineTerms,
    signers: &[PublicKey],
) -> Result<(), Outcome> {
    let LineTerms { member, other, credit, .. } = *terms;
    require_role(registry, member, Role::Member)?;
    require_role(registry, other, Role::Member)?;
    registry.consent_to_protect(member, signers)?;
    let cover = &registry.cover;
    require(cover.survivor(Pair::of([member, other])).is_none(), Outcome::ClosedOut)?;
    require(terms.may_open() || cover.has_line(member, other), Outcome::NoLine)?;
    let kept = cover.kept(member, other).cloned();
    let given = cover.member(member).map_or(0, |record| record.lines.len());
    require(kept.is_some() || given < Line::MAX_PER_MEMBER, Outcome::LinesQuota)?;
    let line = KeptLine { debtor: other, credit, ..kept.unwrap_or_default() };
    put_line(registry, changes, member, line);
    Ok(())
}

pub(crate) fn require_lines(
    registry: &mut Registry,
    changes: &mut Changes,
    LineRule { member, on }: LineRule,
    signers: &[PublicKey],
) -> Result<(), Outcome> {
    require_role(registry, member, Role::Member)?;
    registry.consent_to_protect(member, signers)?;
    edit_terms(registry, changes, member, |terms| terms.requires_lines = on);
    Ok(())
}

pub(crate) fn appoint_poster(
    registry: &mut Registry,
    changes: &mut Changes,
    PosterAppointment { member, poster }: PosterAppointment,
    signers: &[PublicKey],
) -> Result<(), Outcome> {
    require_role(registry, member, Role::Member)?;
    poster.map_or(Ok(()), |venue| require_role(registry, venue, Role::Venue))?;
    registry.consent_to_protect(member, signers)?;
    edit_terms(registry, changes, member, |terms| terms.poster = poster);
    Ok(())
}

pub(crate) fn post_prices(
    registry: &mut Registry,
    changes: &mut Changes,
    update: &PriceUpdate,
    signers: &[PublicKey],
) -> Result<(), Outcome> {
    let PriceUpdate { member, number, good_until, .. } = *update;
    require(update.assets().all(|asset| registry.has_asset(asset)), Outcome::UnknownAsset)?;
    require_role(registry, member, Role::Member)?;
    let terms = registry.cover.terms(member);
    match (registry.consent_to_protect(member, signers), terms.poster) {
        (Err(Outcome::Unauthorized), Some(poster)) => {
            registry.consent(poster, signers)?;
            require(!registry.is_suspended(member), Outcome::Suspended)?;
        }
        (consent, _) => consent?,
    }
    require(number == terms.number + 1, Outcome::PricesOutOfOrder)?;

    let old = registry.cover.member(member).map(|record| record.quotes.clone()).unwrap_or_default();
    let named = Vec::from_iter(update.assets().sorted_unstable());
    let staying = old.items().iter().filter(|quote| named.binary_search(&quote.asset).is_err());
    let new = update.quotes.iter().sorted_unstable_by_key(|quote| quote.asset);
    let quotes = Vec::from_iter(staying.merge_by(new, |old, new| old.asset < new.asset).copied());
    require(quotes.len() <= PriceList::MAX_QUOTES, Outcome::PricesQuota)?;
    edit_terms(registry, changes, member, |terms| {
        terms.number = number;
        terms.good_until = good_until;
    });
    registry.cover.edit(member).quotes = List::new(quotes);
    changes.on_undo(move |registry| registry.cover.edit(member).quotes = old);
    Ok(())
}

/// All of a pledge but [the hold](hold).
pub(crate) fn pledge(
    books: &mut impl Books,
    changes: &mut Changes,
    &Pledge { account, creditor, asset, quantity }: &Pledge,
    signers: &[PublicKey],
) -> Result<(), Outcome> {
    let standing = books.standing(account).ok_or(Outcome::UnknownAccount)?;
    let registry = books.registry_mut();
    require(registry.has_asset(asset), Outcome::UnknownAsset)?;
    require_role(registry, creditor, Role::Member)?;
    let debtor = standing.member;
    registry.consent(debtor, signers)?;
    require(!standing.frozen, Outcome::Frozen)?;
    let before = &registry.running.before;
    require(before.survivor(Pair::of([creditor, debtor])).is_none(), Outcome::ClosedOut)?;
    require(before.has_line(creditor, debtor), Outcome::NoLine)?;

    let line = registry.cover.kept(creditor, debtor).expect("a record stays until its block ends");
    let mut pledges = line.pledges.items().to_vec();
    let of_asset = pledges.iter().filter(|pledge| pledge.asset == asset);
    let total = of_asset.map(|pledge| pledge.quantity).try_fold(quantity, u64::checked_add);
    let limit = before.price(creditor, asset).pledge_limit;
    require(total.is_some_and(|total| total <= limit), Outcome::PledgeLimit)?;
    match pledges.binary_search_by_key(&(asset, account), |pledge| (pledge.asset, pledge.account)) {
        Ok(at) => pledges[at].quantity += quantity,
        Err(at) => pledges.insert(at, Pledged { asset, account, quantity }),
    }
    require(pledges.len() <= Line::MAX_PLEDGES, Outcome::PledgesQuota)?;
    let line = KeptLine { pledges: List::new(pledges), ..line.clone() };
    put_line(registry, changes, creditor, line);
    Ok(())
}

pub(crate) fn hold<B: Books>(view: &mut impl View<B, Failure>, pledge: &Pledge, position: u16) {
    let available = Balance::new(pledge.account, pledge.asset);
    debit(view, available, pledge.quantity, position);
    view.credit(available.held(), pledge.quantity);
}

/// All of a release but [the check of cover and the movement](unhold).
pub(crate) fn release(
    books: &mut impl Books,
    changes: &mut Changes,
    &PledgeRelease { account, creditor, asset, quantity, to }: &PledgeRelease,
    signers: &[PublicKey],
) -> Result<(), Outcome> {
    let standings = books.standing(account).zip(books.standing(to));
    let (source, target) = standings.ok_or(Outcome::UnknownAccount)?;
    let registry = books.registry_mut();
    require(registry.has_asset(asset), Outcome::UnknownAsset)?;
    require_role(registry, creditor, Role::Member)?;
    let debtor = source.member;
    let pair = Pair::of([creditor, debtor]);
    let survivor = registry.running.before.survivor(pair);
    registry.consent(target.member, signers)?;
    if let Some(survivor) = survivor {
        require(target.member == survivor, Outcome::ClosedOut)?;
    } else {
        require(to == account, Outcome::Unauthorized)?;
        // A thief may have given the credit that would let this through.
        require(!registry.is_suspended(creditor), Outcome::Suspended)?;
    }
    require(!target.frozen, Outcome::Frozen)?;

    let line = registry.cover.kept(creditor, debtor).ok_or(Outcome::NotPledged)?;
    let mut pledges = line.pledges.items().to_vec();
    let own = pledges.iter_mut().find(|pledge| (pledge.asset, pledge.account) == (asset, account));
    let own = own.ok_or(Outcome::NotPledged)?;
    own.quantity = own.quantity.checked_sub(quantity).ok_or(Outcome::NotPledged)?;
    pledges.retain(|pledge| pledge.quantity > 0);
    let line = KeptLine { pledges: List::new(pledges), ..line.clone() };
    put_line(registry, changes, creditor, line);
    rooms::open(books, pair);
    Ok(())
}

pub(crate) fn unhold<B: Books>(
    view: &mut impl View<B, Failure>,
    &PledgeRelease { account, creditor, asset, quantity, to }: &PledgeRelease,
    position: u16,
) -> Result<(), Outcome> {
    let books = view.store();
    let [debtor, receiver] =
        [account, to].map(|id| books.standing(id).expect("the rule found the account").member);
    let worth = books.registry().running.before.price(creditor, asset).worth(quantity.into());
    rooms::take(view, &[Take { way: (creditor, debtor), worth }], position)?;
    let available = Balance::new(account, asset);
    debit(view, available.held(), quantity, position);
    if to == account {
        view.credit(available, quantity);
        return Ok(());
    }
    deliver(view, receiver, to, asset, quantity)
}

/// Whether the governors could decide it now.
pub(crate) fn check_close_out(registry: &Registry, members: [PartyId; 2]) -> Result<(), Outcome> {
    members.into_iter().try_for_each(|member| require_role(registry, member, Role::Member))?;
    let ways = Pair::of(members).ways().into_iter();
    let mut lines = ways.filter_map(|(creditor, debtor)| registry.cover.kept(creditor, debtor));
    require(lines.any(|line| !line.is_empty()), Outcome::NoLine)
}

pub(crate) fn close_out(
    registry: &mut Registry,
    changes: &mut Changes,
    [defaulter, survivor]: [PartyId; 2],
) {
    let pair = Pair::of([defaulter, survivor]);
    for (creditor, debtor) in pair.ways() {
        if let Some(line) = registry.cover.kept(creditor, debtor) {
            let line = KeptLine { survivor: Some(survivor), ..line.clone() };
            put_line(registry, changes, creditor, line);
        }
    }
    if Arc::make_mut(&mut registry.cover.closed_out).insert(pair) {
        changes.on_undo(move |registry| {
            Arc::make_mut(&mut registry.cover.closed_out).remove(&pair);
        });
    }
}

fn put_line(registry: &mut Registry, changes: &mut Changes, creditor: PartyId, line: KeptLine) {
    let debtor = line.debtor;
    let before = registry.cover.edit(creditor).put_line(debtor, Some(line));
    changes.on_undo(move |registry| _ = registry.cover.edit(creditor).put_line(debtor, before));
}

fn edit_terms(
    registry: &mut Registry,
    changes: &mut Changes,
    member: PartyId,
    edit: impl FnOnce(&mut CreditorTerms),
) {
    let before = registry.cover.terms(member);
    edit(&mut registry.cover.edit(member).terms);
    changes.on_undo(move |registry| registry.cover.edit(member).terms = before);
}
