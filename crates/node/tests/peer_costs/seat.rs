//! A seat that runs no validator, and links with validator 0 alone.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use tallyrun_consensus::Message;
use tallyrun_net::{Receiver, Sender};
use tallyrun_node::{PeerMessage, devnet::Layout};
use tallyrun_protocol::{Digest, Epoch, Urgency, ValidatorId, bls, development::validator_keys};

pub(crate) const VICTIM: ValidatorId = ValidatorId(0);

pub(crate) struct Seat {
    pub sender: Sender,
    pub receiver: Receiver,
}

impl Seat {
    /// Returns once the link is up.
    pub(crate) async fn link(layout: &Layout, seat: u16) -> Self {
        let config = layout.validators[usize::from(seat)].config.clone();
        let keys = layout.genesis.validators.iter().map(|validator| validator.identity_key);
        let seats = (0..).zip(keys.zip(config.peers.addresses));
        let links = tallyrun_net::Config {
            observers: [].into(),
            max_frame_bytes: tallyrun_net::MAX_FRAME_BYTES,
            network: layout.genesis.network(),
            validators: seats
                .map(|(id, seat_of)| (id == seat || id == VICTIM.0).then_some(seat_of))
                .collect(),
            delays: Default::default(),
            tuning: Default::default(),
        };
        let port = tallyrun_net::Network::bind(config.peers.listen).unwrap();
        let (sender, receiver) =
            port.start(links, &validator_keys(ValidatorId(seat)).identity).unwrap();
        while !sender.links().iter().all(|(_, link)| link.connected) {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        Self { sender, receiver }
    }

    pub(crate) fn send(&self, frame: Bytes) {
        let urgency = if frame.len() > 64 << 10 { Urgency::Bulk } else { Urgency::Urgent };
        self.sender.send(VICTIM, frame, urgency);
    }

    /// Returns once the validator has handled all that we have sent, with what it has sent meanwhile.
    pub(crate) async fn probe(&mut self) -> Vec<(usize, PeerMessage)> {
        let (nonce, mut frames, mut heard) = (rand::random(), Vec::new(), Vec::new());
        self.send(PeerMessage::Consensus(Epoch(0), Message::Probe { nonce }).frame());
        let is_answer = |(_, message): &(usize, PeerMessage)| matches!(message, PeerMessage::Consensus(_, Message::ProbeReply { nonce: theirs, .. }) if *theirs == nonce);
        while !heard.iter().any(is_answer) {
            self.receiver.recv(&mut frames).await;
            heard.extend(
                frames
                    .drain(..)
                    .map(|(_, frame)| (frame.len(), PeerMessage::parse(&frame).unwrap())),
            );
        }
        heard
    }
}

/// With the development keys.
pub(crate) fn sign(signers: Range<u16>, digest: &Digest) -> bls::Signature {
    let signatures =
        Vec::from_iter(signers.map(|id| validator_keys(ValidatorId(id)).voting.sign(digest)));
    bls::Signature::sum(&signatures).unwrap()
}
