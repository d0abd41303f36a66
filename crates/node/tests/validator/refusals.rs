//! What a validator turns down, and when it takes work again.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tallyrun_node::Hooks;
use tallyrun_protocol::{
    Content, Digest, Envelope, KeyUse, PartyId, ProvenKey, SecretKey, Signature, Timestamp,
    Transaction,
    api::{BINARY, Code, Fate, Problem},
    development,
};

use crate::network::{Network, PAYER, eventually};

#[tokio::test]
async fn each_kind_of_bad_submission_gets_its_own_code_and_spoils_nothing() {
    let network = Network::running(1).await;
    let good = network.payment(1, 60_000);
    let member = development::party_key(development::member_of(PAYER));
    let signed = |key: &SecretKey, content: Content| {
        let Content { network, expiry, nonce, entries, .. } = content;
        Envelope::sign(network, expiry, nonce, entries, &[key]).unwrap().bytes().to_vec()
    };
    let content = || good.content().clone();
    let forged = Envelope::new(content(), vec![Signature([1; 64])]).unwrap();
    for (bytes, code) in [
        (good.bytes()[..40].to_vec(), Code::Malformed),
        (vec![0; Envelope::MAX_BYTES + 1], Code::Oversized),
        (forged.bytes().to_vec(), Code::BadSignature),
        (signed(&member, Content { network: Digest::ZERO, ..content() }), Code::WrongNetwork),
        (signed(&member, Content { expiry: Timestamp(1), ..content() }), Code::Expired),
        (signed(&member, Content { expiry: Timestamp(u64::MAX), ..content() }), Code::ExpiryTooFar),
        (signed(&SecretKey::from_seed([9; 32]), content()), Code::UnknownSigner),
    ] {
        assert_eq!(network.submit(0, "none", &bytes).await, Err(code));
    }
    for (path, code) in [
        ("/v1/envelopes/xyz", Code::BadRequest),
        ("/v1/accounts/1?min_height=-1", Code::BadRequest),
        ("/v1/blocks?height=0", Code::BadRequest),
        ("/v2/status", Code::NotFound),
    ] {
        assert_eq!(network.get::<()>(0, path).await, Err(code));
    }
    network.settle(0, &good).await;
}

async fn refusal(network: &Network, validator: usize, envelope: &Envelope) -> Problem {
    let request = format!("POST /v1/envelopes?wait=none HTTP/1.0\r\ncontent-type: {BINARY}");
    let (_, answer) = network.exchange(validator, &request, envelope.bytes()).await;
    serde_json::from_str(&answer).expect(&answer)
}

/// The validator executes nothing while the brake is locked.
pub(crate) fn start_with_a_brake(network: &mut Network, validator: usize) -> Arc<Mutex<()>> {
    let brake = Arc::new(Mutex::new(()));
    let before_block = Box::new({
        let brake = brake.clone();
        move |_: &_, _: &mut _| drop(brake.lock())
    });
    network.start(validator, Hooks { before_block: Some(before_block), ..Hooks::default() });
    brake
}

#[tokio::test]
async fn a_validator_that_has_yet_to_learn_of_a_key_waits_for_it_and_does_not_refuse_it_for_good() {
    let mut network = Network::lay_out(4);
    let brake = start_with_a_brake(&mut network, 3);
    network.start_the_rest().await;
    let (party, new) = (PartyId(7), SecretKey::from_seed([7; 32]));
    let key = ProvenKey::new(network.layout.genesis.network(), KeyUse::Signing { party }, &new);
    let rotation = Transaction::RotateKey { party, key: key.into() };

    let held = brake.lock_arc();
    let rotation = network.sign([rotation], &development::party_key(party));
    let rotated = network.settle(0, &rotation).await.height();
    network.until(3, |status| status.proposed >= rotated).await;
    let (envelope, asked) =
        (network.sign([Transaction::OpenAccount { member: party }], &new), Instant::now());
    let problem = refusal(&network, 3, &envelope).await;
    assert!(problem.code == Code::UnknownSigner && problem.retry_after_ms.is_some(), "{problem:?}");
    assert!(asked.elapsed() >= Duration::from_secs(1), "it did not wait for the blocks under way");
    drop(held);
    network.until(3, |status| status.executed >= rotated).await;
    network.settle(3, &envelope).await;
}

