use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use rustls::pki_types::PrivatePkcs8KeyDer;
use tallyrun_client::{Client, Socket, Verdict};
use tallyrun_protocol::{AccountId, api::Code};
use tokio::{io::duplex, net::TcpStream, sync::mpsc, time::sleep};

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
async fn a_silent_home_brings_a_roll_call() {
    // Far more than the envelope's leads and standbys could come to in its lifetime.
    const VALIDATORS: usize = 200;
    let mut stage = Stage::with_home(Act::Honest).await;
    let (dials, mut dialled) = mpsc::unbounded_channel();
    stage.config.urls = (0..VALIDATORS).map(|nth| format!("http://validator-{nth}.test")).collect();
    stage.config.connector = Some(Arc::new(move |validator| {
        let (socket, never_read) = duplex(1 << 16);
        dials.send((validator, never_read)).ok();
        Box::pin(async { Ok(Box::new(socket) as Box<dyn Socket>) })
    }));
    // Any other would dial them all to ask for the epochs.
    let client = crate::simulated::confirmed_client(&stage.genesis, stage.config.clone()).await;
    let mut far_ends = BTreeMap::new();
    let all_are_called = async {
        while far_ends.len() < VALIDATORS {
            far_ends.extend(dialled.recv().await);
        }
    };
    let sent = envelope(&client);
    tokio::select! {
        verdict = client.submit(&sent, AMPLE / 2) => panic!("{verdict:?}"),
        () = all_are_called => {}
    }
}

#[tokio::test]
async fn a_standby_rescues_the_same_bytes_from_a_censor_which_is_then_left() {
    for act in [Act::Censor, Act::FreeRide, Act::FalseReceipt] {
        let stage = Stage::with_home(act).await;
        let client = stage.client();
        settle(&client).await;
        let script = stage.script.lock().submitted.clone();
        assert_eq!(BTreeSet::from_iter(script.iter().map(|(_, bytes)| bytes)).len(), 1);
        assert!(share_of(&stage, &client, 0).await <= 1, "at most one trial");
    }
}

#[tokio::test]
async fn a_standby_that_never_answers_is_hung_up_on() {
    let mut stage = Stage::with_home(Act::Honest).await;
    let (holds, mut held) = mpsc::unbounded_channel();
    let hold = async move || {
        let (_until_hung_up_on, hung_up) = tokio::sync::oneshot::channel::<()>();
        holds.send(hung_up).ok();
        std::future::pending::<()>().await;
    };
    let (listener, url) = listen().await;
    let router = axum::Router::new().route("/v1/envelopes", axum::routing::post(hold));
    tokio::spawn(axum::serve(listener, router).into_future());
    stage.config.urls = vec![stage.config.urls[0].clone(), url];
    let client = stage.client();
    while held.is_empty() {
        settle(&client).await;
    }
    tokio::time::timeout(AMPLE / 6, held.recv().await.unwrap()).await.unwrap().unwrap_err();
}

#[tokio::test]
async fn the_last_honest_validator_is_found() {
    let refuse = Act::Refuse(Code::UnknownSigner, None);
    let stage = Stage::new([Act::Censor, Act::Censor, refuse, Act::Honest]).await;
    settle(&stage.client()).await;
}

/// How many of eight envelopes go to this validator.
async fn share_of(stage: &Stage, client: &Client, validator: usize) -> usize {
    let before = stage.submissions_to(validator);
    join_all((0..8).map(|_| settle(client))).await;
    stage.submissions_to(validator) - before
}

#[tokio::test]
async fn the_nearest_validator_takes_over() {
    let mut stage = Stage::with_home(Act::Honest).await;
    let urls = stage.config.urls.clone();
    stage.config.connector = Some(Arc::new(move |validator| {
        let address = urls[validator].replace("http://", "");
        Box::pin(async move {
            sleep(Duration::from_millis([0, 700, 0, 700][validator])).await;
            let socket: Box<dyn Socket> = Box::new(TcpStream::connect(address).await?);
            Ok(socket)
        })
    }));
    let client = stage.client();
    client.survey().await;
    stage.script.lock().acts[0] = Act::Refuse(Code::DiskFull, Some(20_000));
    assert_eq!(share_of(&stage, &client, 2).await, 8);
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
