use std::{collections::BTreeSet, time::Duration};

use tallyrun_client::{Failure, ReadError, Verdict};
use tallyrun_protocol::{
    AccountId, Digest, Envelope, Epoch, Height, PartyId, Timestamp,
    api::{Code, Fate, Problem},
    development::party_key,
};

use crate::stage::{AMPLE, Act, Stage, envelope, expired, listen};

const BRIEF: Duration = Duration::from_secs(1);
const NOTHING_KNOWN: Verdict = Verdict::Unknown { refusal: None, last_failure: None };

fn refusal(verdict: Verdict) -> Problem {
    let Verdict::Unknown { refusal: Some(problem), .. } = verdict else { panic!("{verdict:?}") };
    problem
}

#[tokio::test]
async fn one_refusal_is_not_final() {
    let client = Stage::with_home(Act::Refuse(Code::BadSignature, None)).await.client();
    assert!(matches!(client.submit(&envelope(&client), AMPLE).await, Verdict::Certified(_)));

    let mut alone = Stage::with_home(Act::Refuse(Code::BadSignature, None)).await;
    alone.config.urls.truncate(1);
    let client = alone.client();
    let verdict = client.submit(&envelope(&client), AMPLE).await;
    assert!(matches!(verdict, Verdict::Unknown { refusal: None, last_failure: Some(_) }));
}

#[tokio::test]
async fn a_validator_cannot_write_a_line_of_its_own_on_the_terminal() {
    let client = Stage::new([Act::Refuse(Code::BadSignature, None); 4]).await.client();
    let verdict = client.submit(&envelope(&client), AMPLE).await;
    assert_eq!(refusal(verdict).message, "no  [2Jexpired");
}

#[tokio::test]
async fn more_refusals_than_there_are_liars_give_a_reason_and_no_verdict() {
    let client = Stage::new([Act::Refuse(Code::UnknownSigner, None); 4]).await.client();
    let verdict = client.submit(&envelope(&client), AMPLE).await;
    assert_eq!(refusal(verdict).code, Code::UnknownSigner);
}

#[tokio::test]
async fn a_result_that_cannot_be_verified_is_no_refusal() {
    // Every validator commits the envelope, in an epoch whose proof it then refuses to give.
    let of_the_next_epoch = Act::ForgeFate(|_, mut result, _| {
        result.proof.certificate.checkpoint.epoch = Epoch(1);
        Fate::Certified(result.into())
    });
    let stage = Stage::new([of_the_next_epoch; 4]).await;
    let (client, failures) = (stage.client(), &stage.failures);
    client.ask_around(AMPLE).await.unwrap();
    stage.script.lock().refuses_epochs = true;
    let sent = envelope(&client);
    let more_than_f_have_failed = async {
        while failures.lock().len() < 2 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        verdict = client.submit(&sent, AMPLE) => panic!("{verdict:?}"),
        () = more_than_f_have_failed => {}
    }
    assert!(failures.lock().iter().all(|(_, failure)| !matches!(failure, Failure::Refused(_))));
}

#[tokio::test]
async fn a_backlog_is_waited_out() {
    let stage = Stage::new([Act::Refuse(Code::Backlog, Some(50)); 4]).await;
    let client = stage.client();
    let drain = async {
        while stage.failures.lock().len() < 6 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        stage.script.lock().acts[2] = Act::Honest;
    };
    let sent = envelope(&client);
    let (verdict, ()) = tokio::join!(client.submit(&sent, AMPLE), drain);
    assert!(matches!(verdict, Verdict::Certified(_)));
}

#[tokio::test]
async fn an_expiry_takes_the_statements_of_a_quorum() {
    let refuse = Act::Refuse(Code::Expired, None);
    let mut stage = Stage::new([refuse, refuse, Act::Censor, Act::Censor]).await;
    stage.config.lifetime = Duration::ZERO;
    let client = stage.client();
    let sent = envelope(&client);
    assert!(matches!(client.submit(&sent, 2 * BRIEF).await, Verdict::Unknown { .. }));

    stage.script.lock().acts[3] = refuse;
    let Verdict::Expired(statements) = client.submit(&sent, AMPLE).await else { panic!() };
    let signers = BTreeSet::from_iter(statements.iter().map(|statement| statement.validator.0));
    assert_eq!(signers, [0, 1, 3].into());
}

#[tokio::test]
async fn an_id_alone_never_proves_an_expiry() {
    let mut stage = Stage::new([Act::Honest; 4]).await;
    stage.config.lifetime = Duration::ZERO;
    let client = stage.client();
    let unsent = envelope(&client);
    assert!(matches!(client.lookup(&unsent, AMPLE).await, Verdict::Expired(_)));
    assert_eq!(client.lookup_id(unsent.id(), BRIEF).await, NOTHING_KNOWN);

    stage.script.lock().chain.commit(&unsent);
    assert!(matches!(client.lookup_id(unsent.id(), AMPLE).await, Verdict::Certified(_)));
}

