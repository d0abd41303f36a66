//! What a frame between validators holds.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use strum::EnumDiscriminants;
use tallyrun_columns::Columns;
use tallyrun_consensus::{Message, MessageKind};
use tallyrun_protocol::{
    Batch, Epoch, Release,
    api::share::Share,
    codec::{self, DecodeError},
};

use super::{
    backfill,
    dialect::Dialect,
    packed::Packed,
    sign_of_life::SignOfLife,
    snapshots::{Reply, Request},
};

#[derive(Clone, Debug, Serialize, Deserialize, EnumDiscriminants)]
#[strum_discriminants(
    name(Kind),
    derive(Deserialize, strum::IntoStaticStr),
    strum(serialize_all = "snake_case"),
    vis(pub(self))
)]
#[expect(clippy::large_enum_variant, reason = "nearly every frame is of the large kind")]
pub enum PeerMessage {
    /// With the epoch that its sender is in.
    Consensus(Epoch, Message),
    SnapshotRequest(Request),
    SnapshotReply(Reply),
    BackfillRequest(backfill::Request),
    BackfillReply(backfill::Reply),
    Release(Release),
    /// The frame of a [`Message::Batch`].
    Packed(Packed),
    /// In place of [`Message::Batch`].
    Columns(Epoch, Box<Columns>),
    SignOfLife(SignOfLife),
    /// One that a member has posted to the sender.
    Share(Share),
    /// In place of a batch, in the made-up protocol version. A new kind goes above this one.
    #[cfg(feature = "next-protocol")]
    CompactBatch(Epoch, Box<crate::frames::compact_batch::CompactBatch>),
}

/// Why a frame holds no message. A peer can cause this at will, so it must not cost a backtrace.
#[derive(Debug, thiserror::Error)]
pub(crate) enum BadFrame {
    #[error("it is too long for its kind, or a long page of blocks that was not asked for")]
    TooLong,
    #[error("it does not unpack to a batch")]
    BadlyPacked,
    #[error(transparent)]
    Undecodable(#[from] DecodeError),
}

impl PeerMessage {
    /// The first that has this kind. A new kind goes last in its enum, and gets the newest dialect.
    pub fn dialect(&self) -> Dialect {
        match self {
            Self::Consensus(_, message) => match MessageKind::from(message) {
                MessageKind::Proposal
                | MessageKind::Vote
                | MessageKind::Timeout
                | MessageKind::Certificates
                | MessageKind::Endorsement
                | MessageKind::Batch
                | MessageKind::LaneAcks
                | MessageKind::Probe
                | MessageKind::ProbeReply
                | MessageKind::FetchBlocks
                | MessageKind::Blocks
                | MessageKind::FetchBatches
                | MessageKind::Batches
                | MessageKind::FetchEpochs
                | MessageKind::Epochs
                | MessageKind::Beat => Dialect::Release0_4,
                MessageKind::ShortProposal
                | MessageKind::ShortAcks
                | MessageKind::Complaint
                | MessageKind::Verdict
                | MessageKind::Consent
                | MessageKind::Waiting => Dialect::Release0_5,
            },
            Self::SnapshotRequest(_)
            | Self::SnapshotReply(_)
            | Self::BackfillRequest(_)
            | Self::BackfillReply(_)
            | Self::Release(_)
            | Self::Packed(_) => Dialect::Release0_4,
            Self::Columns(..) | Self::SignOfLife(_) | Self::Share(_) => Dialect::Release0_5,
            #[cfg(feature = "next-protocol")]
            Self::CompactBatch(..) => Dialect::Release0_5,
        }
    }

