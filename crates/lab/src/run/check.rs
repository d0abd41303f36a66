//! The checker: holds the clients' record against the chain, as read back through the API.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{
    AccountId, Certified, CertifiedBlock, Digest, End as InstructionEnd, Entry, Envelope,
    EnvelopeResult, Height, Notice, Outcome, PartyId, PublicKey, Transaction,
    api::Receipt,
    development::{ISSUER, MEMBERS, party_key},
};

use super::{
    model::{self, Model},
    record::{Custody, End, Read, Record, Sent, Source},
    violation::{Promise, Promise::*, Violation, Violations},
};

/// P4's bound on the time from healing to the next commit.
const HEALING_US: u64 = 5_000_000;

/// How much of the chain a machine executes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Depth {
    /// All of it, and so every outcome is checked.
    Replay,
    /// Only what settled on the accounts that it read. Another machine vouches for the outcomes.
    Follow,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Verdict {
    pub violations: Vec<Violation>,
    /// The last checkpoint with one of this machine's envelopes. As checkpoints are hash-chained, a
    /// replay that has the same one has vouched for every outcome that its members were given.
    pub anchor: Option<(Height, Digest)>,
    /// The ids of the checkpoints from height 1, if this machine replayed them.
    pub replayed: Option<Vec<Digest>>,
}

pub(crate) struct Checker<'a> {
    record: &'a Record,
    depth: Depth,
    model: Model,
    parties: HashMap<PublicKey, PartyId>,
    /// Sent, and not yet met in the chain.
    awaited: HashMap<Digest, &'a Sent>,
    /// Met in the chain: all envelopes in a replay, otherwise this machine's.
    met: HashSet<Digest>,
    reads: BTreeMap<Height, Vec<&'a Read>>,
    read_accounts: HashSet<AccountId, foldhash::fast::FixedState>,
    /// Accepted by a member, and not yet met in the chain.
    notices: HashSet<(Height, Digest)>,
    /// The number of each member's next notice.
    numbers: HashMap<PartyId, u64>,
    checkpoints: Vec<Digest>,
    anchor: Option<(Height, Digest)>,
    violations: Violations,
}

impl<'a> Checker<'a> {
    pub(crate) fn new(record: &'a Record, accounts: u64, depth: Depth) -> Self {
        let mut reads = BTreeMap::<_, Vec<_>>::new();
        for read in record.all_reads() {
            reads.entry(read.height).or_default().push(read);
        }
        let parties = (0..=ISSUER.0).map(PartyId).map(|party| (party_key(party).public(), party));
        Self {
            record,
            depth,
            model: Model::new(accounts),
            parties: parties.collect(),
            awaited: record.sent.iter().map(|sent| (sent.id, sent)).collect(),
            met: HashSet::new(),
            read_accounts: reads.values().flatten().map(|read| read.account).collect(),
            reads,
            notices: record.notices.iter().copied().collect(),
            numbers: HashMap::new(),
            checkpoints: Vec::new(),
            anchor: None,
            violations: Violations::default(),
        }
    }

    /// Takes the chain's blocks in order, from height 1.
    pub(crate) fn block(&mut self, block: &CertifiedBlock) {
        let checkpoint = block.proof.checkpoint();
        let (height, id) = (checkpoint.height, checkpoint.id());
        if self.checkpoints.is_empty() {
            self.check_reads(Height(0), checkpoint.previous);
        }
        if height.0 != self.checkpoints.len() as u64 + 1
            || self.checkpoints.last().is_some_and(|last| *last != checkpoint.previous)
        {
            self.violations.add(P2, format_args!("block {height} does not follow the one before"));
        }
        if !block.is_in(checkpoint) || !block.is_whole_from(0) {
            self.violations.add(P2, format_args!("block {height} is not what its checkpoint says"));
        }
        self.checkpoints.push(id);
        self.model.begin_block(checkpoint.time);
        let mut first_index = 0;
        for (envelope, result) in block.executed() {
            let count = envelope.content().entries.len();
            if (result.first_index, result.outcomes.len()) != (first_index, count) {
                self.violations.add(P1, format_args!("block {height} misnumbers its transactions"));
            }
            if envelope.content().expiry < checkpoint.time {
                self.violations.add(P7, format_args!("block {height} holds an expired envelope"));
            }
            let signers = envelope.content().signers.iter();
            let signers = Vec::from_iter(signers.filter_map(|key| self.parties.get(key).copied()));
            // A validator sends this by itself after an upgrade. It moves nothing.
            let is_declaration = matches!(
                envelope.content().entries[..],
                [Entry { transaction: Transaction::DeclareProtocol { .. }, .. }]
            );
            if !self.record.changes.contains(&result.envelope) && !is_declaration {
                self.check_envelope(&signers, result, Receipt { height, first_index }, id);
                self.execute(&signers, envelope, result, height);
            }
            first_index += count as u32;
        }
        self.check_notices(&block.notices, height, id);
        self.check_reads(height, id);
    }

