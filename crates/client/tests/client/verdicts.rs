use std::{collections::BTreeSet, time::Duration};

use tallyrun_client::{Failure, ReadError, Verdict};
use tallyrun_protocol::{
    AccountId, Digest, Envelope, Epoch, Height, PartyId, Timestamp,
    api::{Code, Fate},
    development::party_key,
};

use crate::stage::{AMPLE, Act, Stage, envelope, expired};

const BRIEF: Duration = Duration::from_secs(1);

#[tokio::test]
async fn one_refusal_is_not_final() {
    let client = Stage::with_home(Act::Refuse(Code::BadSignature, None)).await.client();
    assert!(matches!(client.submit(&envelope(&client), AMPLE).await, Verdict::Certified(_)));

    let mut alone = Stage::with_home(Act::Refuse(Code::BadSignature, None)).await;
    alone.config.urls.truncate(1);
    let client = alone.client();
    assert!(matches!(client.submit(&envelope(&client), AMPLE).await, Verdict::Unknown(Some(_))));
}

#[tokio::test]
async fn a_validator_cannot_write_a_line_of_its_own_on_the_terminal() {
    let client = Stage::new([Act::Refuse(Code::BadSignature, None); 4]).await.client();
    let verdict = client.submit(&envelope(&client), AMPLE).await;
    assert!(matches!(verdict, Verdict::Refused(problem) if problem.message == "no  [2Jexpired"));
}

#[tokio::test]
async fn more_refusals_than_there_are_liars_are_a_refusal() {
    let client = Stage::new([Act::Refuse(Code::UnknownSigner, None); 4]).await.client();
    let verdict = client.submit(&envelope(&client), AMPLE).await;
    assert!(matches!(verdict, Verdict::Refused(problem) if problem.code == Code::UnknownSigner));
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
async fn an_expiry_takes_more_statements_than_there_are_liars() {
    let refuse = Act::Refuse(Code::Expired, None);
    let mut stage = Stage::new([refuse, Act::Censor, Act::Censor, Act::Censor]).await;
    stage.config.lifetime = Duration::ZERO;
    let client = stage.client();
    let sent = envelope(&client);
    assert!(matches!(client.submit(&sent, 2 * BRIEF).await, Verdict::Unknown(_)));

    stage.script.lock().acts[3] = refuse;
    let Verdict::Expired(statements) = client.submit(&sent, AMPLE).await else { panic!() };
    let signers = BTreeSet::from_iter(statements.iter().map(|statement| statement.validator.0));
    assert_eq!(signers, [0, 3].into());
}

#[tokio::test]
async fn an_id_alone_never_proves_an_expiry() {
    let mut stage = Stage::new([Act::Honest; 4]).await;
    stage.config.lifetime = Duration::ZERO;
    let client = stage.client();
    let unsent = envelope(&client);
    assert!(matches!(client.lookup(&unsent, AMPLE).await, Verdict::Expired(_)));
    assert_eq!(client.lookup_id(unsent.id(), BRIEF).await, Verdict::Unknown(None));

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
    assert_eq!(client.submit(&sent, BRIEF).await, Verdict::Unknown(None));
    assert_eq!(client.lookup_id(sent.id(), BRIEF).await, Verdict::Unknown(None));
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
async fn an_envelope_of_another_network_is_never_called_expired() {
    // These validators state the expiry of whatever they do not have.
    let client = Stage::new([Act::Refuse(Code::WrongNetwork, None); 4]).await.client();
    let (entries, key) = (envelope(&client).content().entries.clone(), party_key(PartyId(0)));
    let foreign = Envelope::sign(Digest([7; 32]), Timestamp(1), 1, entries, &[&key]).unwrap();
    for verdict in [client.submit(&foreign, AMPLE).await, client.lookup(&foreign, AMPLE).await] {
        assert!(format!("{verdict:?}").contains("for another network"), "{verdict:?}");
    }
}
