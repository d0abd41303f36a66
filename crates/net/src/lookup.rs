//! Finding the addresses of the peers that we dial.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tallyrun_protocol::ValidatorId;
use tokio::net::lookup_host;
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::exchange::Shared;

/// How often a host name is looked up again while its peer cannot be reached.
const LOOKUP_PERIOD: Duration = Duration::from_secs(2);

pub(crate) type Found = (ValidatorId, Vec<SocketAddr>);

/// Reports where `address` leads, as seen from the socket that is bound to `listening`.
pub(crate) async fn follow(
    shared: Arc<Shared>,
    (peer, address): (ValidatorId, String),
    listening: SocketAddr,
    found: mpsc::Sender<Found>,
) {
    loop {
        if !shared.exchange.lock().peer(peer).status.connected {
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
