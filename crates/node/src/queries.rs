//! Answers peers that ask for history or a snapshot, away from the ordering thread and within a budget for each,
//! so that one validator catching up slows nobody else.

use std::{
    sync::mpsc::{self, Receiver, SyncSender},
    time::{Duration, Instant},
};

use tallyrun_protocol::{Urgency, ValidatorId};

use crate::{peer_message::PeerMessage, shared::Shared, snapshots::message::Request};

const BYTES_PER_SECOND_PER_PEER: f64 = (32 << 20) as f64;
/// How far ahead of its rate a peer may get.
const BURST: Duration = Duration::from_millis(500);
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
    let mut paid_until = vec![Instant::now(); shared.committee.size()];
    for query in queries {
        let (peer, now) = (query.asker(), Instant::now());
        let paid_until = &mut paid_until[peer.index()];
        let backed_up = (shared.links.links().iter())
            .any(|(id, link)| *id == peer && link.queued_bytes > MAX_UNSENT_BYTES);
        if *paid_until > now + BURST || backed_up {
            shared.metrics.dropped_queries.inc();
            continue;
        }
        let mut bytes = QUERY_BYTES;
        for (urgency, message) in query.answer(shared) {
            let frame = message.frame();
            bytes += frame.len();
            shared.links.send(peer, frame, urgency);
        }
        let cost = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_PER_PEER);
        *paid_until = now.max(*paid_until) + cost;
    }
}
