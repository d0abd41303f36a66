use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use rustls::pki_types::PrivatePkcs8KeyDer;
use tallyrun_client::{Client, Socket, Verdict};
use tallyrun_protocol::{AccountId, api::Code};
use tokio::{
    net::TcpStream,
    sync::Semaphore,
    time::{Instant, sleep},
};

use crate::stage::{AMPLE, Act, Stage, envelope, listen};

async fn settle(client: &Client) {
    let verdict = client.submit(&envelope(client), AMPLE).await;
    assert!(matches!(verdict, Verdict::Certified(_)), "{verdict:?}");
}

#[tokio::test]
async fn a_dead_home_is_passed_over() {
    let mut stage = Stage::with_home(Act::Honest).await;
    stage.config.urls[0] = "http://127.0.0.1:1".into();
    settle(&stage.client()).await;
    stage.client().account(AccountId(1), AMPLE).await.unwrap();
}

#[tokio::test]
async fn a_paused_home_is_passed_over() {
    let mut stage = Stage::with_home(Act::Honest).await;
    let (_accepts_but_never_reads, url) = listen().await;
    stage.config.urls[0] = url;
    settle(&stage.client()).await;
    stage.client().account(AccountId(1), AMPLE).await.unwrap();
}

#[tokio::test]
async fn a_censor_is_remembered_and_everybody_gets_the_same_bytes() {
    let stage = Stage::with_home(Act::Censor).await;
    let client = stage.client();
    settle(&client).await;
    let sent = BTreeSet::from_iter(stage.script.lock().submitted.iter().map(|(_, b)| b.clone()));
    assert_eq!((sent.len(), stage.submissions_to(0)), (1, 1));

    join_all((0..20).map(|_| settle(&client))).await;
    assert!(stage.submissions_to(0) <= 2, "at most one trial");
}

#[tokio::test]
async fn the_last_honest_validator_is_found() {
    let refuse = Act::Refuse(Code::UnknownSigner, None);
    let stage = Stage::new([Act::Censor, Act::Censor, refuse, Act::Honest]).await;
    settle(&stage.client()).await;
}

/// Sends an envelope at a time until validator 0 has had `count` in all.
async fn settle_until_home_has_had(stage: &Stage, client: &Client, count: usize) {
    while stage.submissions_to(0) < count {
        settle(client).await;
        sleep(Duration::from_millis(100)).await;
    }
}

/// How many of ten envelopes go to this validator.
async fn share_of(stage: &Stage, client: &Client, validator: usize) -> usize {
    let before = stage.submissions_to(validator);
    join_all((0..10).map(|_| settle(client))).await;
    stage.submissions_to(validator) - before
}

#[tokio::test]
async fn the_client_returns_home_after_four_trials() {
    let stage = Stage::with_home(Act::Censor).await;
    let client = stage.client();
    settle(&client).await;
    stage.script.lock().acts[0] = Act::Honest;
    settle_until_home_has_had(&stage, &client, 1 + 3).await;
    assert!(share_of(&stage, &client, 0).await <= 1, "at most the last trial");
    settle_until_home_has_had(&stage, &client, 1 + 4).await;
    assert_eq!(share_of(&stage, &client, 0).await, 10);
}

