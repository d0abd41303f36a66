//! Answers peers that ask for history or a snapshot, away from the ordering thread and within a
//! budget, so that neither validators catching up nor liars slow anybody else.

use std::{
    sync::{
        Arc,
        mpsc::{self, Receiver, SyncSender},
    },
    time::{Duration, Instant},
};

use tallyrun_protocol::{Committee, Urgency, ValidatorId};

use crate::{
    metrics::Metrics,
    ordering::peer_message::PeerMessage,
    runtime::clock,
    sync::{
        backfill,
        budget::Budget,
        snapshots::{SnapshotStore, message::Request},
    },
};

/// For all peers together.
const BYTES_PER_SECOND: f64 = (64 << 20) as f64;
/// How much of a core they may take. A search that finds little is charged by its time.
const CPU_SHARE: f64 = 0.5;
/// What a query costs even if there is nothing to say.
const QUERY_BYTES: usize = 16 << 10;
/// A peer that has not taken this much of its earlier answers gets no more.
const MAX_UNSENT_BYTES: u64 = 8 << 20;

/// What this thread shares with others.
pub struct Handles {
    pub committee: Arc<Committee>,
    pub links: tallyrun_net::Sender,
    pub history: tallyrun_store::Reader,
    pub snapshot_store: Arc<SnapshotStore>,
    pub metrics: Arc<Metrics>,
}

pub enum Query {
    History(tallyrun_consensus::Query),
    Snapshot(ValidatorId, Request),
    Backfill(ValidatorId, backfill::message::Request),
}

impl Query {
    fn asker(&self) -> ValidatorId {
        match self {
            Self::History(query) => query.from,
            Self::Snapshot(from, _) | Self::Backfill(from, _) => *from,
        }
    }

    fn answer(&self, shared: &Handles) -> Vec<(Urgency, PeerMessage)> {
        match self {
            Self::History(query) => (query.answer(&shared.history).into_iter())
                .map(|(urgency, message)| (urgency, PeerMessage::Consensus(message)))
                .collect(),
            Self::Backfill(_, request) => (request.answer(&shared.history).into_iter())
                .map(|reply| (Urgency::Bulk, PeerMessage::BackfillReply(reply)))
                .collect(),
            Self::Snapshot(_, request) => {
                let reply = request.answer(&shared.snapshot_store).unwrap_or_else(|error| {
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
pub fn serve(shared: &Handles, queries: Receiver<Query>) {
    let mut budget = Budget::new(shared.committee.size(), 1.0, Instant::now());
    for query in queries {
        let (peer, now) = (query.asker(), Instant::now());
        let backed_up = (shared.links.links().iter())
            .any(|(id, link)| *id == peer && link.queued_bytes > MAX_UNSENT_BYTES);
        if !budget.allows(peer, now) || backed_up {
            shared.metrics.dropped_queries.inc();
            continue;
        }
        let (mut bytes, before) = (0, clock::thread_cpu());
        for (urgency, message) in query.answer(shared) {
            let frame = message.frame();
            bytes += frame.len();
            shared.links.send(peer, frame, urgency);
        }
        budget.charge(peer, cost(bytes, clock::thread_cpu() - before), now);
    }
}

/// How many seconds of the whole budget an answer uses up.
fn cost(bytes: usize, cpu: Duration) -> f64 {
    f64::max((QUERY_BYTES + bytes) as f64 / BYTES_PER_SECOND, cpu.as_secs_f64() / CPU_SHARE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fruitless_search_costs_its_time_and_a_full_answer_only_its_bytes() {
        let cpu = Duration::from_millis(10);
        assert!(cost(0, cpu) > cost(1 << 20, Duration::ZERO));
        assert_eq!(cost(8 << 20, cpu), cost(8 << 20, Duration::ZERO));
    }
}
