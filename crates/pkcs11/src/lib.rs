//! An Ed25519 key in a PKCS#11 token: the one signer behind the command line and the Python and Java SDKs.
//!
//! A call to a token cannot be cancelled. So each key has one thread that makes its calls, and a caller waits
//! for that thread only until its time limit. A token that hangs costs that one thread.

mod device;
mod uri;

use std::{
    io,
    sync::mpsc::{self, SyncSender},
    thread,
    time::{Duration, Instant},
};

use futures::{FutureExt, channel::oneshot, future::BoxFuture};
use tallyrun_client::{SignError, Signer};
use tallyrun_protocol::{Digest, PublicKey, Signature, ed25519};

use crate::device::Device;
pub use crate::uri::{Pin, Uri, UriError};

/// Ample for a pass for each validator at once, and for each of a busy client's envelopes.
const MOST_WAITING: usize = 16_384;
/// How long dropping a key waits for its session to close.
const CLOSING: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Uri(#[from] UriError),
    #[error("PKCS#11: {0}")]
    Call(cryptoki::error::Error),
    #[error("{0}")]
    Setup(String),
    #[error("the token has not answered within {}", humantime::format_duration(*.0))]
    TimedOut(Duration),
    #[error("too many calls are waiting for the token")]
    Busy,
}

/// It signs on one session, one message at a time. After a failure it logs in again, but never with a PIN
/// that the token has refused.
pub struct TokenKey {
    public: PublicKey,
    calls: SyncSender<Call>,
    timeout: Duration,
}

type Reply = Box<dyn FnOnce(Result<Signature, Error>) + Send>;

enum Call {
    Sign { message: Vec<u8>, deadline: Instant, reply: Reply },
    Close { done: SyncSender<()> },
}

impl TokenKey {
    /// Logs in, and finds the key pair.
    pub fn open(uri: Uri) -> Result<Self, Error> {
        let timeout = uri.time_limit();
        let device = Device::new(uri)?;
        let (calls, queue) = mpsc::sync_channel(MOST_WAITING);
        let (found, finding) = mpsc::sync_channel(1);
        let no_thread = |error: io::Error| Error::Setup(format!("cannot start a thread: {error}"));
        let builder = thread::Builder::new().name("pkcs11".into());
        builder.spawn(move || serve(device, found, queue)).map_err(no_thread)?;
        let public = finding.recv_timeout(timeout).map_err(|_| Error::TimedOut(timeout))??;
        Ok(Self { public, calls, timeout })
    }

    pub fn public(&self) -> PublicKey {
        self.public
    }

    /// A plain Ed25519 signature. This blocks, whereas [`Signer::sign`] does not.
    pub fn sign_message(&self, message: Vec<u8>) -> Result<Signature, Error> {
        let (reply, answer) = mpsc::sync_channel(1);
        self.ask(message, Box::new(move |signed| drop(reply.send(signed))))?;
        answer.recv_timeout(self.timeout).map_err(|_| Error::TimedOut(self.timeout))?
    }

    fn ask(&self, message: Vec<u8>, reply: Reply) -> Result<(), Error> {
        let deadline = Instant::now() + self.timeout;
        self.calls.try_send(Call::Sign { message, deadline, reply }).map_err(|_| Error::Busy)
    }
}

fn serve(
    mut device: Device,
    found: SyncSender<Result<PublicKey, Error>>,
    queue: mpsc::Receiver<Call>,
) {
    found.send(device.public()).ok();
    for call in queue {
        match call {
            Call::Sign { deadline, .. } if Instant::now() > deadline => {}
            Call::Sign { message, reply, .. } => reply(device.sign(&message)),
            Call::Close { done } => {
                drop(device);
                done.send(()).ok();
                return;
            }
        }
    }
}

/// A library that is called while the process exits may crash it.
impl Drop for TokenKey {
    fn drop(&mut self) {
        let (done, closing) = mpsc::sync_channel(1);
        if self.calls.try_send(Call::Close { done }).is_ok() {
            closing.recv_timeout(CLOSING).ok();
        }
    }
}

impl Signer for TokenKey {
    fn public(&self) -> PublicKey {
        self.public
    }

    fn sign(&self, digest: Digest) -> BoxFuture<'_, Result<Signature, SignError>> {
        let signing = async move {
            let (reply, answer) = oneshot::channel();
            self.ask(ed25519::message(&digest), Box::new(move |signed| drop(reply.send(signed))))?;
            let answered = tokio::time::timeout(self.timeout, answer).await;
            answered.ok().and_then(Result::ok).ok_or(Error::TimedOut(self.timeout))?
        };
        signing.map(|signed| signed.map_err(|error: Error| SignError::Signer(error.into()))).boxed()
    }
}

/// Not as a source, which reports would repeat.
impl From<cryptoki::error::Error> for Error {
    fn from(error: cryptoki::error::Error) -> Self {
        Self::Call(error)
    }
}
