//! The rules for moving assets. Each checks in the order in which outcomes take precedence.

use std::sync::OnceLock;

use tallyrun_executor::View;
use tallyrun_protocol::{
    AccountId, Amount, AssetId, Content, Envelope, Leg, Legs, Outcome, PartyId, PublicKey,
    Transaction,
};

use crate::changes::Changes;
use crate::clearing::{self, Clearing};
use crate::guards::Refusal;
use crate::mandate::{self, Limit};
use crate::matching::Matching;
use crate::movement::{Failure, debit, deliver, require};
use crate::swept::Swept;
use crate::{Balance, Books, Registry, Standing, cover, instruction};

/// What the groups of one envelope have in common.
pub(crate) struct Source<'a> {
    pub content: &'a Content,
    /// It is set once all groups have been found, and before any runs.
    pub prepared: &'a OnceLock<(Matching<'a>, Clearing<'a>)>,
    pub swept: &'a Swept,
    /// The groups that its guards keep from running.
    pub refusals: &'a [Refusal],
    /// The index in the block of the envelope's first transaction.
    pub first_index: u32,
}

/// Transactions that settle together or not at all. Most groups are of one.
#[derive(Clone, Copy)]
pub(crate) struct Group<'a> {
    pub source: &'a Source<'a>,
    /// Positions among the envelope's entries.
    pub start: u16,
    pub end: u16,
}

// An entry takes four bytes or more and is not alone in its envelope, so positions fit 16 bits.
const _: () = assert!(Envelope::MAX_BYTES / 4 <= 1 << u16::BITS);

impl<'a> Group<'a> {
    #[inline]
    pub(crate) fn transactions(self) -> impl Iterator<Item = (u16, &'a Transaction)> {
        let entries = &self.source.content.entries[self.start.into()..self.end.into()];
        (self.start..).zip(entries.iter().map(|entry| &entry.transaction))
    }

    /// Makes the counters that the transaction at this position can need, for a group that runs as upkeep.
    pub(crate) fn open_counters(
        self,
        books: &mut impl Books,
        changes: &mut Changes,
        position: u16,
    ) {
        let Source { content, prepared, first_index, .. } = self.source;
        if clearing::is_step(&content.entries[usize::from(position)].transaction) {
            let (_, clearing) = prepared.get().expect("it is set before any group runs");
            let index = first_index + u32::from(position);
            clearing.open_counters_of(books, changes, index, &content.signers);
        }
    }
}

/// Whether it runs on the executor's threads. All else is upkeep.
#[inline]
pub(crate) fn is_payment(transaction: &Transaction) -> bool {
    use Transaction::*;
    match transaction {
        Transfer { .. }
        | Trade { .. }
        | Sweep { .. }
        | Instruct(_)
        | Cancel(_)
        | Book(_)
        | Settle(_)
        | Waive(_)
        | InstructDated(_)
        | Turn(_)
        | Once(_)
        | Withhold(_) => true,
        OpenAccount { .. }
        | Freeze { .. }
        | Unfreeze { .. }
        | CreateAsset { .. }
        | Issue { .. }
        | Redeem { .. }
        | Propose { .. }
        | RotateKey { .. }
        | GrantMandate { .. }
        | RevokeMandate { .. }
        | Approve { .. }
        | Withdraw { .. }
        | SetRecoveryKey { .. }
        | ReplaceCredentials { .. }
        | DeclareProtocol { .. }
        | Appoint(_)
        | RequireConsent(_)
        | Line(_)
        | RequireLines(_)
        | AppointPoster(_)
        | Prices(_)
        | Pledge(_)
        | Release(_) => false,
    }
}

/// Moves the balances. Of upkeep it does only that part, once the rest has been done.
impl<B: Books> tallyrun_executor::Transaction<B> for Group<'_> {
    type Failure = Failure;

    #[inline]
    fn execute(&self, view: &mut impl View<B, Failure>) -> Result<(), Failure> {
        self.transactions().try_for_each(|(position, transaction)| {
            pay(view, self, transaction, position).map_err(|outcome| Failure { position, outcome })
        })
    }

    #[inline]
    fn hints(&self) -> impl Iterator<Item = Balance> {
        // A trade's cash is kept beside the accounts' standing, so it needs no hint of its own.
        let sides = self.transactions().filter_map(|(position, transaction)| {
            let Leg { from, to, asset, .. } = transaction.legs()?.delivery;
            let first = from.account().or(to.account())?;
            let second = match transaction.instruction() {
                Some(_) => {
                    let (matching, _) = self.source.prepared.get()?;
                    matching.waiting_account(self.source.first_index + u32::from(position))
                }
                None => to.account(),
            };
            let second = second.unwrap_or(first);
            Some([first, second].map(|account| Balance::new(account, asset)))
        });
        sides.flatten()
    }
}

