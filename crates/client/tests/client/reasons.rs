//! The reason for `Unknown`, or for a read that fails, does not point away from what happened.

use tallyrun_client::policy::{Delivery, Directory, Reply, Terms};
use tallyrun_protocol::{
    AccountId,
    api::{Code, Problem},
};

use crate::stage::{AMPLE, Act, Stage, listen};

fn terms(max_faulty: usize) -> Terms {
    Terms {
        bytes: 100,
        max_faulty,
        expires: 60_000,
        gives_up: u64::MAX,
        lot: 2,
        keeps_order: false,
    }
}

fn refusal(code: Code, retry_after_ms: u64) -> Reply {
    Reply::Refused(Problem { code, message: String::new(), retry_after_ms: Some(retry_after_ms) })
}

#[test]
fn no_refusal_is_reported_of_an_envelope_that_a_lost_lead_may_have_taken() {
    let directory = &mut Directory::new(0, 100..104);
    let mut delivery = Delivery::new(terms(1), directory, 0);
    let [lead, standby] = delivery.poll(directory, 0).try_into().unwrap();
    delivery.replied(directory, lead, Reply::Failed, 10);
    let [second] = delivery.poll(directory, 10).try_into().unwrap();
    for attempt in [standby, second] {
        delivery.replied(directory, attempt, refusal(Code::CatchingUp, 100), 20);
    }
    assert_eq!(delivery.refusal(directory, 20), None);
}

#[test]
fn no_refusal_is_reported_of_an_envelope_that_nobody_was_asked_about() {
    let directory = &mut Directory::new(0, 100..102);
    let mut new = Delivery::new(terms(0), directory, 0);
    for now in [0, 10] {
        let [lead] = new.poll(directory, now).try_into().unwrap();
        new.replied(directory, lead, refusal(Code::NoQuorum, 1_000), now + 10);
    }
    let mut settled = Delivery::new(terms(0), directory, 30);
    assert_eq!(settled.poll(directory, 30), []);
    assert_eq!(settled.refusal(directory, 500), None);
}

#[tokio::test]
async fn a_read_that_most_refuse_gives_their_reason_although_one_validator_is_down() {
    use tallyrun_client::{Failure::Refused, ReadError::TimedOut};
    let mut stage = Stage::new([Act::Refuse(Code::Forbidden, None); 4]).await;
    let (listener, url) = listen().await;
    tokio::spawn(async move { while listener.accept().await.is_ok() {} });
    stage.config.urls[3] = url;
    let error = stage.client().account(AccountId(1), AMPLE / 20).await.unwrap_err();
    assert!(matches!(error, TimedOut(Some(Refused(Problem { code: Code::Forbidden, .. })))));
}
