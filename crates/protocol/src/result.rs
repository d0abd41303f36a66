//! What became of each transaction, and the proof of it.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Certified, Checkpoint, CheckpointProof, Digest, Envelope, Height, Notice, json::Decimals,
    merkle,
};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Settled,
    UnknownAccount,
    UnknownAsset,
    Unauthorized,
    Frozen,
    InsufficientSecurities,
    InsufficientCash,
    /// Another transaction of the same linked group failed.
    LinkedFailure,
    /// There is no such party in the role that the transaction needs.
    UnknownParty,
    KeyInUse,
    SymbolInUse,
    SupplyExceeded,
    /// All ids of that kind are taken.
    LedgerFull,
    /// It is recorded, and waits for others: an instruction for the other side, or a motion for more
    /// governors.
    Pending,
    /// A party whose consent it needs is suspended.
    Suspended,
    /// No open motion has that number and that decision.
    UnknownMotion,
    AccountsQuota,
    HoldingsQuota,
    AssetsQuota,
    /// The envelope's first signer has used up its work for the day.
    WorkQuota,
    MotionsQuota,
    /// The two members have already used that trade id.
    DuplicateInstruction,
    /// The member has no pending instruction with that counterparty and trade id.
    UnknownInstruction,
    /// The block's time is past the instruction's validity.
    ValidityEnded,
    /// The counterparty's pending instruction is for the same side.
    MismatchSide,
    /// The counterparty's pending instruction names another asset.
    MismatchAsset,
    /// The counterparty's pending instruction names another quantity.
    MismatchQuantity,
    /// The counterparty's pending instruction names other cash.
    MismatchCash,
    InstructionsQuota,
    /// The venue has too little left today of what a member's mandate allows.
    MandateExceeded,
    /// There is no such seat, or its holder is not the validator or the observer that the change needs.
    UnknownValidator,
    /// Another party, or another validator or observer, has that name.
    NameInUse,
    /// With the changes already decided, the next epoch would replace more than f validators.
    TooManyChanges,
    /// The network could not run with these parameters, or they change the horizon.
    UnsoundParameters,
    /// It is not the next protocol version, or some validator has not declared its support for it.
    UnsupportedProtocol,
    /// The validator has replaced its credentials within the last hour, or too often of late.
    TooSoon,
    /// A key to be removed is no governor's, or the governors would be too few for their threshold.
    UnsoundGovernors,
    /// The date in the trade's id has passed, and no side of it is pending. It may have settled before,
    /// but never will from now on.
    SentTooLate,
    /// The date in the trade's id, or if it has none the validity, is more than 31 days ahead. Or
    /// `settle_at` is, in a netted trade, or more than 400 in another.
    TooFarAhead,
    /// The trade is agreed, and is part of an obligation. Nothing has moved.
    Matched,
    /// The counterparty's pending instruction names another currency.
    MismatchCurrency,
    /// The counterparty's pending instruction has no date or another, or differs in whether it is netted.
    MismatchDate,
    /// The net's date has come, so nothing can be added to it.
    NetClosed,
    /// There was no such obligation before this block. It may have ended.
    UnknownObligation,
    /// The obligation had not fallen due before this block.
    NotDue,
    /// The obligation cannot settle in such a part, or other amounts remain than the waiver names.
    BadPart,
    /// An earlier transaction of this block has settled or marked the obligation.
    ObligationTaken,
    /// The member's side of the obligation already has that mark.
    AlreadyMarked,
    /// The member has no mandate in force for the venue that it would appoint.
    NoMandate,
    /// The waiver was to be the last, but the other side of the obligation has no mark.
    NotMarked,
    /// The series has another head than the turn names, so nothing of the envelope ran.
    OutOfTurn,
    /// The party has already used that id for these very entries. The id's record has their outcome.
    Repeated,
    /// The party has already used that id for other entries, or with another date.
    IdInUse,
    /// A member withholds the obligation.
    Withheld,
    /// The member withholds the obligation already.
    AlreadyWithheld,
    /// The member does not withhold the obligation that it would release.
    NotWithheld,
    /// The receiving account takes only the deliveries that its member signs.
    NoConsent,
    /// Fewer validators could fail in the next epoch, and the decision does not accept so few.
    LowersF,
    /// A new party's name has only digits, so it could be taken for an id.
    NumericName,
    /// The line has too little cover left in this block.
    Uncovered,
    /// There is no such line. For a trade: one of the members takes dated trades only on its lines.
    NoLine,
    /// The creditor's prices are past their `good_until`.
    PricesExpired,
    /// The update's number is not the next of the member's price list.
    PricesOutOfOrder,
    /// The creditor accepts no more of that asset on one line, or none at all.
    PledgeLimit,
    /// The account has not pledged so much of that asset to that creditor.
    NotPledged,
    /// The two members are in a close-out, in which only the survivor acts.
    ClosedOut,
    /// The member has given as many lines as one can.
    LinesQuota,
    /// The member would have more prices than one can.
    PricesQuota,
    /// The line has as many pledges as one can.
    PledgesQuota,
}

