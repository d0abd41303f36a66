//! Asking peers for the proofs of the epochs, without a link. A newcomer needs them to find its seat.
//!
//! The asker connects to the peer port over plain TCP. It sends the network's id and the last epoch that it knows, as eight
//! little-endian bytes. The answer is the canonical list of the changes that follow, and then the connection is closed.
//!
//! A peer that knows fewer epochs than the asker adds its own last epoch to its empty list, in eight bytes too. The asker
//! then hands it the list of the changes that follow, and closes. Nobody closes half a connection, which many proxies cannot pass on.

use std::{
    collections::BTreeSet,
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use tallyrun_protocol::{Digest, Epoch, EpochChange, Epochs, codec};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream, lookup_host},
    runtime,
    time::{sleep, timeout},
};

use crate::setup::config::Config;

/// For one question and its answer.
pub(crate) const PATIENCE: Duration = Duration::from_secs(3);
/// After an error, or before the next page.
pub(crate) const PAUSE: Duration = Duration::from_millis(250);
/// A page, or one change with the most seats that there can be.
const MAX_ANSWER_BYTES: u64 = 1 << 20;
/// For one search for a trusted checkpoint. A liar needs no keys to go on for ever.
const SEARCH_PATIENCE: Duration = Duration::from_secs(30);

/// What came of a question.
#[derive(Default)]
pub(crate) struct Exchange {
    /// Not yet verified. None, if the peer has nothing to add or does not answer.
    pub changes: Vec<Arc<EpochChange>>,
    /// What we sent to a peer that is behind.
    pub handed_bytes: usize,
}

/// Asks every known peer, again and again until none can prove a later epoch.
pub(crate) fn learn_from_peers(config: &Config, epochs: &mut Epochs) -> Result<()> {
    block_on(async {
        loop {
            let (known, peers) = (epochs.clone(), addresses(config, epochs));
            let mut answers =
                FuturesUnordered::from_iter(peers.iter().map(|it| ask(config, it, &known)));
            while epochs.latest().epoch() == known.latest().epoch() {
                let Some(Exchange { changes, .. }) = answers.next().await else { return };
                changes.into_iter().map_while(|change| epochs.extend(change).ok()).for_each(drop);
            }
            sleep(PAUSE).await;
        }
    })
}

/// The epochs from the genesis up to this closing checkpoint, if any known peer shows them.
pub(crate) fn lead_to(
    checkpoint: Digest,
    config: &Config,
    known: &Epochs,
) -> Result<Option<Epochs>> {
    let genesis = known.until(Epoch(0));
    let page = async |peer: &str, after| {
        let page = ask_after(config, peer, &genesis, after).await.changes;
        (!page.is_empty()).then_some(page)
    };
    // As a client does, we first follow the hashes, and keep nothing else. Then we verify what is on that way.
    let search = async |peer: String| {
        let (mut way, mut trusted) = (vec![Digest::ZERO], genesis.clone());
        while !way.contains(&checkpoint) {
            for change in page(&peer, genesis.latest().epoch() + (way.len() as u64 - 1)).await? {
                let end = change.certificate.checkpoint;
                (way.last() == Some(&end.opened_by)).then(|| way.push(end.id()))?;
            }
        }
        while !trusted.lead_through(checkpoint) {
            for change in page(&peer, trusted.latest().epoch()).await? {
                if !trusted.lead_through(checkpoint) {
                    let is_next = way.get(trusted.committees().len())
                        == Some(&change.certificate.checkpoint.id());
                    (is_next && trusted.extend(change).ok()?).then_some(())?;
                }
            }
        }
        Some(trusted)
    };
    block_on(async {
        let searches =
            FuturesUnordered::from_iter(addresses(config, known).into_iter().map(search));
        timeout(SEARCH_PATIENCE, searches.filter_map(std::future::ready).next()).await.ok()?
    })
}

/// The caller may be inside a runtime of its own.
fn block_on<T: Send>(task: impl Future<Output = T> + Send) -> Result<T> {
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let ended = std::thread::scope(|scope| scope.spawn(|| runtime.block_on(task)).join());
    runtime.shutdown_background();
    Ok(ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
}

/// Those of the config, and those in the latest record, in a random order.
pub(crate) fn addresses(config: &Config, epochs: &Epochs) -> Vec<String> {
    let recorded = epochs.latest().record().seats.iter().flat_map(|seat| &seat.address);
    let distinct = BTreeSet::from_iter(config.peers.addresses.iter().chain(recorded));
    let mut addresses = Vec::from_iter(distinct.into_iter().cloned());
    addresses.shuffle(&mut rand::rng());
    addresses
}

/// Whichever of us knows later epochs tells the other.
pub(crate) async fn ask(config: &Config, address: &str, known: &Epochs) -> Exchange {
    ask_after(config, address, known, known.latest().epoch()).await
}

async fn ask_after(config: &Config, address: &str, known: &Epochs, after: Epoch) -> Exchange {
    let mut handed_bytes = 0;
    let exchange = async {
        let mut socket = connect(config.peers.listen.ip(), address).await?;
        let latest = known.latest();
        socket.write_all(&[&latest.network().0[..], &after.0.to_le_bytes()].concat()).await?;
        let mut answer = vec![socket.read_u8().await?];
        if answer != [0] {
            socket.take(MAX_ANSWER_BYTES).read_to_end(&mut answer).await?;
            return Ok(codec::decode(&answer)?);
        }
        let page = known.page_after(Epoch(socket.read_u64_le().await?));
        ensure!(!page.is_empty(), "it is not behind");
        let page = codec::encode(page);
        handed_bytes = page.len();
        socket.write_all(&page).await?;
        Ok(Vec::new())
    };
    let changes = timeout(PATIENCE, exchange).await.ok().and_then(Result::ok).unwrap_or_default();
    Exchange { changes, handed_bytes }
}

/// A node that listens on a specific address also dials from it, as its links do.
pub(crate) async fn connect(own: IpAddr, address: &str) -> io::Result<TcpStream> {
    connect_to_any(own, lookup_host(address).await?.collect()).await
}

/// One after another, and a silent one leaves time for the next.
async fn connect_to_any(own: IpAddr, mut peers: Vec<SocketAddr>) -> io::Result<TcpStream> {
    peers.retain(|peer| own.is_unspecified() || peer.is_ipv4() == own.is_ipv4());
    let last = peers.pop().ok_or(io::ErrorKind::AddrNotAvailable)?;
    for peer in peers {
        if let Ok(Ok(stream)) = timeout(PATIENCE / 3, dial(own, peer)).await {
            return Ok(stream);
        }
    }
    dial(own, last).await
}

async fn dial(own: IpAddr, peer: SocketAddr) -> io::Result<TcpStream> {
    let socket = if peer.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if !own.is_unspecified() {
        socket.bind((own, 0).into())?;
    }
    socket.connect(peer).await
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_peer_whose_first_address_is_dead_is_reached_at_its_second() {
        let own = IpAddr::from([127, 0, 0, 1]);
        let dead = TcpSocket::new_v4().unwrap();
        dead.bind((own, 0).into()).unwrap();
        let live = TcpListener::bind((own, 0)).await.unwrap();
        let peers = vec![dead.local_addr().unwrap(), live.local_addr().unwrap()];
        let stream = connect_to_any(own, peers.clone()).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), peers[1]);
    }
}
