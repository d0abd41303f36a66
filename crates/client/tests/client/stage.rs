//! Four scripted validators behind real sockets, and a client of theirs.

use std::{collections::HashMap, future::pending, sync::Arc, time::Duration};

use axum::{
    Json, Router,
    body::{Body, Bytes, to_bytes},
    extract::{Path, Query, State},
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::Serialize;
use tallyrun_client::{Client, Config, Failure, Observation, Question, Verifier, now};
use tallyrun_protocol::{
    AccountId, CertifiedAccount, CertifiedBlock, CertifiedResult, Digest, Entry, Envelope,
    EpochChange, ExpiryStatement, Genesis, Height, PartyId, Timestamp, Transaction, ValidatorId,
    View,
    api::{
        Code, Fate, Health, Problem, Receipt, Status,
        group::{Group, Offer, Report, ReportKind},
    },
    codec, development,
    timing::SHORTEST_HOLD_MS,
};
use tokio::{net::TcpListener, time::sleep};

use crate::chain::Chain;

/// For calls that must succeed. Only a hang reaches it.
pub(crate) const AMPLE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub(crate) enum Act {
    Honest,
    Refuse(Code, Option<u64>),
    /// Takes envelopes, and never gets them ordered.
    Censor,
    /// The same, but reports on them when another validator has, and is the first to do so.
    FreeRide,
    /// Gives a receipt at once, and never gets the envelope ordered.
    FalseReceipt,
    /// Answers in place of the true result, which it does commit.
    ForgeFate(fn(&Chain, CertifiedResult, &Envelope) -> Fate),
    ForgeAccount(fn(&Chain, &mut CertifiedAccount)),
    ForgeBlocks(fn(&mut Vec<CertifiedBlock>)),
}

pub(crate) struct Script {
    pub chain: Chain,
    pub acts: [Act; 4],
    /// What each validator was sent to order, or has rescued.
    pub submitted: Vec<(usize, Bytes)>,
    /// The highest height at which a page of blocks was asked to begin.
    pub furthest_asked: usize,
    pub refuses_epochs: bool,
}

pub(crate) struct Stage {
    pub script: Arc<Mutex<Script>>,
    pub config: Config,
    /// Every exchange of every client that failed.
    pub failures: Arc<Mutex<Vec<(usize, Failure)>>>,
    pub genesis: Genesis,
}

type Actor = State<(Arc<Mutex<Script>>, usize)>;
type Params = Query<HashMap<String, String>>;

impl Stage {
    pub(crate) async fn new(acts: [Act; 4]) -> Self {
        let genesis = development::genesis(4, 100, Timestamp(0));
        let script = Script {
            chain: Chain::new(&genesis),
            acts,
            submitted: vec![],
            furthest_asked: 0,
            refuses_epochs: false,
        };
        let script = Arc::new(Mutex::new(script));
        let mut urls = Vec::new();
        for me in 0..acts.len() {
            let (listener, url) = listen().await;
            tokio::spawn(axum::serve(listener, router(&script, me)).into_future());
            urls.push(url);
        }
        let failures = Arc::new(Mutex::new(Vec::new()));
        let seen = failures.clone();
        let observer = move |Observation { validator, question, failure, .. }: Observation| {
            if !matches!(question, Question::Get("/v1/status")) {
                seen.lock().extend(failure.map(|failure| (validator, failure.clone())));
            }
        };
        let config = Config { observer: Some(Arc::new(observer)), ..Config::new(urls) };
        Self { script, config, failures, genesis }
    }

    /// Validator 0 is the home, and plays `act`.
    pub(crate) async fn with_home(act: Act) -> Self {
        Self::new([act, Act::Honest, Act::Honest, Act::Honest]).await
    }

    pub(crate) fn client(&self) -> Client {
        Client::new(Verifier::new(&self.genesis).unwrap(), self.config.clone()).unwrap()
    }

    pub(crate) fn router(&self, validator: usize) -> Router {
        router(&self.script, validator)
    }

    pub(crate) fn submissions_to(&self, validator: usize) -> usize {
        self.script.lock().submitted.iter().filter(|(to, _)| *to == validator).count()
    }

    pub(crate) fn caught_home_forging(&self) -> bool {
        self.failures.lock().iter().any(|seen| matches!(seen, (0, Failure::Forged(_))))
    }
}

fn router(script: &Arc<Mutex<Script>>, me: usize) -> Router {
    Router::new()
        .route("/v1/envelopes", post(submit))
        .route("/v1/submissions", post(submissions))
        .route("/v1/envelopes/{id}", get(fate))
        .route("/v1/accounts/{id}", get(account))
        .route("/v1/blocks", get(blocks))
        .route("/v1/status", get(status))
        .route("/v1/epochs", get(epochs))
        .with_state((script.clone(), me))
}

pub(crate) async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

pub(crate) fn envelope(client: &Client) -> Envelope {
    let transaction = Transaction::OpenAccount { member: PartyId(0) };
    let entries = vec![Entry::new(transaction)];
    client.sign(entries, &[&development::party_key(PartyId(0))]).unwrap()
}

pub(crate) fn expired(chain: &Chain, validator: u16, id: Digest, expiry: Timestamp) -> Fate {
    let validator = ValidatorId(validator);
    let key = development::validator_keys(validator).identity;
    Fate::Expired(ExpiryStatement::sign(&chain.committee, &key, validator, id, expiry))
}

fn reply(body: &impl Serialize) -> Response {
    codec::encode(body).into_response()
}

fn refuse(code: Code, retry_after_ms: Option<u64>) -> Response {
    let problem = Problem { code, message: "no\n\x1b[2Jexpired".into(), retry_after_ms };
    (StatusCode::SERVICE_UNAVAILABLE, Json(problem)).into_response()
}

async fn submit(State((script, me)): Actor, query: Params, bytes: Bytes) -> Response {
    let envelope = Envelope::parse(bytes.clone()).unwrap();
    if query.get("hold").is_some_and(|hold| hold == "true") {
        return stand_by(&script, me, &envelope).await;
    }
    let answer = {
        let Script { chain, acts, submitted, .. } = &mut *script.lock();
        submitted.push((me, bytes));
        match acts[me] {
            Act::Censor | Act::FreeRide => None,
            Act::FalseReceipt => {
                Some(reply(&Fate::Committed(Receipt { height: Height(1), first_index: 0 })))
            }
            Act::Refuse(code, retry_after_ms) => Some(refuse(code, retry_after_ms)),
            Act::ForgeFate(forge) => {
                let truth = chain.commit(&envelope);
                Some(reply(&forge(chain, truth, &envelope)))
            }
            _ => {
                let height = chain.commit(&envelope).height();
                Some(reply(&Fate::Committed(Receipt { height, first_index: 0 })))
            }
        }
    };
    let acts = script.lock().acts;
    match (answer, acts[me]) {
        (None, Act::FreeRide) => loop {
            if let Some(result) = script.lock().chain.result(envelope.id()) {
                return reply(&Fate::Certified(result.into()));
            }
            sleep(Duration::from_millis(5)).await;
        },
        (None, _) => pending().await,
        (Some(answer), _) => {
            if acts.iter().any(|act| matches!(act, Act::FreeRide)) {
                sleep(Duration::from_millis(100)).await;
            }
            answer
        }
    }
}

/// Each envelope gets the answer that it would get alone.
async fn submissions(actor: Actor, query: Params, body: Bytes) -> Response {
    let Group::<Offer>(offers) = codec::decode(&body).unwrap();
    let report = |(offer, place): (Offer, u8)| {
        let answer = submit(actor.clone(), query.clone(), offer.envelope);
        async move {
            let (head, body) = answer.await.into_parts();
            let kind =
                if head.status.is_success() { ReportKind::Last } else { ReportKind::Refusal };
            let mut bytes = Vec::new();
            Report { place, kind, body: to_bytes(body, usize::MAX).await? }.append_to(&mut bytes);
            Ok::<_, axum::Error>(bytes)
        }
    };
    let reports = FuturesUnordered::from_iter(offers.into_iter().zip(0..=u8::MAX).map(report));
    Body::from_stream(reports).into_response()
}

async fn stand_by(script: &Mutex<Script>, me: usize, envelope: &Envelope) -> Response {
    let act = script.lock().acts[me];
    match act {
        Act::Honest => sleep(Duration::from_millis(SHORTEST_HOLD_MS + 50)).await,
        Act::Refuse(code, retry_after_ms) => return refuse(code, retry_after_ms),
        _ => pending().await,
    }
    let Script { chain, submitted, .. } = &mut *script.lock();
    reply(&chain.result(envelope.id()).map_or_else(
        || {
            submitted.push((me, envelope.bytes().clone()));
            chain.commit(envelope);
            Fate::Pending
        },
        |result| Fate::Certified(result.into()),
    ))
}

async fn fate(State((script, me)): Actor, Path(id): Path<Digest>, query: Params) -> Response {
    let Script { chain, acts, .. } = &*script.lock();
    let expiry = query.get("expiry").map(|expiry| expiry.parse::<Timestamp>().unwrap());
    reply(&match (acts[me], chain.result(id), expiry) {
        (Act::ForgeFate(_), _, Some(expiry)) => expired(chain, me as u16, id, expiry),
        (_, Some(result), _) => Fate::Certified(Box::new(result)),
        (Act::Censor, ..) => Fate::Unknown,
        (Act::FalseReceipt, ..) => Fate::Pending,
        (_, None, Some(expiry)) if expiry < now() => expired(chain, me as u16, id, expiry),
        _ => Fate::Unknown,
    })
}

async fn account(State((script, me)): Actor, Path(id): Path<AccountId>) -> Response {
    let Script { chain, acts, .. } = &*script.lock();
    let mut account = chain.account(id);
    match acts[me] {
        Act::Refuse(Code::Expired, _) => {}
        Act::Refuse(code, retry_after_ms) => return refuse(code, retry_after_ms),
        Act::ForgeAccount(forge) => forge(chain, &mut account),
        _ => {}
    }
    reply(&account)
}

async fn blocks(State((script, me)): Actor, query: Params) -> Response {
    let Script { chain, acts, furthest_asked, .. } = &mut *script.lock();
    let height: usize = query["height"].parse().unwrap();
    *furthest_asked = height.max(*furthest_asked);
    let length = if chain.age_ms == 0 { 3 } else { query["limit"].parse().unwrap() };
    let mut page = Vec::from_iter(chain.blocks.iter().skip(height - 1).take(length).cloned());
    match acts[me] {
        Act::Refuse(code, retry_after_ms) => return refuse(code, retry_after_ms),
        Act::ForgeBlocks(forge) => forge(&mut page),
        _ => {}
    }
    reply(&page)
}

async fn epochs(State((script, _)): Actor) -> Response {
    if script.lock().refuses_epochs {
        return refuse(Code::Forbidden, None);
    }
    reply(&Vec::<EpochChange>::new())
}

async fn status(State((script, me)): Actor) -> Response {
    reply(&Status { validator: ValidatorId(me as u16), ..status_of(&script.lock().chain) })
}

pub(crate) fn status_of(chain: &Chain) -> Status {
    let height = Height(chain.blocks.len() as u64);
    Status {
        release: tallyrun_protocol::Release::current(),
        protocol: 1,
        next_protocol: None,
        epoch: Default::default(),
        network: chain.committee.network(),
        validator: ValidatorId(0),
        health: Health { healthy: true, reason: None },
        view: View(height.0),
        leaders: Vec::new(),
        timeouts: 0,
        given_up: Vec::new(),
        proposed: height,
        committed: height,
        executed: height,
        certified: height,
        oldest: Height(1),
        time: now(),
        lag_work: 0,
    }
}
