//! What validators and clients say to each other, and how to verify it.
//!
//! Nothing here does I/O or reads a clock. Whoever holds a [`Genesis`] can check every result,
//! read and expiry with this crate alone.

mod account;
pub mod api;
mod batch;
mod block;
pub mod bls;
mod checkpoint;
pub mod codec;
mod committee;
mod digest;
pub mod ed25519;
mod envelope;
mod expiry;
mod genesis;
mod governance;
mod ids;
pub mod json;
pub mod merkle;
mod possession;
mod quota;
mod read_pass;
pub mod record;
mod result;
mod transaction;
mod urgency;

pub use account::{Account, AccountProof, CertifiedAccount, Holding, StateSummary};
pub use batch::{Batch, BatchBody, Tip};
pub use block::{Block, BlockBody, CommittedBlock, Qc, Schedule};
pub use checkpoint::{Checkpoint, CheckpointProof, StateCertificate};
pub use committee::{Aggregate, Committee, ProofError, Signers, Statement};
pub use digest::{Digest, Hashed, Identify};
pub use ed25519::{PublicKey, SecretKey, Signature};
pub use envelope::{Content, Entry, Envelope, Malformed};
pub use expiry::ExpiryStatement;
pub use genesis::{
    Asset, Genesis, GenesisError, Governors, Mandate, Opening, Parameters, Party, Validator,
    ValidatorKeys, development,
};
pub use governance::{Decision, Motion};
pub use ids::{AccountId, AssetId, Epoch, Height, MotionId, PartyId, Timestamp, ValidatorId, View};
pub use possession::{KeyUse, ProvenKey};
pub use quota::Quotas;
pub use read_pass::ReadPass;
pub use result::{CertifiedBlock, CertifiedResult, EnvelopeResult, Outcome};
pub use transaction::{Role, Symbol, Transaction};
pub use urgency::Urgency;
