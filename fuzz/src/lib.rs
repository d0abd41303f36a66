//! Random bytes rarely get past a hash or a signature, so most targets damage something valid.

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use tallyrun_protocol::{Genesis, Timestamp, development};

/// Positions wrap around, so that every edit applies to any bytes.
#[derive(Arbitrary, Clone, Debug)]
pub enum Edit {
    Flip { at: u32, mask: u8 },
    Splice { at: u32, removed: u8, added: Vec<u8> },
    Truncate { at: u32 },
}

impl Edit {
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        let (Self::Flip { at, .. } | Self::Splice { at, .. } | Self::Truncate { at }) = self;
        let (at, len) = (*at as usize % bytes.len().max(1), bytes.len());
        match self {
            Self::Flip { mask, .. } => bytes.iter_mut().skip(at).take(1).for_each(|it| *it ^= mask),
            Self::Splice { removed, added, .. } => {
                bytes.splice(at..len.min(at + usize::from(*removed)), added.iter().copied());
            }
            Self::Truncate { .. } => bytes.truncate(at),
        }
    }
}

pub fn edited(mut bytes: Vec<u8>, edits: &[Edit]) -> Vec<u8> {
    edits.iter().for_each(|edit| edit.apply(&mut bytes));
    bytes
}

pub fn genesis(validators: u16) -> Genesis {
    development::genesis(validators, 120, Timestamp(1_000_000))
}
