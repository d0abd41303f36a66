//! The thread that takes a snapshot from peers, when replaying is impossible or far too slow.
//!
//! Replaying is preferred, because it keeps history whole. It also goes on meanwhile.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender},
    time::{Duration, Instant},
};

use rand::seq::SliceRandom;
use tallyrun_protocol::{Checkpoint, Urgency, ValidatorId};
use tallyrun_state::State;

use super::{
    download::Download,
    message::{Offer, Reply, Request},
};
use crate::{execution::queue::Restoration, ordering::peer_message::PeerMessage, shared::Shared};

/// How long to gather offers, and how often to consider asking for them.
const ROUND: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(20);
const MAX_SOURCES: usize = 8;
/// A download is given up if, after the grace, it is not on course to end within the patience.
const GRACE: Duration = Duration::from_secs(10);
const FIRST_PATIENCE: Duration = Duration::from_secs(60);
/// Fetching an empty block from peers takes about as long as replaying this much work.
const BLOCK_WORK: u64 = 32 << 10;

pub type Replies = Receiver<(ValidatorId, Reply)>;

/// A reply that finds the queue full is dropped, and asked for again.
pub fn queue(validators: usize) -> (SyncSender<(ValidatorId, Reply)>, Replies) {
    mpsc::sync_channel(256 + validators)
}

/// The ordering thread has gone.
struct Stopped;

struct Transfer<'a> {
    shared: &'a Shared,
    replies: Replies,
    /// Those who took part in a failure. They get another chance when nobody else offers anything.
    distrusted: BTreeSet<ValidatorId>,
    /// It doubles whenever it runs out, since it may be our own link that is slow.
    patience: Duration,
}

/// Runs until the ordering thread has gone.
pub fn run(shared: &Shared, replies: Replies) {
    let mut transfer =
        Transfer { shared, replies, distrusted: BTreeSet::new(), patience: FIRST_PATIENCE };
    let mut before = None;
    while transfer.round(&mut before).is_ok() {}
}

impl Transfer<'_> {
    /// `before` is what had been executed a round ago.
    fn round(&mut self, before: &mut Option<Checkpoint>) -> Result<(), Stopped> {
        let Shared { certification, links, .. } = self.shared;
        let executed = certification.last_executed().filter(|_| !certification.progress().diverged);
        let Some(executed) = executed else { return self.receive(ROUND / 10).map(drop) };
        let stuck = before.replace(executed).is_none_or(|before| before == executed);
        let asking =
            stuck || certification.furthest_ahead().is_some_and(|it| self.is_far(&executed, &it));
        if asking {
            let request = Request::Offer { above: executed.height };
            links.broadcast(PeerMessage::SnapshotRequest(request).frame(), Urgency::Prompt);
        }

        let (mut offers, deadline) = (BTreeMap::new(), Instant::now() + ROUND);
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            if let Some((from, Reply::Offer(offer))) = self.receive(left)? {
                offers.insert(from, *offer);
            }
        }
        // Execution may have moved on meanwhile.
        let Some(executed) = certification.last_executed().filter(|_| asking) else {
            return Ok(());
        };
        let Some((offer, sources)) = self.choose(&executed, offers) else { return Ok(()) };

        let (started, height) = (Instant::now(), offer.checkpoint().height.0);
        tracing::info!(height, sources = sources.len(), "fetching a snapshot from peers");
        match self.download(*offer.checkpoint(), &sources)? {
            Some(state) => {
                tracing::info!(
                    height,
                    took_ms = started.elapsed().as_millis(),
                    "fetched a snapshot"
                );
                self.shared.execution_queue.restore(Restoration { state, offer });
                (self.distrusted, self.patience) = (BTreeSet::new(), FIRST_PATIENCE);
            }
            None if self.has_executed(offer.checkpoint()) => {
                tracing::info!(height, "replaying reached the snapshot first");
            }
            None => {
                tracing::warn!(height, "the snapshot did not come; trying other peers");
                self.distrusted.extend(sources);
            }
        }
        Ok(())
    }

    fn has_executed(&self, checkpoint: &Checkpoint) -> bool {
        self.shared.certification.progress().executed >= checkpoint.height
    }

    fn is_far(&self, executed: &Checkpoint, ahead: &Checkpoint) -> bool {
        let blocks = ahead.height.since(executed.height).saturating_mul(BLOCK_WORK);
        let work = ahead.work.saturating_sub(executed.work).saturating_add(blocks);
        work >> 20 >= self.shared.config.history.max_replay_mib
    }

    /// Picks a peer at random, so that liars get no more than their share of the attempts, and
    /// adds others that offer the same snapshot.
    fn choose(
        &mut self,
        executed: &Checkpoint,
        offers: BTreeMap<ValidatorId, Offer>,
    ) -> Option<(Offer, Vec<ValidatorId>)> {
        let Shared { history, committee, .. } = self.shared;
        let (first, last) = history.committed_heights().into_inner();
        let pruned_by = offers.values().filter(|offer| offer.history_from > last + 1).count();
        let cannot_replay = executed.height + 1 < first || pruned_by > committee.max_faulty();
        let helps = |ahead: &Checkpoint| {
            ahead.height > executed.height
                && ahead.height + 1 >= first
                && (cannot_replay || self.is_far(executed, ahead))
        };
        let mut offers =
            Vec::from_iter(offers.into_iter().filter(|(_, it)| helps(it.checkpoint())));
        if !offers.is_empty() && offers.iter().all(|(peer, _)| self.distrusted.contains(peer)) {
            self.distrusted.clear();
        }
        offers.retain(|(peer, _)| !self.distrusted.contains(peer));
        offers.shuffle(&mut rand::rng());

        let chosen = offers.iter().position(|(_, offer)| offer.is_genuine(committee));
        let (forged, rest) = offers.split_at(chosen.unwrap_or(offers.len()));
        self.distrusted.extend(forged.iter().map(|&(peer, _)| peer));
        let (_, offer) = rest.first()?;
        let alike = rest.iter().filter(|(_, other)| other.checkpoint() == offer.checkpoint());
        Some((offer.clone(), alike.map(|&(peer, _)| peer).take(MAX_SOURCES).collect()))
    }

    fn download(
        &mut self,
        checkpoint: Checkpoint,
        sources: &[ValidatorId],
    ) -> Result<Option<State>, Stopped> {
        let started = Instant::now();
        let mut download = Download::new(&self.shared.genesis, checkpoint, sources, started);
        while !download.has_ended() && !self.has_executed(&checkpoint) {
            if started.elapsed() > GRACE + self.patience.mul_f64(download.progress()) {
                self.patience = self.patience.saturating_mul(2).min(FIRST_PATIENCE * 1024);
                return Ok(None);
            }
            for (peer, id) in download.poll(Instant::now()) {
                let frame = PeerMessage::SnapshotRequest(Request::Piece(id)).frame();
                self.shared.links.send(peer, frame, Urgency::Prompt);
            }
            if let Some((from, Reply::Piece(piece))) = self.receive(POLL)? {
                download.receive(from, piece, Instant::now());
            }
        }
        Ok(download.finish())
    }

    fn receive(&self, within: Duration) -> Result<Option<(ValidatorId, Reply)>, Stopped> {
        match self.replies.recv_timeout(within) {
            Err(RecvTimeoutError::Disconnected) => Err(Stopped),
            received => Ok(received.ok()),
        }
    }
}
