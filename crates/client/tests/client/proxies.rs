//! Whatever usually stands between a client and a validator: proxies on either side, and their TLS.

use std::{sync::Arc, time::Duration};

use axum::{Router, http::StatusCode};
use hyper_util::rt::TokioIo;
use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair, date_time_ymd};
use rustls::{
    SupportedProtocolVersion,
    pki_types::PrivatePkcs8KeyDer,
    version::{TLS12, TLS13},
};
use tallyrun_client::{Client, Config, ConfigError, Verdict};
use tallyrun_protocol::AccountId;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::TcpStream,
    sync::mpsc,
    time::sleep,
};
use tokio_rustls::TlsAcceptor;
use tower_service::Service;

use crate::stage::{AMPLE, Act, Stage, envelope, listen};

/// Returns its URL. `serve` is given each connection, and its number.
async fn server<F: Future<Output: Send> + Send + 'static>(
    serve: impl Fn(TcpStream, usize) -> F + Send + 'static,
) -> String {
    let (listener, url) = listen().await;
    tokio::spawn(async move {
        for number in 0.. {
            let (socket, _) = listener.accept().await.unwrap();
            tokio::spawn(serve(socket, number));
        }
    });
    url
}

async fn forward(mut front: impl tallyrun_client::Socket, url: String) -> std::io::Result<()> {
    let mut back = TcpStream::connect(url.replace("http://", "")).await?;
    copy_bidirectional(&mut front, &mut back).await.map(drop)
}

async fn serve_http1(socket: impl tallyrun_client::Socket, router: Router) {
    let service = hyper::service::service_fn(|request| router.clone().call(request));
    let builder = hyper::server::conn::http1::Builder::new();
    builder.serve_connection(TokioIo::new(socket), service).await.ok();
}

/// With its certificate, which is marked as an authority, as by `openssl req -x509`.
fn self_signed(
    (name, last_year): (&str, i32),
    version: &'static SupportedProtocolVersion,
    protocols: &[&str],
) -> (TlsAcceptor, Vec<u8>) {
    let key = KeyPair::generate().unwrap();
    let mut parameters = CertificateParams::new([name.to_owned()]).unwrap();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.not_after = date_time_ymd(last_year, 1, 1);
    let certificate = parameters.self_signed(&key).unwrap().der().clone();
    #[expect(deprecated, reason = "the provider that the client uses")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let key = PrivatePkcs8KeyDer::from(key.serialize_der());
    let mut config = rustls::ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[version])
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certificate.clone()], key.into())
        .unwrap();
    config.alpn_protocols = protocols.iter().map(|name| name.as_bytes().into()).collect();
    (Arc::new(config).into(), certificate.to_vec())
}

const VALID: (&str, i32) = ("127.0.0.1", 4_000);

async fn pays_and_reads(stage: &Stage) {
    let client = stage.client();
    let verdict = client.submit(&envelope(&client), AMPLE / 6).await;
    assert!(matches!(verdict, Verdict::Certified(_)), "{verdict:?}");
    client.account(AccountId(1), AMPLE).await.unwrap();
    assert_eq!(*stage.failures.lock(), []);
}

#[tokio::test]
async fn a_proxy_may_speak_only_http1_and_its_connections_serve_again() {
    let mut stage = Stage::with_home(Act::Honest).await;
    let router = stage.router(0);
    let (numbers, seen) = mpsc::unbounded_channel();
    let serve = move |socket, number| {
        numbers.send(number).ok();
        serve_http1(socket, router.clone())
    };
    stage.config.urls = vec![server(serve).await];
    let client = stage.client();
    for _ in 0..5 {
        client.status(0, AMPLE).await.unwrap();
    }
    assert_eq!(seen.len(), 2, "one that tried HTTP/2, and one for all the requests");
    pays_and_reads(&stage).await;
}

#[tokio::test]
async fn a_proxy_may_speak_only_tls_1_2_and_http1() {
    for protocols in [&["http/1.1"][..], &[]] {
        let mut stage = Stage::with_home(Act::Honest).await;
        let router = stage.router(0);
        let (acceptor, certificate) = self_signed(VALID, &TLS12, protocols);
        let serve = move |socket, _| {
            let accepting = acceptor.accept(socket);
            let router = router.clone();
            async move { serve_http1(accepting.await.unwrap(), router).await }
        };
        stage.config.urls = vec![server(serve).await.replace("http", "https")];
        stage.config.authority_certificates = vec![certificate];
        pays_and_reads(&stage).await;
    }
}

#[tokio::test]
async fn a_self_signed_certificate_must_be_the_trusted_one_and_have_the_name_and_the_dates() {
    for (terms, is_trusted, flaw) in [
        (VALID, false, "invalid peer certificate"),
        (("elsewhere.test", 4_000), true, "not valid for name"),
        (("127.0.0.1", 2_000), true, "expired"),
    ] {
        let mut stage = Stage::with_home(Act::Honest).await;
        let (acceptor, shown) = self_signed(terms, &TLS13, &[]);
        let url = server(move |socket, _| acceptor.accept(socket)).await;
        stage.config.urls = vec![url.replace("http", "https")];
        let trusted = if is_trusted { shown } else { self_signed(terms, &TLS13, &[]).1 };
        stage.config.authority_certificates = vec![trusted];
        let failure = stage.client().status(0, AMPLE).await.unwrap_err().to_string();
        assert!(failure.contains(flaw), "{failure}");
    }
}

