//! Where submissions enter the own lane: one task, so that they keep their order and share their
//! signature checks whenever several are waiting.

use std::{collections::HashMap, sync::Arc, time::Instant};

use tallyrun_protocol::{
    BatchBody, Envelope, PublicKey,
    api::{Code, Problem},
    ed25519,
};
use tokio::sync::{mpsc, oneshot};

use crate::{
    admission::{
        payers::{AdmittedToday, Payer},
        tickets::{Load, Pending, Ticket},
    },
    api::{
        address::Address,
        problem::{refuse, retry},
        rate::Rate,
    },
    ordering::input::Input,
    runtime::clock,
    shared::Shared,
};

const MAX_WAITING: usize = 4_096;
const MAX_GROUP: usize = 256;

#[derive(Clone)]
pub struct Ingress {
    shared: Arc<Shared>,
    queue: mpsc::Sender<Submission>,
}

struct Submission {
    envelope: Envelope,
    payer: Payer,
    ticket: Arc<Ticket>,
    /// Charged for a forgery here, because its client need not stay for the verdict.
    address: Option<Arc<Address>>,
    verdict: oneshot::Sender<Result<(), Problem>>,
}

impl Ingress {
    /// Starts the ingress's task on the current runtime.
    pub fn open(shared: Arc<Shared>) -> Self {
        let (queue, waiting) = mpsc::channel(MAX_WAITING);
        tokio::spawn(keep(shared.clone(), waiting));
        Self { shared, queue }
    }

    /// Puts the envelope into the lane unless it is already there, or says why not.
    pub async fn admit(
        &self,
        envelope: Envelope,
        ticket: Arc<Ticket>,
        address: Option<Arc<Address>>,
    ) -> Result<(), Problem> {
        let payer = self.inspect(&envelope)?;
        self.shared.node_status.lock().accepting(&self.shared.config.admission)?;
        let (verdict, answer) = oneshot::channel();
        let full = || retry(Code::QueueFull, "too many submissions are being checked", 100);
        let submission = Submission { envelope, payer, ticket, address, verdict };
        self.queue.try_send(submission).map_err(|_| full())?;
        answer.await.map_err(|_| full())?
    }

    /// The checks that cost nothing. The payer is also whose share of the lane the envelope uses.
    fn inspect(&self, envelope: &Envelope) -> Result<Payer, Problem> {
        let Shared { genesis, committee, registry, .. } = &*self.shared;
        let (content, now, horizon_ms) =
            (envelope.content(), clock::wall(), genesis.parameters.horizon_ms);
        if content.network != committee.network() {
            let message = format!("the envelope is not for this network, {}", committee.network());
            return Err(refuse(Code::WrongNetwork, message));
        }
        if content.expiry < now {
            let message = "the expiry has passed; ask for the envelope's fate before signing anew";
            return Err(refuse(Code::Expired, message));
        }
        if content.expiry > now + horizon_ms {
            let message = format!("the expiry may be at most {horizon_ms} ms ahead");
            return Err(refuse(Code::ExpiryTooFar, message));
        }
        Payer::of(envelope, &registry.lock(), now)
    }
}

async fn keep(shared: Arc<Shared>, mut waiting: mpsc::Receiver<Submission>) {
    let (mut group, mut admitted_work) = (Vec::new(), 0);
    let (limits, validators) = (&shared.config.admission, shared.committee.size());
    let per_second = shared.config.api.limits.party_transactions_per_second;
    let mut rates = HashMap::<PublicKey, Rate>::new();
    let mut today = AdmittedToday::default();
    while waiting.recv_many(&mut group, MAX_GROUP).await > 0 {
        let envelopes = Vec::from_iter(group.iter().map(|submission| &submission.envelope));
        let well_signed = ed25519::check_envelopes(&envelopes, rand::random());
        let (node_status, now) = (shared.node_status.lock().clone(), Instant::now());
        if rates.len() == rates.capacity() {
            rates.retain(|_, rate| !rate.is_full(now));
        }
        let mut admitted = Vec::with_capacity(group.len());
        for (submission, well_signed) in group.drain(..).zip(well_signed) {
            let Submission { envelope, payer, ticket, address, verdict } = submission;
            let party = *envelope.payer();
            if let Some(address) = address.filter(|_| !well_signed) {
                address.charge_forgery();
            }
            let work = BatchBody::envelope_work(envelope.bytes());
            let transactions = envelope.content().entries.len() as u64;
            let (held, total) = shared.tickets.pending(&party);
            let rate = rates.entry(party).or_insert_with(|| Rate::new(per_second, now));
            let outcome = match well_signed {
                true => (today.check(payer, work, clock::wall()))
                    .and(rate.check(now, "transactions from this party"))
                    .and(node_status.check_lane_room(limits, admitted_work, held.work, work))
                    .and(node_status.check_execution_capacity(
                        limits,
                        validators,
                        total,
                        held.transactions,
                        transactions,
                    )),
                false => Err(refuse(
                    Code::BadSignature,
                    "a signature or a proof of possession does not verify",
                )),
            };
            let load = Load { work, transactions };
            let pending = Pending { party, load, expiry: envelope.content().expiry };
            if outcome.is_ok() && ticket.admit(pending) {
                // Only here: neither a forgery nor a repeat uses up the party's rate.
                rate.charge(envelope.content().entries.len(), now);
                today.charge(payer, work);
                admitted_work += work;
                admitted.push(envelope);
            }
            // A client that has hung up can still ask for the envelope's fate.
            let _ = verdict.send(outcome);
        }
        if !admitted.is_empty() {
            shared.metrics.admitted_envelopes.inc_by(admitted.len() as u64);
            shared.tell_ordering(Input::Submit(admitted, Instant::now()));
        }
        tokio::task::yield_now().await;
    }
}
