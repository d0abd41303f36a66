//! *Work*: the one measure in which quotas, lanes and blocks count what envelopes cost.
//!
//! An envelope costs every validator bytes, on its links and its disk, and it costs time. Counting bytes
//! alone would let a party buy hours of execution with a few short transactions. So an envelope's work is
//! the larger of its bytes and its time, and the unit of time is what a byte of the smallest honest
//! envelopes takes. For ordinary payments the bytes are the larger.
//!
//! Time is not measured here, since all validators must agree. Each kind of transaction has the work of
//! the worst that it can do in any state, whether or not it succeeds. `journal/work.md` has the
//! measurements. Every number here is a rule of the protocol, like those of `limits.rs`.

use bytes::Bytes;

use crate::{
    BatchBody, CertifiedBlock, Decision, Entry, Envelope, Instruction, Notice, Obligation,
    Parameters, Transaction, codec,
};

/// A signature, or a proof of possession of an Ed25519 key.
const SIGNATURE: u64 = 96;
/// The least that a transaction counts, which bounds how many a block can hold.
const PAYMENT: u64 = 16;
/// An instruction, with the two endings that it can bring about.
const INSTRUCTION: u64 = 64;
/// So much of an instruction's work is not time, but bounds the endings of a block. Its payer is spared it,
/// since an honest instruction can be shorter than its work.
const ROOM_FOR_ENDINGS: u64 = 24;
/// An instruction's ending repeats it in the history. This is half of what that takes beyond the repeat,
/// so that both together stay within twice the work.
const ENDING_BYTES: u64 = 16;
/// A dated instruction, which can also open an obligation, and whose ends are longer.
const DATED_INSTRUCTION: u64 = 80;
/// An addition to a net, or the opening of one.
const BOOKING: u64 = 64;
/// A leg of a `settle`, a waiver or a withholding. Most of it is room for the two events.
const CHANGE: u64 = 256;
/// A turn, or the use of an id: its record, and the removal of that.
const GUARD: u64 = 128;
/// A cancellation, which brings about one ending.
const CANCELLATION: u64 = 48;
/// What runs alone, and changes one account or one entry of the registry.
const UPKEEP: u64 = 32;
/// A pledge or a release, which copies and hashes its line's list of them.
const PLEDGE: u64 = 512;
/// What values a member's lines with all its prices, or rewrites its list of those.
const VALUATION: u64 = 32 << 10;
/// One price, on as many lines as there can be.
const PRICE: u64 = 416;
/// What reads all open motions.
const MOTION: u64 = 1 << 10;
/// What copies and hashes the record of an epoch that has as many seats as there can be.
const SEATS: u64 = 8 << 10;
/// A proof of possession of a voting key.
const PAIRING: u64 = 16 << 10;

/// The sums over an envelope's transactions from which its work follows.
#[derive(Default)]
pub(crate) struct Tally {
    time: u64,
    instructions: u64,
}

impl Tally {
    #[inline(always)]
    pub(crate) fn add(&mut self, transaction: &Transaction, signers: usize) {
        self.time += transaction.work(signers);
        self.instructions += u64::from(transaction.instruction().is_some());
    }

    /// The envelope's work, and the part of it that its payer's quota counts.
    pub(crate) fn work_and_charge(&self, bytes: &Bytes, signers: usize) -> (u64, u64) {
        let size = BatchBody::least_work(bytes) + ENDING_BYTES * self.instructions;
        let time = BatchBody::ENVELOPE_WORK + signers as u64 * SIGNATURE + self.time;
        (size.max(time), size.max(time - ROOM_FOR_ENDINGS * self.instructions))
    }

    /// The time that the transactions take, in payments.
    pub(crate) fn payments(&self) -> u64 {
        self.time / PAYMENT
    }
}

impl Entry {
    /// The most that it can add to an envelope's work.
    pub fn most_work(&self) -> u64 {
        let extra = ENDING_BYTES * u64::from(self.transaction.instruction().is_some());
        (codec::encoded_len(self) as u64 + extra).max(self.transaction.work(Envelope::MAX_SIGNERS))
    }
}

