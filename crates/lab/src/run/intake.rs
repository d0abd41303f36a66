//! Takes a member's transactions as they fall due, and says what to sign. That is the sending engine's decision.

use std::{iter::Peekable, slice, sync::Arc};

use tallyrun_client::Client;
use tallyrun_protocol::{Entry, PartyId};
use tallyrun_sender::{Batcher, Shape};
use tokio::task::JoinSet;

use super::{arrivals::Arrivals, context::Run};
use crate::{matched, reference};

/// A member may gather for 25 ms, and timers ring up to a millisecond late.
const GATHER_US: u64 = 24_000;
/// One that gathers for no time looks so often for room in its window.
const LOOK_US: u64 = 5_000;
/// So many entries fit in an envelope, however large their numbers.
const MOST_ENTRIES: usize = 2_500;

struct Alone(Entry);

impl AsRef<[Entry]> for Alone {
    fn as_ref(&self) -> &[Entry] {
        slice::from_ref(&self.0)
    }
}

pub(super) struct Intake {
    member: PartyId,
    run: Arc<Run>,
    arrivals: Peekable<Arrivals>,
    batcher: Batcher<Alone>,
    shape: Shape,
    longest_us: u64,
    gather_us: u64,
    closed_us: u64,
    _exchange: JoinSet<()>,
}

pub(super) struct Decision {
    pub envelopes: Vec<Vec<Entry>>,
    pub turned_back: Vec<Entry>,
}

impl Intake {
    pub(super) fn new(member: PartyId, client: Client, run: Arc<Run>, arrivals: Arrivals) -> Self {
        let load = &run.plan.scenario.load;
        let usual_us = load.gather_ms.map_or(GATHER_US, |ms| ms * 1_000);
        let (longest_us, most_entries) =
            if load.one_per_envelope { (0, 1) } else { (usual_us, MOST_ENTRIES) };
        let batcher = Batcher::new(client, load.patience_unsigned(member));
        Self {
            member,
            arrivals: arrivals.peekable(),
            _exchange: JoinSet::from_iter([batcher.exchange_shares(None)]),
            batcher,
            shape: Shape { most_entries, signers: 2 },
            longest_us,
            gather_us: longest_us,
            closed_us: 0,
            run,
        }
    }

    /// Waits until it is time to sign, and returns what has fallen due. Nothing once all has been decided.
    pub(super) async fn gather(&mut self) -> Option<Vec<Entry>> {
        let for_new = self.arrivals.peek().map(|first| first.at_us + self.gather_us);
        let for_old = self.closed_us + self.gather_us.max(LOOK_US);
        let closes_us = for_new.into_iter().chain((!self.batcher.is_empty()).then_some(for_old));
        let closes_us = closes_us.min()?;
        self.closed_us = closes_us;
        self.run.clock.reach(closes_us).await;
        let due = std::iter::from_fn(|| self.arrivals.next_if(|row| row.at_us <= closes_us));
        let entries = due.map(|mut row| {
            matched::postpone(&mut row.transaction, self.run.clock.start());
            // An entry's reference is its intended time, so the chain itself tells it.
            Entry::new(row.transaction).with_reference(reference::of(row.at_us))
        });
        Some(entries.collect())
    }

    pub(super) fn decide(&mut self, mut due: Vec<Entry>) -> Decision {
        let load = &self.run.plan.scenario.load;
        let mut envelopes = Vec::new();
        if load.is_heedless(self.member, self.closed_us / 1_000_000) {
            envelopes.extend(due.chunks(self.shape.most_entries).map(<[Entry]>::to_vec));
            due.clear();
        }
        self.batcher.extend(due.into_iter().map(Alone));
        let turned_back = self.batcher.turned_back().into_iter().map(|(it, _)| it.0).collect();
        let taken = self.batcher.take(self.shape).into_iter();
        envelopes.extend(taken.map(|items| items.into_iter().map(|it| it.0).collect()));
        if let Some(usual) = load.usual_entries {
            let signed = envelopes.iter().map(Vec::len).sum::<usize>().max(1) as u64;
            let fitting_us = self.gather_us * usual / signed;
            self.gather_us = self.longest_us.min((self.gather_us + fitting_us) / 2 + 1);
        }
        Decision { envelopes, turned_back }
    }
}
