//! Filling the gaps in this validator's history from its peers, in the background.
//!
//! A validator that takes a peer's snapshot skips the heights before it. If it never got them, a
//! network whose validators were each away once would end with nobody holding the whole chain.
//!
//! The `filler` decides what to fill in, and the `fetcher` whom to ask. Peers answer with a
//! page of heights, the highest first. Each `page` is verified against the one above, so a liar can only waste time.

mod fetcher;
pub(crate) mod filler;
mod page;
