//! Finding the addresses of the peers.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tallyrun_protocol::ValidatorId;
use tokio::net::lookup_host;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::config::Config;
use crate::exchange::Shared;

/// How often a host name is looked up again while its peer cannot be reached.
const LOOKUP_PERIOD: Duration = Duration::from_secs(2);

type Found = (ValidatorId, Vec<SocketAddr>);

/// Dropping it ends the look-ups.
pub(crate) struct Lookups {
    pub found: mpsc::Receiver<Found>,
    _tasks: JoinSet<()>,
}

impl Lookups {
    pub(crate) fn start(shared: &Arc<Shared>, config: &Config, listening: SocketAddr) -> Self {
        let ((report, found), mut tasks) = (mpsc::channel(config.validators.len()), JoinSet::new());
        for (peer, (_, address)) in config.occupied().filter(|(peer, _)| *peer != shared.me) {
            tasks.spawn(follow(shared.clone(), (peer, address.clone()), listening, report.clone()));
        }
        Self { found, _tasks: tasks }
    }
}

/// Reports where `address` leads, as seen from the socket that is bound to `listening`.
async fn follow(
    shared: Arc<Shared>,
    (peer, address): (ValidatorId, String),
    listening: SocketAddr,
    found: mpsc::Sender<Found>,
) {
    loop {
        if !shared.exchange.lock().peer(peer).status.connected
            || address.parse::<SocketAddr>().is_ok()
        {
            match lookup_host(&address).await {
                Ok(all) => {
                    let usable: Vec<_> = all.filter_map(|it| seen_from(listening, it)).collect();
                    if usable.is_empty() {
                        tracing::warn!(
                            peer = peer.0,
                            address,
                            "the peer has only IPv6 addresses; listen on [::] to reach it"
                        );
                    }
                    if found.send((peer, usable)).await.is_err() {
                        return;
                    }
                    if address.parse::<SocketAddr>().is_ok() {
                        return;
                    }
                }
                Err(error) => tracing::debug!(address, %error, "look-up failed"),
            }
        }
        sleep(LOOKUP_PERIOD).await;
    }
}

/// An IPv6 socket knows IPv4 addresses in their mapped form, and an IPv4 socket no others.
fn seen_from(listening: SocketAddr, address: SocketAddr) -> Option<SocketAddr> {
    match (listening, address) {
        (SocketAddr::V4(_), SocketAddr::V6(_)) => None,
        (SocketAddr::V6(_), SocketAddr::V4(v4)) => {
            Some((v4.ip().to_ipv6_mapped(), v4.port()).into())
        }
        _ => Some(address),
    }
}
