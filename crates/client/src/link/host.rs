//! TCP to a host that is known by its name, whose name server may be slow and some of whose addresses may be dead.

use std::{
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    thread,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    net::TcpStream,
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::AnyError;

/// TCP would try again after this long, so a new attempt is no slower. No round trip on earth is longer.
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// How much sooner each address is tried than the next.
const HEAD_START: Duration = Duration::from_millis(100);
/// After this, a dial goes to the addresses of the last look-up, if there was one.
const LOOKUP_PATIENCE: Duration = Duration::from_millis(100);

type Resolver = fn(&str, u16) -> io::Result<Vec<SocketAddr>>;

pub(super) struct Host {
    pub name: String,
    pub port: u16,
    resolver: Resolver,
    lookup: watch::Sender<Lookup>,
}

#[derive(Default)]
struct Lookup {
    is_running: bool,
    /// Those of the last one that succeeded.
    addresses: Vec<SocketAddr>,
    last_failure: String,
}

impl Host {
    pub(super) fn new(name: &str, port: u16) -> Self {
        Self {
            name: name.trim_matches(['[', ']']).into(),
            port,
            resolver: |name, port| (name, port).to_socket_addrs().map(Vec::from_iter),
            lookup: watch::Sender::default(),
        }
    }

    pub(super) fn awaits_name_server(&self) -> bool {
        let lookup = self.lookup.borrow();
        lookup.is_running && lookup.addresses.is_empty()
    }

    /// Also returns when the attempt began that succeeded.
    pub(super) async fn connect(&self) -> Result<(TcpStream, Instant), AnyError> {
        let mut untried = self.addresses().await?.into_iter();
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts.extend(untried.next().map(attempt));
            tokio::select! {
                Some(outcome) = attempts.next() => {
                    if outcome.is_ok() || attempts.len() + untried.len() == 0 {
                        return outcome;
                    }
                }
                () = sleep(HEAD_START), if untried.len() > 0 => {}
            }
        }
    }

    async fn addresses(&self) -> Result<Vec<SocketAddr>, AnyError> {
        if let Ok(address) = self.name.parse::<IpAddr>() {
            return Ok(vec![(address, self.port).into()]);
        }
        self.begin_lookup();
        let mut changes = self.lookup.subscribe();
        let patience = if self.awaits_name_server() { Duration::MAX } else { LOOKUP_PATIENCE };
        timeout(patience, changes.wait_for(|lookup| !lookup.is_running)).await.ok();
        let lookup = self.lookup.borrow();
        if lookup.addresses.is_empty() {
            return Err(format!("cannot look up {}: {}", self.name, lookup.last_failure).into());
        }
        Ok(lookup.addresses.clone())
    }

    /// A look-up cannot be cancelled, and a runtime that ends waits for its own threads. So it gets a thread
    /// for which nobody waits. It outlives a short call, and serves the next.
    fn begin_lookup(&self) {
        let claim = |lookup: &mut Lookup| !std::mem::replace(&mut lookup.is_running, true);
        if !self.lookup.send_if_modified(claim) {
            return;
        }
        let Self { port, resolver, .. } = *self;
        let name = self.name.clone();
        let shared = self.lookup.clone();
        let look_up = move || {
            let found = resolver(&name, port);
            shared.send_modify(|lookup| lookup.end(found));
        };
        if let Err(error) = thread::Builder::new().name("tallyrun-lookup".into()).spawn(look_up) {
            self.lookup.send_modify(|lookup| lookup.end(Err(error)));
        }
    }
}

impl Lookup {
    fn end(&mut self, found: io::Result<Vec<SocketAddr>>) {
        self.is_running = false;
        match found {
            Ok(addresses) => self.addresses = addresses,
            Err(error) => self.last_failure = error.to_string(),
        }
    }
}

async fn attempt(address: SocketAddr) -> Result<(TcpStream, Instant), AnyError> {
    let began = Instant::now();
    let connecting = async { timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await? };
    let tcp = connecting.await.map_err(|error| format!("cannot connect to {address}: {error}"))?;
    tcp.set_nodelay(true)?;
    Ok((tcp, began))
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    fn loopback(last: u8, port: u16) -> SocketAddr {
        ([127, 0, 0, last], port).into()
    }

    async fn listening(resolver: Resolver) -> (Host, TcpListener) {
        let listener = TcpListener::bind(loopback(1, 0)).await.unwrap();
        let host = Host::new("validator.test", listener.local_addr().unwrap().port());
        (Host { resolver, ..host }, listener)
    }

    fn never(_: &str, _: u16) -> io::Result<Vec<SocketAddr>> {
        loop {
            thread::park();
        }
    }

    #[tokio::test]
    async fn a_slow_name_server_is_waited_for_also_by_calls_that_are_shorter() {
        let (host, _listener) = listening(|_, port| {
            thread::sleep(CONNECT_TIMEOUT * 3 / 2);
            Ok(vec![loopback(1, port)])
        })
        .await;
        let first_call = Instant::now();
        for _ in 0..100 {
            if let Ok(connected) = timeout(CONNECT_TIMEOUT / 2, host.connect()).await {
                assert!(connected.unwrap().1 > first_call + CONNECT_TIMEOUT);
                return;
            }
        }
        panic!("each call began a look-up of its own");
    }

    #[tokio::test]
    async fn the_last_addresses_serve_while_the_name_server_fails_or_is_silent() {
        let (mut host, _listener) = listening(|_, port| Ok(vec![loopback(1, port)])).await;
        host.connect().await.unwrap();
        let failing: Resolver = |_, _| Err(io::ErrorKind::NotFound.into());
        for resolver in [failing, never] {
            host.resolver = resolver;
            host.connect().await.unwrap();
        }
    }

    #[test]
    fn a_runtime_ends_although_its_name_server_is_silent() {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (host, _listener) = listening(never).await;
            timeout(HEAD_START, host.connect()).await.unwrap_err();
            assert!(host.awaits_name_server());
        });
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn an_address_that_drops_packets_does_not_hide_the_next() {
        let both: Resolver = |_, port| Ok(vec![loopback(2, port), loopback(1, port)]);
        let (host, listener) = listening(both).await;
        // A listener whose queue is full drops what else arrives.
        let dead = TcpSocket::new_v4().unwrap();
        dead.bind(loopback(2, host.port)).unwrap();
        let _dead = dead.listen(0).unwrap();
        let _queued = TcpStream::connect(loopback(2, host.port)).await.unwrap();
        let (tcp, _) = host.connect().await.unwrap();
        assert_eq!(tcp.peer_addr().unwrap(), listener.local_addr().unwrap());
    }
}
