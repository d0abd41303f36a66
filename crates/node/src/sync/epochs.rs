//! The proofs of the epochs, for a node that cannot get them over its links.
//!
//! A link needs both ends to agree on each other's keys. A node that has missed a change of keys may
//! therefore have no link over which to hear of it, and a newcomer does not even know its own id. So
//! each node also gives out its proofs on its peer port, over plain TCP and to anybody who knows the
//! network's id. They prove themselves, and say no more than a genesis does.
//!
//! A node with an old disk does not know that it lacks any, nor whom to ask. So by rule 11 every node keeps
//! asking, and hands its proofs to whoever turns out to be behind.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    future::pending,
    io,
    net::{self, IpAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use tallyrun_admission::room::NodeStatus;
use tallyrun_net::LinkStatus;
use tallyrun_protocol::{Digest, Epoch, EpochChange, Epochs, ValidatorId, codec};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, lookup_host},
    runtime,
    sync::Mutex,
    task::{AbortHandle, yield_now},
    time::{Instant, MissedTickBehavior, interval, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    clients::address::host_of,
    mailbox::{Input, Mailbox},
    runtime::published::Reader,
    setup::config::Config,
    setup::peer_epochs::{Exchange, PATIENCE, PAUSE, addresses, ask},
    sync::{
        rival_ends::{self, Judge},
        twins::{self, Witness},
    },
};

/// One peer is asked in each period, and a few while nothing commits.
const PERIOD: Duration = Duration::from_secs(1);
const SOURCES: usize = 4;
/// In each such period, so many seats that have no link are offered our proofs.
const OFFER_PERIOD: Duration = Duration::from_millis(250);
const OFFERS: usize = 8;
/// A link that is this silent counts as none. By default an idle peer sends something every 360 ms.
const SILENCE: Duration = Duration::from_millis(400);
/// What one such seat can make us send.
const HANDED_BYTES_PER_SECOND: u32 = 16 << 10;
/// A page, with its length. That is all that a stranger can make a node hold.
const MAX_HANDED_BYTES: u64 = 257 << 10;
/// A room's queue stands still for this long before a page is checked, which is some times what that takes.
const CHECK_PAUSE: Duration = Duration::from_millis(10);
/// The same before a peer is asked for a sign of life, which takes it a signature.
const SIGN_PAUSE: Duration = Duration::from_millis(2);
/// How many connections strangers can make a node hold. The seats have as many, and one for each host.
const PLACES: usize = 64;
/// What strangers together can make a node send, and the seats as much again. A full page for
/// each of 64 hosts takes two seconds, which is within [`PATIENCE`].
const BYTES_PER_SECOND: u32 = 8 << 20;
/// A seat chooses its own address, and a liar's name could stand for thousands of hosts.
const HOSTS_PER_SEAT: usize = 2;
const LOOKUP_PERIOD: Duration = Duration::from_secs(60);

/// What this thread shares with others.
pub(crate) struct Handles {
    pub config: Reader<Arc<Config>>,
    pub epochs: Reader<Epochs>,
    pub judge: Arc<Judge>,
    pub witness: Arc<Witness>,
    pub links: tallyrun_net::Sender,
    pub node_status: Reader<NodeStatus>,
    pub ordering: Mailbox,
    pub stop: CancellationToken,
}

/// Answers and asks until the node stops.
pub(crate) fn run(shared: &Handles, listener: net::TcpListener) -> Result<()> {
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let ended = runtime.block_on(async {
        let listener = TcpListener::from_std(listener)?;
        let seat_hosts = RefCell::default();
        tokio::select! {
            () = serve(shared, listener, &seat_hosts) => {}
            () = look_up_seats(shared, &seat_hosts) => {}
            () = listen_at_the_start(shared) => {}
            () = ask_now_and_then(shared) => {}
            () = compare_now_and_then(shared) => {}
            () = hand_to_unlinked_seats(shared) => {}
            () = shared.judge.has_decided() => {}
            () = shared.stop.cancelled() => {}
        }
        shared.judge.verdict()
    });
    // Looking a name up cannot be cancelled.
    runtime.shutdown_background();
    ended
}

