//! Where submissions enter the own lane: one task, so that they keep their order and share their
//! signature checks whenever several are waiting.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::extract::FromRef;
use tallyrun_ledger::Holder;
use tallyrun_protocol::{
    Envelope,
    api::{Code, Problem},
    ed25519,
};
use tokio::sync::{mpsc, oneshot};

use crate::{
    admission::{
        asker::Asker,
        payers::payer_of,
        purpose::Purpose,
        refusal::{Reason, Refusal},
        room::{Load, NodeStatus},
        tickets::{Pending, Ticket},
    },
    api::{history::Coverage, passes::Gate, shared::Shared},
    clients::{
        address::Address,
        memory::Held,
        problem::{RETRY_MS, refuse, retry},
    },
    mailbox::Input,
    runtime::clock,
};

const MAX_WAITING: usize = 4_096;
const MAX_GROUP: usize = 256;
/// A signature in a group takes a fraction of its time alone. So the next group gets this long to gather, unless
/// it is full. Only an envelope that closely follows another waits for that.
const GATHERING: Duration = Duration::from_millis(3);
/// About what a good signature takes to check alone. The sender's address pays it in advance.
const SIGNATURE_TIME: Duration = Duration::from_micros(50);

#[derive(Clone)]
pub(crate) struct Ingress {
    shared: Arc<Shared>,
    pub gate: Arc<Gate>,
    pub coverage: Arc<Coverage>,
    queue: mpsc::Sender<Submission>,
}

impl FromRef<Ingress> for Arc<Shared> {
    fn from_ref(ingress: &Ingress) -> Self {
        ingress.shared.clone()
    }
}

struct Submission {
    envelope: Envelope,
    purpose: Purpose,
    asker: Asker,
    ticket: Arc<Ticket>,
    /// Charged for a forgery here, because its client need not stay for the verdict.
    address: Arc<Address>,
    /// For the same reason, the envelope's memory is charged while it waits here.
    _held: Held,
    verdict: oneshot::Sender<Result<(), Problem>>,
}

impl Ingress {
    /// Starts the ingress's task on the current runtime.
    pub(crate) fn open(shared: Arc<Shared>) -> Self {
        let (queue, waiting) = mpsc::channel(MAX_WAITING);
        tokio::spawn(keep(shared.clone(), waiting));
        Self { gate: Gate::new(shared.clone()), coverage: Arc::default(), shared, queue }
    }

    /// Puts the envelope into the lane unless it is already there, or says why not. The `voucher` is the
    /// holder of a pass that names this validator.
    pub(crate) async fn admit(
        &self,
        envelope: Envelope,
        (purpose, voucher): (Purpose, Option<Holder>),
        ticket: Arc<Ticket>,
        address: Arc<Address>,
    ) -> Result<(), Problem> {
        let payer = self.inspect(&envelope)?;
        let asker = Asker::of(payer, voucher, &self.shared.registry.lock());
        self.shared.has_a_lane()?;
        // Now too, which spares the signature checks of what would be refused anyway.
        let node_status = self.shared.node_status.lock().clone();
        check_room(&self.shared, (&node_status, 0), &envelope, (asker, purpose))?;
        let (verdict, answer) = oneshot::channel();
        let full = || {
            let message = "too many submissions are being checked".into();
            count(&self.shared, Refusal { reason: Reason::Ingress, message })
        };
        let entries = &envelope.content().entries;
        let _held = address.hold(envelope.bytes().len() + size_of_val(entries.as_slice()))?;
        address.charge(SIGNATURE_TIME * envelope.claims().count() as u32);
        // A pairing would hold up all other submissions, so it waits in the address's own line.
        if envelope.credentials().next().is_some() {
            check_alone(&envelope, &address).await?;
        }
        let submission = Submission { envelope, purpose, asker, ticket, address, _held, verdict };
        self.queue.try_send(submission).map_err(|_| full())?;
        answer.await.map_err(|_| full())?
    }

