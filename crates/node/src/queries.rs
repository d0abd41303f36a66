//! Answers peers that ask for history or a snapshot, away from the ordering thread and within a
//! budget, so that neither validators catching up nor liars slow anybody else.

use std::{
    sync::mpsc::{self, Receiver, SyncSender},
    time::Instant,
};

use tallyrun_protocol::{Urgency, ValidatorId};

use crate::{
    budget::Budget, peer_message::PeerMessage, shared::Shared, snapshots::message::Request,
};

/// For all peers together.
const BYTES_PER_SECOND: f64 = (64 << 20) as f64;
/// What a query costs even if there is nothing to say.
const QUERY_BYTES: usize = 16 << 10;
/// A peer that has not taken this much of its earlier answers gets no more.
const MAX_UNSENT_BYTES: u64 = 8 << 20;

pub enum Query {
    History(tallyrun_consensus::Query),
    Snapshot(ValidatorId, Request),
}

impl Query {
    fn asker(&self) -> ValidatorId {
        match self {
            Self::History(query) => query.from,
            Self::Snapshot(from, _) => *from,
        }
    }

    fn answer(&self, shared: &Shared) -> Vec<(Urgency, PeerMessage)> {
        match self {
            Self::History(query) => (query.answer(&shared.history).into_iter())
                .map(|(urgency, message)| (urgency, PeerMessage::Consensus(message)))
                .collect(),
            Self::Snapshot(_, request) => {
                let reply = request.answer(shared).unwrap_or_else(|error| {
                    tracing::debug!("cannot give a peer a snapshot: {error:#}");
                    None
                });
                Vec::from_iter(
                    reply.map(|reply| (Urgency::Bulk, PeerMessage::SnapshotReply(reply))),
                )
            }
        }
    }
}

/// A query that finds the queue full is dropped: its sender asks again, or asks another.
pub fn queue(validators: usize) -> (SyncSender<Query>, Receiver<Query>) {
    mpsc::sync_channel(16 * validators)
}

/// Runs until the ordering thread has gone.
pub fn serve(shared: &Shared, queries: Receiver<Query>) {
    let mut budget = Budget::new(shared.committee.size(), BYTES_PER_SECOND, Instant::now());
    for query in queries {
        let (peer, now) = (query.asker(), Instant::now());
        let backed_up = (shared.links.links().iter())
            .any(|(id, link)| *id == peer && link.queued_bytes > MAX_UNSENT_BYTES);
        if !budget.allows(peer, now) || backed_up {
            shared.metrics.dropped_queries.inc();
            continue;
        }
        let mut bytes = QUERY_BYTES;
        for (urgency, message) in query.answer(shared) {
            let frame = message.frame();
            bytes += frame.len();
            shared.links.send(peer, frame, urgency);
        }
        budget.charge(peer, bytes as f64, now);
    }
}
