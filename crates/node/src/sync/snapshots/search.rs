//! How the search for a peer's snapshot stands, for an operator who asks why the validator waits.

use tallyrun_protocol::Height;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
pub(crate) enum Search {
    /// Execution needs this block, and no peer has a snapshot that would let it skip the block.
    #[strum(to_string = "waiting for block {next}, or for a peer to offer a later snapshot")]
    NoOffer { next: Height },
    #[strum(to_string = "fetching the snapshot of height {height}, {percent}% done")]
    Fetching { height: Height, percent: u8 },
    #[strum(to_string = "saving the snapshot of height {height}")]
    Saving { height: Height },
    #[strum(to_string = "waiting for room on the disk for the snapshot of height {height}")]
    NoRoom { height: Height },
}
