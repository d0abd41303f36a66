//! Chunk 0 of a snapshot, which ties the digests of all other chunks to a checkpoint.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyrun_ledger::Registry;
use tallyrun_protocol::{Checkpoint, RegistryOutline, StateSummary, codec, skip_list::Ancestry};

use super::parts::{accounts, appointments, cover, guards, instructions, obligations, seen};
use crate::{State, sections};

/// Room in a manifest for the digests of all the segments that there can be, which take 8 MiB, and
/// of pages with 800 million seen ids, which would take 32 GB of memory. A page of instructions
/// takes more memory for its digest than a page of ids does.
const MAX_DIGEST_BYTES: u64 = 32 << 20;

/// The first few bytes of the manifest, which prove how long the rest can be.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Preface {
    summary: StateSummary,
    registry: RegistryOutline,
}

impl Preface {
    fn is_of(&self, checkpoint: &Checkpoint) -> bool {
        self.summary.root() == checkpoint.state_root
            && self.registry.digest() == self.summary.registry
    }
}

/// Its fields are the bytes of snapshot version 3.
#[derive(Serialize)]
pub(super) struct Manifest {
    preface: Preface,
    pub accounts: accounts::Digests,
    pub seen: seen::Digests,
    pub instructions: instructions::Digests,
    pub registry: Arc<Registry>,
    /// It is not under the state root: the checkpoint vouches for it directly.
    pub ancestry: Ancestry,
    /// Its bytes follow the others, unless it is empty.
    #[serde(skip)]
    pub later: Later,
    /// Its bytes follow those of `later`, even empty ones, unless it is empty itself.
    #[serde(skip)]
    pub latest: Latest,
}

/// The digests of the parts that protocol 1 lacks.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Later {
    pub obligations: obligations::Digests,
    pub appointments: appointments::Digests,
}

/// The digests of the parts that protocol 2 lacks.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Latest {
    pub guards: guards::Digests,
    pub cover: cover::Digests,
}

impl Manifest {
    pub(super) fn of(state: &State) -> Self {
        Self {
            preface: Preface { summary: state.summary, registry: state.registry.outline() },
            accounts: accounts::Digests::of(state),
            seen: seen::Digests::of(state),
            instructions: instructions::Digests::of(state),
            registry: state.registry.clone(),
            ancestry: state.ancestry.clone(),
            later: Later {
                obligations: obligations::Digests::of(state),
                appointments: appointments::Digests::of(state),
            },
            latest: Latest { guards: guards::Digests::of(state), cover: cover::Digests::of(state) },
        }
    }

    pub(super) fn summary(&self) -> StateSummary {
        self.preface.summary
    }

    pub(super) fn to_bytes(&self) -> Vec<u8> {
        let bytes = codec::encode(self);
        self.with_tail(bytes)
    }

    /// Appends the digests of the later parts, as far as there are any.
    fn with_tail(&self, bytes: Vec<u8>) -> Vec<u8> {
        if self.latest != Latest::default() {
            codec::encode_into(bytes, &(&self.later, &self.latest))
        } else if self.later != Later::default() {
            codec::encode_into(bytes, &self.later)
        } else {
            bytes
        }
    }

    /// The manifest in these bytes, if it is that of the checkpoint's state.
    pub(super) fn check(checkpoint: &Checkpoint, bytes: &[u8]) -> Option<Self> {
        type Start = (Preface, accounts::Digests, seen::Digests, instructions::Digests);
        let ((preface, accounts, seen, instructions), length) = codec::decode_start::<Start>(bytes)
            .ok()
            .filter(|(start, _)| start.0.is_of(checkpoint))?;
        let rest = &bytes[length..];
        // Decoded, a registry can take many times its bytes, so it gets none of the room for digests.
        let room = (rest.len() as u64).min(preface.registry.max_bytes) as usize;
        let (registry, length) = codec::decode_start(&rest[..room]).ok()?;
        let rest = &rest[length..];
        let (ancestry, length) = codec::decode_start(rest).ok()?;
        let tail = &rest[length..];
        let only_later = || codec::decode(tail).map(|later| (later, Latest::default()));
        let (later, latest) = match tail {
            [] => Default::default(),
            _ => codec::decode(tail).or_else(|_| only_later()).ok()?,
        };
        let manifest =
            Self { preface, accounts, seen, instructions, registry, ancestry, later, latest };
        (manifest.with_tail(Vec::new()) == tail).then_some(())?;
        let Later { obligations, appointments } = &manifest.later;
        let Latest { guards, cover } = &manifest.latest;
        let roots = sections::Roots {
            obligations: obligations.root(),
            appointments: appointments.root(),
            guards: guards.root(&manifest.registry),
            cover: cover.root(),
        };
        let summary = StateSummary {
            accounts: manifest.accounts.count,
            accounts_root: manifest.accounts.root()?,
            registry: manifest.registry.digest(),
            instructions: roots.beside(manifest.instructions.root()).digest(),
            seen: manifest.seen.root(),
        };
        let is_true =
            summary.root() == checkpoint.state_root && manifest.ancestry.is_of(checkpoint);
        is_true.then_some(manifest)
    }

    /// Whether these bytes, which go on, can be the beginning of that manifest.
    pub(super) fn vet(checkpoint: &Checkpoint, start: &[u8]) -> bool {
        postcard::from_bytes::<Preface>(start).is_ok_and(|preface| {
            preface.is_of(checkpoint)
                && start.len() as u64 <= preface.registry.max_bytes + MAX_DIGEST_BYTES
        })
    }
}
