//! The second stage of a trade: the threads that drive the consensus core, its links and its log.

pub mod disk;
pub mod driver;
pub mod input;
pub mod notices;
pub mod own_lane;
pub mod peer_frames;
pub mod peer_message;
