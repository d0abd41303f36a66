//! Who pays for a check, and what becomes of a peer that has misbehaved.
//!
//! A check that succeeds tells us something new, since we make no other, and is our own work. One that
//! fails is charged to whoever sent what was false. The driver then makes that peer wait.

use std::mem;

use tallyrun_protocol::{Statement, ValidatorId};

use super::Consensus;
use crate::{
    Charge, Message, Misbehaviour, Notice, Timeout, liveness::peers::Peer, message::view_of,
};

/// A poll starts no more checks of doubtful signatures once it has done this many pairings for them.
const PAIRINGS_PER_STEP: u64 = 4;

impl Consensus {
    /// What peers have cost us in pairings since this was last asked.
    pub fn take_charges(&mut self) -> Vec<Charge> {
        let charge = |((peer, failed), pairings)| Charge { peer, pairings, failed };
        mem::take(&mut self.charges).into_iter().map(charge).collect()
    }

    pub(crate) fn charge(&mut self, Charge { peer, pairings, failed }: Charge) {
        if pairings > 0 {
            *self.charges.entry((peer, failed)).or_default() += pairings;
        }
    }

    /// Does work on a peer's word, at its expense if that word is false. Returns whether it was true.
    pub(super) fn on_behalf_of(
        &mut self,
        peer: ValidatorId,
        work: impl FnOnce(&mut Self) -> Result<(), Misbehaviour>,
    ) -> bool {
        let before = self.verifier.pairings();
        let Err(reason) = work(self) else { return true };
        self.charge(Charge { peer, pairings: self.verifier.pairings() - before, failed: true });
        self.suspect(peer, reason);
        false
    }

    /// Its signatures are kept out of sums from now on, so that they cannot spoil one again.
    pub(crate) fn suspect(&mut self, peer: ValidatorId, reason: Misbehaviour) {
        if self.peers[peer].misbehaviour(self.now.ms).is_none() {
            self.peers[peer].set_misbehaviour(Some(reason), self.now.ms);
            self.notify(Notice::Misbehaved { peer, reason });
        }
        self.votes.expel(peer);
        self.timeouts.expel(peer);
        self.certifier.endorsements.expel(peer);
    }

    /// Keeps a suspect's latest vote, timeout or endorsement, in case it is needed.
    pub(super) fn defer(&mut self, from: ValidatorId, message: Message) {
        let kind = mem::discriminant(&message);
        self.deferred.retain(|(peer, earlier)| *peer != from || mem::discriminant(earlier) != kind);
        self.deferred.push_back((from, message));
    }

    /// One step of the checks that no message is waiting for. If more are due, so is the next poll.
    pub(super) fn check_doubtful_signatures(&mut self) {
        let enough = self.verifier.pairings() + PAIRINGS_PER_STEP;
        while self.verifier.pairings() < enough {
            if self.search.is_open() {
                for (peer, pairings) in self.search.step(&self.verifier) {
                    self.charge(Charge { peer, pairings, failed: true });
                    self.suspect(peer, Misbehaviour::BadSignature);
                }
            } else if let Some(goal) = self.search.resume() {
                self.form(goal);
            } else if !self.deferred.is_empty()
                && self.needs_suspects()
                && let Some((from, message)) = self.deferred.pop_front()
            {
                self.on_behalf_of(from, |core| core.count_deferred(from, message));
            } else {
                return;
            }
        }
        self.is_due(self.now.ms + 1);
    }

    /// The honest make a quorum by themselves. But some may be down, or have timed out as they started,
    /// and a faulty one need not be a suspect yet.
    fn needs_suspects(&mut self) -> bool {
        let (now_ms, view) = (self.now.ms, self.rules.view());
        let may_vote = |peer: &Peer| peer.misbehaviour(now_ms).is_none() && peer.timed_out < view;
        let others = self.peers.active().filter(|(_, peer)| may_vote(peer)).count();
        let we_may = self.is_validator && self.pacemaker.timed_out != Some(view);
        others + usize::from(we_may) < self.committee.quorum()
            || self.is_due(self.pacemaker.turn.entered_ms + self.pacemaker.timeout_ms())
    }

    /// It is checked by itself, so that it can spoil no sum, and its signer pays for that.
    fn count_deferred(&mut self, from: ValidatorId, message: Message) -> Result<(), Misbehaviour> {
        let (statement, signature) = match &message {
            Message::Vote(vote) => (vote.statement(), vote.signature),
            Message::Timeout(Timeout { view, high_qc, signature }) => {
                (Statement::Timeout { view: *view, high_qc: view_of(high_qc) }, *signature)
            }
            Message::Endorsement(it) => (it.checkpoint.statement(), it.signature),
            _ => unreachable!("only signatures are deferred"),
        };
        self.verifier.signature(statement, (from, signature))?;
        self.charge(Charge { peer: from, pairings: 1, failed: false });
        self.dispatch(from, message)
    }
}
