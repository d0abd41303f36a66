//! Blocks that are executed and then abandoned must leave no trace.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tallyrun_consensus::{ExecuteOn, Message, Now};
use tallyrun_node::{Hooks, Interceptor, Outgoing, audit};
use tallyrun_protocol::{AssetId, Block, CertifiedAccount, Envelope, ValidatorId, View, api::Fate};

use crate::{
    network::{Network, OPENING_CASH, PAYER, eventually},
    snapshots::{cash, frequent},
};

/// While the plot is on, each new view is doomed: its votes are lost, so that its block cannot commit,
/// and whoever executes that block finds a payment in it that nobody has submitted.
#[derive(Clone)]
struct Plot {
    planted: Envelope,
    script: Arc<Mutex<Script>>,
}

#[derive(Default)]
struct Script {
    is_on: bool,
    doomed: BTreeMap<View, bool>,
    /// How often each validator has executed the planted payment.
    executions: [usize; 4],
}

impl Plot {
    fn dooms(&self, view: View) -> bool {
        let script = &mut *self.script.lock();
        *script.doomed.entry(view).or_insert(script.is_on)
    }

    fn hooks(&self, validator: usize) -> Hooks {
        let plot = self.clone();
        let plant = move |block: &Block, envelopes: &mut Vec<Envelope>| {
            if plot.dooms(block.view) {
                envelopes.push(plot.planted.clone());
                plot.script.lock().executions[validator] += 1;
            }
        };
        Hooks {
            before_block: Some(Box::new(plant)),
            messages: Some(Box::new(self.clone())),
            ..Hooks::default()
        }
    }

    /// Returns once validator 0 has executed the planted payment again.
    async fn stall(&self) {
        let before = self.script.lock().executions[0];
        self.script.lock().is_on = true;
        eventually(async || (self.script.lock().executions[0] > before).then_some(())).await;
    }
}

impl Interceptor for Plot {
    fn received(&mut self, _: Now, _: ValidatorId, _: &Message) {}

    fn send(&mut self, _: Now, mut outgoing: Vec<Outgoing>) -> Vec<Outgoing> {
        outgoing.retain(|it| !matches!(&it.message, Message::Vote(vote) if self.dooms(vote.view)));
        outgoing
    }

    fn deadline(&self) -> Option<u64> {
        None
    }
}

/// No receipt, read, listing or metric of validator 0 shows more than `payments` payments of 1.
async fn shows_only(network: &Network, planted: &Envelope, payments: u64) {
    let path = format!("/v1/accounts/{PAYER}");
    let read = network.get::<CertifiedAccount>(0, &path).await.unwrap();
    assert_eq!(read.state.account.unwrap().balance(AssetId::CASH), OPENING_CASH - payments);
    assert_eq!(cash(network, 0).await, OPENING_CASH - payments);

    let id = planted.id().to_string();
    let fate = network.get::<Fate>(0, &format!("/v1/envelopes/{id}?wait=none")).await;
    assert!(!matches!(fate, Ok(Fate::Committed(_) | Fate::Certified(_))), "{fate:?}");
    let (found, latest) = network.exchange(0, "GET /v1/latest HTTP/1.0", &[]).await;
    assert!(found && !latest.contains(&id), "{latest}");
    let (_, metrics) = network.exchange(0, "GET /metrics HTTP/1.0", &[]).await;
    assert!(metrics.contains(&format!("tallyrun_executed_transactions_total {payments}\n")));
}

#[tokio::test]
async fn an_abandoned_block_shows_nowhere_and_reads_go_on_in_a_stall() {
    let mut network = Network::lay_out(4);
    let plot = Plot { planted: network.payment(7_000, 110_000), script: Arc::default() };
    let settings = [ExecuteOn::Vote, ExecuteOn::Vote, ExecuteOn::Commit, ExecuteOn::Commit];
    for (validator, execute_on) in settings.into_iter().enumerate() {
        network.config(validator).consensus.execute_on = execute_on;
        network.config(validator).history = frequent();
        network.start(validator, plot.hooks(validator));
    }
    network.start_the_rest().await;

    for payments in 1..=3 {
        network.settle(0, &network.payment(1, 100_000)).await;
        plot.stall().await;
        shows_only(&network, &plot.planted, payments).await;
        plot.script.lock().is_on = false;
        let stalled = network.until(0, |_| true).await.committed;
        network.until(0, |status| status.health.healthy && status.certified > stalled + 2).await;
        shows_only(&network, &plot.planted, payments).await;
    }
    assert_eq!(plot.script.lock().executions[2..], [0, 0]);

    // It stops with the planted payment in its state, and its disk holds nothing of it.
    plot.stall().await;
    network.stop(0);
    plot.script.lock().is_on = false;
    let report = audit(network.config(0), None, |_| {}).unwrap();
    assert_eq!(report.fault, None);
    network.start_the_rest().await;
    assert_eq!(cash(&network, 0).await, OPENING_CASH - 3);

    // Nor is it remembered as seen.
    network.settle(0, &plot.planted).await;
    assert_eq!(cash(&network, 0).await, OPENING_CASH - 7_003);
}