    /// Whether an honest frame of its kind can be this long, which its first bytes tell. Decoding the
    /// longest page of blocks would hold up the thread, so one counts only if it `was_asked_for`.
    pub fn fits(frame: &[u8], seats: usize, was_asked_for: impl FnOnce() -> bool) -> bool {
        if frame.len() <= Message::max_usual_bytes(seats) {
            return true;
        }
        let is_load = match postcard::take_from_bytes(frame) {
            Ok((Kind::Consensus, rest)) => match postcard::from_bytes::<(Epoch, _)>(rest) {
                Ok((_, MessageKind::Blocks)) => return was_asked_for(),
                Ok((_, kind)) => {
                    matches!(kind, MessageKind::Batch | MessageKind::Batches | MessageKind::Epochs)
                }
                Err(_) => false,
            },
            Ok((Kind::SnapshotReply | Kind::BackfillReply | Kind::Packed | Kind::Columns, _)) => {
                true
            }
            #[cfg(feature = "next-protocol")]
            Ok((Kind::CompactBatch, _)) => true,
            Ok((
                Kind::SnapshotRequest
                | Kind::BackfillRequest
                | Kind::SignOfLife
                | Kind::Release
                | Kind::Share,
                _,
            ))
            | Err(_) => false,
        };
        is_load && frame.len() <= Message::MAX_LOAD_BYTES
    }

    /// A list whose items take far more memory than bytes is refused by its count, before they are decoded.
    pub fn parse(frame: &[u8]) -> Result<Self, DecodeError> {
        codec::decode(frame)
    }

    /// Whether a frame that does not parse proves its sender faulty. One that we know no format for, by its
    /// kind or its epoch, may be a later release's. And a value that breaks a limit may have been passed on.
    pub(crate) fn is_junk(frame: &[u8], error: &DecodeError, known: Epoch) -> bool {
        let is_later = matches!(postcard::from_bytes::<(Kind, Epoch)>(frame), Ok((Kind::Consensus, epoch)) if epoch > known);
        !is_later && *error != DecodeError::Invalid(postcard::Error::SerdeDeCustom)
    }

    /// The message in the form that its epoch's protocol version gives it.
    #[cfg(feature = "next-protocol")]
    pub fn compacted(self, epochs: &tallyrun_protocol::Epochs) -> Self {
        match &self {
            Self::Consensus(epoch, Message::Batch(batch)) => (epochs.committee(*epoch).ok())
                .and_then(|it| crate::frames::compact_batch::CompactBatch::of(batch, it))
                .map(|compact| Self::CompactBatch(*epoch, compact.into())),
            _ => None,
        }
        .unwrap_or(self)
    }

    /// On the ordering thread.
    pub fn most_pairings(&self) -> usize {
        if let Self::Consensus(_, message) = self { message.most_pairings() } else { 0 }
    }

    pub fn frame(&self) -> Bytes {
        codec::encode(self).into()
    }

    /// The name of its kind, for the metrics.
    pub(crate) fn kind(&self) -> &'static str {
        match self {
            Self::Consensus(_, message) => MessageKind::from(message).into(),
            other => Kind::from(other).into(),
        }
    }

    /// The shortest form of a batch that the dialect has.
    pub fn packed(epoch: Epoch, batch: &Batch, dialect: Dialect) -> Self {
        let plain = Self::Consensus(epoch, Message::Batch(batch.clone()));
        let columns = (dialect >= Dialect::Release0_5).then(|| Columns::of(batch)).flatten();
        let columns = columns.map(|columns| Self::Columns(epoch, columns.into()));
        let frame = plain.frame();
        let is_halved = columns.as_ref().is_some_and(|it| codec::encoded_len(it) < frame.len() / 2);
        let packed = if is_halved { None } else { Packed::of(&frame).map(Self::Packed) };
        let forms = [plain].into_iter().chain(packed).chain(columns);
        forms.min_by_key(codec::encoded_len).expect("there is the plain one")
    }