impl Transaction {
    /// The time that it takes in an envelope with this many signers, in units of work.
    #[inline(always)]
    pub fn work(&self, signers: usize) -> u64 {
        // Any of the signers may be a venue that one of the two members has mandated.
        let venues = signers.saturating_sub(1) as u64 / 2;
        match self {
            Self::Transfer { .. } | Self::Sweep { .. } => PAYMENT,
            Self::Trade { .. } => PAYMENT + venues,
            Self::Book(_) => BOOKING + venues,
            Self::Settle(set) => set.legs.len() as u64 * (CHANGE + venues),
            Self::Waive(_) | Self::Withhold(_) => CHANGE,
            Self::Turn(_) | Self::Once(_) => GUARD,
            Self::Line(terms) if terms.may_open() => VALUATION,
            Self::Line(_) | Self::RequireLines(_) | Self::AppointPoster(_) => CHANGE,
            Self::Prices(update) => {
                VALUATION + PRICE * (update.quotes.len() + update.remove.len()) as u64
            }
            Self::Pledge(_) | Self::Release(_) => PLEDGE,
            Self::InstructDated(_) => DATED_INSTRUCTION,
            Self::Instruct(_) => INSTRUCTION,
            Self::Cancel(_) => CANCELLATION,
            Self::OpenAccount { .. }
            | Self::Freeze { .. }
            | Self::Unfreeze { .. }
            | Self::GrantMandate { .. }
            | Self::RevokeMandate { .. }
            | Self::Appoint(_)
            | Self::RequireConsent(_) => UPKEEP,
            // Each also copies and hashes a page of the list of assets.
            Self::CreateAsset { .. } | Self::Issue { .. } | Self::Redeem { .. } => 3 * UPKEEP,
            Self::RotateKey { .. } | Self::SetRecoveryKey { .. } => UPKEEP + 2 * SIGNATURE,
            Self::Propose { decision } | Self::Approve { decision, .. } => MOTION + decision.work(),
            Self::Withdraw { .. } => MOTION,
            Self::ReplaceCredentials { .. } => SEATS + PAIRING,
            Self::DeclareProtocol { .. } => MOTION,
        }
    }
}

impl Decision {
    fn work(&self) -> u64 {
        use crate::Reconfiguration::*;
        match self {
            Self::AdmitParty { .. } => 2 * SIGNATURE,
            Self::ChangeGovernors { add, remove, .. } => {
                MOTION + (2 * add.len() + remove.len()) as u64 * SIGNATURE
            }
            Self::SetQuotas { .. }
            | Self::Suspend { .. }
            | Self::Reinstate { .. }
            | Self::CloseOut { .. } => 0,
            // It is worked out twice: to check it, and to carry it out.
            Self::Reconfigure { change } => match change {
                AdmitObserver { .. } => 2 * SEATS + PAIRING,
                ChangeValidators { .. }
                | Expel { .. }
                | ChangeValidatorsLoweringF { .. }
                | ExpelLoweringF { .. }
                | SetParameters { .. }
                | RaiseProtocol { .. }
                | SetClock { .. } => 2 * SEATS,
            },
        }
    }
}

/// The largest block that the rules allow, with any parameters. Every reader's limits follow from these.
impl CertifiedBlock {
    pub const MAX_TRANSACTIONS: usize = (Parameters::MAX_BLOCK_WORK / PAYMENT) as usize;
    /// Endings and events together.
    pub const MAX_NOTICE_ITEMS: usize = Self::max_notice_items(Parameters::MAX_BLOCK_WORK) as usize;
    pub const MAX_BYTES: usize = Self::max_bytes(Parameters::MAX_BLOCK_WORK);

    /// The canonical bytes of the envelopes, results and notices of a block with this much work. The proof
    /// comes on top.
    ///
    /// Envelopes take no more than their work. Beside them, nothing takes as much room for its work as an
    /// instruction, with a byte for its outcome and two endings. The events of the block's end take no work.
    pub const fn max_bytes(work: u64) -> usize {
        (work
            + work / INSTRUCTION
            + Self::max_endings(work) * Notice::MAX_BYTES_PER_ENDING
            + 2 * Obligation::TURNS_PER_BLOCK as u64 * Notice::MAX_BYTES_PER_EVENT) as usize
    }

    /// The most endings and events in a block with this much work.
    pub const fn max_notice_items(work: u64) -> u64 {
        Self::max_endings(work) + 2 * Obligation::TURNS_PER_BLOCK as u64
    }

    /// The most instructions that such a block ends, dated or not. An instruction ends two if it matches,
    /// lets two expire if it is left pending, and ends one if it is an amendment.
    pub const fn max_endings(work: u64) -> u64 {
        2 * (work / INSTRUCTION) + Instruction::REMOVALS_PER_BLOCK as u64
    }
}
