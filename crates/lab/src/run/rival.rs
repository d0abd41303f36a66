//! Another program's TCP flow, which sends all that it can through a machine's uplink. What it gets
//! tells whether the validator on that machine leaves room for others.

use std::io;

use socket2::SockRef;
use tallyrun_protocol::ValidatorId;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use super::{
    clock::Clock,
    emulator::{Emulator, Host, Role},
};

const CHUNK_BYTES: usize = 64 << 10;

/// How many bytes arrived from now until `until_us`.
pub(crate) async fn compete(
    emulator: &Emulator,
    machine: ValidatorId,
    clock: Clock,
    until_us: u64,
) -> io::Result<u64> {
    let [rival, sink] = [Role::Rival, Role::Sink].map(|role| Host { machine, role });
    let listener = TcpListener::bind((emulator.addresses.near(sink), 0)).await?;
    let mut arrived = 0;
    let send = async {
        let mut stream = emulator.connect(rival, sink, listener.local_addr()?.port()).await?;
        // The default of most machines, and it yields to loss, so it is the easier one to starve.
        #[cfg(target_os = "linux")]
        SockRef::from(&stream).set_tcp_congestion(b"cubic")?;
        // At the end, what is still unsent must not go on competing.
        SockRef::from(&stream).set_linger(Some(std::time::Duration::ZERO))?;
        let chunk = vec![0; CHUNK_BYTES];
        loop {
            stream.write_all(&chunk).await?;
        }
    };
    let receive = async {
        let (mut stream, mut chunk) = (listener.accept().await?.0, vec![0; CHUNK_BYTES]);
        while let length @ 1.. = stream.read(&mut chunk).await? {
            arrived += length as u64;
        }
        Ok(())
    };
    let ended: io::Result<()> = tokio::select! {
        failed = send => failed,
        failed = receive => failed,
        () = clock.reach(until_us) => Ok(()),
    };
    ended.map(|()| arrived)
}
