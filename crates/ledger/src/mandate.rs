//! Mandates, and the counting of what their venues use in a day.
//!
//! A limited mandate is in every trade of its member, so its count is as hot as a market account, and
//! is handled like one. While a block runs, what is left of each limit is a scratch counter that
//! trades debit. Nobody reads it, so while it covers the block's trades their order does not matter,
//! and once it runs out they are only checked in order, not run again.

use serde::{Deserialize, Serialize};
use tallyrun_executor::View;
use tallyrun_protocol::{
    Appointment, AssetId, MandateLimits, Outcome, PartyId, Timestamp, api::MandateStatus,
};

use crate::cover::due;
use crate::movement::{Failure, require};
use crate::{Balance, Books};

/// What a side of a trade gives, and so the limit that it counts against.
#[derive(Clone, Copy)]
pub(crate) enum Leg {
    Cash,
    Units,
}

/// The limit on one leg of a mandate.
#[derive(Clone, Copy)]
pub(crate) struct Limit {
    /// The counter of what the venue can still sign today.
    left: Balance,
    /// The member and the venue.
    parties: [PartyId; 2],
    leg: Leg,
}

impl Limit {
    /// For an amount that falls due on this date, or else at once.
    #[inline]
    pub(crate) fn charge<B: Books>(
        self,
        view: &mut impl View<B, Failure>,
        (amount, date): (u64, Option<Timestamp>),
        position: u16,
    ) {
        view.debit(self.left, amount, Failure { position, outcome: Outcome::MandateExceeded });
        due::charge(view, (self.parties, date), (self.leg, amount), position);
    }
}

/// A mandate that is in force.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Grant {
    limits: MandateLimits,
    day: u64,
    /// For each [`Leg`], on that day and before the current block.
    used: [u64; 2],
    /// For each leg that is limited, the counter of what is left. It is made anew for each block.
    #[serde(skip)]
    left: [Option<Balance>; 2],
    /// Protocol 1 lacks it, so it is hashed and saved apart from the registry.
    #[serde(skip)]
    pub appointment: Option<Appointment>,
}

impl Grant {
    pub(crate) fn new(limits: MandateLimits) -> Self {
        Self { limits, day: 0, used: [0; 2], left: [None; 2], appointment: None }
    }

    /// A grant in the middle of a block. Granting again gives the venue nothing back.
    pub(crate) fn replacing(
        earlier: Option<Self>,
        limits: MandateLimits,
        books: &mut impl Books,
        now: Timestamp,
    ) -> Self {
        let earlier = earlier.map_or(Self::new(limits), |it| it.counted(books, now));
        Self { limits, ..earlier }.with_counters(books, now)
    }

    #[inline]
    pub(crate) fn limit(&self, parties: [PartyId; 2], leg: Leg) -> Option<Limit> {
        self.left[leg as usize].map(|left| Limit { left, parties, leg })
    }

    /// The limit that a `book` is charged to, if the member is to give one asset for the other.
    #[inline]
    pub(crate) fn limit_to_book(
        &self,
        parties: [PartyId; 2],
        gives: AssetId,
        gets: AssetId,
    ) -> Result<Option<Limit>, Outcome> {
        let Some(Appointment { currency, .. }) = self.appointment.filter(|_| self.is_counted())
        else {
            return Ok(None);
        };
        require(currency == gives || currency == gets, Outcome::MandateExceeded)?;
        let is_cash = gives == currency || gives == AssetId::CASH;
        Ok(self.limit(parties, if is_cash { Leg::Cash } else { Leg::Units }))
    }

    #[inline]
    pub(crate) fn books(&self) -> bool {
        self.appointment.is_some_and(|appointment| appointment.books)
    }

    #[inline]
    pub(crate) fn settles(&self) -> bool {
        self.appointment.is_some_and(|appointment| appointment.settles)
    }

    pub(crate) fn has_ended(&self, now: Timestamp) -> bool {
        self.limits.until.is_some_and(|until| until < now)
    }

    pub(crate) fn is_counted(&self) -> bool {
        self.daily_limits() != [None; 2]
    }

    pub(crate) fn status(&self, venue: PartyId, now: Timestamp) -> MandateStatus {
        let [cash_today, units_today] = self.used_on(now);
        MandateStatus { venue, limits: self.limits, cash_today, units_today }
    }

    pub(crate) fn daily_limits(&self) -> [Option<u64>; 2] {
        [self.limits.cash_per_day, self.limits.units_per_day]
    }

    fn used_on(&self, now: Timestamp) -> [u64; 2] {
        if self.day == now.day() { self.used } else { [0; 2] }
    }

    fn with_counters(self, books: &mut impl Books, now: Timestamp) -> Self {
        Self { left: counters_for(books, self.daily_limits(), self.used_on(now)), ..self }
    }

    /// With what the block has taken from its counters so far.
    fn counted(self, books: &impl Books, now: Timestamp) -> Self {
        let before = self.used_on(now);
        let used = used_by_now(books, before, (self.daily_limits(), self.left));
        if used == before { self } else { Self { day: now.day(), used, ..self } }
    }
}

/// For each leg that is limited, a counter of what is left.
pub(crate) fn counters_for(
    books: &mut impl Books,
    limits: [Option<u64>; 2],
    used: [u64; 2],
) -> [Option<Balance>; 2] {
    std::array::from_fn(|leg| Some(books.scratch(limits[leg]?.saturating_sub(used[leg]))))
}

/// What was used `before` such counters were made, with what has been taken from them.
pub(crate) fn used_by_now(
    books: &impl Books,
    before: [u64; 2],
    (limits, left): ([Option<u64>; 2], [Option<Balance>; 2]),
) -> [u64; 2] {
    std::array::from_fn(|leg| match limits[leg].zip(left[leg]) {
        // A limit can have been lowered to less than was used.
        Some((limit, left)) => before[leg].max(limit - books.value(left)),
        None => before[leg],
    })
}

/// Begins a block.
pub(crate) fn open_counters(books: &mut impl Books, now: Timestamp) {
    books.registry_mut().drop_ended_mandates(now);
    for (member, venue, grant) in books.registry().counted_mandates() {
        let grant = grant.with_counters(books, now);
        books.registry_mut().set_mandate(member, venue, Some(grant));
    }
}

/// Ends a block.
pub(crate) fn close_counters(books: &mut impl Books, now: Timestamp) {
    for (member, venue, grant) in books.registry().counted_mandates() {
        let grant = grant.counted(books, now);
        books.registry_mut().set_mandate(member, venue, Some(grant));
    }
}