#[tokio::test]
async fn a_false_receipt_does_not_hold_back_the_copy_of_a_trial() {
    let stage = Stage::with_home(Act::Censor).await;
    let client = stage.client();
    settle(&client).await;
    stage.script.lock().acts[0] = Act::FalseReceipt;
    // No witness will speak, and without one nobody is given up on within 5 s.
    stage.script.lock().stalled_ms = 60_000;
    while stage.submissions_to(0) == 1 {
        let verdict = client.submit(&envelope(&client), Duration::from_secs(5)).await;
        assert!(matches!(verdict, Verdict::Certified(_)), "{verdict:?}");
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_validator_is_not_cleared_by_reads_or_by_reporting_the_work_of_others() {
    let stage = Stage::with_home(Act::FreeRide).await;
    let client = stage.client();
    for trials in 0..2 {
        settle_until_home_has_had(&stage, &client, 1 + trials).await;
        client.account(AccountId(1), AMPLE).await.unwrap();
        assert_eq!(share_of(&stage, &client, 0).await, 0);
    }
}

#[tokio::test]
async fn a_home_that_keeps_refusing_slowly_is_left() {
    let stage = Stage::with_home(Act::RefuseSlowly).await;
    let client = stage.client();
    settle_until_home_has_had(&stage, &client, 3).await;
    assert!(share_of(&stage, &client, 0).await <= 1, "at most a trial");
}

#[tokio::test]
async fn the_nearest_validator_takes_over() {
    let mut stage = Stage::with_home(Act::Honest).await;
    let (urls, dialled) = (stage.config.urls.clone(), Arc::new(Semaphore::new(0)));
    let dials = dialled.clone();
    stage.config.connector = Some(Arc::new(move |validator| {
        let (address, dials) = (urls[validator].replace("http://", ""), dials.clone());
        Box::pin(async move {
            sleep(Duration::from_millis([0, 700, 0, 700][validator])).await;
            let socket: Box<dyn Socket> = Box::new(TcpStream::connect(address).await?);
            dials.add_permits(usize::from(validator != 0));
            Ok(socket)
        })
    }));
    let client = stage.client();
    share_of(&stage, &client, 0).await;
    let _surveyed = dialled.acquire_many(3).await;
    stage.script.lock().acts[0] = Act::Refuse(Code::DiskFull, Some(20_000));
    assert_eq!(share_of(&stage, &client, 2).await, 10);
}

#[tokio::test]
async fn the_members_of_a_failed_validator_spread_out() {
    let stage = Stage::with_home(Act::Refuse(Code::DiskFull, Some(1_000))).await;
    for _ in 0..60 {
        settle(&stage.client()).await;
    }
    assert!((1..4).all(|validator| stage.submissions_to(validator) > 0));
}

#[tokio::test]
async fn a_stalled_chain_is_not_sent_more_copies() {
    let stage = Stage::new([Act::Censor; 4]).await;
    stage.script.lock().stalled_ms = 60_000;
    let client = stage.client();
    client.submit(&envelope(&client), Duration::from_secs(3)).await;
    assert_eq!(stage.script.lock().submitted.len(), 1);
}

#[tokio::test]
async fn a_chain_that_is_slow_to_execute_is_not_sent_more_copies() {
    let stage = Stage::new([Act::Censor; 4]).await;
    stage.script.lock().unexecuted = 1;
    let client = stage.client();
    client.submit(&envelope(&client), Duration::from_secs(3)).await;
    assert_eq!(stage.script.lock().submitted.len(), 1);
}

#[tokio::test]
async fn under_overload_each_envelope_waits_longer_and_moves_only_when_it_is_overdue_itself() {
    let stage = Stage::new([Act::Honest; 4]).await;
    stage.script.lock().fate_ms = 1_400;
    let client = stage.client();
    for _ in 0..4 {
        join_all((0..20).map(|_| settle(&client))).await;
    }

    stage.script.lock().acts = [Act::Censor; 4];
    let time_until_copied = async |after_ms| {
        sleep(Duration::from_millis(after_ms)).await;
        let (envelope, sent) = (envelope(&client), Instant::now());
        let copies = || {
            stage.script.lock().submitted.iter().filter(|(_, it)| it == envelope.bytes()).count()
        };
        let copied = async {
            while copies() < 2 {
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            verdict = client.submit(&envelope, AMPLE) => panic!("{verdict:?}"),
            () = copied => sent.elapsed(),
        }
    };
    let (first, second) = tokio::join!(time_until_copied(0), time_until_copied(1_000));
    assert!(first.min(second) > Duration::from_millis(1_400), "{first:?}, {second:?}");
}

#[tokio::test]
async fn a_validator_is_left_alone_for_as_long_as_it_asks() {
    let stage = Stage::new([Act::Refuse(Code::Backlog, Some(20_000)); 4]).await;
    let client = stage.client();
    for _ in 0..3 {
        client.submit(&envelope(&client), Duration::from_secs(1)).await;
    }
    assert!((0..4).all(|validator| stage.submissions_to(validator) <= 1));
}

#[tokio::test]
async fn https_trusts_the_given_authority_only() {
    let mut stage = Stage::with_home(Act::Honest).await;
    let certify = || rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (ours, theirs) = (certify(), certify());
    #[expect(deprecated, reason = "the provider that the client uses")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let key = PrivatePkcs8KeyDer::from(ours.signing_key.serialize_der());
    let tls = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![ours.cert.der().clone()], key.into());
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(tls.unwrap()));
    let (listener, url) = listen().await;
    let behind = stage.config.urls[0].replace("http://", "");
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let Ok(mut front) = acceptor.accept(socket).await else { continue };
            let mut back = TcpStream::connect(&behind).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut front, &mut back).await });
        }
    });

    let authority = tempfile::NamedTempFile::new().unwrap();
    stage.config.urls = vec![url.replace("http", "https")];
    stage.config.authorities = Some(authority.path().into());
    std::fs::write(&authority, ours.cert.pem()).unwrap();
    settle(&stage.client()).await;
    std::fs::write(&authority, theirs.cert.pem()).unwrap();
    let failure = stage.client().status(0, AMPLE).await.unwrap_err();
    assert!(failure.to_string().contains("certificate"), "{failure}");
}
