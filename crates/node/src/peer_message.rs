//! What a frame between validators holds.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyrun_consensus::Message;
use tallyrun_protocol::codec;

use crate::snapshots::message::{Reply, Request};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every frame is of the large kind")]
pub enum PeerMessage {
    Consensus(Message),
    SnapshotRequest(Request),
    SnapshotReply(Reply),
}

impl PeerMessage {
    pub fn frame(&self) -> Bytes {
        codec::encode(self).into()
    }
}
