//! Each way in which a hold ends.

use std::time::Duration;

use futures::future::{join, join_all};
use tallyrun_protocol::{
    Content, Decision, Envelope, Quotas, Signature, Transaction,
    api::{Code, Fate},
    development,
};
use tokio::time::sleep;

use crate::network::{Network, PAYER, eventually};

async fn hold(network: &Network, envelope: &Envelope, timeout_ms: u64) -> Result<Fate, Code> {
    let query = format!("certified&hold=true&timeout_ms={timeout_ms}");
    network.submit(1, &query, envelope.bytes()).await
}

async fn standby_reports(network: &Network, line: &str) -> bool {
    network.exchange(1, "GET /metrics HTTP/1.0", &[]).await.1.lines().any(|it| it == line)
}

#[tokio::test]
async fn an_envelope_that_another_has_ordered_is_reported_and_not_admitted() {
    let network = Network::running(4).await;
    let envelope = network.payment(1, 100_000);
    let result = network.settle(0, &envelope).await;
    let Ok(Fate::Certified(reported)) = hold(&network, &envelope, 60_000).await else { panic!() };
    assert_eq!(reported.result, result.result);
    assert!(standby_reports(&network, "tallyrun_admitted_envelopes_total 0").await);
}

#[tokio::test]
async fn an_envelope_that_the_chain_leaves_out_is_admitted_through_the_usual_checks() {
    let network = Network::running(4).await;
    let envelope = network.payment(1, 100_000);
    let forged = Envelope::new(envelope.content().clone(), vec![Signature([1; 64])]).unwrap();
    assert_eq!(hold(&network, &forged, 60_000).await, Err(Code::BadSignature));
    assert_eq!(hold(&network, &envelope, 60_000).await, Ok(Fate::Pending));
    let path = format!("/v1/envelopes/{}", envelope.id());
    eventually(async || {
        matches!(network.get(2, &path).await, Ok(Fate::Certified(_))).then_some(())
    })
    .await;
    assert!(standby_reports(&network, r#"tallyrun_holds_total{end="admitted"} 1"#).await);
}

/// One block makes the forgeries and the true envelope overdue together.
#[tokio::test]
async fn forgeries_in_a_partys_name_do_not_use_up_its_rescues() {
    let network = Network::running(4).await;
    for _ in 0..3 {
        let envelope = network.payment(1, 100_000);
        let entries = vec![envelope.content().entries[0].clone(); 10_000];
        let forgeries = Vec::from_iter((0..16).map(|nonce| {
            let content = Content { nonce, entries: entries.clone(), ..envelope.content().clone() };
            Envelope::new(content, vec![Signature([1; 64])]).unwrap()
        }));
        let forging = join_all(forgeries.iter().map(|forged| hold(&network, forged, 60_000)));
        let (forged, honest) = join(forging, hold(&network, &envelope, 60_000)).await;
        assert_eq!(honest, Ok(Fate::Pending));
        assert_eq!(forged, vec![Err(Code::BadSignature); 16]);
    }
}

#[tokio::test]
async fn a_hold_that_has_ended_in_a_refusal_orders_nothing() {
    let network = Network::running(4).await;
    let (released, later) = (network.payment(1, 100_000), network.payment(2, 100_000));
    assert_eq!(hold(&network, &released, 100).await, Err(Code::HoldEnded));
    assert_eq!(hold(&network, &later, 60_000).await, Ok(Fate::Pending));
    network.settle(1, &later).await;
    let path = format!("/v1/envelopes/{}?wait=none", released.id());
    assert_eq!(network.get(1, &path).await, Ok(Fate::Unknown));
}

#[tokio::test]
async fn a_stalled_chain_gets_no_copies() {
    let mut network = Network::lay_out(4);
    network.config(1).admission.max_commit_gap_ms = 6_000;
    network.start_the_rest().await;
    network.stop(2);
    network.stop(3);
    // The two that are left may still propose a block each, and those rightly overtake an envelope
    // that no lane has. The chain has stalled only once they have done so.
    eventually(async || {
        let before = network.until(1, |_| true).await.proposed;
        sleep(Duration::from_secs(1)).await;
        (network.until(1, |_| true).await.proposed == before).then_some(())
    })
    .await;
    assert_eq!(hold(&network, &network.payment(1, 100_000), 1_000).await, Err(Code::HoldEnded));
    let refused = async || {
        let answer = hold(&network, &network.payment(1, 100_000), 1_000).await;
        (answer == Err(Code::NoQuorum)).then_some(())
    };
    eventually(refused).await;
    assert!(standby_reports(&network, "tallyrun_admitted_envelopes_total 0").await);
}

/// Each of these refusals rests on the latest state, which the envelope's own execution or a later
/// decision has changed.
#[tokio::test]
async fn an_executed_envelope_is_reported_even_if_it_would_now_be_refused() {
    let network = Network::running(4).await;
    let (envelope, never_sent) = (network.payment(1, 100_000), network.payment(2, 100_000));
    let result = network.settle(1, &envelope).await.result;
    let party = development::member_of(PAYER);
    let quotas = Quotas { work_per_day: 1, ..Quotas::STANDARD };
    for (decision, code) in [
        (Decision::SetQuotas { party, quotas }, Code::WorkQuota),
        (Decision::Suspend { party }, Code::Suspended),
    ] {
        let propose = Transaction::Propose { decision: decision.into() };
        network.settle(1, &network.sign([propose], &development::governor_key())).await;
        assert_eq!(hold(&network, &never_sent, 60_000).await, Err(code));
        let answer = hold(&network, &envelope, 60_000).await;
        assert!(
            matches!(&answer, Ok(Fate::Certified(held)) if held.result == result),
            "{answer:?}"
        );
    }
}
