//! An obligation as the ledger keeps it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{
    AccountId, Amounts, AssetId, Digest, DuePlace, Mark, Obligation, Obligor, PartyId, Reference,
    Timestamp, TradeId, api::ListedObligation,
};

use crate::cover;

/// An [`Obligation`] in less memory, with its place and its sponsors. All ids that exist fit 32 bits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "OwedBytes", from = "OwedBytes")]
pub struct Owed {
    pub id: Digest,
    pub place: DuePlace,
    /// `low`, and then `high`.
    pub sides: [OwingSide; 2],
    /// The asset, and then the currency.
    pub assets: [u32; 2],
    pub settle_at: Timestamp,
    pub remaining: Amounts,
    pub trades: u64,
    pub due_since: Option<Timestamp>,
    /// Absent in a net.
    pub own: Option<Arc<OwnTerms>>,
    /// How many periods of 90 days a line has kept it from lapsing.
    pub renewals: u32,
}

/// An obligation as a snapshot has it. Until it is renewed, these are the bytes of protocol 2.
type OwedBytes =
    (Digest, DuePlace, [OwingSide; 2], [u32; 2], Timestamp, Amounts, u64, Option<Timestamp>, Rest);

#[derive(Serialize, Deserialize)]
enum Rest {
    Net,
    Own(Arc<OwnTerms>),
    Renewed(u32, Option<Arc<OwnTerms>>),
}

impl From<Owed> for OwedBytes {
    #[inline]
    fn from(owed: Owed) -> Self {
        let Owed {
            id,
            place,
            sides,
            assets,
            settle_at,
            remaining,
            trades,
            due_since,
            own,
            renewals,
        } = owed;
        let rest = match renewals {
            0 => own.map_or(Rest::Net, Rest::Own),
            _ => Rest::Renewed(renewals, own),
        };
        (id, place, sides, assets, settle_at, remaining, trades, due_since, rest)
    }
}

impl From<OwedBytes> for Owed {
    #[inline]
    fn from(bytes: OwedBytes) -> Self {
        let (id, place, sides, assets, settle_at, remaining, trades, due_since, rest) = bytes;
        let (renewals, own) = match rest {
            Rest::Net => (0, None),
            Rest::Own(own) => (0, Some(own)),
            Rest::Renewed(renewals, own) => (renewals, own),
        };
        Self { id, place, sides, assets, settle_at, remaining, trades, due_since, own, renewals }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "SideBytes", try_from = "SideBytes")]
pub struct OwingSide {
    pub account: u32,
    pub member: u32,
    /// The party against whose quota it counts.
    pub sponsor: u32,
    pub mark: Mark,
    pub withheld: bool,
}

/// A side as a snapshot has it, with the mark and the flag in one byte.
type SideBytes = (u32, u32, u32, u8);

impl From<OwingSide> for SideBytes {
    fn from(OwingSide { account, member, sponsor, mark, withheld }: OwingSide) -> Self {
        (account, member, sponsor, mark.byte_with(withheld))
    }
}

impl TryFrom<SideBytes> for OwingSide {
    type Error = &'static str;

    fn try_from((account, member, sponsor, byte): SideBytes) -> Result<Self, Self::Error> {
        let (mark, withheld) = Mark::from_byte(byte)?;
        Ok(Self { account, member, sponsor, mark, withheld })
    }
}

/// What only a trade's own obligation has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnTerms {
    pub trade: TradeId,
    pub whole: bool,
    /// For each side.
    pub references: [Reference; 2],
}

impl OwingSide {
    pub(crate) fn new(account: AccountId, member: PartyId, sponsor: PartyId) -> Self {
        let [account, member, sponsor] = [account.0, member.0, sponsor.0].map(|id| id as u32);
        Self { account, member, sponsor, mark: Mark::None, withheld: false }
    }

    #[inline]
    pub(crate) fn obligor(self) -> Obligor {
        let (account, member) = (AccountId(self.account.into()), PartyId(self.member.into()));
        Obligor { account, member, mark: self.mark, withheld: self.withheld }
    }

    /// Whether its mark takes the obligation off its member's quota, unless the other side is stopped too.
    pub(crate) fn frees_its_member(self) -> bool {
        self.mark == Mark::Stopped && self.sponsor == self.member
    }
}

impl Owed {
    pub fn obligation(&self) -> Obligation {
        let [low, high] = self.sides.map(OwingSide::obligor);
        let [asset, currency] = self.assets.map(|asset| AssetId(asset.into()));
        Obligation {
            id: self.id,
            low,
            high,
            asset,
            currency,
            settle_at: self.settle_at,
            quantity: self.remaining.quantity,
            cash: self.remaining.cash,
            trades: self.trades,
            whole: self.is_whole(),
            trade: self.own.as_ref().map(|own| own.trade),
            due_since: self.due_since,
        }
    }

    pub fn listed(&self) -> ListedObligation {
        let [low_reference, high_reference] = self.references();
        let obligation = self.obligation();
        ListedObligation { place: self.place, obligation, low_reference, high_reference }
    }

    /// The time from which it is to fall due or, once it has, to lapse.
    pub fn next_turn(&self) -> Timestamp {
        let periods = u64::from(self.renewals) + 1;
        self.due_since.map_or(self.place.time, |since| since + periods * Obligation::LAPSE_MS)
    }

    #[inline]
    pub(crate) fn members(&self) -> [PartyId; 2] {
        self.sides.map(|side| PartyId(side.member.into()))
    }

    pub(crate) fn references(&self) -> [Reference; 2] {
        self.own.as_ref().map_or_else(Default::default, |own| own.references)
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.own.as_ref().is_some_and(|own| own.whole)
    }

    #[inline]
    pub(crate) fn is_stopped(&self) -> bool {
        self.sides.iter().any(|side| side.mark == Mark::Stopped)
    }

    /// Whether this mark counts towards its end. From protocol 3 on, a stop gives up nothing of a net, which
    /// may have honest trades beside a thief's.
    pub(crate) fn is_given_up_by(&self, mark: Mark, protocol: u32) -> bool {
        match mark {
            Mark::None => false,
            Mark::Waived => true,
            Mark::Stopped => self.own.is_some() || protocol < cover::PROTOCOL,
        }
    }

    /// Whether its marks end it, as soon as no trade can be added to it.
    pub(crate) fn is_given_up(&self, survivor: Option<PartyId>, protocol: u32) -> bool {
        let is_survivors = |side: &OwingSide| Some(side.obligor().member) == survivor;
        self.sides.iter().all(|side| self.is_given_up_by(side.mark, protocol))
            || self.sides.iter().any(|side| is_survivors(side) && side.mark != Mark::None)
    }

    /// Trades can still be added to it, so its id must not come free.
    pub(crate) fn is_open_net(&self) -> bool {
        self.own.is_none() && self.due_since.is_none()
    }

    /// The parties against whose quotas it counts. There is always one, or memory would have no bound.
    pub(crate) fn counts_against(&self) -> [Option<u32>; 2] {
        let both_stopped = self.sides.iter().all(|side| side.mark == Mark::Stopped);
        let payer =
            |side: OwingSide| (both_stopped || !side.frees_its_member()).then_some(side.sponsor);
        let [low, high] = self.sides.map(payer);
        [low, high.filter(|_| high != low)]
    }
}