    /// The batch that it holds if it is packed, and else itself.
    pub fn unpacked(self) -> Option<Self> {
        let packed = match self {
            Self::Packed(packed) => packed,
            Self::Columns(epoch, columns) => {
                return Some(Self::Consensus(epoch, Message::Batch(columns.join()?)));
            }
            other => return Some(other),
        };
        let frame = packed.unpack()?;
        let kind = postcard::from_bytes::<(Kind, Epoch, MessageKind)>(&frame);
        let is_batch = matches!(kind, Ok((Kind::Consensus, _, MessageKind::Batch)));
        is_batch.then(|| Self::parse(&frame).ok())?
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{
        AccountId, BatchBody, Block, BlockBody, Committee, Digest, Entry, Envelope, Height,
        PartyId, Signature, Timestamp, Tip, Transaction, ValidatorId, development,
        validity::genesis_block,
    };

    use super::*;
    use crate::frames::snapshots::{PIECE_BYTES, Piece, PieceId};

    fn batches(sizes: &[u64]) -> PeerMessage {
        let batch = |&size: &u64| {
            let (lane, envelopes) = (ValidatorId(0), vec![vec![0; size as usize].into()]);
            Batch::new(BatchBody {
                epoch: Epoch(0),
                lane,
                parent: Tip::START,
                envelopes,
                surcharge: 0,
                signature: Signature([0; 64]),
            })
        };
        PeerMessage::Consensus(Epoch(0), Message::Batches(sizes.iter().map(batch).collect()))
    }

    #[test]
    fn a_batch_travels_packed_and_nothing_else_may() {
        let page = batches(&[60_000; 2]);
        let PeerMessage::Consensus(epoch, Message::Batches(both)) = &page else { unreachable!() };
        let batch = PeerMessage::Consensus(*epoch, Message::Batch(both[0].clone()));
        let frame = PeerMessage::packed(*epoch, &both[0], Dialect::Release0_4).frame();
        assert!(frame.len() < 1_000);
        assert_eq!(PeerMessage::parse(&frame).unwrap().unpacked().unwrap().frame(), batch.frame());

        assert!(PeerMessage::Packed(Packed::of(&page.frame()).unwrap()).unpacked().is_none());
    }

    #[test]
    fn a_batch_goes_in_columns_only_to_a_peer_that_knows_them_and_only_if_they_fit_it() {
        let entries = (0..500).map(|id| Entry::new(Transaction::Freeze { account: AccountId(id) }));
        let (entries, key) = (entries.collect(), development::party_key(PartyId(0)));
        let envelope = Envelope::sign(Digest::ZERO, Timestamp(0), 0, entries, &[&key]).unwrap();
        let PeerMessage::Consensus(_, Message::Batches(odd)) = batches(&[9_000]) else { panic!() };
        let envelopes = vec![envelope.bytes().clone(); 4];
        let usual = Batch::new(BatchBody { envelopes, ..BatchBody::clone(&odd[0]) });
        for (batch, dialect, kind) in [
            (&usual, Dialect::Release0_5, "columns"),
            (&usual, Dialect::Release0_4, "packed"),
            (&odd[0], Dialect::Release0_5, "packed"),
        ] {
            let message = PeerMessage::packed(Epoch(0), batch, dialect);
            assert!(message.kind() == kind && message.dialect() <= dialect);
            let back = PeerMessage::parse(&message.frame()).unwrap().unpacked();
            assert!(
                matches!(back, Some(PeerMessage::Consensus(_, Message::Batch(it))) if it == *batch)
            );
        }
    }

    #[test]
    fn the_longest_honest_messages_are_taken_and_a_far_longer_one_is_not() {
        let genesis = development::genesis(100, 0, Timestamp(0));
        let first = genesis_block(&genesis, &Committee::new(&genesis).unwrap());
        let cut = vec![Tip { sequence: u64::MAX, ..Tip::START }; 100];
        let blocks = vec![Block::new(BlockBody { cut, ..BlockBody::clone(&first) }); 384];
        let id = PieceId { snapshot: Height(0), chunk: 0, piece: 0 };
        let piece = Piece { id, pieces: 1, bytes: vec![0; PIECE_BYTES].into() };
        for (message, validators, taken) in [
            (PeerMessage::Consensus(Epoch(0), Message::Blocks { blocks, qc: None }), 100, true),
            (PeerMessage::SnapshotReply(Reply::Piece(piece)), 1, true),
            (batches(&[256 << 10, BatchBody::MAX_WORK]), 1, true),
            (batches(&[4 << 20]), 100, false),
        ] {
            let frame = message.frame();
            assert_eq!(frame.len() <= Message::max_bytes(validators), taken);
            assert_eq!(PeerMessage::fits(&frame, validators, || true), taken);
        }
    }
}
