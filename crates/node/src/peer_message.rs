//! What a frame between validators holds.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyrun_consensus::Message;
use tallyrun_protocol::codec;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    Consensus(Message),
}

impl PeerMessage {
    pub fn frame(&self) -> Bytes {
        codec::encode(self).into()
    }
}
