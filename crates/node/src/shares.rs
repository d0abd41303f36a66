//! The members' [shares](tallyrun_protocol::api::share), which validators only keep and pass on.

use std::sync::Arc;

use parking_lot::Mutex;
use tallyrun_ledger::Registry;
use tallyrun_protocol::{
    Epochs, Timestamp, Urgency, ValidatorId,
    api::share::{Board, Exchange, Share},
};

use crate::{
    frames::{peer_message::PeerMessage, post::Post},
    runtime::{clock, published::Reader},
};

#[derive(Clone)]
pub(crate) struct Shares {
    pub board: Arc<Mutex<Board>>,
    pub registry: Reader<Arc<Registry>>,
    pub epochs: Reader<Epochs>,
    pub post: Post,
}

impl Shares {
    /// From a peer, which has told all the others too. Returns whether it was news.
    pub(crate) fn hear(&self, share: Share) -> bool {
        let now = self.now();
        if !self.board.lock().is_news(&share, now) {
            return false;
        }
        let key = self.registry.lock().key_of(share.party);
        let network = self.epochs.lock().latest().network();
        let share = key.and_then(|key| share.verify(key, network));
        share.is_some_and(|share| self.board.lock().post(share, now))
    }

    /// With a member. Its share may be false only because its key has just been replaced, so it is answered anyway.
    pub(crate) fn exchange(&self, exchange: &Exchange, me: ValidatorId) -> Vec<Share> {
        if let Some(share) = exchange.own.filter(|&share| self.hear(share)) {
            let seats = self.epochs.lock().latest().seats() as u16;
            let peers = Vec::from_iter((0..seats).map(ValidatorId).filter(|&peer| peer != me));
            self.post.send(&peers, &PeerMessage::Share(share), Urgency::Lazy);
        }
        let now = self.now();
        self.board.lock().answer(exchange, now)
    }

    fn now(&self) -> Timestamp {
        self.epochs.lock().latest().record().time_at(clock::wall())
    }
}
