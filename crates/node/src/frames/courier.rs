//! Sends the core's messages, to each peer in the shortest form that it knows.

use tallyrun_consensus::{Message, Replica};
use tallyrun_protocol::{Batch, Digest, Epoch, Urgency, ValidatorId};

use super::{dialect::Dialect, peer_message::PeerMessage, post::Post};

/// With fewer seats, packing a batch takes longer than sending the packets that it saves.
const FEWEST_SEATS: usize = 13;

pub(crate) struct Courier {
    post: Post,
    /// The last batch in each dialect. It goes to the coming leaders and to the rest in separate messages.
    packed: [Option<((Epoch, Digest), PeerMessage)>; 2],
}

impl Courier {
    pub(crate) fn new(post: Post) -> Self {
        Self { post, packed: Default::default() }
    }

    pub(crate) fn send(
        &mut self,
        core: &Replica,
        to: &[ValidatorId],
        message: PeerMessage,
        urgency: Urgency,
    ) {
        match &message {
            PeerMessage::Consensus(epoch, Message::Batch(batch))
                if self.post.epochs.lock().latest().seats() >= FEWEST_SEATS =>
            {
                self.send_packed(to, *epoch, batch, urgency);
            }
            PeerMessage::Consensus(epoch, whole)
                if let Some(short) = core.shortened(whole, rand::random) =>
            {
                let short = PeerMessage::Consensus(*epoch, short);
                let [recent, older] = self.post.split(to, short.dialect());
                self.post.send(&recent, &short, urgency);
                self.post.send(&older, &message, urgency);
            }
            // It would ride with a vote among the batches, which get no late copy.
            PeerMessage::Consensus(_, Message::Endorsement(_))
                if self.post.links.backlog().is_quorum_bare =>
            {
                self.post.send(to, &message, Urgency::Urgent);
            }
            _ => self.post.send(to, &message, urgency),
        }
    }

    fn send_packed(&mut self, to: &[ValidatorId], epoch: Epoch, batch: &Batch, urgency: Urgency) {
        let groups = self.post.split(to, Dialect::Release0_5);
        let dialects = [Dialect::Release0_5, Dialect::Release0_4];
        for ((to, dialect), packed) in groups.iter().zip(dialects).zip(&mut self.packed) {
            if !to.is_empty() {
                let key = (epoch, batch.id());
                packed.take_if(|(last, _)| *last != key);
                let pack = || (key, PeerMessage::packed(epoch, batch, dialect));
                self.post.send(to, &packed.get_or_insert_with(pack).1, urgency);
            }
        }
    }
}
