//! Follows admitted envelopes through the own lane, to time each stage of their way and to spare
//! them a second signature check.

use std::{collections::VecDeque, time::Instant};

use tallyrun_protocol::{Batch, Envelope, Tip};

use crate::metrics::Stages;

pub(crate) struct OwnLane {
    stages: Stages,
    /// With the time of their admission.
    unsealed: VecDeque<(Envelope, Instant)>,
    /// Batches by their sequence, each with the time at which it got this far.
    unproposed: VecDeque<(u64, Instant)>,
    uncommitted: VecDeque<(u64, Instant)>,
}

impl OwnLane {
    pub(crate) fn new(stages: Stages) -> Self {
        let (unsealed, unproposed, uncommitted) = Default::default();
        Self { stages, unsealed, unproposed, uncommitted }
    }

    pub(crate) fn admitted(&mut self, envelope: Envelope, at: Instant) {
        self.unsealed.push_back((envelope, at));
    }

    pub(crate) fn has_unsealed(&self) -> bool {
        !self.unsealed.is_empty()
    }

    /// The batch's envelopes, if they are byte for byte what the ingress admitted. One that was
    /// sealed before this start is not.
    pub(crate) fn sealed(&mut self, batch: &Batch, now: Instant) -> Option<Vec<Envelope>> {
        let first = batch.envelopes.first()?;
        let start = self.unsealed.iter().position(|(envelope, _)| envelope.bytes() == first)?;
        let admitted = self.unsealed.range(start..).take(batch.envelopes.len());
        if !admitted.map(|(envelope, _)| envelope.bytes()).eq(&batch.envelopes) {
            return None;
        }
        self.unproposed.push_back((batch.tip().sequence, now));
        let sealed = self.unsealed.drain(..start + batch.envelopes.len()).skip(start);
        let timed = sealed.inspect(|(_, at)| self.stages.lane.observe((now - *at).as_secs_f64()));
        Some(timed.map(|(envelope, _)| envelope).collect())
    }

    pub(crate) fn proposed(&mut self, tip: Tip, now: Instant) {
        while let Some((sequence, at)) = self.unproposed.pop_front_if(|it| it.0 <= tip.sequence) {
            self.stages.proposal.observe((now - at).as_secs_f64());
            self.uncommitted.push_back((sequence, now));
        }
    }

    pub(crate) fn committed(&mut self, tip: Tip, now: Instant) {
        self.proposed(tip, now);
        while let Some((_, at)) = self.uncommitted.pop_front_if(|it| it.0 <= tip.sequence) {
            self.stages.commit.observe((now - at).as_secs_f64());
        }
    }
}
