//! Asking peers for the proofs of the epochs, without a link. A newcomer needs them to find its seat.
//!
//! The asker connects to the peer port over plain TCP. It sends the network's id and the last epoch that it knows, as eight
//! little-endian bytes. The answer is the canonical list of the changes that follow, and then the connection is closed.

use std::{collections::BTreeSet, io, net::IpAddr, sync::Arc, time::Duration};

use anyhow::Result;
use futures::{StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use tallyrun_protocol::{EpochChange, Epochs, codec};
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

/// Asks every known peer, again and again until none can prove a later epoch.
pub(crate) fn learn_from_peers(config: &Config, epochs: &mut Epochs) -> Result<()> {
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let learn = async {
        loop {
            let (known, peers) = (epochs.clone(), addresses(config, epochs));
            let mut answers =
                FuturesUnordered::from_iter(peers.iter().map(|it| ask(config, it, &known)));
            while epochs.latest().epoch() == known.latest().epoch() {
                let Some(changes) = answers.next().await else { return };
                changes.into_iter().map_while(|change| epochs.extend(change).ok()).for_each(drop);
            }
            sleep(PAUSE).await;
        }
    };
    // The caller may be inside a runtime of its own.
    std::thread::scope(|scope| drop(scope.spawn(|| runtime.block_on(learn))));
    runtime.shutdown_background();
    Ok(())
}

/// Those of the config, and those in the latest record, in a random order.
pub(crate) fn addresses(config: &Config, epochs: &Epochs) -> Vec<String> {
    let recorded = epochs.latest().record().seats.iter().flat_map(|seat| &seat.address);
    let distinct = BTreeSet::from_iter(config.peers.addresses.iter().chain(recorded));
    let mut addresses = Vec::from_iter(distinct.into_iter().cloned());
    addresses.shuffle(&mut rand::rng());
    addresses
}

/// Nothing, if the peer has nothing to add or does not answer. The changes are not yet verified.
pub(crate) async fn ask(config: &Config, address: &str, known: &Epochs) -> Vec<Arc<EpochChange>> {
    let exchange = async {
        let mut socket = connect(config.peers.listen.ip(), address).await?;
        let (latest, mut answer) = (known.latest(), Vec::new());
        socket
            .write_all(&[&latest.network().0[..], &latest.epoch().0.to_le_bytes()].concat())
            .await?;
        socket.take(MAX_ANSWER_BYTES).read_to_end(&mut answer).await?;
        anyhow::Ok(codec::decode(&answer)?)
    };
    timeout(PATIENCE, exchange).await.ok().and_then(Result::ok).unwrap_or_default()
}

/// A node that listens on a specific address also dials from it, as its links do.
async fn connect(own: IpAddr, address: &str) -> io::Result<TcpStream> {
    if own.is_unspecified() {
        return TcpStream::connect(address).await;
    }
    let peer = lookup_host(address).await?.find(|peer| peer.is_ipv4() == own.is_ipv4());
    let socket = if own.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.bind((own, 0).into())?;
    socket.connect(peer.ok_or(io::ErrorKind::AddrNotAvailable)?).await
}
