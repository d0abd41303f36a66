//! Answers peers that ask for history or a snapshot, away from the ordering thread and within a
//! budget, so that neither validators catching up nor liars slow anybody else.

use std::{
    sync::mpsc::{self, Receiver, SyncSender},
    time::{Duration, Instant},
};

use tallyrun_protocol::{Urgency, ValidatorId};

use crate::{peer_message::PeerMessage, shared::Shared, snapshots::message::Request};

/// For all peers together. No one peer gets more than half.
const BYTES_PER_SECOND: f64 = (64 << 20) as f64;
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
    let mut budget = Budget { paid_until: vec![Instant::now(); shared.committee.size()] };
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
        budget.charge(peer, bytes, now);
    }
}

/// Shares the rate evenly among the peers that are using it.
struct Budget {
    paid_until: Vec<Instant>,
}

impl Budget {
    fn allows(&self, peer: ValidatorId, now: Instant) -> bool {
        self.paid_until[peer.index()] <= now + BURST
    }

    fn charge(&mut self, peer: ValidatorId, bytes: usize, now: Instant) {
        let from = now.max(std::mem::replace(&mut self.paid_until[peer.index()], now));
        let others = self.paid_until.iter().filter(|&&until| until > now).count();
        let rate = BYTES_PER_SECOND / (1 + others.max(1)) as f64;
        self.paid_until[peer.index()] = from + Duration::from_secs_f64(bytes as f64 / rate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_greedy_peers_share_one_rate_and_a_lone_one_gets_half() {
        for (peers, mib_per_second) in [(1, 32), (33, 64)] {
            let start = Instant::now();
            let mut budget = Budget { paid_until: vec![start; peers] };
            let mut served_mib = vec![0_u64; peers];
            for now in (0..100_000).step_by(10).map(|ms| start + Duration::from_millis(ms)) {
                for peer in (0..peers as u16).map(ValidatorId) {
                    if budget.allows(peer, now) {
                        budget.charge(peer, 1 << 20, now);
                        served_mib[peer.index()] += 1;
                    }
                }
            }
            let fair_mib = 100 * mib_per_second / peers as u64;
            assert!(served_mib.iter().all(|mib| mib.abs_diff(fair_mib) <= fair_mib / 10));
        }
    }
}
