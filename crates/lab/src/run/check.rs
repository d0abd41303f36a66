//! The checker: holds the clients' record against the chain, as read back through the API.
//!
//! It takes both piece by piece, in whichever order they come, and forgets what it has paired up. So it
//! keeps the ledger's state and what is on its way, but of the past only an id for each block, and
//! whatever found no partner: envelopes that failed to commit, and those that liars made up.

mod first_commits;

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{
    AccountId, BlockResults, Certified, CertifiedBlock, Decision, Digest, Entry, Envelope,
    EnvelopeResult, Genesis, Height, Notice, Outcome, PartyId, PublicKey, Timestamp, Transaction,
    api::Receipt,
    development::{ISSUER, MEMBERS, VENUE},
};
use tallyrun_rulebook::{Census, Rulebook};

use self::first_commits::FirstCommits;
use super::{
    clearing,
    record::{Closing, Custody, End, Read, Record, Sent, Source},
    violation::{Promise, Promise::*, Violation, Violations},
};

/// P4's bound on the time from healing to the next commit.
const HEALING_US: u64 = 5_000_000;

/// How much of the chain a machine executes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Depth {
    /// All of it, and so every outcome is checked.
    Replay,
    /// Only what settled on the accounts that it read, so all reads must come before the first block.
    /// Another machine vouches for the outcomes.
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
    /// The ledger's size after the last block of each second of the load, if it did.
    pub census: BTreeMap<u64, Census>,
    /// The blocks that it read in which something was executed.
    pub filled: BTreeSet<Height>,
}

/// What the checker knows of a run before it begins.
pub(crate) struct Brief<'a> {
    pub genesis: &'a Genesis,
    pub depth: Depth,
    /// When the load begins.
    pub start: Timestamp,
    /// Those for which it will get the whole record.
    pub members: Vec<PartyId>,
    /// How many members each party has.
    pub desks: u64,
}

pub(crate) struct Checker {
    depth: Depth,
    start: Timestamp,
    members: Vec<PartyId>,
    desks: u64,
    rulebook: Rulebook,
    parties: HashMap<PublicKey, PartyId>,
    /// Envelopes that their members are done with, and that have not been met in the chain.
    awaited: HashMap<Digest, Sent>,
    /// The other way round.
    unclaimed: HashMap<Digest, Found>,
    /// The chain's envelopes by their expiry, until that has passed.
    met: BTreeSet<(Timestamp, Digest)>,
    /// From beyond the last block.
    reads: BTreeMap<Height, Vec<Read>>,
    read_accounts: HashSet<AccountId>,
    /// Notices that a member has accepted, and that have not been met in the chain.
    awaited_notices: HashSet<(Height, Digest)>,
    /// The other way round.
    unclaimed_notices: HashSet<(Height, Digest)>,
    /// The number of each member's next notice.
    numbers: HashMap<PartyId, u64>,
    first_commits: FirstCommits,
    /// By height, from 0.
    checkpoints: Vec<Digest>,
    anchor: Height,
    census: BTreeMap<u64, Census>,
    filled: BTreeSet<Height>,
    violations: Violations,
}

/// An envelope as the chain has it.
struct Found {
    place: Receipt,
    leaf: Digest,
    /// Whether it does nothing that needs a member's consent.
    is_harmless: bool,
    is_about_validators: bool,
}

impl Checker {
    pub(crate) fn new(Brief { genesis, depth, start, members, desks }: Brief<'_>) -> Self {
        let parties = genesis.parties.iter().zip(0..).map(|(party, id)| (party.key, PartyId(id)));
        Self {
            depth,
            start,
            members,
            desks,
            rulebook: Rulebook::new(genesis),
            parties: parties.collect(),
            awaited: HashMap::default(),
            unclaimed: HashMap::default(),
            met: BTreeSet::new(),
            reads: BTreeMap::new(),
            read_accounts: HashSet::default(),
            awaited_notices: HashSet::default(),
            unclaimed_notices: HashSet::default(),
            numbers: HashMap::default(),
            first_commits: FirstCommits::default(),
            checkpoints: Vec::new(),
            anchor: Height(0),
            census: BTreeMap::new(),
            filled: BTreeSet::new(),
            violations: Violations::default(),
        }
    }

    /// The height of the last block that it has taken.
    pub(crate) fn reached(&self) -> Height {
        Height(self.checkpoints.len().saturating_sub(1) as u64)
    }

    /// The greatest height to which anything points that it has taken from the record.
    pub(crate) fn highest(&self) -> Height {
        let envelopes = self.awaited.values().flat_map(Sent::heights);
        let notices = self.awaited_notices.iter().map(|&(height, _)| height);
        envelopes.chain(notices).chain(self.reads.keys().copied()).fold(self.reached(), Height::max)
    }

