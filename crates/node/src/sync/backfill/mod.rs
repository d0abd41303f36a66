//! Filling the gaps in this validator's history from its peers, in the background.
//!
//! A validator that takes a peer's snapshot skips the heights before it. If it never got them, a
//! network whose validators were each away once would end with nobody holding the whole chain.
//!
//! The `filler` decides what to ask for, and of whom. Peers answer by `message`s, with a page of
//! heights, the highest first. A `page` is verified as it arrives, so a liar can only waste time.

pub(crate) mod filler;
pub mod message;
mod page;
