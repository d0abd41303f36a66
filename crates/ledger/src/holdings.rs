//! The quota of holdings, which bounds the memory that balances take.
//!
//! A *holding* is a balance above zero of one security in one account. What is on hold is left out,
//! since the quota of instructions bounds it. Anybody can send a security to any account, so
//! counting a holding against the account's member would let others use up that
//! member's quota. Instead the party that opens a holding pays for its room: the buyer in a trade,
//! the sender of a transfer or a sweep, or the issuer. Emptying the holding gives the room to the
//! account's member. So all parties' counts add up to at least the holdings that there are.
//!
//! Whether a credit opens a holding depends on every earlier transaction on that balance, and asking
//! would serialise a block. So the counts are brought up to date once, at the block's end, from what
//! the block came to. Only the credits of a party that began the block without room read the balance.

use tallyrun_protocol::{AssetId, Endpoint, Leg, PartyId, Transaction};

use crate::payment::Group;
use crate::{Balance, Books};

/// A security's balance went from zero to more, or back.
#[derive(Clone, Copy, Debug)]
pub struct HoldingChange {
    pub balance: Balance,
    /// The account's member.
    pub member: u32,
    pub opened: bool,
}

/// The leg by which this credits a security to an account whose member need not have agreed.
#[inline]
pub(crate) fn unasked_delivery(transaction: &Transaction) -> Option<Leg> {
    use Transaction::*;
    let legs = match transaction {
        Transfer { .. } | Sweep { .. } | Issue { .. } => transaction.legs()?,
        // The buyer has agreed, and pays for the room.
        Trade { .. } | Instruct(_) | Settle(_) | Release(_) => return None,
        // These credit no account.
        Cancel(_)
        | OpenAccount { .. }
        | Freeze { .. }
        | Unfreeze { .. }
        | CreateAsset { .. }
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
        | Book(_)
        | Waive(_)
        | Appoint(_)
        | InstructDated(_)
        | Turn(_)
        | Once(_)
        | Withhold(_)
        | RequireConsent(_)
        | Line(_)
        | RequireLines(_)
        | AppointPoster(_)
        | Prices(_)
        | Pledge(_) => return None,
    };
    Some(legs.delivery).filter(|leg| leg.asset != AssetId::CASH)
}

/// A balance to which the block delivered.
struct Delivery {
    balance: Balance,
    sender: PartyId,
    /// Openings less closings, which is 1 if the block as a whole opened the holding.
    opened: i64,
    member: PartyId,
}

/// Ends a block. `delivering` are its settled groups that have a delivery in them, in order.
pub(crate) fn count<'a, B: Books>(books: &mut B, delivering: impl Iterator<Item = Group<'a>>) {
    let transactions = delivering.flat_map(|group| {
        let sweeps_nothing = move |position: u16, transaction: &Transaction| {
            transaction.sweeps()
                && group.source.swept.amount(group.source.first_index + u32::from(position)) == 0
        };
        group
            .transactions()
            .filter(move |&(position, transaction)| !sweeps_nothing(position, transaction))
    });
    let mut deliveries = Vec::from_iter(transactions.filter_map(|(_, sent)| delivery(books, sent)));
    // The sort is stable, so the first sender to each balance remains.
    deliveries.sort_by_key(|delivery| delivery.balance);
    deliveries.dedup_by_key(|delivery| delivery.balance);

    let mut growth = vec![0_i64; books.registry().party_count()];
    books.holding_changes().for_each(|HoldingChange { balance, member, opened }| {
        let step = if opened { 1 } else { -1 };
        // The changes of a party whose admission was undone cancel out.
        if let Some(growth) = growth.get_mut(member as usize) {
            *growth += step;
        }
        if let Ok(at) = deliveries.binary_search_by_key(&balance, |delivery| delivery.balance) {
            deliveries[at].opened += step;
        }
    });
    for delivery in deliveries.iter().filter(|delivery| delivery.opened > 0) {
        growth[delivery.member.0 as usize] -= 1;
        growth[delivery.sender.0 as usize] += 1;
    }
    for (party, growth) in (0..).map(PartyId).zip(growth) {
        books.registry_mut().count_holdings(party, growth);
    }
}

/// Nothing if the sender has no room, for then it was not this that opened the holding.
fn delivery(books: &impl Books, transaction: &Transaction) -> Option<Delivery> {
    let Leg { from, to, asset, .. } = unasked_delivery(transaction)?;
    let sender = match from {
        Endpoint::Account(from) => books.standing(from)?.member,
        Endpoint::Supply => books.registry().issuer_of(asset)?,
        Endpoint::Counterparty => unreachable!("an instruction delivers nothing unasked"),
    };
    let to = to.account()?;
    let member = books.standing(to)?.member;
    let delivery = Delivery { balance: Balance::new(to, asset), sender, opened: 0, member };
    (!books.registry().record(sender).holdings_full).then_some(delivery)
}
