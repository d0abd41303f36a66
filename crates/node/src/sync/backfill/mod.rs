//! Filling the gaps in this validator's history from its peers, in the background.
//!
//! A validator that takes a peer's snapshot skips the heights before it. If it never got them, a
//! network whose validators were each away once would end with nobody holding the whole chain.
//! Damage makes gaps too, and `scrub` looks for it.
//!
//! The `filler` lists what can be done about each gap, and the `schedule` gives those tasks their turns, by the
//! peers' `accounts`. Every request goes through the `fetcher`, and each `page` that comes back is verified
//! against something trusted, so a liar can only waste its own share of the time.
//!
//! The ways of filling a gap are in `whole`, `links`, `recent`, `recompute`, `stranded` and `unexecuted`. The last
//! two get their blocks `by_id`.

mod accounts;
mod by_id;
mod fetcher;
pub(crate) mod filler;
mod links;
mod page;
mod recent;
pub(crate) mod recompute;
mod schedule;
pub(crate) mod scrub;
mod stranded;
mod unexecuted;
mod whole;