#[tokio::test]
async fn no_clock_but_only_a_certified_block_makes_a_refusal_for_the_date_last() {
    let mut network = Network::lay_out(1);
    let brake = start_with_a_brake(&mut network, 0);
    network.start_the_rest().await;
    let early = refusal(&network, 0, &network.payment(1, 3_600_000)).await;
    assert!(early.code == Code::ExpiryTooFar && early.retry_after_ms.is_some(), "{early:?}");

    let held = brake.lock_arc();
    let envelope = network.payment(1, 100);
    eventually(async || (tallyrun_client::now() > envelope.content().expiry).then_some(())).await;
    let late = refusal(&network, 0, &envelope).await;
    assert!(late.code == Code::Expired && late.retry_after_ms.is_some(), "{late:?}");
    drop(held);
    let for_good = async || {
        Some(refusal(&network, 0, &envelope).await).filter(|it| it.retry_after_ms.is_none())
    };
    assert_eq!(eventually(for_good).await.code, Code::Expired);
}

#[tokio::test]
async fn without_a_quorum_new_work_is_refused_and_old_results_are_still_given() {
    let mut network = Network::running(4).await;
    let (before, during) = (network.payment(1, 100_000), network.payment(2, 100_000));
    network.settle(0, &before).await;
    network.stop(2);
    network.stop(3);
    let refused = async || {
        let answer = network.submit(0, "none", network.payment(1, 100_000).bytes()).await;
        (answer == Err(Code::NoQuorum)).then_some(())
    };
    eventually(refused).await;
    assert_eq!(network.submit(0, "none", during.bytes()).await, Err(Code::NoQuorum));
    assert!(matches!(network.submit(0, "none", before.bytes()).await, Ok(Fate::Certified(_))));
    let held = network.submit(0, "none&hold=true", before.bytes()).await;
    assert!(matches!(held, Ok(Fate::Certified(_))), "a standby answers {held:?}");
    let status = network.until(0, |_| true).await;
    assert!(status.health.reason.unwrap().contains("no quorum"));

    network.start_the_rest().await;
    network.settle(0, &during).await;
}

#[tokio::test]
async fn a_backlog_refuses_new_work_and_loses_none_that_was_accepted() {
    let mut network = Network::lay_out(1);
    network.config(0).admission.max_lag_work = 4_000;
    let brake = start_with_a_brake(&mut network, 0);
    network.start_the_rest().await;

    let held = brake.lock_arc();
    let mut accepted = Vec::new();
    eventually(async || {
        // As large as the bound, so that no party's share is reached first.
        let Content { network: id, expiry, nonce, entries, .. } =
            network.payment(1, 100_000).content().clone();
        let key = development::party_key(development::member_of(PAYER));
        let entries = vec![entries[0].clone(); 600];
        let envelope = Envelope::sign(id, expiry, nonce, entries, &[&key]).unwrap();
        let answer = network.submit(0, "none", envelope.bytes()).await;
        accepted.extend(answer.is_ok().then_some(envelope));
        (answer == Err(Code::Backlog)).then_some(())
    })
    .await;
    drop(held);

    for envelope in &accepted {
        let fate = network.get(0, &format!("/v1/envelopes/{}", envelope.id())).await;
        assert!(matches!(fate, Ok(Fate::Certified(_))), "{fate:?}");
    }
    network.settle(0, &network.payment(1, 100_000)).await;
}

#[tokio::test]
async fn a_disk_that_is_nearly_full_refuses_new_work() {
    let mut network = Network::lay_out(1);
    network.config(0).admission.min_free_mib = u64::MAX;
    network.start(0, Hooks::default());
    network.until(0, |status| status.certified.0 > 0).await;
    let envelope = network.payment(1, 60_000);
    assert_eq!(network.submit(0, "none", envelope.bytes()).await, Err(Code::DiskFull));
}

/// Execution drops their envelopes here, as it does when another validator has ordered them first.
#[tokio::test(flavor = "multi_thread")]
async fn two_members_who_waste_all_they_can_leave_the_lane_open_to_a_third() {
    let keys = [20, 21].map(|member| development::party_key(PartyId(member)));
    let (mut network, wasters) = (Network::lay_out(4), keys.each_ref().map(|key| key.public()));
    for validator in 0..4 {
        let before_block = Box::new(move |_: &_, envelopes: &mut Vec<Envelope>| {
            envelopes.retain(|envelope| !wasters.contains(envelope.payer()));
        });
        network.start(validator, Hooks { before_block: Some(before_block), ..Hooks::default() });
    }
    network.start_the_rest().await;

    let payment = network.payment(1, 60_000).content().entries[0].transaction.clone();
    for key in &keys {
        eventually(async || {
            let envelope = network.sign(vec![payment.clone(); 10_000], key);
            let answer = network.submit(1, "none", envelope.bytes()).await;
            (answer == Err(Code::RateLimited)).then_some(())
        })
        .await;
    }
    network.settle(1, &network.payment(1, 60_000)).await;
    let (_, metrics) = network.exchange(1, "GET /metrics HTTP/1.0", &[]).await;
    assert!(metrics.contains("tallyrun_no_room_total{reason=\"credit\"} 2"), "{metrics}");
}
