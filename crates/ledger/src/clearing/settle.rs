//! The rules for `settle`, in the order in which its outcomes take precedence.

use tallyrun_executor::View;
use tallyrun_protocol::{
    Amounts, AssetId, Digest, Mark, Obligor, Outcome, PartyId, PublicKey, SettlementSet,
};

use super::{Contested, OwingSide, STRIDE};
use crate::cover::Pair;
use crate::cover::rooms::{self, Take};
use crate::mandate::Grant;
use crate::movement::{Failure, require};
use crate::{Balance, Books, Registry};

pub(super) struct Prepared {
    /// Those before the first that names no obligation.
    pub legs: Vec<Leg>,
    all_exist: bool,
    /// Those that are not zero: the debits of securities, the debits of cash, and then the credits.
    sums: Vec<Sum>,
    /// What all legs together take from each line.
    pub takes: Vec<Take>,
}

pub(super) struct Leg {
    pub id: Digest,
    sides: [OwingSide; 2],
    is_net: bool,
    is_closed_out: bool,
    /// Or why it cannot move.
    pub moves: Result<Amounts, Outcome>,
}

/// What all legs give to one account of one asset.
struct Sum {
    balance: Balance,
    member: PartyId,
    gain: i128,
    is_cash: bool,
}

impl Prepared {
    pub(super) fn new(books: &impl Books, set: &SettlementSet) -> Self {
        let mut legs = Vec::with_capacity(set.legs.len());
        let mut sums = Vec::with_capacity(4 * set.legs.len());
        let mut currencies = vec![AssetId::CASH.0 as u32];
        let (running, mut takes) = (&books.registry().running, Vec::new());
        for (at, leg) in set.legs.iter().enumerate() {
            if at.is_multiple_of(STRIDE) {
                books.prefetch_owed(set.legs[at..].iter().take(STRIDE).map(|leg| &leg.obligation));
            }
            let Some(owed) = books.find_owed(&leg.obligation) else { break };
            let moves = require(owed.due_since.is_some(), Outcome::NotDue)
                .and(owed.remaining.part(leg.part, owed.is_whole()).ok_or(Outcome::BadPart));
            let is_closed_out = running.before.survivor(Pair::of(owed.members())).is_some();
            let is_net = owed.own.is_none();
            legs.push(Leg { id: owed.id, sides: owed.sides, is_net, is_closed_out, moves });
            let moves = moves.unwrap_or_default();
            takes.extend(running.takes(owed.members(), owed.assets, moves));
            currencies.extend((moves.cash != 0).then_some(owed.assets[1]));
            sums.extend(moves.gains().map(|(side, asset, gain)| {
                let Obligor { account, member, .. } = owed.sides[side].obligor();
                let balance = Balance::new(account, AssetId(owed.assets[asset].into()));
                Sum { balance, member, gain, is_cash: false }
            }));
        }
        currencies.sort_unstable();
        sums.sort_unstable_by_key(|sum| sum.balance);
        sums.dedup_by(|next, sum| {
            let is_same = next.balance == sum.balance;
            sum.gain += if is_same { next.gain } else { 0 };
            is_same
        });
        sums.retain(|sum| sum.gain != 0);
        for sum in &mut sums {
            sum.is_cash = currencies.binary_search(&sum.balance.asset()).is_ok();
        }
        sums.sort_by_key(|sum| (sum.gain > 0, sum.is_cash));
        Take::merge(&mut takes);
        Self { all_exist: legs.len() == set.legs.len(), legs, sums, takes }
    }

    pub(super) fn run<B: Books>(
        &self,
        view: &mut impl View<B, Failure>,
        contested: &Contested,
        signers: &[PublicKey],
        position: u16,
    ) -> Result<(), Outcome> {
        self.legs.iter().try_for_each(|leg| leg.check(view.store(), signers))?;
        require(self.all_exist, Outcome::UnknownObligation)?;
        for leg in &self.legs {
            contested.take(view, (&leg.id, [true; 2]), position);
        }
        for &Sum { balance, member, gain, is_cash } in &self.sums {
            let outcome =
                if is_cash { Outcome::InsufficientCash } else { Outcome::InsufficientSecurities };
            // A credit beyond 64 bits is beyond the supply, so one of the debits before it has fallen short.
            let amount = u64::try_from(gain.unsigned_abs()).map_err(|_| outcome)?;
            if gain < 0 {
                view.debit(balance, amount, Failure { position, outcome });
                continue;
            }
            let is_holding = u64::from(balance.asset()) != AssetId::CASH.0;
            if is_holding && view.store().registry().record(member).is_far_above_holdings_quota() {
                require(view.read(balance) > 0, Outcome::HoldingsQuota)?;
            }
            view.credit(balance, amount);
        }
        rooms::take(view, &self.takes, position)
    }
}

impl Leg {
    fn check(&self, books: &impl Books, signers: &[PublicKey]) -> Result<(), Outcome> {
        self.consent(books.registry(), signers)?;
        self.moves?;
        require(!self.is_closed_out, Outcome::ClosedOut)?;
        let is_frozen = |side: &Obligor| {
            side.mark == Mark::Stopped
                || books.standing(side.account).is_some_and(|account| account.frozen)
        };
        require(!self.sides.map(OwingSide::obligor).iter().any(is_frozen), Outcome::Frozen)?;
        require(!self.sides.iter().any(|side| side.withheld), Outcome::Withheld)
    }

    /// A net needs both members, since it may be a bare payment: a member that could settle one alone would
    /// take its gains and leave its losses. A trade's own needs one, and each that has a settler.
    fn consent(&self, registry: &Registry, signers: &[PublicKey]) -> Result<(), Outcome> {
        let members = self.sides.map(|side| side.obligor().member);
        let consents = members
            .map(|member| registry.consent_or_venues(member, signers, Grant::settles).map(drop));
        require(consents != [Err(Outcome::Unauthorized); 2], Outcome::Unauthorized)?;
        let [low, high] = std::array::from_fn(|side| {
            let record = registry.record(members[side]);
            let is_needed = self.is_net || record.settlers > 0;
            if is_needed { consents[side] } else { require(!record.suspended, Outcome::Suspended) }
        });
        Registry::both(low, high)
    }
}
