//! Sends messages to peers, from any thread, and to each only what its [`Dialect`] has.

use std::collections::BTreeMap;

use tallyrun_net::Sender;
use tallyrun_protocol::{Epochs, Release, Urgency, ValidatorId};

use super::{dialect::Dialect, peer_message::PeerMessage};
use crate::runtime::published::Reader;

#[derive(Clone)]
pub(crate) struct Post {
    pub links: Sender,
    pub releases: Reader<BTreeMap<ValidatorId, Release>>,
    pub epochs: Reader<Epochs>,
}

impl Post {
    /// Those of the peers that speak the dialect, and the others.
    pub(crate) fn split(&self, peers: &[ValidatorId], dialect: Dialect) -> [Vec<ValidatorId>; 2] {
        let protocol = self.epochs.lock().latest().record().protocol;
        let releases = self.releases.lock();
        let speaks = |peer: &&ValidatorId| Dialect::of(releases.get(peer), protocol) >= dialect;
        <[_; 2]>::from(peers.iter().partition(speaks))
    }

    /// A peer that would not understand the message is left out.
    pub(crate) fn send(&self, to: &[ValidatorId], message: &PeerMessage, urgency: Urgency) {
        let [to, _] = self.split(to, message.dialect());
        if !to.is_empty() {
            self.links.send_to_each(&to, message.frame(), urgency);
        }
    }
}
