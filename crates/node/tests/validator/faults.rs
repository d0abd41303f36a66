//! Restarts, lost disks and a corrupted state.

use tallyrun_node::{Hooks, audit};
use tallyrun_protocol::{
    AssetId, CertifiedAccount, Envelope,
    api::{Code, Fate},
};

use crate::network::{Network, OPENING_CASH, PATIENCE, PAYER};

#[tokio::test]
async fn results_keep_their_place_when_all_restart_and_nobody_answers_alone() {
    let mut network = Network::running(4).await;
    let envelope = network.payment(25, 100_000);
    let before = network.settle(0, &envelope).await;
    (0..4).for_each(|validator| network.stop(validator));

    network.start(1, Hooks::default());
    let path = format!("/v1/envelopes/{}", envelope.id());
    assert_eq!(network.get::<Fate>(1, &path).await, Err(Code::CatchingUp));
    network.start_the_rest().await;
    let after = network.settle(1, &envelope).await;
    assert_eq!((after.height(), &after.result), (before.height(), &before.result));
    network.settle(2, &network.payment(1, 100_000)).await;

    network.stop(2);
    let report = audit(network.config(2), |_| {}).unwrap();
    assert_eq!((report.fault, report.transactions), (None, 2));
    assert!(report.certified >= before.height());
}

#[tokio::test]
async fn a_validator_that_lost_its_disk_catches_up_before_it_answers() {
    let mut network = Network::running(4).await;
    let envelope = network.payment(25, 100_000);
    let before = network.settle(3, &envelope).await;
    network.until(3, |status| status.certified > before.height() + 40).await;
    network.stop(3);
    std::fs::remove_dir_all(&network.config(3).data).unwrap();

    network.start(3, Hooks::default());
    let client = network.client(3);
    let payer = client.account(PAYER, PATIENCE).await.unwrap().state.account.unwrap();
    assert_eq!(payer.balance(AssetId::CASH), OPENING_CASH - 25);
    assert_eq!(network.settle(3, &envelope).await.result, before.result);
    network.settle(3, &network.payment(1, 100_000)).await;
}

#[tokio::test]
async fn a_validator_that_diverges_stops_answering_and_the_audit_names_the_place() {
    let mut network = Network::lay_out(4);
    let before_block = Box::new(|_: &_, envelopes: &mut Vec<Envelope>| envelopes.clear());
    network.start(3, Hooks { before_block: Some(before_block), ..Hooks::default() });
    network.start_the_rest().await;
    let envelope = network.payment(25, 100_000);
    let height = network.settle(0, &envelope).await.height();

    let diverged = |reason: &String| reason.contains("differs from the certified");
    let status = network.until(3, |it| it.health.reason.as_ref().is_some_and(diverged)).await;
    assert!(status.certified < height);
    assert_eq!(network.get::<CertifiedAccount>(3, "/v1/accounts/100").await, Err(Code::Diverged));
    assert_eq!(network.submit(3, "none", envelope.bytes()).await, Err(Code::Diverged));
    network.until(3, |later| later.committed > status.committed + 2).await;
    network.stop(3);

    let report = audit(network.config(3), |_| {}).unwrap();
    let fault = report.fault.unwrap();
    assert_eq!(report.height, height);
    assert!(fault.contains(&format!("transaction 0 (envelope {})", envelope.id())), "{fault}");
    assert!(fault.contains("account 100 should hold 99999975"), "{fault}");
}
