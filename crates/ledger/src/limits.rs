//! The constants on which the outcome of a transaction depends.
//!
//! Validators that differed in one of these would compute different states, so changing one makes a new
//! version of the protocol.

use tallyrun_protocol::{Envelope, Timestamp, record};

/// How many accounts or parties there can be. All ids fit 32 bits.
pub const MAX_IDS: u64 = u32::MAX as u64;
/// How many assets there can be. A holding takes at most 13 bytes in a proof, so an account that was
/// sent some of every asset is still under 7 MB, which clients accept.
pub const MAX_ASSETS: u64 = 1 << 19;

/// The quota of a governor, a recovery key or a validator: over a hundred of the costliest transactions
/// that they send, and thousands of the others.
pub(crate) const UPKEEP_WORK_PER_DAY: u64 = 4 << 20;

/// What a payer is charged after the block for each obligation that its transactions have opened. It pays for the
/// four events that tell two members when that falls due and when it lapses.
pub(crate) const OPENING_WORK: u64 = 512;

/// From the opening of a draft until the epoch may end. A validator that is to leave takes no more
/// envelopes meanwhile, so that those which it has taken are ordered while it still has a lane.
pub const NOTICE_MS: u64 = 1_000;
/// Each new epoch costs everybody a pause, and every node and client a proof for ever. So a seat has
/// only this many replacements of its credentials in hand, enough for a move that goes wrong twice
/// and a leak. It regains one in each period, and must leave a gap between two.
pub(crate) const REPLACEMENTS_IN_HAND: u64 = 4;
pub(crate) const REPLACEMENT_PERIOD_MS: u64 = 30 * Timestamp::DAY_MS;
pub(crate) const REPLACEMENT_GAP_MS: u64 = 3_600_000;

const _: () = {
    // An account's record stores ids in 32 bits, and an asset's beside the bit that marks a hold.
    assert!(MAX_IDS <= u32::MAX as u64 && MAX_ASSETS <= record::HELD as u64);
    // A governor can send any envelope that is well formed.
    assert!(Envelope::MAX_WORK <= UPKEEP_WORK_PER_DAY);
    // A validator that replaces its keys as often as it may has work left to declare its protocol
    // version. Each replacement has taken effect long before the next.
    assert!((REPLACEMENTS_IN_HAND + 1) * Envelope::MAX_WORK < UPKEEP_WORK_PER_DAY);
    assert!(NOTICE_MS < REPLACEMENT_GAP_MS);
};
