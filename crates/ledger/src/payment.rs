//! The rules for moving assets. Each checks in the order in which outcomes take precedence.

use std::sync::OnceLock;

use tallyrun_executor::View;
use tallyrun_protocol::{
    AccountId, AssetId, Content, Envelope, Outcome, PartyId, PublicKey, Transaction,
};

use crate::mandate::Leg;
use crate::matching::Matching;
use crate::movement::{Failure, debit, deliver, require};
use crate::swept::Swept;
use crate::{Balance, Books, Registry, Standing, instruction};

/// Transactions that settle together or not at all. Most groups are of one.
#[derive(Clone, Copy)]
pub(crate) struct Group<'a> {
    pub content: &'a Content,
    /// It is set once all groups have been found, and before any runs.
    pub matching: &'a OnceLock<Matching<'a>>,
    pub swept: &'a Swept,
    /// The index in the block of the envelope's first transaction.
    pub first_index: u32,
    /// Positions among its entries.
    pub start: u16,
    pub end: u16,
}

// An entry takes four bytes or more and is not alone in its envelope, so positions fit 16 bits.
const _: () = assert!(Envelope::MAX_BYTES / 4 <= 1 << u16::BITS);

impl<'a> Group<'a> {
    #[inline]
    pub(crate) fn transactions(self) -> impl Iterator<Item = (u16, &'a Transaction)> {
        let entries = &self.content.entries[self.start.into()..self.end.into()];
        (self.start..).zip(entries.iter().map(|entry| &entry.transaction))
    }
}

pub(crate) fn is_payment(transaction: &Transaction) -> bool {
    matches!(
        transaction,
        Transaction::Transfer { .. }
            | Transaction::Trade { .. }
            | Transaction::Sweep { .. }
            | Transaction::Instruct(_)
            | Transaction::Cancel(_)
    )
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
        let sides = self.transactions().filter_map(|(_, transaction)| match *transaction {
            Transaction::Transfer { from, to, asset, .. }
            | Transaction::Trade { from, to, asset, .. }
            | Transaction::Sweep { from, to, asset } => {
                Some([from, to].map(|account| Balance::new(account, asset)))
            }
            Transaction::Instruct(ref own) => Some([Balance::new(own.account, own.asset); 2]),
            _ => None,
        });
        sides.flatten()
    }
}

#[inline]
fn pay<B: Books, V: View<B, Failure>>(
    view: &mut V,
    group: &Group<'_>,
    transaction: &Transaction,
    position: u16,
) -> Result<(), Outcome> {
    let signers = &group.content.signers[..];
    let debit = |view: &mut V, from, asset, amount| {
        debit(view, Balance::new(from, asset), amount, position)
    };
    match *transaction {
        Transaction::Transfer { from, to, asset, quantity } => {
            let sender = check_transfer(view.store(), from, to, asset, signers)?;
            debit(view, from, asset, quantity);
            deliver(view, sender, to, asset, quantity)?;
        }
        Transaction::Sweep { from, to, asset } => {
            let sender = check_transfer(view.store(), from, to, asset, signers)?;
            let all = view.read(Balance::new(from, asset));
            group.swept.note(group.first_index + u32::from(position), all);
            debit(view, from, asset, all);
            deliver(view, sender, to, asset, all)?;
        }
        Transaction::Trade { from, to, asset, quantity, cash } => {
            let (buyer, limits) = check_trade(view.store(), from, to, asset, signers)?;
            for (limit, amount) in limits.into_iter().zip([quantity, cash]) {
                if let Some(left) = limit {
                    view.debit(
                        left,
                        amount,
                        Failure { position, outcome: Outcome::MandateExceeded },
                    );
                }
            }
            debit(view, from, asset, quantity);
            debit(view, to, AssetId::CASH, cash);
            deliver(view, buyer, to, asset, quantity)?;
            view.credit(Balance::new(from, AssetId::CASH), cash);
        }
        Transaction::Instruct(_) | Transaction::Cancel(_) => {
            let matching = group.matching.get().expect("it is set before any group runs");
            let step = matching.step(group.first_index + u32::from(position));
            instruction::run(view, matching, step, signers)?;
        }
        Transaction::Issue { to, asset, quantity } => {
            let issuer = view.store().registry().issuer_of(asset).ok_or(Outcome::UnknownAsset)?;
            deliver(view, issuer, to, asset, quantity)?;
        }
        Transaction::Redeem { from, asset, quantity } => debit(view, from, asset, quantity),
        _ => {}
    }
    Ok(())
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
    require(!from.frozen && !to.frozen, Outcome::Frozen).map(|()| from.member)
}

/// Returns the member that buys, and the counters of the seller's and the buyer's mandates.
#[inline]
fn check_trade(
    books: &impl Books,
    from: AccountId,
    to: AccountId,
    asset: AssetId,
    signers: &[PublicKey],
) -> Result<(PartyId, [Option<Balance>; 2]), Outcome> {
    let (from, to) = find(books, from, to, asset)?;
    let consent = |side: Standing, leg| {
        let mandate = books.registry().consent_to_trade(side.member, signers)?;
        Ok(mandate.and_then(|mandate| mandate.left(leg)))
    };
    let (seller, buyer) = (consent(from, Leg::Units), consent(to, Leg::Cash));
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
