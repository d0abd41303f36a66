//! Filling the gaps in this validator's history from its peers, in the background.
//!
//! A validator that takes a peer's snapshot skips the heights before it. If it never got them, a
//! network whose validators were each away once would end with nobody holding the whole chain.
//!
//! The `filler` decides what to fill in, a `turn` at a time, and the `fetcher` whom to ask. Peers answer with a
//! page of heights, the highest first. Each `page` is verified against the one above, so a liar can only waste time.
//!
//! Damage makes gaps too, and `scrub` looks for it. Results whose blocks are held can be had without
//! peers, by `recompute`, and so can heights whose blocks are `stranded`.
//! `links` fetches the checkpoints that lead across what nobody holds, and `recent` the results that verdicts need.
//! Stranded blocks, and damaged ones that are still `unexecuted`, are got `by_id`.

mod by_id;
mod fetcher;
pub(crate) mod filler;
mod links;
mod page;
mod recent;
pub(crate) mod recompute;
pub(crate) mod scrub;
mod shares;
mod stranded;
mod turn;
mod unexecuted;
