//! Keeping up the connection to one of the peers that we dial.
//!
//! TCP attempts are cheap, so a new one starts several times a second even while earlier ones hang:
//! a healed network is noticed at once. Handshakes are not cheap, so only the first attempt that
//! connects gets one, and a handshake that runs out of time doubles the time for the next.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tallyrun_protocol::ValidatorId;
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::connection::Connection;
use crate::exchange::Shared;
use crate::handshake::Handshaker;
use crate::socket;

const REDIAL_PERIOD: Duration = Duration::from_millis(250);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
const FIRST_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const LONGEST_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
/// How often a host name is looked up again while its peer cannot be reached.
const LOOKUP_PERIOD: Duration = Duration::from_secs(2);

pub(crate) struct Dialler {
    pub shared: Arc<Shared>,
    pub handshaker: Arc<Handshaker>,
    pub established: mpsc::Sender<Connection>,
    pub source: IpAddr,
    pub peer: ValidatorId,
    pub address: String,
    /// The injected round trip. A development network waits as long for a connection as a real one.
    pub round_trip: Duration,
}

impl Dialler {
    pub async fn run(self) {
        let mut patience = FIRST_HANDSHAKE_TIMEOUT;
        let mut warned = false;
        loop {
            let socket = self.connect().await;
            let earliest_redial = Instant::now() + REDIAL_PERIOD;
            // One round trip for TCP and one for TLS.
            sleep(2 * self.round_trip).await;
            let Ok(outcome) = timeout(patience, self.handshaker.initiate(socket, self.peer)).await
            else {
                patience = (2 * patience).min(LONGEST_HANDSHAKE_TIMEOUT);
                continue;
            };
            patience = FIRST_HANDSHAKE_TIMEOUT;
            match outcome.and_then(|stream| Connection::new(self.peer, stream)) {
                Ok((connection, dropped)) => {
                    warned = false;
                    if self.established.send(connection).await.is_err() {
                        return;
                    }
                    dropped.await.ok();
                }
                Err(error) if !warned => {
                    warned = true;
                    tracing::warn!(
                        peer = self.peer.0, address = self.address, %error,
                        "handshake failed; if this lasts, check the peer's address, genesis and version"
                    );
                }
                Err(_) => {}
            }
            sleep_until(earliest_redial).await;
        }
    }

    /// Returns the first TCP attempt that succeeds, and abandons the others.
    async fn connect(&self) -> TcpStream {
        let mut attempts = JoinSet::new();
        // One look-up at a time, and apart from the attempts, so that slow DNS holds nothing up.
        let mut lookup = JoinSet::new();
        lookup.spawn(resolve(self.address.clone(), Duration::ZERO));
        let mut targets = Vec::new();
        let mut turn = 0;
        let mut next_attempt = Instant::now();
        loop {
            tokio::select! {
                Some(attempt) = attempts.join_next() => {
                    if let Ok(Ok(Ok(socket))) = attempt {
                        return socket;
                    }
                }
                Some(Ok(found)) = lookup.join_next() => {
                    match found {
                        Ok(found) => targets = found,
                        Err(error) => tracing::debug!(address = self.address, %error, "look-up failed"),
                    }
                    lookup.spawn(resolve(self.address.clone(), LOOKUP_PERIOD));
                }
                () = sleep_until(next_attempt), if !targets.is_empty() => {
                    next_attempt = Instant::now() + REDIAL_PERIOD;
                    if !self.shared.exchange.lock().peer(self.peer).black_holed {
                        let attempt = socket::connect(self.source, targets[turn % targets.len()]);
                        attempts.spawn(timeout(CONNECT_TIMEOUT, attempt));
                        turn += 1;
                    }
                }
            }
        }
    }
}

async fn resolve(address: String, after: Duration) -> io::Result<Vec<SocketAddr>> {
    sleep(after).await;
    Ok(lookup_host(address).await?.collect())
}
