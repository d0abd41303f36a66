//! Keeps a second process with a validator's key from starting while the first is alive.
//!
//! Before it makes any link, a node gives some peers a fresh nonce over their TCP ports. Each passes that on over
//! its link to the node's seat, and hands back the signature that it gets. Only a process with the same key can
//! make one, so no liar can keep a node from starting. A partition can hide the first process, and so can a start
//! of both at once. This is therefore a guard against mistakes, and no guarantee.

use std::{collections::HashMap, io, thread, time::Duration};

use anyhow::{Result, bail};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tallyrun_net::LinkStatus;
use tallyrun_protocol::{Digest, Epochs, Signature, Urgency, ValidatorId};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime,
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::{
    frames::{peer_message::PeerMessage, post::Post, sign_of_life::SignOfLife},
    setup::{
        config::Config,
        identity::Identity,
        peer_epochs::{addresses, connect},
    },
};

const PEERS_ASKED: usize = 16;
/// Three round trips between continents. It is all that silent peers can add to a start.
const PATIENCE: Duration = Duration::from_millis(1_400);
/// An idle peer sends something every 360 ms, so one that has been silent for this long is not asked.
const SILENCE: Duration = Duration::from_millis(500);
const LOOK_AGAIN: Duration = Duration::from_millis(25);

/// What a question on the peer port begins with, in place of the network's id.
pub(super) fn greeting(network: Digest) -> Digest {
    Digest::of("twin", &network)
}

/// Fails if another process proves that it runs with this node's key.
pub(crate) fn check(identity: &Identity, config: &Config, epochs: &Epochs) -> Result<()> {
    if config.development.allow_twins {
        return Ok(());
    }
    let (network, nonce) = (epochs.latest().network(), Digest(rand::random()));
    // The seat may have changed its key while this node was down, and a liar may have the old one.
    let key = identity.newest_key(epochs);
    let question = [&greeting(network).0[..], &u64::from(identity.me.0).to_le_bytes(), &nonce.0];
    let question = question.concat();
    let mut peers = addresses(config, epochs);
    peers.truncate(PEERS_ASKED);
    let ask = async |address: &String| {
        let mut socket = connect(config.peers.listen.ip(), address).await?;
        socket.write_all(&question).await?;
        let mut signature = Signature([0; 64]);
        let is_proof = socket.read_exact(&mut signature.0).await.is_ok()
            && key.verifies(&SignOfLife::claim(network, nonce), &signature);
        io::Result::Ok(is_proof.then(|| address.clone()))
    };
    let find_a_witness = async {
        let mut answers = FuturesUnordered::from_iter(peers.iter().map(ask));
        let mut denials = 0;
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(Some(witness)) => return Some(witness),
                Ok(None) if 2 * (denials + 1) > peers.len() => break,
                Ok(None) => denials += 1,
                Err(_) => {}
            }
        }
        None
    };
    let run = || {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let witness = runtime.block_on(async { timeout(PATIENCE, find_a_witness).await });
        // Looking a name up cannot be cancelled.
        runtime.shutdown_background();
        io::Result::Ok(witness)
    };
    // The caller may be in a runtime of its own.
    let witness = thread::scope(|scope| scope.spawn(run).join()).expect("it does not panic")?;
    if let Ok(Some(witness)) = witness {
        bail!(
            "another process is running with this validator's key, as the peer at {witness} has proven; stop \
             that one first, or if it is not yours, replace the key"
        );
    }
    Ok(())
}

/// A peer's part, which the thread of the peer port and the ordering thread share.
pub(crate) struct Witness {
    post: Post,
    /// The peer port bounds how many there are.
    waiting: Mutex<HashMap<(ValidatorId, Digest), oneshot::Sender<Signature>>>,
}

impl Witness {
    pub(crate) fn new(post: Post) -> Self {
        Self { post, waiting: Mutex::default() }
    }

    /// Sends nothing unless the seat has given a sign of life.
    pub(super) async fn answer(
        &self,
        socket: &mut TcpStream,
        seat: ValidatorId,
        nonce: Digest,
    ) -> io::Result<()> {
        let is_heard = || {
            let is_live = |link: &LinkStatus| {
                link.connected && link.last_heard.is_some_and(|at| at.elapsed() < SILENCE)
            };
            self.post.links.links().iter().any(|(peer, link)| *peer == seat && is_live(link))
        };
        if !is_heard() {
            return Ok(());
        }
        let (sender, signature) = oneshot::channel();
        {
            let mut waiting = self.waiting.lock();
            waiting.retain(|_, sender| !sender.is_closed());
            waiting.insert((seat, nonce), sender);
        }
        let wanted = PeerMessage::SignOfLife(SignOfLife::Wanted { nonce });
        self.post.send(&[seat], &wanted, Urgency::Prompt);
        let falls_silent = async {
            while is_heard() {
                sleep(LOOK_AGAIN).await;
            }
        };
        tokio::select! {
            Ok(signature) = signature => socket.write_all(&signature.0).await,
            _ = timeout(PATIENCE, falls_silent) => Ok(()),
        }
    }

    pub(crate) fn hear(&self, from: ValidatorId, message: SignOfLife, identity: &Identity) {
        match message {
            SignOfLife::Wanted { nonce } => {
                let committee = self.post.epochs.lock().latest().clone();
                let key = &identity.keys_for(committee.record()).identity;
                let signature = key.sign(&SignOfLife::claim(committee.network(), nonce));
                let given = PeerMessage::SignOfLife(SignOfLife::Given { nonce, signature });
                self.post.send(&[from], &given, Urgency::Prompt);
            }
            SignOfLife::Given { nonce, signature } => {
                if let Some(asker) = self.waiting.lock().remove(&(from, nonce)) {
                    asker.send(signature).ok();
                }
            }
        }
    }
}