#[tokio::test]
async fn a_liar_that_commits_and_reports_an_expiry_is_not_believed() {
    let lie: fn(&_, _, &_) -> Fate = |chain, _, sent: &tallyrun_protocol::Envelope| {
        expired(chain, 0, sent.id(), sent.content().expiry)
    };
    let client = Stage::with_home(Act::ForgeFate(lie)).await.client();
    let sent = envelope(&client);
    assert!(matches!(client.submit(&sent, AMPLE).await, Verdict::Certified(_)));
    let found = client.lookup(&sent, AMPLE).await;
    assert!(matches!(found, Verdict::Certified(_)));
}

#[tokio::test]
async fn every_call_ends_at_its_deadline() {
    let client = Stage::new([Act::Censor; 4]).await.client();
    let sent = envelope(&client);
    assert_eq!(client.submit(&sent, BRIEF).await, NOTHING_KNOWN);
    assert_eq!(client.lookup_id(sent.id(), BRIEF).await, NOTHING_KNOWN);
    assert!(matches!(client.blocks(Height(9), 0, BRIEF).await, Err(ReadError::TimedOut(_))));
}

#[tokio::test]
async fn a_read_is_refused_only_if_every_validator_refuses() {
    let pruned = Act::Refuse(Code::Pruned, None);
    let stage = Stage::new([pruned, pruned, Act::Honest, pruned]).await;
    stage.client().blocks(Height(1), 0, AMPLE).await.unwrap();
    stage.script.lock().acts[2] = pruned;
    let read = stage.client().account(AccountId(1), AMPLE).await;
    assert!(matches!(read, Err(ReadError::Refused(_))));
}

#[tokio::test]
async fn one_liar_does_not_choose_the_reason_why_a_read_is_refused() {
    for liar in 0..4 {
        let mut acts = [Act::Refuse(Code::Forbidden, None); 4];
        acts[liar] = Act::Refuse(Code::Pruned, None);
        let read = Stage::new(acts).await.client().account(AccountId(1), AMPLE).await;
        assert!(
            matches!(&read, Err(ReadError::Refused(it)) if it.code == Code::Forbidden),
            "{read:?}"
        );
    }
}

#[tokio::test]
async fn an_envelope_of_another_network_is_never_called_expired() {
    // These validators state the expiry of whatever they do not have.
    let client = Stage::new([Act::Refuse(Code::WrongNetwork, None); 4]).await.client();
    let (entries, key) = (envelope(&client).content().entries.clone(), party_key(PartyId(0)));
    let foreign = Envelope::sign(Digest([7; 32]), Timestamp(1), 1, entries, &[&key]).unwrap();
    for verdict in [client.submit(&foreign, AMPLE).await, client.lookup(&foreign, AMPLE).await] {
        assert!(format!("{verdict:?}").contains("for another network"), "{verdict:?}");
    }
}

#[tokio::test]
async fn a_settled_envelope_that_waits_in_line_gets_its_result() {
    let mut stage = Stage::new([Act::Refuse(Code::Backlog, Some(30_000)); 4]).await;
    stage.config.lifetime = 2 * AMPLE;
    let client = stage.client();
    let (settled, new) = (envelope(&client), envelope(&client));
    stage.script.lock().chain.commit(&settled);
    let again = async {
        let has_refused = |validator| stage.failures.lock().iter().any(|(by, _)| *by == validator);
        while !(0..4).all(has_refused) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        client.submit(&settled, AMPLE).await
    };
    tokio::select! {
        verdict = client.submit(&new, AMPLE) => panic!("{verdict:?}"),
        verdict = again => assert!(matches!(verdict, Verdict::Certified(_)), "{verdict:?}"),
    }
}

#[tokio::test]
async fn an_overload_is_reported_before_the_deadline_while_one_validator_is_down() {
    let mut stage = Stage::new([Act::Refuse(Code::Backlog, Some(250)); 4]).await;
    stage.config.patience = Some(Duration::from_millis(500));
    stage.config.lifetime = 2 * AMPLE;
    stage.config.urls[0] = "http://127.0.0.1:1".into();
    let client = stage.client();
    let sent = envelope(&client);
    let verdict = tokio::time::timeout(AMPLE, client.submit(&sent, 2 * AMPLE)).await;
    assert!(matches!(verdict.unwrap(), Verdict::Unknown { .. }));
}

#[tokio::test]
async fn an_answer_about_an_envelope_is_no_longer_than_a_result_can_be() {
    let mut stage = Stage::new([Act::Honest; 4]).await;
    let (listener, url) = listen().await;
    let flood = axum::Router::new().fallback(async || vec![0_u8; 2 << 20]);
    tokio::spawn(axum::serve(listener, flood).into_future());
    stage.config.urls = vec![url];
    let client = stage.client();
    let first_failure = async {
        loop {
            if let Some((_, failure)) = stage.failures.lock().first() {
                return failure.to_string();
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let sent = envelope(&client);
    tokio::select! {
        verdict = client.submit(&sent, AMPLE) => panic!("{verdict:?}"),
        failure = first_failure => assert!(failure.contains("too long"), "{failure}"),
    }
}
