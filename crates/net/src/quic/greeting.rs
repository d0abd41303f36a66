//! What a dialler says about itself in its first packet.
//!
//! QUIC lets the dialler choose that packet's connection id, and the greeting is written there. It
//! lets the other side turn away a stranger before any signature, say why, and know which key to
//! expect. It is not trusted: TLS proves the key, and repeats the version and the whole network id
//! as its application protocol.

use quinn_proto::ConnectionId;
use tallyrun_protocol::{Digest, ValidatorId};

/// Peers that speak another version are refused in the handshake.
pub const WIRE_VERSION: u16 = 6;
const MAGIC: [u8; 4] = *b"tlly";

#[derive(Debug, PartialEq, thiserror::Error)]
pub(super) enum Refusal {
    #[error("it is not a Tallyrun validator")]
    Stranger,
    #[error("it speaks wire version {0} and we speak {WIRE_VERSION}; upgrade the older one")]
    Version(u16),
    #[error("it belongs to another network; compare the genesis files")]
    Network,
    #[error(
        "it claims to be validator {0}, which is none of our peers; check the peers' addresses"
    )]
    Claim(u16),
    #[error("it claims to be validator {0}, which has been expelled")]
    Expelled(u16),
}

#[derive(Clone, Copy)]
pub(super) struct Greeter {
    pub me: ValidatorId,
    pub validators: usize,
    pub network: Digest,
}

impl Greeter {
    pub(crate) fn protocol_name(&self) -> Vec<u8> {
        [&MAGIC[..], &WIRE_VERSION.to_le_bytes(), &self.network.0].concat()
    }

    /// It ends with the eight unpredictable bytes that QUIC asks for.
    pub(crate) fn write(&self) -> ConnectionId {
        let (name, random) = (self.protocol_name(), rand::random::<[u8; 8]>());
        ConnectionId::new(&[&name[..10], &self.me.0.to_le_bytes(), &random].concat())
    }

    /// Whom the dialler claims to be.
    pub(crate) fn read(&self, greeting: &[u8]) -> Result<ValidatorId, Refusal> {
        if greeting.len() != 20 || !greeting.starts_with(&MAGIC) {
            return Err(Refusal::Stranger);
        }
        let number = |at: usize| u16::from_le_bytes([greeting[at], greeting[at + 1]]);
        let (version, claimed) = (number(4), ValidatorId(number(10)));
        if version != WIRE_VERSION {
            Err(Refusal::Version(version))
        } else if greeting[6..10] != self.network.0[..4] {
            Err(Refusal::Network)
        } else if claimed.index() >= self.validators || claimed == self.me {
            Err(Refusal::Claim(claimed.0))
        } else {
            Ok(claimed)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_version_a_wrong_magic_another_network_and_an_unknown_id_are_refused() {
        let greeter = |me| Greeter { me: ValidatorId(me), validators: 2, network: Digest([7; 32]) };
        let edited = |at: usize, byte| {
            let mut greeting = greeter(0).write().to_vec();
            greeting[at] = byte;
            greeter(1).read(&greeting)
        };
        assert_eq!(edited(19, 0), Ok(ValidatorId(0)));
        assert_eq!(edited(0, b'G'), Err(Refusal::Stranger));
        assert_eq!(edited(4, 99), Err(Refusal::Version(99)));
        assert_eq!(edited(6, 8), Err(Refusal::Network));
        assert_eq!(edited(10, 1), Err(Refusal::Claim(1)));
        assert_eq!(edited(11, 1), Err(Refusal::Claim(256)));
        assert_eq!(greeter(1).read(b"tlly"), Err(Refusal::Stranger));
    }
}
