//! One submission, from the envelope to its first answer.

use tallyrun_admission::purpose::Purpose;
use tallyrun_protocol::{
    Checkpoint, Envelope, Height,
    api::{Code, Fate, Problem, Wait},
};
use tokio::time::{timeout, timeout_at};

use super::{
    Inquiry,
    refusals::{self, Answer, Custody, Finding},
    standby::Standby,
};
use crate::{
    api::{
        history::{self, Search},
        ingress::Ingress,
        inspector::Inspector,
        shared::EXECUTION_PATIENCE,
    },
    certification::Progress,
    clients::problem::{RETRY_MS, retry},
};

/// What the validator is asked to be for an envelope.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Lead,
    /// The hold counts from so long ago.
    Standby {
        age_ms: u64,
    },
}

/// What has come of an envelope that was not turned down.
pub(super) enum Offered {
    /// It is in the lane or in the chain.
    UnderWay(Search),
    /// A standby has it in its lane.
    Rescued,
    /// It has been executed in history that this validator lacks.
    InAGap,
    /// It has left the lane without a result.
    Dropped,
}

// A validator may have 100,000 submissions open. So every step that is soon over is boxed, and takes no
// room while they wait.
impl Inquiry<'_> {
    pub(super) async fn submit(
        &self,
        ingress: &Ingress,
        envelope: &Envelope,
        role: Role,
    ) -> Result<Fate, Problem> {
        Box::pin(self.screen(ingress, envelope)).await?;
        let offered = match role {
            Role::Lead => Box::pin(self.lead(ingress, envelope)).await,
            Role::Standby { age_ms } => {
                let standby = self.check_standby(envelope);
                let standby =
                    standby.map(|now| Standby::begin(self.shared, envelope, now, age_ms, None));
                self.stand_by(ingress, envelope, standby).await
            }
        };
        self.conclude(offered, role).await
    }

    pub(super) async fn conclude(
        &self,
        offered: Result<Offered, Problem>,
        role: Role,
    ) -> Result<Fate, Problem> {
        let answer = match offered {
            Ok(Offered::UnderWay(search)) => self.follow(search).await,
            // At once, so that the client learns that its first choice has failed it.
            Ok(Offered::Rescued) => Ok(Fate::Pending),
            Ok(Offered::InAGap) => Box::pin(self.fate_without_place()).await,
            Ok(Offered::Dropped) => self.tell(self.ticket.place.get().cloned()).await,
            Err(refusal) => Err(refusal),
        };
        let Err(refusal) = answer else { return answer };
        let answer = Box::pin(self.review(refusal)).await;
        if let (Role::Lead, Err(problem)) = (role, &answer) {
            self.shared.metrics.refused(problem.code);
        }
        answer
    }

    /// Every refusal of an envelope leaves through here, which gathers what [`refusals::answer`] needs.
    pub(super) async fn review(&self, mut refusal: Problem) -> Result<Fate, Problem> {
        let mut may_wait = true;
        let mut searched = self.search_after(&refusal).await;
        loop {
            let (finding, search) = searched.unwrap_or_else(|reason| {
                refusal = reason;
                (Finding::Withheld, Search::NotFound)
            });
            searched = match refusals::answer(&refusal, finding, self.custody(), may_wait) {
                Answer::Say(fate) => return Ok(fate),
                Answer::Refuse { retry_after_ms } => {
                    return Err(Problem { retry_after_ms, ..refusal });
                }
                Answer::Follow => match self.follow(search).await {
                    Ok(fate) => return Ok(fate),
                    Err(reason) => Err(reason),
                },
                Answer::AwaitCatchingUp => {
                    may_wait = false;
                    timeout_at(self.deadline, self.caught_up()).await.ok();
                    self.search_after(&refusal).await
                }
            };
        }
    }

    async fn search_after(&self, refusal: &Problem) -> Result<(Finding, Search), Problem> {
        let expiry = self.expiry.expect("a submission has an expiry");
        let Progress { executed, certified_time, .. } = self.shared.certification.progress();
        let search = self.look_up().await?;
        if !matches!(search, Search::NotFound) {
            return Ok((Finding::Present, search));
        }
        let mut is_lasting = match refusal.code {
            Code::WrongNetwork | Code::BadSignature => true,
            Code::Expired => certified_time > expiry,
            _ => false,
        };
        if is_lasting {
            let absent = history::absent_through(self.caller, self.id, expiry).await?;
            let searched_all = |last: Checkpoint| last.height >= executed || last.time > expiry;
            is_lasting = absent.is_some_and(searched_all) || executed == Height(0);
        }
        Ok((Finding::Absent { is_lasting }, search))
    }

    fn custody(&self) -> Custody {
        if self.ticket.is_pending() {
            Custody::Pending
        } else if self.ticket.is_dormant() {
            Custody::Dormant
        } else if !self.ticket.was_taken() {
            Custody::NeverTaken
        } else if self.ticket.came_after_execution {
            Custody::ExecutedBeforeRequest
        } else if self.ticket.place.initialized() {
            Custody::ExecutedSinceRequest
        } else {
            Custody::Dropped
        }
    }

    /// It looks again after each block.
    async fn caught_up(&self) {
        let certification = &self.shared.certification;
        let mut seen = certification.progress();
        while self.shared.answering().is_err_and(|problem| problem.code == Code::CatchingUp) {
            seen =
                certification.wait_for(|now| now.executed != seen.executed || now.diverged).await;
        }
    }

    /// A sender may know from another validator that its key has been admitted, or its suspension lifted.
    /// So before either is held against it, the blocks that are under way get a moment to be executed.
    async fn screen(&self, ingress: &Ingress, envelope: &Envelope) -> Result<(), Problem> {
        ingress.gate.screen(self.caller, envelope).await?;
        let inspected = Inspector::new(self.shared).inspect(envelope);
        if let Err(Problem { code: Code::UnknownSigner | Code::Suspended, .. }) = inspected {
            self.shared.catch_up_briefly(Height(0), self.deadline).await;
        }
        Ok(())
    }

    async fn lead(&self, ingress: &Ingress, envelope: &Envelope) -> Result<Offered, Problem> {
        if let Some(height) = self.shared.nearly_answering()
            && (self.wait != Wait::None && self.admit_early(ingress, envelope).await
                || self.ticket.is_pending())
        {
            // It is taken, so it may not be refused; and nothing may be said yet.
            self.shared.certification.wait_for(|it| it.executed >= height || it.diverged).await;
            return self.look_up().await.map(Offered::UnderWay);
        }
        let search = self.look_up().await?;
        if let Search::NotFound = search {
            if self.is_in_a_gap(ingress).await? {
                return Ok(Offered::InAGap);
            }
            self.admit(ingress, envelope, Purpose::Submission).await?;
        }
        Ok(Offered::UnderWay(search))
    }

    /// Whether the envelope has been executed in history that this validator lacks, so that a copy would
    /// only be dropped. The state knows every id within the horizon. Refuses if that is slow to say.
    pub(super) async fn is_in_a_gap(&self, ingress: &Ingress) -> Result<bool, Problem> {
        let (id, expiry) = (self.id, self.expiry.expect("a submission has an expiry"));
        if ingress.coverage.holds_window(self.shared, expiry) {
            return Ok(false);
        }
        let (queue, address) = (&self.shared.execution_queue, &self.caller.address);
        let look = move |state: &tallyrun_state::State| (state.has_seen(id, expiry), 0);
        let executed = self.shared.certification.progress().executed;
        // A glance spares new envelopes the wait for a commit.
        let seen = async {
            Ok(queue.glance(address, look).await? && queue.read(address, executed, look).await?.0)
        };
        timeout(EXECUTION_PATIENCE, seen).await.unwrap_or_else(|_| {
            let message = "this validator lacks recent history, and its state is slow to answer";
            Err(retry(Code::CatchingUp, message, RETRY_MS))
        })
    }

    /// Whether it went into the lane. A refusal now might rest on an old state, so none is given.
    async fn admit_early(&self, ingress: &Ingress, envelope: &Envelope) -> bool {
        matches!(self.search().await, Ok(Search::NotFound))
            && matches!(self.is_in_a_gap(ingress).await, Ok(false))
            && self.admit(ingress, envelope, Purpose::Submission).await.is_ok()
    }

    pub(super) async fn admit(
        &self,
        ingress: &Ingress,
        envelope: &Envelope,
        purpose: Purpose,
    ) -> Result<(), Problem> {
        // The envelopes that have left a convoy can all come here in one step.
        let _turn = self.caller.signatures.acquire_many(envelope.claims().count() as u32).await;
        // The pass is checked only for an admission, which few holds come to.
        let voucher = ingress.gate.voucher(self.caller);
        ingress
            .admit(
                envelope.clone(),
                (purpose, voucher),
                self.ticket.clone(),
                self.caller.address.clone(),
            )
            .await
    }
}