    /// When a member first learnt of the commit of anything that was sent from `since_us` on.
    pub(crate) fn first_commit_us(&self, since_us: u64) -> Option<u64> {
        self.first_commits.since(since_us)
    }

    /// Whether the envelope only concerns seats and epochs, and is signed by no party. It moves nothing.
    pub(crate) fn is_about_validators(&self, envelope: &Envelope) -> bool {
        let content = envelope.content();
        let is_about = |Entry { transaction, .. }: &Entry| match transaction {
            Transaction::ReplaceCredentials { .. } | Transaction::DeclareProtocol { .. } => true,
            other => matches!(other.decision(), Some(Decision::Reconfigure { .. })),
        };
        content.entries.iter().all(is_about)
            && !self.rulebook.parties().iter().any(|party| content.signers.contains(&party.key))
    }

    /// Takes more of the record. A read must come before any block that is above its floor.
    pub(crate) fn record(&mut self, Record { sent, reads, notices }: Record) {
        for sent in sent {
            self.first_commits.add(sent.sent_us, sent.committed_us);
            match self.unclaimed.remove(&sent.id) {
                Some(found) => self.compare(&sent, &found),
                None => drop(self.awaited.insert(sent.id, sent)),
            }
        }
        for notice @ (height, _) in notices {
            if self.unclaimed_notices.remove(&notice) {
                self.anchor = self.anchor.max(height);
            } else {
                self.awaited_notices.insert(notice);
            }
        }
        for read in reads {
            if read.height < read.floor {
                let what = format_args!("{read} is older than {}", read.floor);
                self.violations.add(promises_of(read.source).0, what);
            } else if read.height < self.reached() {
                self.violations.add(Run, format_args!("{read} came too late to be checked"));
            }
            self.read_accounts.extend((self.depth == Depth::Follow).then_some(read.account));
            self.reads.entry(read.height).or_default().push(read);
        }
        self.check_reads();
    }

    /// Takes the chain's blocks in order, from height 1.
    pub(crate) fn block(&mut self, block: &CertifiedBlock) {
        let checkpoint = block.proof.checkpoint();
        let height = checkpoint.height;
        if self.checkpoints.is_empty() {
            self.checkpoints.push(checkpoint.previous);
            self.check_reads();
        }
        if height != self.reached() + 1 || self.checkpoints.last() != Some(&checkpoint.previous) {
            self.violations.add(P2, format_args!("block {height} does not follow the one before"));
        }
        if !block.is_in(checkpoint) || !block.is_whole_from(0) {
            self.violations.add(P2, format_args!("block {height} is not what its checkpoint says"));
        }
        self.checkpoints.push(checkpoint.id());
        self.met = self.met.split_off(&(checkpoint.time, Digest::ZERO));
        let (mut first_index, mut are_lawful) = (0, true);
        for (envelope, result) in block.executed() {
            let (id, content) = (envelope.id(), envelope.content());
            if (result.first_index, result.outcomes.len()) != (first_index, content.entries.len()) {
                self.violations.add(P1, format_args!("block {height} misnumbers its transactions"));
            }
            if content.expiry < checkpoint.time {
                self.violations.add(P7, format_args!("block {height} holds an expired envelope"));
                are_lawful = false;
            }
            if self.met.insert((content.expiry, id)) {
                self.meet(envelope, result, Receipt { height, first_index });
            } else {
                let what = format_args!("envelope {id} is at height {height} for the second time");
                self.violations.add(P1, what);
                are_lawful = false;
            }
            first_index += content.entries.len() as u32;
        }
        self.filled.extend((first_index > 0).then_some(height));
        self.check_notices(&block.notices, height);
        match self.depth {
            Depth::Replay => self.replay(block, are_lawful),
            Depth::Follow => self.rulebook.book(block, |id| self.read_accounts.contains(&id)),
        }
        self.check_reads();
    }