/// Each arm asks for the legs itself, since there the compiler knows which they are.
#[inline]
fn pay<B: Books, V: View<B, Failure>>(
    view: &mut V,
    group: &Group<'_>,
    transaction: &Transaction,
    position: u16,
) -> Result<(), Outcome> {
    use Transaction::*;
    let signers = &group.source.content.signers[..];
    match *transaction {
        Transfer { from, to, asset, .. } | Sweep { from, to, asset } => {
            let sender = check_transfer(view.store(), from, to, asset, signers)?;
            move_legs(view, group, position, transaction.legs(), sender)
        }
        Trade { from, to, asset, quantity, cash } => {
            let (buyer, limits) = check_trade(view.store(), from, to, asset, signers)?;
            for (limit, amount) in limits.into_iter().zip([quantity, cash]) {
                if let Some(limit) = limit {
                    limit.charge(view, (amount, None), position);
                }
            }
            move_legs(view, group, position, transaction.legs(), buyer)
        }
        // What moves depends on the other side, and on what either has on hold.
        Instruct(_) | InstructDated(_) | Cancel(_) => {
            let (matching, _) =
                group.source.prepared.get().expect("it is set before any group runs");
            let step = matching.step(group.source.first_index + u32::from(position));
            instruction::run(view, matching, step, signers)
        }
        Book(_) | Settle(_) | Waive(_) | Withhold(_) => {
            let (_, clearing) =
                group.source.prepared.get().expect("it is set before any group runs");
            clearing.run(view, group.source.first_index + u32::from(position), signers)
        }
        Issue { asset, .. } | Redeem { asset, .. } => {
            let issuer = view.store().registry().issuer_of(asset).ok_or(Outcome::UnknownAsset)?;
            move_legs(view, group, position, transaction.legs(), issuer)
        }
        OpenAccount { .. }
        | Freeze { .. }
        | Unfreeze { .. }
        | CreateAsset { .. }
        | Propose { .. }
        | RotateKey { .. }
        | GrantMandate { .. }
        | RevokeMandate { .. }
        | Approve { .. }
        | Withdraw { .. }
        | SetRecoveryKey { .. }
        | ReplaceCredentials { .. }
        | DeclareProtocol { .. }
        | Appoint(_)
        | RequireConsent(_)
        | Line(_)
        | RequireLines(_)
        | AppointPoster(_)
        | Prices(_) => Ok(()),
        Pledge(ref pledge) => {
            cover::rules::hold(view, pledge, position);
            Ok(())
        }
        Release(ref release) => cover::rules::unhold(view, release, position),
        // These were decided before any group ran.
        Turn(_) | Once(_) => Ok(()),
    }
}

/// The debits come first, as their outcomes do. A holding that the delivery opens takes room of `opener`.
#[inline(always)]
fn move_legs<B: Books, V: View<B, Failure>>(
    view: &mut V,
    group: &Group<'_>,
    position: u16,
    legs: Option<Legs>,
    opener: PartyId,
) -> Result<(), Outcome> {
    let Legs { delivery, payment } = legs.expect("a kind that moves something has legs");
    let delivered = take(view, group, position, delivery);
    let paid = match payment {
        Some(payment) => take(view, group, position, payment),
        None => 0,
    };
    if let Some(to) = delivery.to.account() {
        deliver(view, opener, to, delivery.asset, delivered)?;
    }
    if let Some(payment) = payment
        && let Some(to) = payment.to.account()
    {
        deliver(view, opener, to, payment.asset, paid)?;
    }
    Ok(())
}

/// Debits the account that the leg comes from, if it has one, and returns the amount.
#[inline(always)]
fn take<B: Books, V: View<B, Failure>>(
    view: &mut V,
    group: &Group<'_>,
    position: u16,
    leg: Leg,
) -> u64 {
    let source = leg.from.account().map(|from| Balance::new(from, leg.asset));
    let amount = match leg.amount {
        Amount::Units(units) => units,
        Amount::WholeBalance => {
            let all = view.read(source.expect("only an account has a balance"));
            group.source.swept.note(group.source.first_index + u32::from(position), all);
            all
        }
    };
    if let Some(source) = source {
        debit(view, source, amount, position);
    }
    amount
}

/// Returns the member that sends.
#[inline]
fn check_transfer(
    books: &impl Books,
    from: AccountId,
    to: AccountId,
    asset: AssetId,
    signers: &[PublicKey],
) -> Result<PartyId, Outcome> {
    let (from, to) = find(books, from, to, asset)?;
    books.registry().consent(from.member, signers)?;
    check_receiver(books.registry(), to, asset, signers)?;
    require(!from.frozen && !to.frozen, Outcome::Frozen).map(|()| from.member)
}

/// For a delivery that the receiving account's member need not have asked for.
#[inline]
pub(crate) fn check_receiver(
    registry: &Registry,
    to: Standing,
    asset: AssetId,
    signers: &[PublicKey],
) -> Result<(), Outcome> {
    if !to.needs_consent || asset == AssetId::CASH {
        return Ok(());
    }
    let receiver = registry.record(to.member);
    require(signers.contains(&receiver.key), Outcome::NoConsent)?;
    require(!receiver.suspended, Outcome::Suspended)
}

/// Returns the member that buys, and the limits of the seller's and the buyer's mandates.
#[inline]
fn check_trade(
    books: &impl Books,
    from: AccountId,
    to: AccountId,
    asset: AssetId,
    signers: &[PublicKey],
) -> Result<(PartyId, [Option<Limit>; 2]), Outcome> {
    let (from, to) = find(books, from, to, asset)?;
    let consent = |side: Standing, leg| {
        let mandate = books.registry().consent_or_venues(side.member, signers, |_| true)?;
        Ok(mandate.and_then(|(venue, mandate)| mandate.limit([side.member, venue], leg)))
    };
    let (seller, buyer) = (consent(from, mandate::Leg::Units), consent(to, mandate::Leg::Cash));
    Registry::both(seller.map(drop), buyer.map(drop))?;
    require(!from.frozen && !to.frozen, Outcome::Frozen)?;
    Ok((to.member, [seller?, buyer?]))
}

#[inline]
fn find(
    books: &impl Books,
    from: AccountId,
    to: AccountId,
    asset: AssetId,
) -> Result<(Standing, Standing), Outcome> {
    let sides = books.standing(from).zip(books.standing(to)).ok_or(Outcome::UnknownAccount)?;
    require(books.registry().has_asset(asset), Outcome::UnknownAsset)?;
    Ok(sides)
}
