//! A stand-in for a validator that has lost its peers, and still answers.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use axum::{
    Json, Router,
    body::Bytes,
    extract::Query,
    http::{StatusCode, header},
    response::IntoResponse,
    routing::get,
};
use serde::Deserialize;
use tallyrun_protocol::{
    CertifiedAccount, Height,
    api::{BINARY, Code, HEIGHT_HEADER, Problem},
    codec,
};
use tokio::{net::TcpListener, runtime::Runtime};

use crate::shell::Shell;

/// What a client reads to prove a height.
const NO_ACCOUNT: &str = "/v1/accounts/4294967296";

#[derive(Deserialize)]
struct Params {
    min_height: Option<Height>,
}

/// Takes validator 0's place in the network's file, and repeats its present answers until it is dropped.
pub(crate) fn freeze_the_first(shell: &Shell) -> Runtime {
    let url = shell.validators()[0]["api"].as_str().unwrap().to_owned();
    let answers = ["/v1/assets", "/v1/accounts/0", NO_ACCOUNT, "/v1/motions", "/v1/epochs"]
        .map(|it| (it, fetch(&url, it)));
    let height = codec::decode::<CertifiedAccount>(&answers[1].1).unwrap().height();
    let behind = || {
        let problem =
            Problem { code: Code::Behind, message: "cut off".into(), retry_after_ms: Some(250) };
        (StatusCode::SERVICE_UNAVAILABLE, Json(problem)).into_response()
    };
    let mut router = Router::new().fallback(move || async move { behind() });
    for (path, body) in answers {
        let answer = move |Query(params): Query<Params>| async move {
            if params.min_height > Some(height) {
                return behind();
            }
            ([(header::CONTENT_TYPE, format_of(path))], [(HEIGHT_HEADER, height.0)], body)
                .into_response()
        };
        router = router.route(path, get(answer));
    }
    let runtime = Runtime::new().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let own = format!("http://{}", listener.local_addr().unwrap());
    shell.write("net/network.json", &shell.read("net/network.json").replace(&url, &own));
    runtime.spawn(axum::serve(listener, router).into_future());
    runtime
}

/// Clients ask for lists in JSON.
fn format_of(path: &str) -> &'static str {
    if path == "/v1/motions" { "application/json" } else { BINARY }
}

fn fetch(url: &str, path: &str) -> Bytes {
    let mut socket = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    socket
        .write_all(format!("GET {path} HTTP/1.0\r\naccept: {}\r\n\r\n", format_of(path)).as_bytes())
        .unwrap();
    let mut answer = Vec::new();
    socket.read_to_end(&mut answer).unwrap();
    assert!(answer.starts_with(b"HTTP/1.0 200"), "{}", String::from_utf8_lossy(&answer));
    let head = answer.windows(4).position(|it| it == b"\r\n\r\n").unwrap();
    answer.split_off(head + 4).into()
}
