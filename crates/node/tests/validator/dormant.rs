//! A validator's lane outlasts a restart and the loss of its vote, and it refuses nothing that is in there.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use tallyrun_consensus::{Message, Now};
use tallyrun_node::{Hooks, Interceptor, Outgoing};
use tallyrun_protocol::{
    Decision, Envelope, Outcome, Reconfiguration, Transaction, ValidatorId,
    api::{Code, Fate},
    development,
};

use crate::{
    groups::{offer, reports},
    network::{Network, eventually},
};

/// Returns once the last validator is in the next epoch.
pub(crate) async fn change_validators(network: &Network, add: &[u16], remove: &[u16]) {
    let [add, remove] = [add, remove].map(|ids| ids.iter().copied().map(ValidatorId).collect());
    let change = Reconfiguration::ChangeValidatorsLoweringF { add, remove, least_f: 0 };
    let decision = Decision::Reconfigure { change }.into();
    let motion = network.sign([Transaction::Propose { decision }], &development::governor_key());
    let decided = network.settle(0, &motion).await;
    assert_eq!(decided.result.outcomes, [Outcome::Settled]);
    let old = decided.proof.checkpoint().epoch;
    network.until(network.layout.validators.len() - 1, |status| status.epoch > old).await;
}

struct Hoarder {
    envelope: Envelope,
    is_stuck: Arc<AtomicBool>,
    has_sealed: Arc<AtomicBool>,
}

impl Interceptor for Hoarder {
    fn received(&mut self, _: Now, _: ValidatorId, _: &Message) {}

    fn send(&mut self, _: Now, mut outgoing: Vec<Outgoing>) -> Vec<Outgoing> {
        outgoing.retain(|Outgoing { message, .. }| {
            if matches!(message, Message::Batch(it) if it.envelopes.contains(self.envelope.bytes()))
            {
                self.has_sealed.store(true, Relaxed);
            }
            self.serves_peers()
                || !matches!(
                    message,
                    Message::Batch(_) | Message::Batches(_) | Message::Proposal(_)
                )
        });
        outgoing
    }

    fn serves_peers(&self) -> bool {
        !self.is_stuck.load(Relaxed)
    }

    fn deadline(&self) -> Option<u64> {
        None
    }
}

/// Validator 4 has sealed the envelope. While the flag is set, no peer gets its batches.
async fn stuck_in_a_lane() -> (Network, Envelope, Arc<AtomicBool>) {
    let mut network = Network::lay_out(5);
    let [is_stuck, has_sealed] = [true, false].map(|it| Arc::new(AtomicBool::new(it)));
    let envelope = network.payment(1, 110_000);
    let hoarder = Hoarder {
        envelope: envelope.clone(),
        is_stuck: is_stuck.clone(),
        has_sealed: has_sealed.clone(),
    };
    network.start(4, Hooks { messages: Some(Box::new(hoarder)), ..Hooks::default() });
    network.start_the_rest().await;
    let taken = eventually(async || network.submit(4, "none", envelope.bytes()).await.ok());
    assert_eq!(taken.await, Fate::Pending);
    eventually(async || has_sealed.load(Relaxed).then_some(())).await;
    (network, envelope, is_stuck)
}

async fn refuses_all_but(network: &Network, envelope: &Envelope, code: Code) {
    assert_eq!(network.submit(4, "none", network.payment(2, 100_000).bytes()).await, Err(code));
    for wait in ["none", "none&hold=true"] {
        assert_eq!(network.submit(4, wait, envelope.bytes()).await, Ok(Fate::Unknown));
    }
    assert_eq!(
        reports(network, 4, "submissions", [offer(envelope, 0)]).await,
        [[Ok(Fate::Unknown)]]
    );
}

async fn is_ordered(network: &Network, envelope: &Envelope) {
    let path = format!("/v1/envelopes/{}?wait=none", envelope.id());
    eventually(async || {
        matches!(network.get(0, &path).await, Ok(Fate::Certified(_))).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_validator_refuses_nothing_that_it_took_before_a_restart() {
    let (mut network, envelope, _) = stuck_in_a_lane().await;
    (0..5).for_each(|validator| network.stop(validator));
    network.start(4, Hooks::default());
    refuses_all_but(&network, &envelope, Code::CatchingUp).await;
    network.start_the_rest().await;
    is_ordered(&network, &envelope).await;
}

#[tokio::test]
async fn a_validator_refuses_nothing_that_it_took_before_it_lost_its_vote() {
    let (network, envelope, is_stuck) = stuck_in_a_lane().await;
    change_validators(&network, &[], &[4]).await;
    network.until(4, |status| status.health.healthy).await;
    is_stuck.store(false, Relaxed);
    refuses_all_but(&network, &envelope, Code::NotAValidator).await;
    let word =
        eventually(async || network.get::<Option<Envelope>>(4, "/v1/declaration").await.ok());
    network.settle(0, &word.await.expect("an observer says anew that it has caught up")).await;
    change_validators(&network, &[4], &[]).await;
    is_ordered(&network, &envelope).await;
}
