//! A validator that puts a file's turns out of their order.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use axum::{
    Router,
    body::{Body, to_bytes},
    extract::Request,
    http::{Method, header},
    response::Response,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::Runtime,
    sync::Notify,
};

use crate::shell::{OPENING_CASH, Shell};

/// Takes validator 0's place in the network's file, and keeps the first submission until a later one has its result.
fn hold_back_the_first(shell: &Shell) -> Runtime {
    let url = shell.validators()[0]["api"].as_str().unwrap().to_owned();
    let address = url.trim_start_matches("http://").to_owned();
    let (submissions, overtaken) = (Arc::new(AtomicUsize::new(0)), Arc::new(Notify::new()));
    let relay = move |request: Request| async move {
        let is_submission = request.method() == Method::POST;
        if is_submission && submissions.fetch_add(1, Ordering::SeqCst) == 0 {
            overtaken.notified().await;
        }
        let response = forward(request, &address).await;
        if is_submission {
            overtaken.notify_one();
        }
        response
    };
    let runtime = Runtime::new().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let own = format!("http://{}", listener.local_addr().unwrap());
    shell.write("net/network.json", &shell.read("net/network.json").replace(&url, &own));
    runtime.spawn(axum::serve(listener, Router::new().fallback(relay)).into_future());
    runtime
}

async fn forward(request: Request, address: &str) -> Response {
    let (head, body) = request.into_parts();
    let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
    let path = head.uri.path_and_query().unwrap();
    let mut text = format!("{} {path} HTTP/1.0\r\ncontent-length: {}\r\n", head.method, body.len());
    for (name, value) in head.headers.iter().filter(|(name, _)| *name != header::CONTENT_LENGTH) {
        text += &format!("{name}: {}\r\n", value.to_str().unwrap());
    }
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(&[text.as_bytes(), b"\r\n", &body].concat()).await.unwrap();
    let mut answer = Vec::new();
    socket.read_to_end(&mut answer).await.unwrap();

    let body = answer.split_off(answer.windows(4).position(|end| end == b"\r\n\r\n").unwrap() + 4);
    let head = String::from_utf8(answer).unwrap();
    let mut response = Response::builder().status(head.split(' ').nth(1).unwrap());
    for (name, value) in head.lines().filter_map(|line| line.split_once(": ")) {
        response = response.header(name, value);
    }
    response.body(Body::from(body)).unwrap()
}

#[test]
fn turns_that_come_out_of_their_order_are_signed_again_and_run_in_it() {
    let shell = Shell::new();
    let _devnet = shell.devnet("--validators 1");
    let _relay = hold_back_the_first(&shell);
    // Each row passes on all that the row before it has brought, so it settles only in its place.
    let hop = |nth: u64| {
        let (from, to) = (100 * (1 + nth % 3), 100 * (1 + (nth + 1) % 3));
        let quantity = if nth == 0 { OPENING_CASH } else { 3 * OPENING_CASH / 2 };
        format!("transfer,{from},{to},id:0,{quantity}\n")
    };
    let rows = String::from_iter((0..40_000).map(hop));
    shell.write("day.csv", &format!("kind,from,to,asset,quantity\n{rows}"));

    assert_eq!(shell.json("submit day.csv")["counts"]["settled"], 40_000);
    let journal = shell.read("day.csv.journal");
    let lines = |kind| journal.lines().filter(|line| line.starts_with(kind)).count();
    assert!(lines("{\"signed\"") > 12 && lines("{\"certified\"") == 12);
    assert_eq!(shell.balance(200, 0), 2 * OPENING_CASH);
}