    /// The checks that cost nothing. Returns the payer.
    pub(crate) fn inspect(&self, envelope: &Envelope) -> Result<Holder, Problem> {
        let (Shared { genesis, registry, node_status, config, .. }, committee) =
            (&*self.shared, self.shared.committee());
        let content = envelope.content();
        if content.network != committee.network() {
            let message = format!("the envelope is not for this network, {}", committee.network());
            return Err(refuse(Code::WrongNetwork, message));
        }
        let bounds = (genesis.parameters.horizon_ms, committee.record().parameters.max_skew_ms);
        let now = node_status.lock().check_date(
            content.expiry,
            committee.record().time_at(clock::wall()),
            bounds,
            &config.admission,
        )?;
        let registry = registry.lock();
        // By the executed state, since no block that is yet to take the envelope has an earlier version.
        let needed = envelope.first_protocol();
        let in_force = registry.epoch().protocol;
        if needed > in_force {
            let message = format!(
                "the envelope needs protocol version {needed}, and the network uses {in_force}"
            );
            return Err(retry(Code::Malformed, message, RETRY_MS));
        }
        // A key that the ledger does not know authorises nothing, and is free to make. Yet every
        // validator would have to check its signature.
        if let Some(stranger) = content.signers.iter().find(|key| !registry.knows(key)) {
            let message = format!("the signer {stranger} is not a party or a governor");
            return Err(retry(Code::UnknownSigner, message, RETRY_MS));
        }
        payer_of(envelope, &registry, now)
    }
}

async fn keep(shared: Arc<Shared>, mut waiting: mpsc::Receiver<Submission>) {
    let (mut group, mut admitted_work) = (Vec::new(), 0);
    while waiting.recv_many(&mut group, MAX_GROUP).await > 0 {
        let envelopes = Vec::from_iter(group.iter().map(|submission| &submission.envelope));
        let (well_signed, time) = clock::timed(|| {
            ed25519::check_envelopes(
                &envelopes,
                shared.config.execution.signature_vectors,
                rand::random(),
            )
        });
        let forgeries = well_signed.iter().filter(|&&good| !good).count() as u32;
        let node_status = shared.node_status.lock().clone();
        let mut admitted = Vec::with_capacity(group.len());
        for (submission, well_signed) in group.drain(..).zip(well_signed) {
            let Submission { envelope, purpose, asker, ticket, address, _held, verdict } =
                submission;
            let outcome = if well_signed {
                let on_its_way = admitted_work - node_status.submitted_work;
                check_room(&shared, (&node_status, on_its_way), &envelope, (asker, purpose))
            } else {
                // It takes many checks to find a forgery in a group, so the forgers pay for them all.
                address.charge(time / forgeries);
                Err(forged())
            };
            let work = envelope.work();
            let pending =
                Pending { load: load_of(&envelope, asker), expiry: envelope.content().expiry };
            if outcome.is_ok() && ticket.admit(pending) {
                // Only here: neither a forgery nor a repeat uses up anything of the asker's.
                if purpose == Purpose::Rescue {
                    shared.rescues.lock().spend(asker, work);
                }
                shared.credits.lock().spend(asker, work);
                admitted_work += work;
                admitted.push(envelope);
            }
            // A client that has hung up can still ask for the envelope's fate.
            let _ = verdict.send(outcome);
        }
        if !admitted.is_empty() {
            shared.metrics.admitted_envelopes.inc_by(admitted.len() as u64);
            shared.ordering.tell(Input::Submit(admitted, Instant::now()));
        }
        if waiting.len() < MAX_GROUP {
            tokio::time::sleep(GATHERING).await;
        } else {
            tokio::task::yield_now().await;
        }
    }
}

/// Refuses an envelope for which there is no room, or not for its asker. `on_its_way` is the work that
/// has been admitted since the status.
fn check_room(
    shared: &Shared,
    (node_status, on_its_way): (&NodeStatus, u64),
    envelope: &Envelope,
    (asker, purpose): (Asker, Purpose),
) -> Result<(), Problem> {
    let (limits, work) = (&shared.config.admission, envelope.work());
    let check = || {
        shared.disk_answers()?;
        node_status.accepting(limits)?;
        shared.tickets.with_pending(|pending| {
            node_status.check_room(limits, (pending, on_its_way), load_of(envelope, asker))
        })?;
        if purpose == Purpose::Rescue && !shared.rescues.lock().allows(&asker) {
            return Reason::Rescues.refuse("this standby has admitted its share of envelopes");
        }
        shared.credits.lock().check(asker, work, node_status.credit(on_its_way))
    };
    check().map_err(|refusal| count(shared, refusal))
}

fn load_of(envelope: &Envelope, asker: Asker) -> Load {
    let transactions = envelope.content().entries.len() as u64;
    Load { party: asker, work: envelope.work(), transactions }
}

fn count(shared: &Shared, refusal: Refusal) -> Problem {
    shared.metrics.no_room.counter(refusal.reason.into()).inc();
    refusal.into()
}

/// Checks the signatures off this thread, in the address's own line and at its expense.
pub(super) async fn check_alone(envelope: &Envelope, address: &Address) -> Result<(), Problem> {
    let envelope = envelope.clone();
    address.read_history(move || envelope.is_well_signed().then_some(()).ok_or_else(forged)).await
}

fn forged() -> Problem {
    refuse(Code::BadSignature, "a signature or a proof of possession does not verify")
}