/// Seats and strangers wait in separate rooms, so that no number of strangers keeps a seat out.
async fn serve(shared: &Handles, listener: TcpListener, seat_hosts: &RefCell<BTreeSet<IpAddr>>) {
    let [mut seats, mut strangers] = [Room::default(), Room::default()];
    loop {
        let Ok((socket, from)) = listener.accept().await else {
            sleep(PAUSE).await;
            continue;
        };
        let host = host_of(from.ip().to_canonical());
        let (room, places) = if seat_hosts.borrow().contains(&host) {
            (&mut seats, seat_hosts.borrow().len() + PLACES)
        } else {
            (&mut strangers, PLACES)
        };
        // If it takes too long, the asker will try another node, or again.
        room.admit(host, places, |queues| {
            let judge = (shared.judge.clone(), shared.config.lock().clone());
            let answer = answer(
                socket,
                shared.epochs.clone(),
                shared.ordering.clone(),
                judge,
                shared.witness.clone(),
                queues,
            );
            tokio::spawn(timeout(PATIENCE, answer)).abort_handle()
        });
        // Those that have been let in get their turn before the next can displace them.
        yield_now().await;
    }
}

#[derive(Default)]
struct Room {
    /// Oldest first.
    askers: Vec<Asker>,
    queue: Arc<Mutex<()>>,
}

struct Asker {
    host: IpAddr,
    task: AbortHandle,
    host_queue: Arc<Mutex<()>>,
}

/// A question waits behind the others of its host, and then in the room's queue, so hosts take turns.
struct Queues {
    host: Arc<Mutex<()>>,
    room: Arc<Mutex<()>>,
}

impl Room {
    /// Nobody is turned away. When the room is full, the host that has the most connections loses its
    /// oldest, so holding a place open gains nothing.
    fn admit(&mut self, host: IpAddr, places: usize, start: impl FnOnce(Queues) -> AbortHandle) {
        self.askers.retain(|asker| !asker.task.is_finished());
        let sibling = self.askers.iter().find(|asker| asker.host == host);
        let host_queue = sibling.map(|asker| asker.host_queue.clone()).unwrap_or_default();
        let task = start(Queues { host: host_queue.clone(), room: self.queue.clone() });
        self.askers.push(Asker { host, task, host_queue });
        if self.askers.len() > places {
            let mut held = BTreeMap::<IpAddr, usize>::new();
            self.askers.iter().for_each(|asker| *held.entry(asker.host).or_default() += 1);
            let most = held.values().max();
            let oldest = self.askers.iter().position(|asker| held.get(&asker.host) == most);
            self.askers.remove(oldest.expect("some host has the most")).task.abort();
        }
    }
}

async fn answer(
    mut socket: TcpStream,
    epochs: Reader<Epochs>,
    ordering: Mailbox,
    (judge, config): (Arc<Judge>, Arc<Config>),
    witness: Arc<Witness>,
    queues: Queues,
) -> io::Result<()> {
    let mut network = [0; 32];
    socket.read_exact(&mut network).await?;
    let after = Epoch(socket.read_u64_le().await?);
    let id = epochs.lock().latest().network();
    if network == rival_ends::greeting(id).0 {
        let known = epochs.lock().clone();
        rival_ends::answer(&mut socket, known.until(after)).await?;
        let mut ends = Vec::new();
        (&mut socket).take(MAX_HANDED_BYTES).read_to_end(&mut ends).await?;
        if !ends.is_empty() {
            let _turn = (queues.host.lock().await, queues.room.lock().await);
            sleep(CHECK_PAUSE).await;
            let known = epochs.lock().clone();
            judge.hear(&codec::decode::<Vec<_>>(&ends).unwrap_or_default(), &config, &known);
        }
        return Ok(());
    } else if network == twins::greeting(id).0 {
        let mut nonce = Digest::ZERO;
        socket.read_exact(&mut nonce.0).await?;
        let turn = (queues.host.lock().await, queues.room.lock().await);
        sleep(SIGN_PAUSE).await;
        drop(turn);
        let Ok(seat) = after.0.try_into().map(ValidatorId) else { return Ok(()) };
        return witness.answer(&mut socket, seat, nonce).await;
    } else if network != id.0 {
        return Ok(());
    }
    let ours = epochs.lock().latest().epoch();
    if after > ours {
        socket.write_all(&[&[0], &ours.0.to_le_bytes()[..]].concat()).await?;
        let mut page = Vec::new();
        socket.take(MAX_HANDED_BYTES).read_to_end(&mut page).await?;
        let _turn = (queues.host.lock().await, queues.room.lock().await);
        sleep(CHECK_PAUSE).await;
        pass_on(codec::decode(&page).unwrap_or_default(), &epochs, &ordering);
        return Ok(());
    }
    let turn = (queues.host.lock().await, queues.room.lock().await);
    let page = codec::encode(epochs.lock().page_after(after));
    let busy = Duration::from_secs(page.len() as u64) / BYTES_PER_SECOND;
    // The pause comes first, so that a connection which is displaced during it has sent nothing.
    sleep(busy).await;
    drop(turn);
    socket.write_all(&page).await
}

