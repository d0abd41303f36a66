//! The rules for `book`, in the order in which its outcomes take precedence.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tallyrun_executor::View;
use tallyrun_protocol::{
    AssetId, Booking, Digest, Obligation, Outcome, PartyId, PublicKey, Timestamp,
};

use super::OwingSide;
use crate::cover::rooms;
use crate::mandate::Grant;
use crate::movement::{Failure, require};
use crate::{Books, Registry};

/// How the obligation that a trade goes into stood before the block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Target {
    New,
    Open,
    Stopped,
}

impl Target {
    #[inline]
    pub(crate) fn of(books: &impl Books, net: &Digest) -> Self {
        match books.find_owed(net) {
            None => Self::New,
            Some(owed) if owed.is_stopped() => Self::Stopped,
            Some(_) => Self::Open,
        }
    }
}

pub(super) struct Prepared<'a> {
    pub booking: &'a Booking,
    pub net: Digest,
    pub target: Target,
    /// The member and the sponsor of `from` and of `to`, which are known only at the transaction's turn.
    /// Like [a sweep's amount](crate::swept), they are noted by each run.
    parties: [[AtomicU32; 2]; 2],
}

impl<'a> Prepared<'a> {
    /// Its target is yet to be looked up.
    #[inline]
    pub(super) fn new(booking: &'a Booking) -> Self {
        Self { booking, net: booking.net(), target: Target::New, parties: Default::default() }
    }

    pub(super) fn run<B: Books>(
        &self,
        view: &mut impl View<B, Failure>,
        now: Timestamp,
        signers: &[PublicKey],
        position: u16,
    ) -> Result<(), Outcome> {
        let &Booking { from, to, asset, quantity, currency, cash, settle_at } = self.booking;
        let books = view.store();
        let registry = books.registry();
        let (from, to) =
            books.standing(from).zip(books.standing(to)).ok_or(Outcome::UnknownAccount)?;
        require(registry.has_asset(asset) && registry.has_asset(currency), Outcome::UnknownAsset)?;
        let consent = |member| registry.consent_or_venues(member, signers, Grant::books);
        let (seller, buyer) = (consent(from.member), consent(to.member));
        Registry::both(seller.map(drop), buyer.map(drop))?;
        require(settle_at.since(now) <= Obligation::MAX_NET_AHEAD_MS, Outcome::TooFarAhead)?;
        require(settle_at > now, Outcome::NetClosed)?;
        require(!from.frozen && !to.frozen && self.target != Target::Stopped, Outcome::Frozen)?;

        let sides = [(from.member, seller?, asset, currency), (to.member, buyer?, currency, asset)];
        let mut limits = [None; 2];
        let mut holdings = Ok(());
        let mut places = Ok(());
        for (side, (member, venue, gives, gets)) in sides.into_iter().enumerate() {
            let sponsor = venue.map_or(member, |(venue, _)| venue);
            if let Some((venue, grant)) = venue {
                limits[side] = grant.limit_to_book([member, venue], gives, gets)?;
            }
            if self.target == Target::New {
                holdings = holdings.and(require_room_to_get(registry, member, gets));
                places = places.and(registry.require_room_to_keep(sponsor));
                self.parties[side][0].store(member.0 as u32, Relaxed);
                self.parties[side][1].store(sponsor.0 as u32, Relaxed);
            }
        }
        for (limit, amount) in limits.into_iter().zip([quantity, cash]) {
            if let Some(limit) = limit {
                limit.charge(view, (amount, Some(settle_at)), position);
            }
        }
        holdings.and(places)?;
        rooms::admit_trade(view, (self.booking, [from.member, to.member]), position)
    }

    /// The seller's and the buyer's, once it has run and if its target was new.
    pub(super) fn sides(&self) -> [OwingSide; 2] {
        let accounts = [self.booking.from, self.booking.to];
        std::array::from_fn(|side| {
            let [member, sponsor] =
                self.parties[side].each_ref().map(|id| PartyId(id.load(Relaxed).into()));
            OwingSide::new(accounts[side], member, sponsor)
        })
    }
}

/// For a member that a new obligation is to give some of this asset. It reads no balance, since the
/// holding may be gone by then.
pub(crate) fn require_room_to_get(
    registry: &Registry,
    member: PartyId,
    asset: AssetId,
) -> Result<(), Outcome> {
    require(
        asset == AssetId::CASH || !registry.record(member).holdings_full,
        Outcome::HoldingsQuota,
    )
}
