//! What lets a network change its software without stopping. `docs/operate/upgrading.md` has the procedure.
//!
//! Each validator tells its peers which [release](releases) it runs, and declares on
//! the ledger the newest protocol version that it supports. From those declarations follows the
//! network's [readiness] for the next version, to which the governors can then raise it.

pub(crate) mod readiness;
pub(crate) mod releases;
