//! How the machines of a run wait for each other at its end.
//!
//! The replay must cover what the slowest member sent, and a machine's validators must stay up while another reads
//! the chain from them. Nobody can foresee how long either takes. So each machine listens on a port, and tells whoever
//! connects when it has passed each [`Stage`]. It takes nothing from them.

use std::{net::Ipv4Addr, time::Duration};

use anyhow::{Context, Result};
use futures::future::join_all;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
    time::{sleep, timeout},
};

const CONNECT_WITHIN: Duration = Duration::from_secs(10);
/// A machine that has gone silent is given up after about a minute.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(10)).with_interval(Duration::from_secs(5));
const STAGE_WITHIN: Duration = Duration::from_secs(1_800);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    /// Its members are done with all their envelopes.
    Sent = 1,
    /// It has written its findings.
    Checked,
}

/// Where the machines listen. It is empty on one machine.
#[derive(Default)]
pub(crate) struct Ports {
    pub own: Option<u16>,
    pub others: Vec<(String, u16)>,
}

pub(crate) struct Company {
    passed: watch::Sender<Option<Stage>>,
    addresses: Vec<(String, u16)>,
    /// Each with the last stage that it has told. One that cannot be reached is absent.
    others: Vec<Option<(TcpStream, u8)>>,
}

impl Company {
    pub(crate) async fn open(Ports { own, others }: Ports) -> Result<Self> {
        let passed = watch::Sender::new(None);
        if let Some(port) = own {
            let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).await;
            let listener = listener.with_context(|| format!("cannot listen on port {port}"))?;
            let passed = passed.subscribe();
            tokio::spawn(async move {
                while let Ok((stream, _)) = listener.accept().await {
                    tokio::spawn(tell(stream, passed.clone()));
                }
            });
        }
        Ok(Self { passed, addresses: others, others: Vec::new() })
    }

    /// It connects to the others before it tells them anything, so none of them can have left.
    pub(crate) async fn pass(&mut self, stage: Stage) {
        if self.others.is_empty() {
            self.others = join_all(self.addresses.iter().map(connect)).await;
        }
        self.passed.send_replace(Some(stage));
    }

    /// Waits until the others that can be reached have passed a stage that this machine has, and says whether
    /// that is all of them.
    pub(crate) async fn all_pass(&mut self, stage: Stage) -> bool {
        let wait = async |other: &mut Option<(TcpStream, u8)>| {
            while let Some((stream, told)) = other.as_mut().filter(|(_, told)| *told < stage as u8)
            {
                match timeout(STAGE_WITHIN, stream.read_u8()).await {
                    Ok(Ok(next)) if next == *told + 1 => *told = next,
                    _ => *other = None,
                }
            }
        };
        join_all(self.others.iter_mut().map(wait)).await;
        self.others.iter().all(Option::is_some)
    }

    /// The last machine to pass the last stage has nobody to wait for, but must tell the others before it ends.
    pub(crate) async fn leave(self) {
        let are_told = async {
            // The listener has one receiver, and each who is being told has another.
            while self.passed.receiver_count() > 1 {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(CONNECT_WITHIN, are_told).await.ok();
    }
}

async fn connect(address: &(String, u16)) -> Option<(TcpStream, u8)> {
    let stream = timeout(CONNECT_WITHIN, TcpStream::connect(address)).await.ok()?.ok()?;
    SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE).ok()?;
    Some((stream, 0))
}

async fn tell(mut stream: TcpStream, mut passed: watch::Receiver<Option<Stage>>) -> Result<()> {
    for stage in [Stage::Sent, Stage::Checked] {
        passed.wait_for(|passed| *passed >= Some(stage)).await?;
        stream.write_u8(stage as u8).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_machine_waits_for_a_slower_one_but_not_for_one_that_is_gone() {
        let ports = tallyrun_node::ports::reserve(3).unwrap();
        let open = |own: usize, others: &[usize]| {
            let others = others.iter().map(|&it| ("127.0.0.1".into(), ports[it])).collect();
            Company::open(Ports { own: Some(ports[own]), others })
        };
        let (mut quick, mut slow) = (open(0, &[1]).await.unwrap(), open(1, &[0, 2]).await.unwrap());
        quick.pass(Stage::Checked).await;
        slow.pass(Stage::Sent).await;
        assert!(quick.all_pass(Stage::Sent).await);
        assert_eq!(quick.all_pass(Stage::Checked).now_or_never(), None);

        slow.pass(Stage::Checked).await;
        assert!(quick.all_pass(Stage::Checked).await);
        assert!(!slow.all_pass(Stage::Checked).await);
    }
}
