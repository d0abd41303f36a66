//! A member is next to its home, and as far from the other validators as its home is. Either its
//! packets go through the emulator, or its bytes are held back here.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use futures::FutureExt;
use tallyrun_client::{Connector, Socket};
use tallyrun_net::{DelayProfile, Delays};
use tallyrun_protocol::ValidatorId;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, split},
    net::TcpStream,
    sync::mpsc,
    time::{Instant, sleep, sleep_until},
};

use super::emulator::{Emulator, Host};

const CHUNK_BYTES: usize = 16 << 10;
/// How many chunks may be on their way in one direction.
const CHUNKS: usize = 1_024;

/// The member shares its home's machine, and so its uplink.
pub(crate) fn emulated(emulator: Arc<Emulator>, from: Host, urls: &[String]) -> Connector {
    let direct = urls.iter().map(|url| url.trim_start_matches("http://").parse());
    let direct: Vec<SocketAddr> =
        direct.collect::<Result<_, _>>().expect("on one machine, hosts are IP addresses");
    let home = from.machine.index();
    Arc::new(move |to| {
        let (direct, validator) = (direct[to], Host::validator(ValidatorId(to as u16)));
        let emulator = emulator.clone();
        let connect = async move {
            let tcp = if to == home {
                TcpStream::connect(direct).await?
            } else {
                emulator.connect(from, validator, direct.port()).await?
            };
            tcp.set_nodelay(true)?;
            Ok(Box::new(tcp) as Box<dyn Socket>)
        };
        connect.boxed()
    })
}

/// None if there is nothing to inject.
pub(crate) fn connector(profile: DelayProfile, home: usize, urls: &[String]) -> Option<Connector> {
    if profile == DelayProfile::None {
        return None;
    }
    let (delays, urls) = (Delays::from(profile), urls.to_vec());
    Some(Arc::new(move |to| {
        let one_way = delays.one_way(ValidatorId(home as u16), ValidatorId(to as u16));
        let path = (to != home).then_some(Path { one_way, max_jitter: delays.max_jitter() });
        connect(urls[to].trim_start_matches("http://").to_owned(), path).boxed()
    }))
}

async fn connect(address: String, path: Option<Path>) -> io::Result<Box<dyn Socket>> {
    if let Some(path) = path {
        sleep(path.delay() + path.delay()).await;
    }
    let mut tcp = TcpStream::connect(address).await?;
    tcp.set_nodelay(true)?;
    let Some(path) = path else { return Ok(Box::new(tcp)) };
    let (near, far) = duplex(CHUNK_BYTES);
    tokio::spawn(async move {
        let ((from_member, to_member), (from_validator, to_validator)) = (split(far), tcp.split());
        tokio::join!(path.carry(from_member, to_validator), path.carry(from_validator, to_member));
    });
    Ok(Box::new(near))
}

#[derive(Clone, Copy)]
struct Path {
    one_way: Duration,
    max_jitter: Duration,
}

impl Path {
    fn delay(self) -> Duration {
        self.one_way + self.max_jitter.mul_f64(rand::random())
    }

    /// Keeps the order. The end of the stream travels as an empty chunk, and is as late as any.
    async fn carry(self, mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) {
        let (departures, mut arrivals) = mpsc::channel(CHUNKS);
        let read = async move {
            let mut buffer = vec![0; CHUNK_BYTES];
            loop {
                let length = from.read(&mut buffer).await.unwrap_or(0);
                let chunk = (Instant::now() + self.delay(), buffer[..length].to_vec());
                if departures.send(chunk).await.is_err() || length == 0 {
                    return;
                }
            }
        };
        let write = async move {
            while let Some((arrival, chunk)) = arrivals.recv().await {
                sleep_until(arrival).await;
                to.write_all(&chunk).await?;
            }
            to.shutdown().await
        };
        let ((), _closed) = tokio::join!(read, write);
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_first_answer_from_afar_takes_two_round_trips() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let urls = vec![format!("http://{}", listener.local_addr().unwrap()); 2];
        tokio::spawn(async move {
            let (mut from, mut to) = listener.accept().await.unwrap().0.into_split();
            tokio::io::copy(&mut from, &mut to).await
        });
        let (began, mut echo) = (Instant::now(), String::new());
        let mut socket = connector(DelayProfile::Continents, 0, &urls).unwrap()(1).await.unwrap();
        socket.write_all(b"hello").await.unwrap();
        socket.shutdown().await.unwrap();
        socket.read_to_string(&mut echo).await.unwrap();
        assert_eq!(echo, "hello");
        assert!(began.elapsed() >= 4 * Duration::from_millis(75));
    }
}
