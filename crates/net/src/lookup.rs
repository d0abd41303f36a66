//! Finding the addresses of the peers.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tallyrun_protocol::ValidatorId;
use tokio::net::lookup_host;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::config::Config;
use crate::exchange::Shared;

/// How often a host name is looked up again while its peer cannot be reached.
const LOOKUP_PERIOD: Duration = Duration::from_secs(2);

/// Keeps every peer's `addresses` up to date, until the result is dropped.
pub(crate) fn start(shared: &Arc<Shared>, config: &Config, listening: SocketAddr) -> JoinSet<()> {
    let peers = config.occupied().filter(|(peer, _)| *peer != shared.me);
    peers.map(|(peer, (_, name))| follow(shared.clone(), peer, name.clone(), listening)).collect()
}

/// Finds where `address` leads, as seen from the socket that is bound to `listening`.
async fn follow(shared: Arc<Shared>, peer: ValidatorId, address: String, listening: SocketAddr) {
    let mut is_failing = false;
    loop {
        match lookup_host(&address).await {
            Ok(all) => {
                is_failing = false;
                let usable = Vec::from_iter(all.filter_map(|found| seen_from(listening, found)));
                if usable.is_empty() {
                    let advice = "the peer has only IPv6 addresses; listen on [::] to reach it";
                    tracing::warn!(peer = peer.0, address, "{advice}");
                }
                shared.exchange.lock().peer(peer).addresses = usable;
                if address.parse::<SocketAddr>().is_ok() {
                    return;
                }
            }
            Err(_) if is_failing => {}
            Err(error) => {
                is_failing = true;
                tracing::warn!(peer = peer.0, address, %error, "cannot look up the peer's name");
            }
        }
        sleep(LOOKUP_PERIOD).await;
        while shared.exchange.lock().peer(peer).status.connected {
            sleep(LOOKUP_PERIOD).await;
        }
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
