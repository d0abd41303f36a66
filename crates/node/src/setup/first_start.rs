//! Finding out, before creating a first state, whether the network has already started.
//!
//! A first state declares that the validator has never voted. On a disk that was wiped that is false,
//! and the validator could then help others to forget what it helped to decide.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use tallyrun_consensus::Message;
use tallyrun_net::{Network, Receiver, Sender};
use tallyrun_protocol::{Committee, SecretKey, Urgency, View};
use tokio::{runtime, time};

use crate::ordering::peer_message::PeerMessage;

/// Long enough for peers on other continents to dial again, and to answer.
const PATIENCE: Duration = Duration::from_secs(4);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);

pub enum Finding {
    /// A quorum has voted in this view. That is proven, so a liar cannot keep anybody from starting.
    Started(View),
    /// So many peers answered, and none showed a vote.
    NotStarted { answered: usize },
}

/// Links up with the peers for a moment, and asks them what any starting validator asks.
pub fn ask_peers(
    port: Network,
    links: tallyrun_net::Config,
    key: &SecretKey,
    committee: &Committee,
) -> Result<Finding> {
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let (sender, mut receiver) = port.start(links, key)?;
        let finding = probe(&sender, &mut receiver, committee).await;
        receiver.close().await;
        Ok(finding)
    })
}

async fn probe(sender: &Sender, receiver: &mut Receiver, committee: &Committee) -> Finding {
    let question = PeerMessage::Consensus(Message::Probe { nonce: rand::random() }).frame();
    let (deadline, mut ticks) = (time::Instant::now() + PATIENCE, time::interval(ASK_AGAIN_AFTER));
    let (mut answered, mut frames) = (BTreeSet::new(), Vec::new());
    while answered.len() + 1 < committee.size() {
        tokio::select! {
            biased;
            () = time::sleep_until(deadline) => break,
            _ = ticks.tick() => sender.broadcast(question.clone(), Urgency::Urgent),
            () = receiver.recv(&mut frames) => {}
        }
        for (from, frame) in frames.drain(..) {
            if let Ok(PeerMessage::Consensus(Message::ProbeReply { certificates, .. })) =
                PeerMessage::parse(&frame)
                && answered.insert(from)
                && let Some(qc) = certificates.qc
                && committee.verify_quorum(qc.statement(), &qc.quorum).is_ok()
            {
                return Finding::Started(qc.view);
            }
        }
    }
    Finding::NotStarted { answered: answered.len() }
}
