//! Validators that answer as a test says, without sockets, so that they can run on a simulated clock.

use std::{sync::Arc, time::Duration};

use axum::body::Bytes;
use futures::FutureExt;
use http::Response;
use serde::Serialize;
use tallyrun_client::{Client, Config, Socket, Verifier};
use tallyrun_protocol::{EpochChange, Genesis, Height, api::HEIGHT_HEADER, codec};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream, copy, duplex, split},
    sync::Mutex,
    time::{Instant, sleep, sleep_until},
};

/// What a connection's buffers hold.
const BUFFER_BYTES: usize = 256 << 10;

pub(crate) enum Answer {
    Body(Vec<u8>),
    List(Height, Vec<u8>),
    /// It is sent once that time has come.
    At(Instant, Vec<u8>),
    Pruned,
    Never,
}

impl Answer {
    pub(crate) fn of(body: &impl Serialize) -> Self {
        Self::Body(codec::encode(body))
    }
}

/// `answer` is given a validator and the path and query of a request. The first epoch lasts.
pub(crate) fn config(
    validators: usize,
    answer: impl Fn(usize, &str) -> Answer + Send + Sync + 'static,
) -> Config {
    on_a_line(validators, None, answer)
}

/// The same, and all answers share one line to the client.
pub(crate) fn on_a_line(
    validators: usize,
    bytes_per_second: Option<u32>,
    answer: impl Fn(usize, &str) -> Answer + Send + Sync + 'static,
) -> Config {
    unaided(validators, bytes_per_second, move |validator, path| match path {
        "/v1/epochs?after=0" => Answer::of(&Vec::<EpochChange>::new()),
        _ => answer(validator, path),
    })
}

/// The same, but `answer` is asked for the epochs too.
pub(crate) fn unaided(
    validators: usize,
    bytes_per_second: Option<u32>,
    answer: impl Fn(usize, &str) -> Answer + Send + Sync + 'static,
) -> Config {
    let (answer, line) = (Arc::new(answer), Arc::new(Mutex::new(())));
    over(validators, move |validator, mut socket| {
        if let Some(rate) = bytes_per_second {
            socket = throttled(socket, rate, line.clone());
        }
        let answer = answer.clone();
        tokio::spawn(serve(socket, move |path| answer(validator, path)));
    })
}

/// `accept` is given a validator and its end of each new connection.
pub(crate) fn over(
    validators: usize,
    accept: impl Fn(usize, DuplexStream) + Send + Sync + 'static,
) -> Config {
    let connector = move |validator| {
        let (near, far) = duplex(BUFFER_BYTES);
        accept(validator, far);
        async { Ok(Box::new(near) as Box<dyn Socket>) }.boxed()
    };
    let urls = (0..validators).map(|nth| format!("http://validator-{nth}.test"));
    Config { connector: Some(Arc::new(connector)), ..Config::new(urls) }
}

pub(crate) fn client(genesis: &Genesis, config: Config) -> Client {
    Client::new(Verifier::new(genesis).unwrap(), config).unwrap()
}

/// One that has just asked around, for validators that know nothing of epochs.
pub(crate) async fn confirmed_client(genesis: &Genesis, validators: Config) -> Client {
    let earlier = client(genesis, config(validators.urls.len(), |_, _| Answer::Never));
    earlier.ask_around(Duration::from_secs(1)).await.unwrap();
    let client = client(genesis, validators);
    client.resume(earlier.confirmation().unwrap());
    client
}

/// The value of a parameter of the query.
pub(crate) fn asked(path: &str, name: &str) -> u64 {
    let value = |pair: &str| pair.strip_prefix(name)?.strip_prefix('=')?.parse().ok();
    path.split(['?', '&']).find_map(value).unwrap_or(0)
}

fn throttled(socket: DuplexStream, rate: u32, line: Arc<Mutex<()>>) -> DuplexStream {
    let (near, far) = duplex(BUFFER_BYTES);
    let ((mut requests, mut to_client), (mut answers, mut to_server)) =
        (split(socket), split(near));
    let download = async move {
        let mut packet = [0; 4096];
        while let length @ 1.. = answers.read(&mut packet).await? {
            let _turn = line.lock().await;
            sleep(Duration::from_secs(1) * length as u32 / rate).await;
            to_client.write_all(&packet[..length]).await?;
        }
        std::io::Result::Ok(())
    };
    tokio::spawn(async move {
        tokio::select! {
            _ = download => {}
            _ = copy(&mut requests, &mut to_server) => {}
        }
    });
    far
}

async fn serve(socket: DuplexStream, answer: impl Fn(&str) -> Answer) -> Option<()> {
    let (mut connection, mut unanswered) = (h2::server::handshake(socket).await.ok()?, Vec::new());
    loop {
        let (request, mut respond) = connection.accept().await?.ok()?;
        let (head, body) = match answer(request.uri().path_and_query()?.as_str()) {
            Answer::Body(body) => (Response::builder(), body),
            Answer::List(height, body) => {
                (Response::builder().header(HEIGHT_HEADER, height.0), body)
            }
            Answer::At(due, body) => {
                tokio::spawn(async move {
                    sleep_until(due).await;
                    let mut stream = respond.send_response(Response::new(()), false).ok()?;
                    stream.send_data(Bytes::from(body), true).ok()
                });
                continue;
            }
            Answer::Pruned => {
                (Response::builder().status(410), br#"{"code":"pruned","message":""}"#.to_vec())
            }
            Answer::Never => {
                unanswered.push((request, respond));
                continue;
            }
        };
        if let Ok(mut stream) = respond.send_response(head.body(()).unwrap(), false) {
            stream.send_data(Bytes::from(body), true).ok();
        }
    }
}
