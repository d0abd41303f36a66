//! The proofs of the epochs, for a node that cannot get them over its links.
//!
//! A link needs both ends to agree on each other's keys. A node that has missed a change of keys may
//! therefore have no link over which to hear of it, and a newcomer does not even know its own id. So
//! each node also gives out its proofs on its peer port, over plain TCP and to anybody who knows the
//! network's id. They prove themselves, and say no more than a genesis does.
//!
//! The asker sends the network's id and the last epoch that it knows, as eight little-endian bytes.
//! The answer is the canonical list of the changes that follow, and then the connection is closed.

use std::{
    collections::BTreeSet,
    io,
    net::{self, IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, anyhow};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use tallyrun_protocol::{Epoch, EpochChange, Epochs, codec};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream, lookup_host},
    runtime,
    time::{sleep, timeout},
};

use crate::{
    Config,
    admission::rules::NodeStatus,
    api::address::host_of,
    ordering::input::{Input, Mailbox},
    runtime::{published::Reader, stop::Stop},
};

/// For one question and its answer.
const PATIENCE: Duration = Duration::from_secs(3);
/// While nothing has committed for a period, a few peers are asked in each.
const PERIOD: Duration = Duration::from_secs(1);
const SOURCES: usize = 4;
/// Strangers can make a node hold this many connections, one for each host, and each answer is
/// followed by a pause. That is at most 16 MiB a second.
const MAX_ASKERS: usize = 16;
const PAUSE: Duration = Duration::from_millis(250);
/// A page, or one change with the most seats that there can be.
const MAX_ANSWER_BYTES: u64 = 1 << 20;

/// What this thread shares with others.
pub(crate) struct Handles {
    pub config: Reader<Arc<Config>>,
    pub epochs: Reader<Epochs>,
    pub node_status: Reader<NodeStatus>,
    pub ordering: Mailbox,
    pub stop: Stop,
}

pub(crate) fn bind(address: SocketAddr) -> Result<net::TcpListener> {
    let listener = net::TcpListener::bind(address).map_err(|error| {
        anyhow!("cannot listen on TCP port {address} ({error}); stop the program that uses it")
    })?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

/// Answers and asks until the node stops.
pub(crate) fn run(shared: &Handles, listener: net::TcpListener) -> Result<()> {
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let ended = runtime.block_on(async {
        let listener = TcpListener::from_std(listener)?;
        tokio::select! {
            () = serve(shared, listener) => {}
            () = ask_while_stalled(shared) => {}
            () = shared.stop.requested() => {}
        }
        Ok(())
    });
    // Looking a name up cannot be cancelled.
    runtime.shutdown_background();
    ended
}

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

async fn serve(shared: &Handles, listener: TcpListener) {
    let (mut askers, mut answers) = (Vec::<IpAddr>::new(), FuturesUnordered::new());
    loop {
        tokio::select! {
            Some(done) = answers.next() => {
                askers.swap_remove(askers.iter().position(|&it| it == done).expect("it was added"));
            }
            accepted = listener.accept() => match accepted {
                Ok((socket, from)) if has_room(&askers, from.ip()) => {
                    askers.push(from.ip());
                    answers.push(async move {
                        // The asker will try another, or again.
                        let _ = timeout(PATIENCE, answer(shared, socket)).await;
                        sleep(PAUSE).await;
                        from.ip()
                    });
                }
                Ok(_) => {}
                Err(_) => sleep(PAUSE).await,
            },
        }
    }
}

fn has_room(askers: &[IpAddr], from: IpAddr) -> bool {
    let host = |address: &IpAddr| host_of(address.to_canonical());
    // The nodes of a development network share an address.
    let may_ask =
        from.to_canonical().is_loopback() || askers.iter().all(|it| host(it) != host(&from));
    may_ask && askers.len() < MAX_ASKERS
}

async fn answer(shared: &Handles, mut socket: TcpStream) -> io::Result<()> {
    let mut network = [0; 32];
    socket.read_exact(&mut network).await?;
    let after = Epoch(socket.read_u64_le().await?);
    let epochs = shared.epochs.lock().clone();
    if network == epochs.latest().network().0 {
        socket.write_all(&codec::encode(epochs.page_after(after))).await?;
    }
    Ok(())
}

async fn ask_while_stalled(shared: &Handles) {
    let mut peers = Vec::new();
    loop {
        sleep(PERIOD).await;
        if shared.node_status.lock().last_commit.is_some_and(|at| at.elapsed() < PERIOD) {
            continue;
        }
        let (config, epochs) = (shared.config.lock().clone(), shared.epochs.lock().clone());
        if peers.is_empty() {
            peers = addresses(&config, &epochs);
        }
        let asked = peers.split_off(peers.len().saturating_sub(SOURCES));
        let ask_one = async |peer: &String| {
            let changes = ask(&config, peer, &epochs).await;
            if !changes.is_empty() {
                shared.ordering.tell(Input::EpochChanges(changes));
            }
        };
        join_all(asked.iter().map(ask_one)).await;
    }
}

/// Those of the config, and those in the latest record, in a random order.
fn addresses(config: &Config, epochs: &Epochs) -> Vec<String> {
    let recorded = epochs.latest().record().seats.iter().flat_map(|seat| &seat.address);
    let distinct = BTreeSet::from_iter(config.peers.addresses.iter().chain(recorded));
    let mut addresses = Vec::from_iter(distinct.into_iter().cloned());
    addresses.shuffle(&mut rand::rng());
    addresses
}

/// Nothing, if the peer has nothing to add or does not answer. The changes are not yet verified.
async fn ask(config: &Config, address: &str, known: &Epochs) -> Vec<Arc<EpochChange>> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_host_gets_one_place_however_many_addresses_it_has() {
        let askers = ["2001:db8::1", "::ffff:192.0.2.1"].map(|it| it.parse().unwrap());
        let askers_too = ["2001:db8::2", "192.0.2.1", "2001:db8:0:1::1", "::ffff:192.0.2.2"];
        let admitted = askers_too.map(|it| has_room(&askers, it.parse().unwrap()));
        assert_eq!(admitted, [false, false, true, true]);
    }
}
