//! The pace of ordering, and every span that is fitted to it.
//!
//! A span that is counted in blocks but means a time is written as that time, so that it keeps its length
//! when [`BLOCK_INTERVAL_MS`] changes. Δ and the timers of a view are not here: they follow the network,
//! and `consensus::liveness::pacemaker` derives them.

/// About how long a busy network across continents takes for a block.
pub const BLOCK_INTERVAL_MS: u64 = 200;

/// How many blocks are made in this time.
const fn blocks_in(ms: u64) -> u64 {
    ms.div_ceil(BLOCK_INTERVAL_MS)
}

// Proposing.

/// A leader waits this long after the last block, so that a fast network does not spend its time on
/// certificates. The timers allow for it.
pub const LEADER_PAUSE_MS: u64 = BLOCK_INTERVAL_MS / 8;
/// Empty blocks go on, because they move time and carry state certificates. An idle network never makes
/// more blocks than a busy one across continents.
pub const IDLE_INTERVAL_MS: u64 = BLOCK_INTERVAL_MS;

// Whether a block is valid. All validators must have the same, so a change here raises the links' version.

/// While execution keeps up, a block's certificate is for one of the last so many blocks.
pub const PROMPT_BLOCKS: u64 = blocks_in(800);
/// The validator that has been benched longest gets a new chance at every such height, so in the long
/// run liars can make one view in this many fail.
pub const PARDON_EVERY_BLOCKS: u64 = blocks_in(204_800);
/// The leaders' order is drawn anew this often, so that corrupting neighbours in it brings no lasting gain.
pub const SHUFFLE_EVERY_VIEWS: u64 = blocks_in(204_800);
/// One seat of the roster passes on after so many blocks.
pub const TURNOVER_BLOCKS: u64 = blocks_in(2_000);
/// Each eviction puts that off by so many, up to the second figure. With a quarter as long, liars that conceal
/// their QCs kept the p99 above 2 s.
pub const STANDSTILL_BLOCKS: u64 = blocks_in(819_200);
pub const LONGEST_STANDSTILL_BLOCKS: u64 = 4 * STANDSTILL_BLOCKS;
/// A consent keeps the seats for so many views after its own. That lets any one of the five renew the lease.
pub const LEASE_VIEWS: u64 = 12;
/// A complaint counts for so many views.
pub const COMPLAINT_VIEWS: u64 = 64;

// What a validator keeps, and for how long.

/// How many committed blocks stay in memory, for leaders from whom liars have kept them.
pub const REMEMBERED_BLOCKS: usize = blocks_in(1_600) as usize;
// With a third lying, eight blocks in a row are by liars less than once in 10,000 views.
const _: () = assert!(REMEMBERED_BLOCKS >= 8);
/// Votes are kept for this many views after their QC, to catch a second one. A later one can do no harm.
pub const RECENT_VIEWS: u64 = blocks_in(800);
/// How many views' worth of votes and of timeouts each validator may have on file. An honest one needs
/// the recent views, this one and the few by which it may be ahead. A flood displaces only its sender.
pub const TALLY_DEPTH: usize = 2 * RECENT_VIEWS as usize;
/// Liars can show their endorsements to some only, so we sign a few heights that are certified. Those
/// who lack an older certificate than this get a newer one from the next blocks.
pub const RECENT_HEIGHTS: u64 = blocks_in(800);
/// How many blocks apart in execution validators can be and still form a certificate. If they are further,
/// blocks become empty until the slow ones are this close again.
pub const EXECUTION_SPREAD: usize = blocks_in(51_200) as usize;
/// A lane is trusted with what it had in so many blocks, which is as far back as every validator
/// remembers. A leader finds one or two blocks' worth waiting, so a lane can treble before it has to wait.
pub const TRUST_BLOCKS: usize = REMEMBERED_BLOCKS - 1;
/// In blocks. Clearing walks every lane and every open block, so it is not done at each commit. An author
/// that lost its disk may wait this long behind its own dead fork.
pub const CLEAR_LANES_EVERY: u64 = blocks_in(3_200);
/// How many certified blocks stay in memory, for clients that ask again.
pub const KEPT_BLOCKS: usize = blocks_in(6_400) as usize;

// Catching up.

/// A peer that wants nothing older than this many blocks is about to vote, not catching up. We commit
/// about that many while it notices its gap and its request travels.
pub const RECENT_BLOCKS: u64 = blocks_in(800);
/// A validator that lacks the data of more committed blocks than this is catching up, and refuses envelopes.
pub const MAX_UNFETCHED_BLOCKS: u64 = blocks_in(3_200);
/// How many committed blocks have their batches fetched at once. Across continents that brings them some
/// twenty times as fast as the chain grows, and it bounds the batches that wait in memory.
pub const FETCH_WINDOW: u64 = blocks_in(6_400);

// Standbys and clients.

/// An honest validator's batch is with any leader on earth this long after it took an envelope.
pub const REACH_MS: u64 = 350;
/// A standby admits no envelope that it has held for less than this: the home's batch must reach a leader,
/// and a block come. So a client can tell from the certified time of an envelope's block whether a standby
/// can have been needed.
pub const SHORTEST_HOLD_MS: u64 = REACH_MS + NEXT_BLOCK_MS;
/// A busy client gathers envelopes for this long before it sends them to their standbys.
pub const HOLD_GROUP_MS: u64 = 200;
/// A hold counts from at most this long before it arrives. That is too short for a block to have overtaken it.
pub const OLDEST_HOLD_MS: u64 = HOLD_GROUP_MS * 5 / 4;
const _: () = assert!(OLDEST_HOLD_MS < REACH_MS);
/// Each block makes a standby's sums of rescued work forget this part of themselves.
pub const RESCUE_MEMORY_BLOCKS: u64 = blocks_in(12_800);
/// After a refusal or a failure a client leaves its home alone for this long, since less than a block
/// cannot make room.
pub const RETRY_PAUSE_MS: u64 = BLOCK_INTERVAL_MS;
/// Whoever waits this long has usually seen another block, which may have brought results.
pub const NEXT_BLOCK_MS: u64 = BLOCK_INTERVAL_MS * 5 / 4;

// Lanes on an uplink that is full.

/// A lane may be late once in this time and still be vouched for, since honest authors have hiccups.
pub const LATE_BATCH_MS: u64 = 60_000;
/// How long a congestion outlasts the last sign of it, since those who were refused come back with all
/// that they have kept. It is also the longest that a congestion holds back what a quorum has.
pub const CONGESTION_MS: u64 = 5_000;
/// On a full uplink, a batch or an answer waits for about this many Δ behind what its sender has admitted.
pub const QUEUE_DELAYS: u64 = 8;
/// A survey walks every lane, and an acknowledgement waits for the next. This is a sixth of the usual Δ.
pub const SURVEY_PERIOD_MS: u64 = 40;
/// On a full uplink it is half of Δ, like the time between batches, or acknowledgements would take a tenth
/// of the bandwidth.
pub const CONGESTED_SURVEY_PERIOD_MS: u64 = 3 * SURVEY_PERIOD_MS;
