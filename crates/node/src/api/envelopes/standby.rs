//! Holding an envelope as a standby. The hold lasts as long as its request, so the answer ends it,
//! and so does a client that hangs up.
//!
//! Nearly every hold ends with the envelope in another validator's lane. Until one is overdue, it
//! therefore costs no signature check and no look into the store.

use std::time::Duration;

use tallyrun_protocol::{
    BatchBody, Envelope,
    api::{Code, Fate, Problem, SHORTEST_HOLD_MS},
};
use tokio::time::{Instant, sleep_until};

use super::Inquiry;
use crate::{
    admission::ingress::Ingress,
    api::{
        history::Search,
        problem::{internal, retry},
    },
    execution::certification::Place,
    runtime::clock,
};

/// How a hold ended, unless it was by a refusal that any submission might get.
enum End {
    /// Another validator got the envelope ordered.
    Executed(Place),
    /// It is in this validator's lane.
    Admitted,
    /// It was not overdue in the time that the client gave.
    TimedOut,
    OverBudget,
}

impl Inquiry<'_> {
    pub(super) async fn stand_by(
        &self,
        ingress: &Ingress,
        envelope: Envelope,
    ) -> Result<Fate, Problem> {
        let end = self.hold(ingress, envelope).await;
        let name = match &end {
            Ok(End::Executed(_)) => "executed",
            Ok(End::Admitted) => "admitted",
            Ok(End::TimedOut) => "timed_out",
            Ok(End::OverBudget) => "over_budget",
            Err(_) => "refused",
        };
        tracing::trace!(envelope = %self.id, end = name, "a hold has ended");
        self.shared.metrics.hold_ended(name);
        let ended = |why| Err(retry(Code::HoldEnded, why, 0));
        match end {
            Ok(End::Executed(place)) => self.follow(Search::Found(place)).await,
            // At once, so that the client learns that its first choice has failed it.
            Ok(End::Admitted) => Ok(Fate::Pending),
            // What it has taken from another request, it may not be said to refuse.
            _ if self.ticket.is_pending() => Ok(Fate::Pending),
            Ok(End::TimedOut) => ended("the envelope was not overdue before the time was up"),
            Ok(End::OverBudget) => ended("this standby has admitted its share of envelopes"),
            Err(problem) => Err(problem),
        }
    }

    async fn hold(&self, ingress: &Ingress, envelope: Envelope) -> Result<End, Problem> {
        ingress.inspect(&envelope)?;
        self.shared.answering()?;
        self.check_load()?;
        let earliest = Instant::now() + Duration::from_millis(SHORTEST_HOLD_MS);
        let hold = self.shared.holds.begin(envelope.bytes().clone(), clock::wall());
        let overdue = async {
            hold.overdue().wait().await;
            sleep_until(earliest).await;
        };
        tokio::select! {
            biased;
            place = self.ticket.place.wait() => return Ok(End::Executed(place.clone())),
            () = overdue => {}
            () = sleep_until(self.deadline) => return Ok(End::TimedOut),
        }
        match self.look_up().await? {
            Search::Found(place) => Ok(End::Executed(place)),
            Search::Coming => Ok(End::Admitted),
            Search::NotFound => self.rescue(ingress, envelope).await,
        }
    }

    fn check_load(&self) -> Result<(), Problem> {
        self.shared.node_status.lock().standing_by(&self.shared.config.admission)
    }

    async fn rescue(&self, ingress: &Ingress, envelope: Envelope) -> Result<End, Problem> {
        self.check_load()?;
        // Beforehand, because one block makes many envelopes overdue at once.
        let (party, work) = (*envelope.payer(), BatchBody::envelope_work(envelope.bytes()));
        if !self.shared.rescues.lock().spend(party, work) {
            return Ok(End::OverBudget);
        }
        // In a task of its own, so that a forger who hangs up does not leave the party with the bill.
        let (shared, ingress, ticket) = (self.shared.clone(), ingress.clone(), self.ticket.clone());
        let address = self.address.clone();
        let admission = tokio::spawn(async move {
            let admitted = ingress.admit(envelope, ticket, address).await;
            admitted.inspect_err(|_| shared.rescues.lock().refund(party, work))
        });
        admission.await.map_err(internal)?.map(|()| End::Admitted)
    }
}
