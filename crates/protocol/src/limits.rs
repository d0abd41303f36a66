//! The limits that decide whether an envelope, a batch or a genesis is valid, and what a transaction does.
//!
//! Validators that differed in one of these would disagree, so changing one makes a new version of the
//! protocol. The same goes for the constants of `ledger::limits`, for those beside the rules for blocks
//! ([`validity`](crate::validity)), for the [`work`](crate::work) of each transaction, and for those that give hashes their shape ([`merkle`](crate::merkle),
//! [`record`](crate::record)). Other constants only tune, or say beside them that they are part of a format.

use crate::{
    BatchBody, Credentials, Envelope, EpochRecord, Genesis, Instruction, Line, Motion, Notice,
    Obligation, Once, Parameters, PriceList, PriceUpdate, Reconfiguration, Series, SettlementSet,
    Timestamp, Transaction, Turn,
};

impl Envelope {
    pub const MAX_BYTES: usize = 256 << 10;
    /// As much as the longest envelope has by its bytes.
    pub const MAX_WORK: u64 = Self::MAX_BYTES as u64 + BatchBody::ENVELOPE_WORK;
    pub const MAX_SIGNERS: usize = 128;
}

impl Transaction {
    /// More would leave no room for a whole unit in 64 bits.
    pub const MAX_DECIMALS: u8 = 18;
}

impl BatchBody {
    /// The most [`work`](crate::Batch::work) that one batch may hold.
    pub const MAX_WORK: u64 = 512 << 10;
    /// What a batch costs before it holds anything.
    pub const BASE_WORK: u64 = 128;
    /// What an envelope costs on top of its length.
    pub const ENVELOPE_WORK: u64 = 32;
}

impl Parameters {
    /// Every validator and every follower must be able to hold a block with its results. This is still
    /// room for 800,000 trades.
    pub const MAX_BLOCK_WORK: u64 = 16 << 20;
    /// The most before protocol 3, and the default. What liars can order without paying, or beyond the honest lanes' share, is
    /// counted in blocks of this size, so that larger ones give them nothing.
    pub const SMALL_BLOCK_WORK: u64 = 8 << 20;
    /// Beyond this a validator could not hold a lane in memory.
    pub const MAX_LANE_WORK: u64 = 1 << 30;
}

impl Instruction {
    /// A block begins by removing this many instructions that are overdue. The rest wait,
    /// so that a block stays in proportion to its work however many expire at once.
    pub const REMOVALS_PER_BLOCK: usize = 16_384;
    /// The longest that the ledger can be asked to remember an instruction that has ended, which nobody
    /// can take back.
    pub const MAX_REMEMBERED_MS: u64 = 31 * Timestamp::DAY_MS;
}

impl Obligation {
    /// So many fall due or lapse in one block. The rest wait.
    pub const TURNS_PER_BLOCK: usize = 8_192;
    /// How far ahead the date of a trade's own can be: a year's repo, and some slack.
    pub const MAX_AHEAD_MS: u64 = 400 * Timestamp::DAY_MS;
    /// The same for a net, which nobody can end before its date.
    pub const MAX_NET_AHEAD_MS: u64 = 31 * Timestamp::DAY_MS;
    /// From falling due until it lapses.
    pub const LAPSE_MS: u64 = 90 * Timestamp::DAY_MS;
    /// No part is smaller than what remains divided by this.
    pub const MOST_PARTS: u128 = 100;
    /// A part whose cash is rounded moves at least so much of it. The two bound what rounding can gain.
    pub const LEAST_ROUNDED_CASH: u128 = 1_000;
}

impl Turn {
    /// Half an envelope, so that the longest note leaves room for what it speaks of.
    pub const MAX_NOTE_BYTES: usize = 128 << 10;
}

impl Series {
    /// What a series counts against its party's quota of accounts.
    pub const ACCOUNTS: u64 = 3;
}

impl Once {
    /// How far ahead `until` can be.
    pub const MAX_AHEAD_MS: u64 = Instruction::MAX_REMEMBERED_MS;
    /// A block begins by forgetting this many ids whose dates have passed. The rest wait.
    pub const REMOVALS_PER_BLOCK: usize = 16_384;
}

impl SettlementSet {
    pub const MAX_LEGS: usize = 1_000;
}

impl Line {
    /// How many one member can give. One that was removed counts until its pledges are released.
    pub const MAX_PER_MEMBER: usize = 1_024;
    /// How many pairs of an account and an asset can be pledged on one line.
    pub const MAX_PLEDGES: usize = 128;
}

impl PriceList {
    pub const MAX_QUOTES: usize = 16_384;
}

impl PriceUpdate {
    /// Quoted and removed together.
    pub const MAX_ASSETS: usize = 512;
}

impl Genesis {
    pub const MAX_VALIDATORS: usize = 1024;
}

impl Notice {
    /// A member with more endings or events in a block gets several notices, so that a proof is short.
    pub const MAX_ENDINGS: usize = 128;
    /// The canonical bytes of a notice with the end of one instruction, dated or not, in which every id and
    /// number is the largest that a ledger can hold.
    pub const MAX_BYTES_PER_ENDING: u64 = 186;
    /// The same with one event of an obligation between two members.
    pub const MAX_BYTES_PER_EVENT: u64 = 320;
}

impl Motion {
    /// Long enough for a board to meet, and short enough that a forgotten approval does not count
    /// in circumstances that its governor never saw.
    pub const LIFETIME_MS: u64 = 30 * Timestamp::DAY_MS;
    /// How many open motions one governor's approval can stand on, which bounds their memory.
    pub const MAX_PER_GOVERNOR: usize = 32;
}

impl Reconfiguration {
    pub const MAX_NAME_BYTES: usize = 64;
}

impl Credentials {
    pub const MAX_ADDRESS_BYTES: usize = 260;
}

impl EpochRecord {
    /// Two centuries, so that the dates in trade ids still fit their 13 digits.
    pub const MAX_CLOCK_AHEAD_MS: u64 = 73_000 * Timestamp::DAY_MS;
}

const _: () = {
    // The largest envelope fits in a batch, and the largest batch in some block.
    assert!(BatchBody::BASE_WORK + Envelope::MAX_WORK <= BatchBody::MAX_WORK);
    assert!(BatchBody::MAX_WORK <= Parameters::SMALL_BLOCK_WORK);
    // The most signers, each with a key and a signature, leave room for transactions.
    assert!(Envelope::MAX_SIGNERS * (32 + 64) < Envelope::MAX_BYTES / 2);
    // Every validator has an id, and a whole unit of every asset is a quantity.
    assert!(Genesis::MAX_VALIDATORS <= u16::MAX as usize);
    assert!(10u64.checked_pow(Transaction::MAX_DECIMALS as u32).is_some());
};