    fn check_notices(&mut self, notices: &[Notice], height: Height, checkpoint: Digest) {
        for notice in notices {
            if self.notices.remove(&(height, notice.leaf())) {
                self.anchor = Some((height, checkpoint));
            }
            let next = self.numbers.entry(notice.member).or_default();
            if notice.number != *next
                || notice.endings.iter().any(|it| it.instruction.member != notice.member)
            {
                self.violations
                    .add(P2, format_args!("block {height} misnumbers or misdirects a notice"));
            }
            *next = notice.number + 1;
        }
        let endings = notices.iter().flat_map(|notice| &notice.endings).copied();
        if self.depth == Depth::Replay {
            if !endings.eq(self.model.end_block()) {
                self.violations.add(
                    P2,
                    format_args!("block {height} ends other instructions than it serially does"),
                );
            }
            return;
        }
        for ending in endings {
            let other = match ending.end {
                InstructionEnd::Settled { other_account, .. } => other_account,
                _ => ending.instruction.account,
            };
            if [ending.instruction.account, other].iter().any(|it| self.read_accounts.contains(it))
            {
                self.model.follow_ending(ending);
            }
        }
    }

    fn check_envelope(
        &mut self,
        signers: &[PartyId],
        result: &EnvelopeResult,
        place: Receipt,
        checkpoint: Digest,
    ) {
        let (id, height) = (result.envelope, place.height);
        let sent = self.awaited.remove(&id);
        let repeated = match (sent, self.depth) {
            (None, Depth::Follow) => self.met.contains(&id),
            _ => !self.met.insert(id),
        };
        let mut broke = |promise, what: std::fmt::Arguments| {
            self.violations.add(promise, format_args!("envelope {id} at height {height} {what}"));
        };
        if repeated {
            return broke(P1, format_args!("is in the chain for the second time"));
        }
        let Some(sent) = sent else {
            let member = signers.iter().find(|signer| signer.0 < MEMBERS);
            let ours = member.is_none_or(|member| self.record.members.contains(member));
            // The liar `costly` has a member and the issuer sign instructions, which stay pending.
            let is_costly = member.is_some() && signers.contains(&ISSUER);
            let is_harmless = |outcome: &Outcome| {
                outcome.is_failure() || is_costly && *outcome == Outcome::Pending
            };
            if ours && !result.outcomes.iter().all(is_harmless) {
                broke(P7, format_args!("moved assets, but no member sent it"));
            }
            return;
        };
        self.anchor = Some((height, checkpoint));
        for (validator, receipt) in sent.receipts.iter().filter(|(_, told)| *told != place) {
            broke(P1, format_args!("is at {place:?}, but validator {validator} gave {receipt:?}"));
        }
        match sent.end {
            End::Certified { place: told, .. } if told != place => {
                broke(P1, format_args!("is at {place:?}, but was certified at {told:?}"));
            }
            End::Certified { leaf, .. } if leaf != result.leaf() => {
                broke(P7, format_args!("has other outcomes than its member accepted"));
            }
            End::Certified { checkpoint: told, .. } if told != checkpoint => {
                broke(P2, format_args!("was certified under another checkpoint"));
            }
            End::Expired => broke(P7, format_args!("committed, but its member accepted an expiry")),
            _ if sent.said_expired => {
                broke(P7, format_args!("committed, but an honest validator signed its expiry"));
            }
            _ if sent.custody == Custody::Nobody => {
                broke(P5, format_args!("committed, although every validator had refused it"));
            }
            _ => {}
        }
    }

    fn execute(
        &mut self,
        signers: &[PartyId],
        envelope: &Envelope,
        result: &EnvelopeResult,
        height: Height,
    ) {
        let executed = envelope.content().entries.iter().zip(&result.outcomes);
        for ((entry, &outcome), index) in executed.zip(result.first_index..) {
            if self.depth == Depth::Replay {
                let serial = self.model.execute_at(signers, &entry.transaction, index);
                if serial != outcome {
                    let what = format_args!("{height}:{index} is {outcome}, but serially {serial}");
                    self.violations.add(P2, what);
                }
            } else if let (Outcome::Pending, Transaction::Instruct(it)) =
                (outcome, &entry.transaction)
            {
                if self.read_accounts.contains(&it.account) {
                    self.model.follow_pending(**it);
                }
            } else if outcome == Outcome::Settled {
                let was_read = |account| self.read_accounts.contains(&account);
                let legs = model::legs(&entry.transaction);
                for leg in legs.filter(|leg| was_read(leg.from) || was_read(leg.to)) {
                    self.model.post(leg);
                }
            }
        }
    }