    /// A block with a repeated or an expired envelope has been reported as that already.
    fn replay(&mut self, block: &CertifiedBlock, are_lawful: bool) {
        let (height, time) = (block.height(), block.proof.checkpoint().time);
        let BlockResults { envelopes, notices } = self.rulebook.execute(time, &block.envelopes);
        self.census.insert(time.since(self.start) / 1_000, self.rulebook.census());
        if block.proof.checkpoint().next_epoch.is_some() && !self.rulebook.close_epoch() {
            self.violations
                .add(P2, format_args!("block {height} ends an epoch without a decision"));
        }
        let mut serial = envelopes.iter();
        for (_, result) in block.executed().filter(|_| are_lawful) {
            let Some(serial) = serial.next().filter(|it| it.envelope == result.envelope) else {
                let what = format_args!("block {height} holds an envelope that the rules drop");
                return self.violations.add(P2, what);
            };
            let outcomes = result.outcomes.iter().zip(&serial.outcomes).zip(result.first_index..);
            for ((outcome, serial), index) in outcomes.filter(|((one, other), _)| one != other) {
                let what = format_args!("{height}:{index} is {outcome}, but serially {serial}");
                self.violations.add(P2, what);
            }
            if (&result.created, &result.swept) != (&serial.created, &serial.swept) {
                let what = format_args!("block {height} creates or sweeps unlike a serial replay");
                self.violations.add(P2, what);
            }
        }
        if notices != block.notices {
            let what = format_args!("block {height} ends other instructions than it serially does");
            self.violations.add(P2, what);
        }
    }

