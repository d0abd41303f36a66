//! Accepting connections, while bounding what strangers can make us hold or compute.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::connection::Connection;
use crate::dial::LONGEST_HANDSHAKE_TIMEOUT;
use crate::exchange::Shared;
use crate::handshake::{Handshaker, Refusal};

/// Refusals are logged at most this often, so that a stranger cannot fill the disk.
const WARNING_PERIOD: Duration = Duration::from_secs(5);
/// The pause after the system fails to accept, as when it is out of descriptors.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);

pub(crate) struct Acceptor {
    shared: Arc<Shared>,
    handshaker: Arc<Handshaker>,
    established: mpsc::Sender<Connection>,
    /// The most unauthenticated connections that are held at once.
    capacity: usize,
    quota: Mutex<Quota>,
}

impl Acceptor {
    pub fn new(
        shared: Arc<Shared>,
        handshaker: Arc<Handshaker>,
        established: mpsc::Sender<Connection>,
        validators: usize,
    ) -> Self {
        // Half of the validators dial us, so this is room for each of them twice over.
        let capacity = validators + 32;
        let quota = Mutex::new(Quota::new(capacity, Instant::now()));
        Self { shared, handshaker, established, capacity, quota }
    }

    pub async fn run(self, listener: TcpListener) {
        let acceptor = Arc::new(self);
        let mut handshakes = JoinSet::new();
        let mut pending = VecDeque::new();
        let mut next_warning = Instant::now();
        let mut may_warn = || {
            let now = Instant::now();
            (now >= next_warning).then(|| next_warning = now + WARNING_PERIOD).is_some()
        };
        loop {
            tokio::select! {
                accepted = listener.accept() => match accepted {
                    Ok((socket, from)) => {
                        make_room(&mut pending, acceptor.capacity);
                        let acceptor = acceptor.clone();
                        let handshake = async move { (from, acceptor.admit(socket, from).await) };
                        pending.push_back((from.ip(), handshakes.spawn(handshake)));
                        // Lets handshakes advance between arrivals, however fast those come.
                        tokio::task::yield_now().await;
                    }
                    Err(error) => {
                        if may_warn() {
                            tracing::warn!(%error, "cannot accept a connection");
                        }
                        sleep(ACCEPT_BACKOFF).await;
                    }
                },
                Some(ended) = handshakes.join_next() => {
                    if let Ok((from, Err(reason))) = ended && may_warn() {
                        tracing::warn!(%from, %reason, "refused a connection");
                    }
                }
            }
        }
    }

    async fn admit(&self, mut socket: TcpStream, from: SocketAddr) -> Result<(), Refusal> {
        let handshake = async {
            let claimed = self.handshaker.read_greeting(&mut socket).await?;
            if self.shared.exchange.lock().peer(claimed).black_holed {
                return Ok(());
            }
            if !self.quota.lock().take(from.ip(), Instant::now()) {
                return Err(io::Error::other("too many handshakes").into());
            }
            let stream = self.handshaker.authenticate(socket, claimed).await?;
            let (connection, _) = Connection::new(claimed, stream)?;
            // This fails only when the network is shutting down.
            self.established.send(connection).await.ok();
            Ok(())
        };
        timeout(LONGEST_HANDSHAKE_TIMEOUT, handshake).await.map_err(io::Error::from)?
    }
}

/// When full, drops the oldest handshake of the address that has the most. A flood from one place
/// then displaces only itself, and idle connections cannot keep a validator out.
fn make_room(pending: &mut VecDeque<(IpAddr, AbortHandle)>, capacity: usize) {
    pending.retain(|(_, handshake)| !handshake.is_finished());
    if pending.len() < capacity {
        return;
    }
    let mut counts = HashMap::<IpAddr, usize>::new();
    for (address, _) in &*pending {
        *counts.entry(*address).or_default() += 1;
    }
    let most = counts.values().max();
    let victim = pending.iter().position(|(address, _)| counts.get(address) == most);
    if let Some((_, handshake)) = victim.and_then(|victim| pending.remove(victim)) {
        handshake.abort();
    }
}

/// Limits the TLS handshakes begun each second. Anyone may use the first half of the allowance;
/// the second is kept for addresses that have had only a few.
struct Quota {
    half: usize,
    second_began: Instant,
    total: usize,
    by_address: HashMap<IpAddr, usize>,
}

impl Quota {
    const FEW: usize = 4;

    fn new(half: usize, now: Instant) -> Self {
        Self { half, second_began: now, total: 0, by_address: HashMap::new() }
    }

    fn take(&mut self, address: IpAddr, now: Instant) -> bool {
        if now >= self.second_began + Duration::from_secs(1) {
            *self = Self::new(self.half, now);
        }
        let taken = self.by_address.get(&address).copied().unwrap_or(0);
        let limit = if taken < Self::FEW { 2 * self.half } else { self.half };
        let granted = self.total < limit;
        if granted {
            self.total += 1;
            self.by_address.insert(address, taken + 1);
        }
        granted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn address(n: u8) -> IpAddr {
        [10, 0, 0, n].into()
    }

    #[test]
    fn one_address_cannot_use_up_the_handshakes_and_many_are_still_limited() {
        let now = Instant::now();
        let mut quota = Quota::new(10, now);
        assert_eq!((0..99).filter(|_| quota.take(address(0), now)).count(), 10);
        assert_eq!((1..99).filter(|&n| quota.take(address(n), now)).count(), 10);
        assert!(quota.take(address(0), now + Duration::from_secs(1)));
    }

    #[tokio::test]
    async fn a_flood_of_connections_displaces_only_its_own() {
        let (mut handshakes, mut pending) = (JoinSet::new(), VecDeque::new());
        for from in [address(1)].into_iter().chain([address(2); 50]) {
            make_room(&mut pending, 8);
            pending.push_back((from, handshakes.spawn(std::future::pending::<()>())));
        }
        assert_eq!((pending.len(), pending[0].0), (8, address(1)));
    }
}
