//! Tells each peer which release this validator runs, and remembers what each says in turn.

use std::collections::BTreeMap;

use tallyrun_net::{LinkStatus, Sender};
use tallyrun_protocol::{Release, Urgency, ValidatorId};

use crate::{
    frames::peer_message::PeerMessage,
    runtime::published::{Reader, Writer},
};

#[derive(Default)]
pub(crate) struct Releases {
    /// For each peer, how often its link had come up when it was last told.
    told: BTreeMap<ValidatorId, u64>,
    heard: Writer<BTreeMap<ValidatorId, Release>>,
}

impl Releases {
    pub(crate) fn reader(&self) -> Reader<BTreeMap<ValidatorId, Release>> {
        self.heard.reader()
    }

    /// Once each time that the link comes up. A bulk frame is lost only together with its link.
    pub(crate) fn tell(&mut self, peer: ValidatorId, link: &LinkStatus, links: &Sender) {
        if link.connected && self.told.insert(peer, link.connections) != Some(link.connections) {
            links.send(peer, PeerMessage::Release(Release::current()).frame(), Urgency::Bulk);
        }
    }

    pub(crate) fn hear(&mut self, peer: ValidatorId, release: Release) {
        if release.is_well_formed() {
            self.heard.lock().insert(peer, release);
        }
    }
}