    fn check_notices(&mut self, notices: &[Notice], height: Height) {
        for notice in notices {
            if self.members.contains(&notice.member) {
                let seen = (height, notice.leaf());
                if self.awaited_notices.remove(&seen) {
                    self.anchor = height;
                } else {
                    self.unclaimed_notices.insert(seen);
                }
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
    }

    /// Notes an envelope of the chain, unless it is that of another machine's member.
    fn meet(&mut self, envelope: &Envelope, result: &EnvelopeResult, place: Receipt) {
        let content = envelope.content();
        let signers = || content.signers.iter().filter_map(|key| self.parties.get(key));
        let member = signers().find(|signer| signer.0 < MEMBERS);
        let at_us = crate::reference::number(&content.entries[0].reference);
        let sender = member.map(|&party| super::arrivals::member_of(party, at_us, self.desks));
        if sender.is_some_and(|sender| !self.members.contains(&sender)) {
            return;
        }
        // A validator declares its protocol version by itself after an upgrade.
        let is_declaration =
            matches!(content.entries[0].transaction, Transaction::DeclareProtocol { .. });
        let is_about_validators = self.is_about_validators(envelope);
        let is_expected = is_about_validators && is_declaration && content.entries.len() == 1;
        // The liar `costly` has a member and the issuer sign instructions, which stay pending.
        let is_costly = member.is_some() && signers().any(|&signer| signer == ISSUER);
        let does_nothing =
            |outcome: &Outcome| outcome.is_failure() || is_costly && *outcome == Outcome::Pending;
        // The venue books and settles by appointment, and keeps no record. So its signature stands for one.
        let is_clearing = |entry: &Entry| {
            matches!(entry.transaction, Transaction::Book(_) | Transaction::Settle(_))
        };
        // So does that of the house for its own lines and prices, which move nothing.
        let house = clearing::house();
        let sets_terms = |entry: &Entry| match &entry.transaction {
            Transaction::Line(terms) => terms.member == house,
            Transaction::RequireLines(rule) => rule.member == house,
            Transaction::Prices(update) => update.member == house,
            _ => false,
        };
        let is_venues = content.entries.iter().all(is_clearing) && signers().eq([&VENUE]);
        let is_houses = content.entries.iter().all(sets_terms) && signers().eq([&house]);
        let is_harmless = is_expected
            || (is_venues || is_houses) && envelope.is_well_signed()
            || result.outcomes.iter().all(does_nothing);
        let found = Found { place, leaf: result.leaf(), is_harmless, is_about_validators };
        match self.awaited.remove(&envelope.id()) {
            Some(sent) => self.compare(&sent, &found),
            None => drop(self.unclaimed.insert(envelope.id(), found)),
        }
    }

    fn compare(&mut self, sent: &Sent, &Found { place, leaf: true_leaf, .. }: &Found) {
        let (id, height) = (sent.id, place.height);
        let checkpoint = self.checkpoints.get(height.0 as usize).copied();
        let mut broke = |promise, what: std::fmt::Arguments| {
            self.violations.add(promise, format_args!("envelope {id} at height {height} {what}"));
        };
        self.anchor = self.anchor.max(height);
        for (validator, receipt) in sent.receipts.iter().filter(|(_, told)| *told != place) {
            broke(P1, format_args!("is at {place:?}, but validator {validator} gave {receipt:?}"));
        }
        match sent.end {
            End::Certified { place: told, .. } if told != place => {
                broke(P1, format_args!("is at {place:?}, but was certified at {told:?}"));
            }
            End::Certified { leaf, .. } if leaf != true_leaf => {
                broke(P7, format_args!("has other outcomes than its member accepted"));
            }
            End::Certified { checkpoint: told, .. } if Some(told) != checkpoint => {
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
        if sent.lacks_its_proof() {
            broke(P5, format_args!("was accepted, but its member never got a proof"));
        }
    }

    /// Those at the last block's height, and the stale ones below it.
    fn check_reads(&mut self) {
        let (reached, later) = (self.reached(), self.checkpoints.len() as u64);
        let later = self.reads.split_off(&Height(later));
        for read in std::mem::replace(&mut self.reads, later).into_values().flatten() {
            if read.checkpoint != self.checkpoints[read.height.0 as usize] {
                self.violations.add(P2, format_args!("{read} has another root than the chain"));
            }
            if read.height == reached && read.answer != self.rulebook.account(read.account) {
                let what = format_args!("{read} differs from a serial replay");
                self.violations.add(promises_of(read.source).1, what);
            }
        }
    }

    /// `cut_short` is why the chain could not be read to its end. That fails the run, and leaves
    /// open what the rest of the chain holds.
    pub(crate) fn finish(mut self, closing: &Closing, cut_short: Option<String>) -> Verdict {
        let (whole, reached) = (cut_short.is_none(), self.reached());
        for (height, reads) in self.reads.iter().filter(|_| whole) {
            let source = reads[0].source;
            let what = format_args!("{source:?} answered from height {height}, beyond the chain");
            self.violations.add(promises_of(source).1, what);
        }
        for sent @ Sent { id, .. } in self.awaited.values() {
            if sent.heights().any(|height| whole || height <= reached) {
                let what = format_args!("envelope {id} had a receipt, but is not in the chain");
                let what = format_args!("{what} up to height {reached}");
                self.violations.add(P1, what);
            }
            if sent.lacks_its_proof() {
                let fate = if whole { "is not" } else { "may be" };
                let what = format_args!("envelope {id} was accepted and {fate} in the chain");
                let what = format_args!("{what}, but its member never got a proof");
                self.violations.add(P5, what);
            }
        }
        let is_sent_change = |id, found: &Found| {
            found.is_about_validators && (closing.others_change || closing.changes.contains(id))
        };
        let forged =
            self.unclaimed.iter().filter(|(id, it)| !it.is_harmless && !is_sent_change(id, it));
        for (id, Found { place, .. }) in forged {
            let what = format_args!("envelope {id} at height {} moved assets", place.height);
            self.violations.add(P7, format_args!("{what}, but no member sent it"));
        }
        if let Some((height, _)) =
            self.awaited_notices.iter().filter(|(at, _)| whole || *at <= reached).min()
        {
            let what = format_args!("a member accepted a notice that block {height} does not hold");
            self.violations.add(P7, what);
        }
        if closing.unended > 0 {
            let what =
                format_args!("members never learnt the end of {} instructions", closing.unended);
            self.violations.add(P5, what);
        }
        for (validator, why) in &closing.stragglers {
            let what = format_args!("validator {validator} did not reach the others: {why}");
            self.violations.add(P2, what);
        }
        self.check_timeline(closing);
        let anchor = self.checkpoints.get(self.anchor.0 as usize).filter(|_| self.anchor.0 > 0);
        let anchor = anchor.map(|&id| (self.anchor, id));
        let replayed = self.checkpoints.into_iter().skip(1);
        let replayed = (self.depth == Depth::Replay).then(|| replayed.collect());
        let unread = cut_short.map(|detail| Violation { promise: Run, detail });
        let violations = unread.into_iter().chain(self.violations.0).collect();
        Verdict { violations, anchor, replayed, census: self.census, filled: self.filled }
    }

    fn check_timeline(&mut self, closing: &Closing) {
        for outage in &closing.outages_us {
            if self.first_commit_us(outage.start).is_some_and(|at| at < outage.end) {
                let what = format_args!("something committed without a quorum, in {outage:?} us");
                self.violations.add(P4, what);
            }
        }
        for backlog in &closing.backlogs_us {
            if self.first_commit_us(backlog.start).is_some_and(|at| at < backlog.end) {
                let what = format_args!("an envelope was taken past the bound, in {backlog:?} us");
                self.violations.add(P5, what);
            }
        }
        for &healed in &closing.healings_us {
            // The promise is void if the load ended, or the quorum went again, before it was due.
            let due = healed + HEALING_US;
            let interrupted = closing.outages_us.iter().any(|o| (healed..due).contains(&o.start));
            let binding = !interrupted && self.first_commits.last_sent_us() > healed;
            if binding && self.first_commit_us(healed).is_none_or(|at| at > due) {
                let what = format_args!("nothing new committed in the 5 s from {healed} us");
                self.violations.add(P4, what);
            }
        }
    }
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