    fn check_reads(&mut self, height: Height, checkpoint: Digest) {
        for read in self.reads.remove(&height).unwrap_or_default() {
            self.check_freshness(read);
            if read.checkpoint != checkpoint {
                self.violations.add(P2, format_args!("{read} has another root than the chain"));
            }
            if read.answer != self.model.account(read.account) {
                let what = format_args!("{read} differs from a serial replay");
                self.violations.add(promises_of(read.source).1, what);
            }
        }
    }

    fn check_freshness(&mut self, read: &Read) {
        if read.height < read.floor {
            let what = format_args!("{read} is older than {}", read.floor);
            self.violations.add(promises_of(read.source).0, what);
        }
    }

    /// `cut_short` is why the chain could not be read to its end. That fails the run, and leaves
    /// open what the rest of the chain holds.
    pub(crate) fn finish(mut self, cut_short: Option<String>) -> Verdict {
        let (whole, reached) = (cut_short.is_none(), Height(self.checkpoints.len() as u64));
        for (height, reads) in std::mem::take(&mut self.reads) {
            if whole {
                let source = reads[0].source;
                let what =
                    format_args!("{source:?} answered from height {height}, beyond the chain");
                self.violations.add(promises_of(source).1, what);
            } else {
                reads.iter().for_each(|read| self.check_freshness(read));
            }
        }
        for sent @ Sent { id, custody, end, .. } in &self.record.sent {
            let met = !self.awaited.contains_key(id);
            if !met && sent.heights().any(|height| whole || height <= reached) {
                let what = format_args!("envelope {id} had a receipt, but is not in the chain");
                let what = format_args!("{what} up to height {reached}");
                self.violations.add(P1, what);
            }
            if *custody == Custody::Accepted && matches!(end, End::Unanswered | End::Refused) {
                let fate = match (met, whole) {
                    (true, _) => "is",
                    (false, true) => "is not",
                    (false, false) => "may be",
                };
                let what = format_args!("envelope {id} was accepted and {fate} in the chain");
                let what = format_args!("{what}, but its member never got a proof");
                self.violations.add(P5, what);
            }
        }
        if let Some((height, _)) =
            self.notices.iter().filter(|(at, _)| whole || *at <= reached).min()
        {
            let what = format_args!("a member accepted a notice that block {height} does not hold");
            self.violations.add(P7, what);
        }
        if self.record.unended > 0 {
            let what = format_args!(
                "members never learnt the end of {} instructions",
                self.record.unended
            );
            self.violations.add(P5, what);
        }
        for (validator, said) in &self.record.last_words {
            if let Err(why) = said {
                let what = format_args!("validator {validator} did not reach the others: {why}");
                self.violations.add(P2, what);
            }
        }
        self.check_timeline();
        let replayed = (self.depth == Depth::Replay).then_some(self.checkpoints);
        let unread = cut_short.map(|detail| Violation { promise: Run, detail });
        let violations = unread.into_iter().chain(self.violations.0).collect();
        Verdict { violations, anchor: self.anchor, replayed }
    }

    fn check_timeline(&mut self) {
        for outage in &self.record.outages_us {
            if first_commit_us(&self.record.sent, outage.start).is_some_and(|at| at < outage.end) {
                let what = format_args!("something committed without a quorum, in {outage:?} us");
                self.violations.add(P4, what);
            }
        }
        for backlog in &self.record.backlogs_us {
            if first_commit_us(&self.record.sent, backlog.start).is_some_and(|at| at < backlog.end)
            {
                let what = format_args!("an envelope was taken past the bound, in {backlog:?} us");
                self.violations.add(P5, what);
            }
        }
        for &healed in &self.record.healings_us {
            // The promise is void if the load ended, or the quorum went again, before it was due.
            let due = healed + HEALING_US;
            let interrupted =
                self.record.outages_us.iter().any(|o| (healed..due).contains(&o.start));
            let binding = !interrupted && self.record.sent.iter().any(|sent| sent.sent_us > healed);
            if binding && first_commit_us(&self.record.sent, healed).is_none_or(|at| at > due) {
                let what = format_args!("nothing new committed in the 5 s from {healed} us");
                self.violations.add(P4, what);
            }
        }
    }
}

/// When a member first learnt of the commit of anything that was sent from `since_us` on.
pub(crate) fn first_commit_us(sent: &[Sent], since_us: u64) -> Option<u64> {
    sent.iter().filter(|sent| sent.sent_us >= since_us).filter_map(|sent| sent.committed_us).min()
}

/// What a stale read from this source breaks, and what an untrue one does.
fn promises_of(source: Source) -> (Promise, Promise) {
    match source {
        Source::Validator(_) => (P3, P3),
        Source::Returning(_) => (P6, P6),
        Source::Client => (P3, P7),
    }
}

#[cfg(test)]
mod tests;
