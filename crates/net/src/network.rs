//! Starting a validator's links.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tallyrun_protocol::SecretKey;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use crate::config::Config;
use crate::exchange::{Exchange, Shared};
use crate::handles::{Receiver, Sender};
use crate::hub::Hub;
use crate::quic::Endpoint;
use crate::socket::Socket;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "UDP port {0} is already in use: stop the program that listens there, or choose another port"
    )]
    PortInUse(SocketAddr),
    #[error("cannot listen on {0} ({1}): choose an address of this machine that we may use")]
    Listen(SocketAddr, io::Error),
    #[error("the identity key is no validator's in this genesis: check the key and genesis files")]
    NotAValidator,
    #[error("validator {0} has the address {1:?}: write it as host:port")]
    Address(u16, String),
    #[error("cannot start the network: {0}")]
    Start(io::Error),
}

/// A validator's port, bound but not yet served. Binding first reports a port in use before the
/// slow parts of a start.
#[derive(Debug)]
pub struct Network {
    listener: Socket,
    address: SocketAddr,
}

impl Network {
    /// Needs no runtime.
    pub fn bind(address: SocketAddr) -> Result<Self, Error> {
        Socket::listen(address)
            .and_then(|listener| Ok(Self { address: listener.local_addr()?, listener }))
            .map_err(|error| match error.kind() {
                ErrorKind::AddrInUse => Error::PortInUse(address),
                _ => Error::Listen(address, error),
            })
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Joins the network as the validator whose identity key is `key`, on the current runtime. A
    /// runtime of one thread is enough, and is cheapest if the receiver runs there as a spawned task.
    pub fn start(self, config: Config, key: &SecretKey) -> Result<(Sender, Receiver), Error> {
        let public_key = key.public();
        let validators = || config.occupied();
        let (me, _) =
            validators().find(|(_, (key, _))| *key == public_key).ok_or(Error::NotAValidator)?;
        if let Some((id, (_, address))) = validators().find(|(_, (_, it))| !is_host_and_port(it)) {
            return Err(Error::Address(id.0, address.clone()));
        }

        let count = config.validators.len();
        let shared = Arc::new(Shared {
            me,
            exchange: Mutex::new(Exchange::new(count, config.tuning.lazy_wait())),
            wake_hub: Notify::new(),
            wake_receiver: Notify::new(),
        });
        shared.exchange.lock().seat(&config);
        let endpoint = Endpoint::new(&config, me, key, rand::random(), Instant::now());

        let mut tasks = JoinSet::new();
        let hub = Hub::new(shared.clone(), endpoint, self.listener, &config);
        tasks.spawn(hub.map_err(Error::Start)?.run());
        Ok((Sender { shared: shared.clone(), delays: config.delays }, Receiver { shared, tasks }))
    }
}

/// Whether a peer's address can be written so in a roster.
pub fn is_host_and_port(address: &str) -> bool {
    address
        .rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
}
