//! Where a test harness can reach into a validator. The product leaves every hook empty.

use axum::Router;
use bytes::Bytes;
use tallyrun_consensus::{Message, Mischief, Now};
use tallyrun_net::{BlackHoles, Sender};
use tallyrun_protocol::{Block, Envelope, Height, Urgency, ValidatorId};

use crate::frames::{backfill::Request, peer_message::PeerMessage};

pub type Hook<T> = Option<Box<T>>;

#[derive(Default)]
pub struct Hooks {
    pub messages: Hook<dyn Interceptor>,
    pub before_block: Hook<BeforeBlock>,
    /// Wraps the HTTP API.
    pub router: Hook<dyn FnOnce(Router) -> Router + Send>,
    /// Is handed the means to cut this validator's links.
    pub black_holes: Hook<dyn FnOnce(BlackHoles) + Send>,
    /// Is handed the means to send any frame.
    pub links: Hook<dyn FnOnce(Sender) + Send>,
    /// Peers that ask for an offer, or to fill a gap, are told that it holds nothing up to this height.
    pub hides_up_to: Height,
    pub before_history: Hook<BeforeHistory>,
    pub before_answer: Hook<BeforeAnswer>,
    /// It avoids a second state in memory, as if it had millions of accounts.
    pub takes_state_for_large: bool,
}

/// Runs on the execution thread before each block, also one that is then abandoned. It can slow execution by sleeping, and corrupt
/// the state by changing the envelopes that are about to be executed.
pub type BeforeBlock = dyn FnMut(&Block, &mut Vec<Envelope>) + Send;

/// Turns a peer's request for skipped history into the one that is answered, if any is.
pub type BeforeHistory = dyn FnMut(Request) -> Option<Request> + Send;

/// Turns each answer to a peer into the one that is sent.
pub type BeforeAnswer = dyn FnMut(PeerMessage) -> PeerMessage + Send;

/// Stands between the consensus core and the links, on the ordering thread.
pub trait Interceptor: Send {
    /// Sees each message before the core does.
    fn received(&mut self, now: Now, from: ValidatorId, message: &Message);

    /// Turns what the core wants sent, which may be nothing, into what is sent.
    fn send(&mut self, now: Now, outgoing: Vec<Outgoing>) -> Vec<Outgoing>;

    /// Whether what clients submit goes into the own lane. Otherwise it is admitted and then lost.
    fn takes_envelopes(&self) -> bool {
        true
    }

    /// Whether peers get the blocks and batches that they ask for. Those do not pass through [`send`](Self::send).
    fn serves_peers(&self) -> bool {
        true
    }

    /// What goes into the own lane unchecked, given how much more work the lane takes.
    fn submissions(&mut self, _now: Now, _room: u64) -> Vec<Bytes> {
        Vec::new()
    }

    /// What the core is to leave out of its blocks from now on, if that has changed.
    fn mischief(&mut self) -> Option<Mischief> {
        None
    }

    /// When to call [`send`](Self::send) at the latest, in [`Now::ms`].
    fn deadline(&self) -> Option<u64>;
}

#[derive(Clone, Debug)]
pub struct Outgoing {
    pub to: Vec<ValidatorId>,
    pub urgency: Urgency,
    pub message: Message,
}
