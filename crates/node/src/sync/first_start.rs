//! Finding out, before creating a first state, whether the network has already started.
//!
//! A first state declares that the validator has never voted. On a disk that was wiped that is false,
//! and the validator could then help others to forget what it helped to decide.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use tallyrun_consensus::{Bls, Certificates, Message, Verifier};
use tallyrun_net::{Network, Receiver, Sender, Trouble};
use tallyrun_protocol::{Committee, Urgency, ValidatorId, ValidatorKeys, View};
use tokio::{runtime, time};

use crate::frames::peer_message::PeerMessage;

/// Long enough for peers on other continents to dial again, and to answer.
const PATIENCE: Duration = Duration::from_secs(4);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// By this nonce founders that ask at the same time know each other. They must not answer probes, since a
/// validator in doubt would count them as witnesses.
const FOUNDING: u64 = u64::from_be_bytes(*b"founding");

pub(crate) enum Finding {
    /// A quorum has voted or timed out in this view.
    Started(View),
    /// This peer runs and does not answer, as one does that is in doubt or has lost its disk.
    Unknown(ValidatorId),
    /// This peer runs and refuses a link, as one does that speaks another wire version.
    Refused(ValidatorId),
    /// So many peers answered, and none showed a certificate.
    NotStarted { answered: usize },
}

/// Links up with the peers for a moment, and asks them what any starting validator asks.
pub(crate) fn ask_peers(
    port: Network,
    links: tallyrun_net::Config,
    keys: ValidatorKeys,
    committee: Arc<Committee>,
) -> Result<Finding> {
    let scheme = Bls { committee: committee.clone(), key: keys.voting };
    let verifier = Verifier::new(committee.clone(), Box::new(scheme));
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let (sender, mut receiver) = port.start(links, &keys.identity)?;
        let finding = probe(&sender, &mut receiver, &verifier, &committee).await;
        receiver.close().await;
        Ok(finding)
    })
}

async fn probe(
    sender: &Sender,
    receiver: &mut Receiver,
    verifier: &Verifier,
    committee: &Committee,
) -> Finding {
    let question =
        PeerMessage::Consensus(committee.epoch(), Message::Probe { nonce: FOUNDING }).frame();
    let (deadline, mut ticks) = (time::Instant::now() + PATIENCE, time::interval(ASK_AGAIN_AFTER));
    let (mut answered, mut frames) = (BTreeSet::new(), Vec::new());
    let (mut founding, mut linked_since) = (BTreeSet::new(), BTreeMap::new());
    while answered.len() + 1 < committee.size() {
        tokio::select! {
            biased;
            _ = ticks.tick() => sender.broadcast(question.clone(), Urgency::Urgent),
            () = receiver.recv(&mut frames) => {}
        }
        for (from, frame) in frames.drain(..) {
            let Ok(PeerMessage::Consensus(_, message)) = PeerMessage::parse(&frame) else {
                continue;
            };
            if let Message::Probe { nonce: FOUNDING } = message {
                founding.insert(from);
            } else if let Message::ProbeReply { certificates, .. } = message
                && answered.insert(from)
                && let Some(view) = proven_view(&certificates, verifier)
            {
                return Finding::Started(view);
            }
        }
        // A founder may end just as its link comes up. That link is down again before its time is over.
        let (now, mut silent) = (time::Instant::now(), sender.links());
        silent.retain(|(peer, link)| {
            link.connected && !answered.contains(peer) && !founding.contains(peer)
        });
        for &(peer, _) in &silent {
            if now > *linked_since.entry(peer).or_insert(now) + PATIENCE {
                return Finding::Unknown(peer);
            }
        }
        if now >= deadline && silent.is_empty() {
            break;
        }
    }
    let refuser = sender.links().into_iter().find(|(peer, link)| {
        link.trouble == Some(Trouble::Refused)
            && !answered.contains(peer)
            && !founding.contains(peer)
    });
    refuser.map_or(Finding::NotStarted { answered: answered.len() }, |(peer, _)| {
        Finding::Refused(peer)
    })
}

/// A network's first views all time out, so for a while a TC is all that it can show.
fn proven_view(Certificates { qc, tc }: &Certificates, verifier: &Verifier) -> Option<View> {
    let voted = qc.as_ref().and_then(|qc| verifier.qc(qc).ok()).map(|qc| qc.view);
    voted.or_else(|| tc.as_ref().and_then(|tc| verifier.tc(tc).ok()).map(|tc| tc.view))
}
