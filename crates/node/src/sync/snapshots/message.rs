//! What validators say to each other about snapshots, and how a request is answered.

use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Block, Checkpoint, CheckpointProof, Committee, Height};
use tallyrun_state::SnapshotFile;
use tallyrun_store::Reader;

use super::store::SnapshotStore;

/// Most chunks fit in one piece.
pub const PIECE_BYTES: usize = 512 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Only a peer with a snapshot above this height answers.
    Offer {
        above: Height,
    },
    Piece(PieceId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Offer(Box<Offer>),
    Piece(Piece),
}

/// A peer's newest snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub proof: CheckpointProof,
    /// The block after which it was taken.
    pub block: Block,
    /// The lowest height that the peer could supply for a replay instead.
    pub history_from: Height,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceId {
    pub snapshot: Height,
    pub chunk: u32,
    pub piece: u32,
}

/// A chunk ends with the first piece that is shorter than [`PIECE_BYTES`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub id: PieceId,
    pub bytes: Bytes,
}

impl Request {
    pub(crate) fn answer(
        self,
        snapshot_store: &SnapshotStore,
        history: &Reader,
    ) -> Result<Option<Reply>> {
        match self {
            Self::Offer { above } => {
                let newest = snapshot_store.newest().filter(|&newest| newest > above);
                let Some(file) = newest.and_then(|height| snapshot_store.lend(height)) else {
                    return Ok(None);
                };
                let checkpoint = file.checkpoint();
                let history_from = *history.committed_heights().start();
                let held = history.proof_of(checkpoint)?.zip(history.block(checkpoint.height)?);
                Ok(held.map(|(proof, (block, _))| {
                    Reply::Offer(Offer { proof, block, history_from }.into())
                }))
            }
            Self::Piece(id) => match snapshot_store.lend(id.snapshot) {
                Some(file) => Ok(Piece::read(&file, id)?.map(Reply::Piece)),
                None => Ok(None),
            },
        }
    }
}

impl Offer {
    pub fn checkpoint(&self) -> &Checkpoint {
        self.proof.checkpoint()
    }

    pub fn is_genuine(&self, committee: &Committee) -> bool {
        // A block's id leaves out the signatures of the certificate in it.
        let mut certificates = self.block.certificate.iter().chain([&self.proof.certificate]);
        self.proof.verify_links().is_ok_and(|checkpoint| checkpoint.block == self.block.id())
            && certificates.all(|certificate| certificate.verify(committee).is_ok())
    }
}

impl Piece {
    pub fn read(file: &SnapshotFile, id: PieceId) -> Result<Option<Self>> {
        let offset = u64::from(id.piece) * PIECE_BYTES as u64;
        let bytes = file.chunk_part(id.chunk as usize, offset, PIECE_BYTES as u64)?;
        Ok(bytes.map(|bytes| Self { id, bytes: bytes.into() }))
    }
}