/// Keeps `hosts` to those at which the config or the latest record says that a seat is.
async fn look_up_seats(shared: &Handles, hosts: &RefCell<BTreeSet<IpAddr>>) {
    let mut found = BTreeMap::<String, Vec<IpAddr>>::new();
    loop {
        let (config, epochs) = (shared.config.lock().clone(), shared.epochs.lock().clone());
        let addresses = addresses(&config, &epochs);
        found.retain(|address, _| addresses.contains(address));
        let look_up = async |address: String| {
            let answer = timeout(PATIENCE, lookup_host(address.clone())).await.ok()?.ok()?;
            let hosts = answer.take(HOSTS_PER_SEAT).map(|peer| host_of(peer.ip().to_canonical()));
            Some((address, hosts.collect()))
        };
        // A name that cannot be looked up just now keeps the hosts that it had.
        found.extend(join_all(addresses.into_iter().map(look_up)).await.into_iter().flatten());
        hosts.replace(found.values().flatten().copied().collect());
        let (began, epoch) = (Instant::now(), epochs.latest().epoch());
        while began.elapsed() < LOOKUP_PERIOD && shared.epochs.lock().latest().epoch() == epoch {
            sleep(PERIOD).await;
        }
    }
}

/// Rule 11: asks everybody at once, and lets ordering begin once they have had their time to tell us.
async fn listen_at_the_start(shared: &Handles) {
    let (config, epochs) = (shared.config.lock().clone(), shared.epochs.lock().clone());
    let peers = addresses(&config, &epochs);
    let asking = join_all(peers.iter().map(|peer| exchange(shared, peer)));
    let waiting = async {
        sleep(Duration::from_millis(config.peers.start_wait_ms)).await;
        shared.ordering.tell(Input::Listened);
    };
    tokio::join!(biased; asking, waiting);
    pending().await
}

/// Goes round all known addresses, also while blocks commit: a false chain commits too.
async fn ask_now_and_then(shared: &Handles) {
    let mut peers = Vec::new();
    loop {
        sleep(PERIOD).await;
        let commits = shared.node_status.lock().last_commit.is_some_and(|at| at.elapsed() < PERIOD);
        if peers.is_empty() {
            let (config, epochs) = (shared.config.lock().clone(), shared.epochs.lock().clone());
            peers = addresses(&config, &epochs);
        }
        let asked = peers.split_off(peers.len().saturating_sub(if commits { 1 } else { SOURCES }));
        join_all(asked.iter().map(|peer| exchange(shared, peer))).await;
    }
}

/// Goes round them too, for a second chain that has ended an epoch takes no proofs of ours.
async fn compare_now_and_then(shared: &Handles) {
    let mut peers = Vec::new();
    loop {
        sleep(PERIOD).await;
        let (config, epochs) = (shared.config.lock().clone(), shared.epochs.lock().clone());
        if peers.is_empty() {
            peers = addresses(&config, &epochs);
        }
        if let Some(peer) = peers.pop() {
            rival_ends::compare(&config, &peer, &epochs).await;
        }
    }
}

