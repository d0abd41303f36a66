//! From a TCP connection to an authenticated one.
//!
//! The dialler sends a greeting in the clear and starts TLS without waiting for an answer. The
//! greeting lets the other side turn away a stranger before any cryptography, and say why. It is
//! not trusted: TLS proves the id, and repeats the version and the network as its application
//! protocol.

use std::io;
use std::net::Ipv4Addr;

use rustls::pki_types::ServerName;
use tallyrun_protocol::{Digest, PublicKey, SecretKey, ValidatorId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::config::Config;
use crate::tls::Identity;
use crate::wire::WIRE_VERSION;

const MAGIC: [u8; 8] = *b"tallyrun";

/// Whether `from` makes the connection between the two. Each validator dials half of its peers.
pub(crate) fn dials(from: ValidatorId, to: ValidatorId) -> bool {
    let odd_distance = from.0.abs_diff(to.0) % 2 == 1;
    from != to && (from.0 < to.0) == odd_distance
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("it is not a Tallyrun validator")]
    Stranger,
    #[error("it speaks wire version {0} and we speak {WIRE_VERSION}; upgrade the older one")]
    Version(u16),
    #[error("it belongs to another network; compare the genesis files")]
    Network,
    #[error("it claims to be validator {0}, which does not dial us; check the peers' addresses")]
    Claim(u16),
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub(crate) struct Handshaker {
    me: ValidatorId,
    network: Digest,
    keys: Vec<PublicKey>,
    identity: Identity,
}

impl Handshaker {
    pub fn new(config: &Config, me: ValidatorId, key: &SecretKey) -> Self {
        Self {
            me,
            network: config.network,
            keys: config.validators.iter().map(|(key, _)| *key).collect(),
            identity: Identity::new(key, protocol_name(&config.network)),
        }
    }

    /// The dialler's whole part.
    pub async fn initiate(
        &self,
        mut socket: TcpStream,
        peer: ValidatorId,
    ) -> io::Result<TlsStream<TcpStream>> {
        let greeting = [protocol_name(&self.network), self.me.0.to_le_bytes().into()].concat();
        socket.write_all(&greeting).await?;
        let connector = self.identity.connector(&self.keys[peer.index()]);
        // The pinned key is the name. Giving an address keeps TLS from sending one.
        let no_name = ServerName::from(Ipv4Addr::UNSPECIFIED);
        Ok(connector.connect(no_name, socket).await?.into())
    }

    /// Reads the greeting, and returns whom the dialler claims to be.
    pub async fn read_greeting(&self, socket: &mut TcpStream) -> Result<ValidatorId, Refusal> {
        let (mut magic, mut network) = ([0; MAGIC.len()], [0; 32]);
        socket.read_exact(&mut magic).await?;
        if magic != MAGIC {
            return Err(Refusal::Stranger);
        }
        let version = socket.read_u16_le().await?;
        if version != WIRE_VERSION {
            return Err(Refusal::Version(version));
        }
        socket.read_exact(&mut network).await?;
        if network != self.network.0 {
            return Err(Refusal::Network);
        }
        let claimed = ValidatorId(socket.read_u16_le().await?);
        if claimed.index() >= self.keys.len() || !dials(claimed, self.me) {
            return Err(Refusal::Claim(claimed.0));
        }
        Ok(claimed)
    }

    /// Makes the dialler prove the claim in its greeting.
    pub async fn authenticate(
        &self,
        socket: TcpStream,
        claimed: ValidatorId,
    ) -> io::Result<TlsStream<TcpStream>> {
        let acceptor = self.identity.acceptor(&self.keys[claimed.index()]);
        Ok(acceptor.accept(socket).await?.into())
    }
}

fn protocol_name(network: &Digest) -> Vec<u8> {
    [&MAGIC[..], &WIRE_VERSION.to_le_bytes(), &network.0].concat()
}
