//! Finding a second chain that has already ended the epoch from which it branched off.
//!
//! A known end is never replaced, and another one is no reason to stop, since retired keys can make any
//! number. But a node stops if the other end bears a signature that it can only have made and forgotten.
//!
//! The asker connects to the peer port, and sends the [`greeting`] and the last epoch that it knows. The peer answers with the last
//! epoch that both know, and the id of the checkpoint that opened it. If the asker has another, it sends the canonical
//! list of the certificates that ended the epochs before. The peer closes when it has judged them.

use std::{collections::BTreeSet, io, sync::Arc};

use anyhow::Result;
use parking_lot::Mutex;
use tallyrun_protocol::{
    Checkpoint, Committee, Digest, Epoch, Epochs, Height, StateCertificate, codec,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::SetOnce,
    time::timeout,
};

use super::own_ends;
use crate::setup::{
    config::Config,
    identity::{self, Identity},
    peer_epochs::{PATIENCE, connect},
};

/// So many certificates are less than a page of proofs.
const MAX_ENDS: usize = 256;

/// It stands where other questions have the network's id.
pub(super) fn greeting(network: Digest) -> Digest {
    Digest::of("ends", &network)
}

/// Shows the peer our ends, if it has others.
pub(super) async fn compare(config: &Config, address: &str, known: &Epochs) {
    let exchange = async {
        let (mut socket, latest) =
            (connect(config.peers.listen.ip(), address).await?, known.latest());
        let question =
            [&greeting(latest.network()).0[..], &latest.epoch().0.to_le_bytes()].concat();
        socket.write_all(&question).await?;
        let (common, mut theirs) = (known.until(Epoch(socket.read_u64_le().await?)), Digest::ZERO);
        socket.read_exact(&mut theirs.0).await?;
        if theirs != opening(&common) {
            let changes = common.changes().rchunks(MAX_ENDS).next().unwrap_or_default();
            let ends = Vec::from_iter(changes.iter().map(|change| &change.certificate));
            socket.write_all(&codec::encode(&ends)).await?;
        }
        io::Result::Ok(())
    };
    if !known.changes().is_empty() {
        let _ = timeout(PATIENCE, exchange).await;
    }
}

/// `common` are the epochs that the asker knows too.
pub(super) async fn answer(socket: &mut TcpStream, common: Epochs) -> io::Result<()> {
    let epoch = common.latest().epoch();
    socket.write_all(&[&epoch.0.to_le_bytes()[..], &opening(&common).0].concat()).await
}

fn opening(epochs: &Epochs) -> Digest {
    epochs.latest_checkpoint().map_or(Digest::ZERO, Checkpoint::id)
}

pub(crate) struct Judge {
    identity: Arc<Identity>,
    history: tallyrun_store::Reader,
    /// The epochs of which the log has said that they have two ends.
    reported: Mutex<BTreeSet<Epoch>>,
    /// The epoch in which this node's chain has turned out to branch off.
    forked: SetOnce<Epoch>,
}

impl Judge {
    pub(crate) fn new(identity: Arc<Identity>, history: tallyrun_store::Reader) -> Self {
        Self { identity, history, reported: Mutex::default(), forked: SetOnce::new() }
    }

    /// Only the first end that differs can be verified, since later ones are by other validators than we know.
    pub(super) fn hear(&self, ends: &[StateCertificate], config: &Config, known: &Epochs) {
        let Some(rival) = ends.iter().find(|it| known.check_end(&it.checkpoint).is_err()) else {
            return;
        };
        let epoch = rival.checkpoint.epoch;
        let (Ok(committee), Some(own)) = (known.committee(epoch), known.end_of(epoch)) else {
            return;
        };
        if rival.checkpoint.next_epoch.is_none() || rival.verify(committee).is_err() {
            return;
        }
        if self.reported.lock().insert(epoch) {
            tracing::error!(
                epoch = epoch.0,
                ours = %own.checkpoint.id(),
                other = %rival.checkpoint.id(),
                "an epoch has two ends, so its keys were stolen or its validators have begun a second \
                 chain; ask the other operators which is true, and set that as `trusted_checkpoint`"
            );
        }
        if !identity::is_vouched_for(epoch, config, known)
            && self.has_our_present_key(rival, committee, known.latest())
            && (own_ends::rules_out(&rival.checkpoint, &own.checkpoint, &config.data)
                || self.was_open_at(&rival.checkpoint, &own.checkpoint))
        {
            if let Err(error) = self.identity.key_epochs.mark_forked(epoch) {
                tracing::error!("{error:#}");
            }
            let _ = self.forked.set(epoch);
        }
    }

    /// Ends as soon as the node must stop.
    pub(super) async fn has_decided(&self) {
        self.forked.wait().await;
    }

    pub(super) fn verdict(&self) -> Result<()> {
        self.forked.get().map_or(Ok(()), |&epoch| Err(identity::second_chain(epoch)))
    }

    /// A thief who has that key makes this node one of the f anyway.
    fn has_our_present_key(
        &self,
        rival: &StateCertificate,
        then: &Committee,
        now: &Committee,
    ) -> bool {
        let me = self.identity.me;
        let key = |it: &Committee| it.record().seats.get(me.index()).map(|seat| seat.voting_key);
        rival.quorum.signers.contains(me) && key(then) == key(now)
    }

    /// Whether the chain that leads to our `own` end was not yet ending at the rival's time. We may have endorsed a closing
    /// block that never committed, and a thief can add to that. But such a block follows a committed one that says `ending`.
    fn was_open_at(&self, rival: &Checkpoint, own: &Checkpoint) -> bool {
        let parent = |child: &Checkpoint| {
            let held = self.history.checkpoint(Height(child.height.0.checked_sub(1)?)).ok()??;
            (held.id() == child.previous && held.epoch == own.epoch).then_some(held)
        };
        std::iter::successors(Some(*own), parent)
            .take_while(|it| it.time >= rival.time)
            .any(|it| !it.ending)
    }
}
