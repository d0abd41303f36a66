//! A kept instruction in the form in which it is hashed and stored.

use tallyrun_ledger::{Due, Keeping, StoredSide, TradeKey};
use tallyrun_protocol::api::PendingSide;
use tallyrun_protocol::{Digest, Digests, Height, PartyId, Timestamp, codec};

use super::STRIDE;
use crate::memory::{prefetch, prefetch_unaligned};
use crate::page_tree::LINE_BYTES;

const MEMBER_AT: usize = 32;
const TIME_AT: usize = 40;
const HEIGHT_AT: usize = 48;
const INDEX_AT: usize = 56;
const QUEUE_AT: usize = 60;

const COUNTERPARTY_AT: usize = 32;
pub(super) const PENDING_AT: usize = 36;

/// Pending instructions are removed before those that have ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Queue {
    Pending,
    Ended,
}

/// What a slot holds.
#[derive(Clone, Copy)]
pub(super) struct Line<'a> {
    /// The trade's key, or the hash of that and the instruction if it is pending. Then every other field
    /// at its full width. It is all zeros in a free slot alone.
    pub hashed: &'a [u8; LINE_BYTES],
    /// Empty unless it is pending: the trade's key, the counterparty, and the bytes of a [`StoredSide`].
    pub terms: &'a [u8],
}

impl<'a> Line<'a> {
    pub(super) const FREE: Self = Self { hashed: &[0; _], terms: &[] };

    /// From its two parts, one after the other.
    pub(super) fn from_joined(bytes: &'a [u8]) -> Self {
        bytes.split_first_chunk().map_or(Self::FREE, |(hashed, terms)| Self { hashed, terms })
    }

    #[inline]
    pub(super) fn prefetch(self) {
        prefetch_unaligned(self.hashed);
        prefetch(self.terms);
    }

    #[inline]
    pub(super) fn queue(self) -> Option<Queue> {
        queue_in(self.hashed)
    }

    #[inline]
    pub(super) fn trade(self) -> TradeKey {
        TradeKey(Digest(field(if self.terms.is_empty() { self.hashed } else { self.terms }, 0)))
    }

    #[inline]
    pub(super) fn member(self) -> PartyId {
        PartyId(u64::from_le_bytes(field(self.hashed, MEMBER_AT)))
    }

    /// Only of one that is pending.
    #[inline]
    pub(super) fn counterparty(self) -> PartyId {
        PartyId(u32::from_le_bytes(field(self.terms, COUNTERPARTY_AT)).into())
    }

    #[inline]
    pub(super) fn due(self) -> Due {
        due_in(self.hashed)
    }

    #[inline]
    pub(super) fn pending(self) -> Option<PendingSide> {
        let mut side = PendingSide::BLANK;
        StoredSide::read(self.terms.get(PENDING_AT..)?, &mut side);
        Some(side)
    }

    /// Only of one that is pending. It goes by the tag of [`StoredSide`].
    #[inline]
    pub(super) fn is_dated(self) -> bool {
        self.terms[PENDING_AT] == StoredSide::DATED
    }

    /// Appends the canonical bytes of an `Option<Kept>`.
    pub(super) fn encode(self, mut out: Vec<u8>) -> Vec<u8> {
        out.push(self.queue().is_some().into());
        if self.queue().is_some() {
            out.extend(self.trade().0.0);
            out = codec::encode_into(out, &(self.member(), self.due()));
            out.extend(self.terms.get(PENDING_AT..).unwrap_or(&[0]));
        }
        out
    }
}

/// Lines that are on their way to their slots.
pub(super) struct Lines {
    hashed: Vec<[u8; LINE_BYTES]>,
    /// Where the terms of each end.
    ends: Vec<usize>,
    terms: Vec<u8>,
}

impl Lines {
    /// In `N` parts, each of which keeps their order.
    pub(super) fn of<const N: usize>(
        all: &[Keeping<'_>],
        part_of: impl Fn(TradeKey) -> usize,
    ) -> [Self; N] {
        let room = all.len() / N * 5 / 4 + 4;
        let mut parts: [Self; N] = std::array::from_fn(|_| Self {
            hashed: Vec::with_capacity(room),
            ends: Vec::with_capacity(room),
            terms: Vec::with_capacity(room * LINE_BYTES),
        });
        let (mut digests, mut places) = (Digests::new("pending", all.len() / 2), Vec::new());
        for (nth, kept) in all.iter().enumerate() {
            if let Some(later) = all.get(nth + STRIDE).and_then(|later| later.pending) {
                prefetch_unaligned(later.instruction);
                prefetch_unaligned(later.reference);
            }
            let part = part_of(kept.trade);
            if let Some(stored) = parts[part].push(kept) {
                // What is hashed has neither the counterparty nor the tag. A dated one's terms tell it apart.
                digests.add_bytes(&kept.trade.0.0, &stored[1..]);
                places.push((part, parts[part].hashed.len() - 1));
            }
        }
        for ((part, nth), digest) in places.into_iter().zip(digests.finish()) {
            parts[part].hashed[nth][..MEMBER_AT].copy_from_slice(&digest.0);
        }
        parts
    }

    /// Returns the [`StoredSide`] of one that is pending, whose line still lacks its hash.
    #[inline]
    fn push(&mut self, &Keeping { trade, member, due, pending }: &Keeping<'_>) -> Option<&[u8]> {
        let hashed = codec::push_with(&mut self.hashed, || [0; LINE_BYTES]);
        hashed[..MEMBER_AT].copy_from_slice(&trade.0.0);
        hashed[MEMBER_AT..TIME_AT].copy_from_slice(&member.0.to_le_bytes());
        hashed[TIME_AT..HEIGHT_AT].copy_from_slice(&due.time.0.to_le_bytes());
        hashed[HEIGHT_AT..INDEX_AT].copy_from_slice(&due.height.0.to_le_bytes());
        hashed[INDEX_AT..QUEUE_AT].copy_from_slice(&due.index.to_le_bytes());
        hashed[QUEUE_AT] = 1 + u8::from(pending.is_some());
        let start = self.terms.len();
        if let Some(side) = pending {
            self.terms.extend_from_slice(&trade.0.0);
            self.terms.extend_from_slice(&(side.instruction.counterparty.0 as u32).to_le_bytes());
            self.terms = StoredSide::write(side, std::mem::take(&mut self.terms));
        }
        self.ends.push(self.terms.len());
        self.terms.get(start + PENDING_AT..)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = Line<'_>> {
        let mut start = 0;
        self.hashed.iter().zip(&self.ends).map(move |(hashed, &end)| Line {
            hashed,
            terms: &self.terms[std::mem::replace(&mut start, end)..end],
        })
    }
}

/// None for a free slot.
#[inline]
pub(super) fn queue_in(hashed: &[u8; LINE_BYTES]) -> Option<Queue> {
    match hashed[QUEUE_AT] {
        0 => None,
        1 => Some(Queue::Ended),
        _ => Some(Queue::Pending),
    }
}

#[inline]
pub(super) fn due_in(hashed: &[u8; LINE_BYTES]) -> Due {
    Due {
        time: Timestamp(u64::from_le_bytes(field(hashed, TIME_AT))),
        height: Height(u64::from_le_bytes(field(hashed, HEIGHT_AT))),
        index: u32::from_le_bytes(field(hashed, INDEX_AT)),
    }
}

#[inline]
fn field<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("the field is within the line")
}
