//! A verdict is found beside many that cannot be, over a slow dial, and where reads are closed.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::Request,
    http::{Method, StatusCode},
    middleware::{self, Next},
    response::IntoResponse,
};
use futures::FutureExt;
use tallyrun_client::{Config, Verdict};
use tallyrun_protocol::{
    AccountId, Digest, Envelope, Genesis, Timestamp,
    api::{Code, Fate, Problem},
    development,
};
use tokio::time::sleep;

use crate::{
    chain::Chain,
    simulated::{self, Answer, client, confirmed_client},
    stage::{AMPLE, Act, Stage, envelope, listen},
};

const SECOND: Duration = Duration::from_secs(1);

fn genesis() -> Genesis {
    development::genesis(4, 100, Timestamp(0))
}

/// Validators that know of one envelope, of which the first so many never answer.
fn with_one_settled(silent: usize) -> (Config, Envelope) {
    let settled = envelope(&client(&genesis(), simulated::over(1, |_, _| ())));
    let mut chain = Chain::new(&genesis());
    let result = Fate::Certified(chain.commit(&settled).into());
    let id = settled.id().to_string();
    let answer = move |validator, path: &str| match path {
        _ if validator < silent => Answer::Never,
        _ if path.contains(&id) => Answer::of(&result),
        _ if path.contains("wait=none") => Answer::of(&Fate::Unknown),
        _ if path.starts_with("/v1/accounts") => Answer::of(&chain.account(AccountId(7))),
        _ => Answer::Never,
    };
    (simulated::config(4, answer), settled)
}

fn slow_to_connect(mut config: Config) -> Config {
    let connect = config.connector.take().unwrap();
    config.connector = Some(Arc::new(move |validator| {
        let socket = connect(validator);
        sleep(SECOND * 9 / 10).then(|()| socket).boxed()
    }));
    config
}

#[tokio::test(start_paused = true)]
async fn lookups_of_envelopes_that_never_left_do_not_starve_that_of_a_settled_one() {
    for silent in [0, 1] {
        let (config, settled) = with_one_settled(silent);
        let client = client(&genesis(), config);
        for nth in 0..1_000_u32 {
            let client = client.clone();
            tokio::spawn(async move { client.lookup_id(Digest::of("unsent", &nth), AMPLE).await });
        }
        sleep(SECOND).await;
        let verdict = client.lookup_id(settled.id(), 2 * SECOND).await;
        assert!(matches!(verdict, Verdict::Certified(_)), "{verdict:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_dial_outlives_a_call_that_is_shorter_and_serves_the_next() {
    let (config, settled) = with_one_settled(0);
    let config = slow_to_connect(config);
    let client = confirmed_client(&genesis(), config.clone()).await;
    let lookup = || client.lookup_id(settled.id(), SECOND * 6 / 10);
    assert!(matches!(lookup().await, Verdict::Unknown { .. }));
    assert!(matches!(lookup().await, Verdict::Certified(_)));

    let client = confirmed_client(&genesis(), config).await;
    let read = || client.account(AccountId(7), SECOND * 6 / 10);
    read().await.unwrap_err();
    read().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_repeats_another_networks_envelope_lets_other_tasks_run() {
    let (config, foreign) = with_one_settled(0);
    let client = client(&development::genesis(4, 100, Timestamp(1)), config);
    assert_eq!(client.submit(&foreign, AMPLE).now_or_never(), None);
    assert_eq!(client.lookup(&foreign, AMPLE).now_or_never(), None);
}

#[tokio::test]
async fn where_reads_are_closed_an_envelope_that_is_submitted_after_its_expiry_has_its_result() {
    async fn forbid_reads(request: Request, next: Next) -> axum::response::Response {
        match (request.method(), request.uri().path()) {
            (&Method::POST, "/v1/envelopes") | (_, "/v1/epochs") => next.run(request).await,
            _ => {
                let message = "show a pass".into();
                let problem = Problem { code: Code::Forbidden, message, retry_after_ms: None };
                (StatusCode::FORBIDDEN, Json(problem)).into_response()
            }
        }
    }
    let gives_the_result = Act::ForgeFate(|_, truth, _| Fate::Certified(truth.into()));
    let mut stage = Stage::new([gives_the_result; 4]).await;
    for validator in 0..4 {
        let (listener, url) = listen().await;
        let router = stage.router(validator).layer(middleware::from_fn(forbid_reads));
        tokio::spawn(axum::serve(listener, router).into_future());
        stage.config.urls[validator] = url;
    }
    stage.config.lifetime = Duration::ZERO;
    let settled = envelope(&stage.client());
    stage.script.lock().chain.commit(&settled);
    let client = stage.client();
    sleep(SECOND / 10).await;

    let verdict = client.lookup(&settled, SECOND).await;
    assert!(matches!(verdict, Verdict::Unknown { .. }), "{verdict:?}");
    assert!(stage.script.lock().submitted.is_empty(), "a lookup sends nothing");
    let verdict = client.submit(&settled, AMPLE).await;
    assert!(matches!(verdict, Verdict::Certified(_)), "{verdict:?}");
}

#[tokio::test(start_paused = true)]
async fn an_expired_envelope_that_stays_unknown_has_the_reason_of_its_inquiry() {
    let config = simulated::config(4, |_, _| Answer::Body(vec![0xff; 9]));
    let client = client(&genesis(), Config { lifetime: Duration::ZERO, ..config });
    let expired = envelope(&client);
    std::thread::sleep(SECOND / 100);
    sleep(SECOND).await;
    let verdict = client.submit(&expired, 10 * SECOND).await;
    assert!(format!("{verdict:?}").contains("makes no sense"), "{verdict:?}");
}
