//! Authenticated links between validators. They carry frames of bytes and know no message type.
//!
//! Each pair of validators shares one TCP connection under mutual TLS 1.3, pinned to the identity
//! keys in genesis. Delivery is best effort: frames of one kind arrive in order and at most once,
//! but some are lost when a link breaks or a queue overflows.
//!
//! A frame goes from the [`Sender`] into the peer's `outbox`, is cut into fragments (`wire`), and
//! is written by the `hub`, the one task that drives every established `connection`. The peer's
//! hub reads it within that link's `budget` and hands it to the [`Receiver`]. New connections come
//! from `dial` and `accept`, through the `handshake`.

mod accept;
mod budget;
mod config;
mod connection;
mod delay;
mod dial;
mod exchange;
mod handles;
mod handshake;
mod hub;
mod network;
mod outbox;
mod socket;
mod status;
mod tls;
mod token_bucket;
mod wire;

pub use config::{Config, Tuning};
pub use delay::{DelayProfile, Delays};
pub use handles::{BlackHoles, Receiver, Sender};
pub use network::{Error, Network};
pub use status::LinkStatus;
pub use token_bucket::TokenBucket;
pub use wire::{MAX_FRAME_BYTES, WIRE_VERSION};
