//! Shares the ordering thread among the peers. One that takes too much is not read for a while, and
//! if what was read before keeps it far over its share, those frames are dropped.

use std::time::{Duration, Instant};

use tallyrun_consensus::Message;
use tallyrun_protocol::ValidatorId;

use crate::{ordering::peer_message::PeerMessage, sync::budget::Budget};

/// How much of the thread all peers' frames may take.
const PEERS_CPU_SHARE: f64 = 0.75;
/// Frames are dropped while their sender's link has longer than this to wait.
const MAX_WAIT: Duration = Duration::from_millis(500);
/// The links have read and decrypted a frame before it is timed here.
const READING_PER_BYTE: Duration = Duration::from_nanos(1);
/// More than it takes to file a signature or a block.
const FILING: Duration = Duration::from_micros(50);

pub struct Attention(Budget);

impl Attention {
    pub fn new(peers: usize, now: Instant) -> Self {
        Self(Budget::new(peers, PEERS_CPU_SHARE, now))
    }

    pub fn hears(&self, peer: ValidatorId, now: Instant) -> bool {
        self.0.wait(peer, now) <= MAX_WAIT
    }

    /// Returns when to read the peer's link again, if not at once.
    pub fn charge(
        &mut self,
        peer: ValidatorId,
        frame_bytes: usize,
        handling: Duration,
        now: Instant,
    ) -> Option<Instant> {
        let spent = READING_PER_BYTE * frame_bytes as u32 + handling;
        self.0.charge(peer, spent.as_secs_f64(), now);
        let wait = self.0.wait(peer, now);
        (!wait.is_zero()).then(|| now + wait)
    }
}

/// The most handling that a message's sender answers for. The signature that completes a quorum
/// sets off the check of all of them, and the search for bad ones, which is nobody's fault but the
/// liars'. They cannot repeat it, since the core shuns them. Fetched blocks cost pairings only if
/// they are certified and new to us, or else get their sender shunned.
pub fn liability(message: &PeerMessage) -> Duration {
    match message {
        PeerMessage::Consensus(
            Message::Vote(_) | Message::Timeout(_) | Message::Endorsement(_),
        ) => FILING,
        PeerMessage::Consensus(Message::Blocks { blocks, .. }) => {
            FILING * (1 + blocks.len() as u32)
        }
        _ => Duration::MAX,
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_consensus::Vote;
    use tallyrun_protocol::{
        Committee, Digest, Timestamp, View, bls, development, validity::genesis_block,
    };

    use super::*;

    const PEER: ValidatorId = ValidatorId(0);

    /// Every peer has sent something in this turn, so that each one's share is the least.
    fn crowded(now: Instant) -> Attention {
        let mut attention = Attention::new(100, now);
        for peer in (0..100).map(ValidatorId) {
            assert_eq!(attention.charge(peer, 200, FILING, now), None);
        }
        attention
    }

    #[test]
    fn the_vote_that_sets_off_a_search_for_bad_signatures_does_not_pay_for_it() {
        let (now, search) = (Instant::now(), Duration::from_millis(100));
        let vote = Vote { view: View(1), block: Digest::ZERO, signature: bls::Signature([0; 96]) };
        for (message, heard) in [(Message::Vote(vote), true), (Message::Batches(vec![]), false)] {
            let mut attention = crowded(now);
            let handling = search.min(liability(&PeerMessage::Consensus(message)));
            assert_eq!(attention.charge(PEER, 200, handling, now).is_none(), heard);
            assert_eq!(attention.hears(PEER, now), heard);
        }
    }

    #[test]
    fn the_sender_of_fetched_blocks_does_not_pay_for_their_certificates() {
        let (now, pairings) = (Instant::now(), Duration::from_millis(200));
        let genesis = development::genesis(4, 0, Timestamp(0));
        let block = genesis_block(&genesis, &Committee::new(&genesis).unwrap());
        let reply = Message::Blocks { blocks: vec![block; 128], qc: None };
        let mut attention = crowded(now);
        let handling = pairings.min(liability(&PeerMessage::Consensus(reply)));
        attention.charge(PEER, 128 * 5_000, handling, now);
        assert!(attention.hears(PEER, now));
    }

    #[test]
    fn mere_bytes_pause_a_link_before_any_frame_is_dropped() {
        let now = Instant::now();
        let mut attention = crowded(now);
        let mut charges = (0..100).map(|_| attention.charge(PEER, 1 << 20, Duration::ZERO, now));
        let resumes = charges.find_map(|pause| pause).expect("it is paused");
        assert!(attention.hears(PEER, now));
        assert!(attention.0.allows(PEER, resumes));
    }
}
