//! How the search for a peer's snapshot stands, for an operator who asks why the validator waits.

use std::fmt;

use tallyrun_protocol::Height;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Search {
    /// Execution needs this block, and no peer has a snapshot that would let it skip the block.
    NoOffer {
        next: Height,
    },
    Fetching {
        height: Height,
        percent: u8,
    },
    Saving {
        height: Height,
    },
    NoRoom {
        height: Height,
    },
}

impl fmt::Display for Search {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoOffer { next } => {
                write!(f, "waiting for block {next}, or for a peer to offer a later snapshot")
            }
            Self::Fetching { height, percent } => {
                write!(f, "fetching the snapshot of height {height}, {percent}% done")
            }
            Self::Saving { height } => write!(f, "saving the snapshot of height {height}"),
            Self::NoRoom { height } => {
                write!(f, "waiting for room on the disk for the snapshot of height {height}")
            }
        }
    }
}