/// A seat that we have no link with may have come back with an old disk. It then knows neither our key nor
/// our address, so we must go to it, and within the time for which it listens after its start.
async fn hand_to_unlinked_seats(shared: &Handles) {
    let (mut open, mut due) = (FuturesUnordered::new(), BTreeMap::<ValidatorId, Instant>::new());
    let mut ticks = interval(OFFER_PERIOD);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = ticks.tick() => {}
            Some((seat, bytes)) = open.next() => {
                // A liar would say for ever that it is behind.
                let rest = Duration::from_secs(bytes as u64) / HANDED_BYTES_PER_SECOND;
                due.entry(seat).and_modify(|at| *at = Instant::now().max(*at) + rest);
                continue;
            }
        }
        let (config, epochs) = (shared.config.lock().clone(), shared.epochs.lock().clone());
        if epochs.changes().is_empty() {
            continue;
        }
        let now = Instant::now();
        let unlinked = shared.links.links().into_iter().filter(|(_, link)| is_out_of_touch(link));
        let mut seats = Vec::from_iter(unlinked.map(|(id, _)| (*due.entry(id).or_insert(now), id)));
        seats.retain(|&(at, _)| at <= now);
        // Each validator has an order of its own, so that together they reach every seat in every period.
        seats.shuffle(&mut rand::rng());
        seats.sort_by_key(|&(at, _)| at);
        for (_, seat) in seats.into_iter().take(OFFERS) {
            let recorded =
                epochs.latest().record().seats.get(seat.index()).and_then(|it| it.address.as_ref());
            if let Some(address) = recorded.or(config.peers.addresses.get(seat.index())).cloned() {
                due.insert(seat, now);
                open.push(async move { (seat, exchange(shared, &address).await) });
            }
        }
    }
}

/// A link counts as up for seconds after its peer was killed, by when that may be back with another disk.
fn is_out_of_touch(link: &LinkStatus) -> bool {
    !link.connected || link.last_heard.is_none_or(|at| at.elapsed() > SILENCE)
}

/// Returns how many bytes the peer was handed.
async fn exchange(shared: &Handles, peer: &str) -> usize {
    let (config, epochs) = (shared.config.lock().clone(), shared.epochs.lock().clone());
    let Exchange { changes, handed_bytes } = ask(&config, peer, &epochs).await;
    pass_on(changes, &shared.epochs, &shared.ordering);
    handed_bytes
}

/// Ordering verifies them all, but is troubled only if the first that is new here is true.
fn pass_on(changes: Vec<Arc<EpochChange>>, known: &Reader<Epochs>, ordering: &Mailbox) {
    let mut known = known.lock().clone();
    let first = changes.iter().find(|change| change.next.epoch > known.latest().epoch());
    if first.is_some_and(|first| known.extend(first.clone()) == Ok(true)) {
        ordering.tell(Input::EpochChanges(changes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seat_is_offered_the_proofs_before_its_silent_link_counts_as_down() {
        let last_heard = std::time::Instant::now().checked_sub(2 * SILENCE);
        assert!(is_out_of_touch(&LinkStatus { connected: true, last_heard, ..Default::default() }));
    }

    #[tokio::test]
    async fn a_full_room_drops_the_oldest_connection_of_the_host_that_has_the_most() {
        let mut room = Room::default();
        let mut admit = |host: u8| {
            let task = tokio::spawn(std::future::pending::<()>()).abort_handle();
            room.admit([192, 0, 2, host].into(), 3, |_| task);
            Vec::from_iter(room.askers.iter().map(|asker| asker.host.to_string()))
        };
        for host in [1, 2, 2, 2, 2] {
            admit(host);
        }
        assert_eq!(admit(3), ["192.0.2.1", "192.0.2.2", "192.0.2.3"]);
        assert_eq!(admit(4), ["192.0.2.2", "192.0.2.3", "192.0.2.4"]);
    }
}
