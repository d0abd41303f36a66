//! Who pays for a check, and what becomes of a peer that has misbehaved.
//!
//! A check that succeeds tells us something new, since we make no other, and is our own work. One that
//! fails is charged to whoever sent what was false, like any other work that a peer causes.

use std::mem;

use tallyrun_protocol::{Statement, ValidatorId, View, timing::RECENT_VIEWS};

use super::Consensus;
use crate::{
    Charge, Message, Misbehaviour, Notice, Timeout, liveness::peers::Peer, message::view_of,
};

/// A poll goes no further in the search of a sum once it has done this many pairings for it. Messages
/// wait meanwhile, and these take about 5 ms.
const PAIRINGS_PER_STEP: u64 = 4;

impl Consensus {
    /// What peers have cost us in pairings since this was last asked.
    pub fn take_charges(&mut self) -> Vec<Charge> {
        let charge = |(peer, pairings)| Charge { peer, pairings };
        mem::take(&mut self.charges).into_iter().map(charge).collect()
    }

    pub(crate) fn charge(&mut self, peer: ValidatorId, pairings: u64) {
        if pairings > 0 {
            *self.charges.entry(peer).or_default() += pairings;
        }
    }

    /// Does work on a peer's word, at its expense if that word is false.
    pub(super) fn on_behalf_of(
        &mut self,
        peer: ValidatorId,
        work: impl FnOnce(&mut Self) -> Result<(), Misbehaviour>,
    ) {
        let before = self.verifier.pairings();
        let Err(reason) = work(self) else { return };
        self.charge(peer, self.verifier.pairings() - before);
        self.suspect(peer, reason);
    }

    /// Its signatures are kept out of sums from now on, so that they cannot spoil one again.
    pub(crate) fn suspect(&mut self, peer: ValidatorId, reason: Misbehaviour) {
        if self.peers[peer].misbehaviour(self.now.ms).is_none() {
            self.peers[peer].set_misbehaviour(Some(reason), self.now.ms);
            self.notify(Notice::Misbehaved { peer, reason });
            self.find_leaders();
        }
        self.votes.expel(peer);
        self.timeouts.expel(peer);
        self.certifier.endorsements.expel(peer);
    }

    /// Such a leader would only drag the view out. Without our vote it fails, and `scheduled` is benched.
    pub(super) fn is_forfeited(&self, scheduled: ValidatorId, leader: ValidatorId) -> bool {
        self.is_suspect(leader) || self.peers[scheduled].owes_turn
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
                    self.charge(peer, pairings);
                    self.suspect(peer, Misbehaviour::BadSignature);
                }
            } else if let Some(goal) = self.search.resume() {
                self.form(goal);
            } else if !self.deferred.is_empty()
                && self.needs_suspects()
                && let Some((from, message)) = self.deferred.pop_front()
            {
                self.on_behalf_of(from, |core| core.count_deferred(from, message));
                // Liars can start a search only once each, but can keep these coming.
                break;
            } else {
                return;
            }
        }
        self.is_due(self.now.ms + 1);
    }

    /// The honest make a quorum by themselves. But some may be down, be starting or be in an earlier epoch,
    /// and a faulty one need not be a suspect yet.
    fn needs_suspects(&mut self) -> bool {
        let (now_ms, view) = (self.now.ms, self.rules.view());
        let may_vote = |&(id, peer): &(ValidatorId, &Peer)| {
            let is_behind = peer.epoch < self.epoch() || self.attendance.first_turn(id) > view;
            peer.misbehaviour(now_ms).is_none()
                && peer.timed_out < view
                && (peer.voted.0 + 1 >= view.max(View(2)) || !is_behind)
        };
        let others = self.peers.active().filter(may_vote).count();
        let we_may = self.is_validator && !self.pacemaker.timed_out_in(view);
        others + usize::from(we_may) < self.committee.quorum()
            || self.is_due(self.pacemaker.entered_ms() + self.pacemaker.timeout_ms())
    }

    /// It is checked by itself, so that it can spoil no sum, and its signer pays for that.
    fn count_deferred(&mut self, from: ValidatorId, message: Message) -> Result<(), Misbehaviour> {
        let (statement, signature) = match &message {
            // These would not be counted anyway.
            Message::Vote(vote) if vote.view + RECENT_VIEWS < self.rules.high_qc() => return Ok(()),
            Message::Endorsement(it) if it.checkpoint.height <= self.certifier.height() => {
                return Ok(());
            }
            Message::Vote(vote) => (vote.statement(), vote.signature),
            Message::Timeout(Timeout { view, high_qc, signature }) => {
                (Statement::Timeout { view: *view, high_qc: view_of(high_qc) }, *signature)
            }
            Message::Endorsement(it) => (it.checkpoint.statement(), it.signature),
            _ => unreachable!("only signatures are deferred"),
        };
        self.verifier.signature(statement, (from, signature))?;
        self.charge(from, 1);
        self.dispatch(from, message)
    }
}