impl Outcome {
    /// A transaction that failed has changed nothing.
    pub fn is_failure(self) -> bool {
        !matches!(self, Self::Settled | Self::Pending | Self::Matched)
    }
}

impl std::fmt::Display for Outcome {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// A leaf of a block's results tree. The transaction at position `p` of the envelope has the index
/// `first_index + p` and the outcome `outcomes[p]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct EnvelopeResult {
    pub envelope: Digest,
    pub first_index: u32,
    pub outcomes: Vec<Outcome>,
    /// The id of each account, asset, party, motion or seat that a transaction created, in order. A turn
    /// that ran has the height of the turn before it here, or 0.
    pub created: Vec<u64>,
    /// What each settled sweep moved, in order. With this a block tells all its movements to a reader
    /// that knows no balance.
    #[serde(with = "Decimals")]
    pub swept: Vec<u64>,
}

impl EnvelopeResult {
    pub fn leaf(&self) -> Digest {
        Digest::of("result", self)
    }
}

/// The tree whose root is a checkpoint's `results_root`.
pub fn results_tree(results: &[EnvelopeResult], notices: &[Notice]) -> merkle::Tree {
    let results = results.iter().map(EnvelopeResult::leaf);
    merkle::Tree::new(results.chain(notices.iter().map(Notice::leaf)).collect())
}

/// All the leaves of a block's results tree.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockResults {
    pub envelopes: Vec<EnvelopeResult>,
    /// By member, and then by number.
    pub notices: Vec<Notice>,
}

impl BlockResults {
    pub fn tree(&self) -> merkle::Tree {
        results_tree(&self.envelopes, &self.notices)
    }

    /// The ids of its envelopes, its notices and the ends that those tell.
    pub fn ids(&self) -> impl Iterator<Item = Digest> {
        let envelopes = self.envelopes.iter().map(|result| result.envelope);
        envelopes.chain(self.notices.iter().flat_map(Notice::ids))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CertifiedResult {
    pub result: EnvelopeResult,
    pub path: merkle::Path,
    pub proof: CheckpointProof,
}

impl CertifiedResult {
    pub fn height(&self) -> Height {
        self.proof.checkpoint().height
    }
}

impl Certified for CertifiedResult {
    fn proof(&self) -> &CheckpointProof {
        &self.proof
    }

    fn proof_mut(&mut self) -> &mut CheckpointProof {
        &mut self.proof
    }

    fn is_in(&self, checkpoint: &Checkpoint) -> bool {
        self.path.root(self.result.leaf()) == Some(checkpoint.results_root)
    }
}

/// All that one block did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CertifiedBlock {
    pub results: Vec<EnvelopeResult>,
    /// The instructions that ended in it, and the obligations that changed.
    pub notices: Vec<Notice>,
    /// The envelopes of the last results: of all, unless the reader began inside this block.
    pub envelopes: Vec<Envelope>,
    pub proof: CheckpointProof,
}

impl CertifiedBlock {
    pub fn height(&self) -> Height {
        self.proof.checkpoint().height
    }

    /// Each envelope with its result.
    pub fn executed(&self) -> impl Iterator<Item = (&Envelope, &EnvelopeResult)> {
        let skipped = self.results.len().saturating_sub(self.envelopes.len());
        self.envelopes.iter().zip(&self.results[skipped..])
    }

    /// What it counts for in a page, or in a reader's queue: its bytes, and 16 more for each transaction,
    /// ending and event, since the shortest take as much memory as any. Parsed, a block takes at most
    /// about six times this.
    pub fn size(&self) -> usize {
        let transactions = self.results.iter().map(|result| result.outcomes.len());
        let items = self.notices.iter().map(Notice::items);
        crate::codec::encoded_len(self) + 16 * transactions.chain(items).sum::<usize>()
    }

    /// Whether it has the envelope of every transaction from `index` on.
    pub fn is_whole_from(&self, index: u32) -> bool {
        let end = |result: &EnvelopeResult| result.first_index as usize + result.outcomes.len();
        self.results.iter().filter(|&result| end(result) > index as usize).count()
            <= self.envelopes.len()
    }
}

impl Certified for CertifiedBlock {
    fn proof(&self) -> &CheckpointProof {
        &self.proof
    }

    fn proof_mut(&mut self) -> &mut CheckpointProof {
        &mut self.proof
    }

    fn is_in(&self, checkpoint: &Checkpoint) -> bool {
        results_tree(&self.results, &self.notices).root() == checkpoint.results_root
            && self.envelopes.len() <= self.results.len()
            && self.executed().all(|(envelope, result)| envelope.id() == result.envelope)
    }
}