#[tokio::test]
async fn a_proxy_that_retires_a_connection_costs_no_request() {
    const SETTINGS: [u8; 9] = [0, 0, 0, 4, 0, 0, 0, 0, 0];
    const GOAWAY: [u8; 17] = [0, 0, 8, 7, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
    let mut stage = Stage::with_home(Act::Honest).await;
    let behind = stage.config.urls[0].clone();
    let serve = move |mut socket: TcpStream, number| {
        let behind = behind.clone();
        async move {
            if number > 0 {
                return forward(socket, behind).await;
            }
            socket.write_all(&SETTINGS).await?;
            sleep(Duration::from_millis(50)).await;
            socket.write_all(&GOAWAY).await?;
            socket.read_to_end(&mut Vec::new()).await.map(drop)
        }
    };
    stage.config.urls = vec![server(serve).await];
    stage.client().status(0, AMPLE).await.unwrap();
}

/// Only the proxy knows the validator's name.
#[tokio::test]
async fn a_client_goes_through_its_proxy_and_says_why_that_refuses() {
    let mut stage = Stage::with_home(Act::Honest).await;
    let behind = stage.config.urls[0].clone();
    let tunnel = move |mut socket: TcpStream, _| {
        let behind = behind.clone();
        async move {
            let mut head = String::new();
            while !head.ends_with("\r\n\r\n") {
                head.push(socket.read_u8().await?.into());
            }
            if !head.starts_with("CONNECT validator.test:80 ") || !head.contains("Basic bWU6YUBi") {
                return socket.write_all(b"HTTP/1.1 407 No\r\n\r\n").await;
            }
            socket.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
            forward(socket, behind).await
        }
    };
    let proxy = server(tunnel).await;
    stage.config.urls = vec!["http://validator.test".into()];
    stage.config.proxy = Some(proxy.replace("//", "//me:a%40b@"));
    pays_and_reads(&stage).await;

    stage.config.proxy = Some(proxy.replace("//", "//me:wrong@"));
    let failure = stage.client().status(0, AMPLE).await.unwrap_err().to_string();
    assert!(failure.contains("the proxy") && failure.contains("407"), "{failure}");
    assert!(!failure.contains("wrong"), "{failure}");

    let socks = Config { proxy: Some("socks5://127.0.0.1:1".into()), ..stage.config.clone() };
    let client = Client::new(stage.client().verifier().clone(), socks);
    assert!(matches!(client, Err(ConfigError::Proxy)));
}

#[tokio::test]
async fn a_failure_names_the_validator_or_the_proxy_in_front_of_it() {
    let mut stage = Stage::with_home(Act::Honest).await;
    let gateway = Router::new().fallback(StatusCode::BAD_GATEWAY);
    let hangs_up = server(|_, _| async {}).await;
    stage.config.urls =
        vec![hangs_up.clone(), server(move |socket, _| serve_http1(socket, gateway.clone())).await];
    for (validator, cause) in [&hangs_up, "a proxy cannot reach"].into_iter().enumerate() {
        let failure = stage.client().status(validator, AMPLE).await.unwrap_err().to_string();
        assert!(failure.contains(cause), "{failure}");
    }
}

#[tokio::test]
async fn what_never_ends_beside_an_answer_of_http1_is_hung_up_on() {
    let headers = format!("x: {}\r\n", "y".repeat(8_000)).repeat(8);
    let empty = "HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n";
    for (beginning, part) in [
        (empty, empty.repeat(1_000)),
        ("HTTP/1.1 200 OK\r\n", headers.clone()),
        ("HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n0\r\n", headers.clone()),
        ("HTTP/1.1 100 Continue\r\nconnection: upgrade\r\nupgrade: websocket\r\n\r\n", headers),
    ] {
        let mut stage = Stage::with_home(Act::Honest).await;
        let (report, mut outcomes) = mpsc::unbounded_channel();
        let flood = move |mut socket: TcpStream, _| {
            let report = report.clone();
            let part = part.clone();
            let sending = async move {
                socket.read_buf(&mut Vec::with_capacity(4_096)).await?;
                socket.write_all(beginning.as_bytes()).await?;
                for _ in 0..(64 << 20) / part.len() {
                    socket.write_all(part.as_bytes()).await?;
                }
                std::io::Result::Ok(())
            };
            async move { report.send(sending.await) }
        };
        stage.config.urls = vec![server(flood).await];
        let client = stage.client();
        client.status(0, AMPLE).await.unwrap_err();
        for _version in 0..2 {
            assert!(outcomes.recv().await.unwrap().is_err(), "{beginning}");
        }
    }
}

#[tokio::test]
async fn dials_that_outlive_their_calls_count_among_the_connections() {
    let mut stage = Stage::with_home(Act::Honest).await;
    let router = stage.router(0);
    let url = server(move |socket, _| serve_http1(socket, router.clone())).await;
    let address = url.replace("http://", "");
    // Each dial holds a share of it, and hangs while it is locked.
    let gate = Arc::new(tokio::sync::RwLock::new(()));
    let shared = Arc::downgrade(&gate);
    stage.config.urls = vec![url];
    stage.config.connector = Some(Arc::new(move |_| {
        let (gate, address) = (shared.upgrade(), address.clone());
        Box::pin(async move {
            drop(gate.unwrap_or_default().read().await);
            Ok(Box::new(TcpStream::connect(address).await?) as _)
        })
    }));
    let client = stage.client();
    client.status(0, AMPLE).await.unwrap();

    let _locked = gate.write().await;
    for _ in 0..4 {
        let hasty = (0..200).map(|_| client.status(0, Duration::from_millis(50)));
        futures::future::join_all(hasty).await;
        let dials = Arc::strong_count(&gate) - 1;
        assert!(dials <= 257, "{dials} dials, where 256 and one of HTTP/2 are allowed");
    }
}
