//! A kept instruction in the form in which it is hashed and stored.

use tallyrun_ledger::{Due, Kept, StoredSide, TradeKey};
use tallyrun_protocol::api::PendingSide;
use tallyrun_protocol::{Digest, Height, PartyId, Timestamp, codec};

use crate::page_tree::LINE_BYTES;

const MEMBER_AT: usize = 32;
const TIME_AT: usize = 40;
const HEIGHT_AT: usize = 48;
const INDEX_AT: usize = 56;
const QUEUE_AT: usize = 60;

const COUNTERPARTY_AT: usize = 32;
const PENDING_AT: usize = 36;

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
    /// Empty unless it is pending: the trade's key, the counterparty, and the bytes of [`Kept::pending`].
    pub terms: &'a [u8],
}

impl<'a> Line<'a> {
    pub(super) const FREE: Self = Self { hashed: &[0; _], terms: &[] };

    /// The line is kept in `buffer`.
    pub(super) fn of(kept: &Kept, buffer: &'a mut Vec<u8>) -> Self {
        let Kept { trade, member, due, pending } = kept;
        buffer.clear();
        buffer.extend(trade.0.0);
        buffer.extend([member.0, due.time.0, due.height.0].map(u64::to_le_bytes).as_flattened());
        buffer.extend(due.index.to_le_bytes());
        buffer.extend([1 + u8::from(pending.is_some()), 0, 0, 0]);
        if let Some(whole) = pending {
            buffer.extend(trade.0.0);
            buffer.extend((whole.instruction.counterparty.0 as u32).to_le_bytes());
            *buffer = codec::encode_into(std::mem::take(buffer), &StoredSide::of(Some(whole)));
            // What is hashed has neither the counterparty nor the tag. A dated one's terms tell it apart.
            let end = buffer.len();
            buffer.extend(trade.0.0);
            buffer.extend_from_within(LINE_BYTES + PENDING_AT + 1..end);
            let digest = Digest::of_bytes("pending", &buffer[end..]);
            buffer.truncate(end);
            buffer[..MEMBER_AT].copy_from_slice(&digest.0);
        }
        Self::from_joined(buffer)
    }

    /// From its two parts, one after the other.
    pub(super) fn from_joined(bytes: &'a [u8]) -> Self {
        bytes.split_first_chunk().map_or(Self::FREE, |(hashed, terms)| Self { hashed, terms })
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
        let stored = postcard::from_bytes::<StoredSide>(self.terms.get(PENDING_AT..)?);
        stored.expect("the terms were encoded here").pending()
    }

    /// Only of one that is pending. It goes by the tag of [`StoredSide`].
    #[inline]
    pub(super) fn is_dated(self) -> bool {
        self.terms[PENDING_AT] == 2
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
