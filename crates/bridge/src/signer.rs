//! A signer that lives in the host.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicI64, Ordering},
};

use futures::{FutureExt, future::BoxFuture};
use serde::Deserialize;
use serde_json::json;
use tallyrun_client::{SignError, Signer};
use tallyrun_protocol::{Digest, PublicKey, Signature, ed25519};
use tokio::sync::SetOnce;

use crate::{Host, objects::Id};

/// Where the host puts a signature, or the reason why there is none.
pub(crate) type Slot = SetOnce<Result<Signature, String>>;

/// How the host names one of its signers.
#[derive(Deserialize)]
pub(crate) struct Lent {
    listener: Id,
    key: PublicKey,
}

pub(crate) struct HostSigner {
    lent: Lent,
    /// The host's objects include the clients, which hold their signers.
    host: Weak<Host>,
}

impl Lent {
    pub(crate) fn by(self, host: &Arc<Host>) -> HostSigner {
        HostSigner { lent: self, host: Arc::downgrade(host) }
    }
}

impl Signer for HostSigner {
    fn public(&self) -> PublicKey {
        self.lent.key
    }

    fn sign(&self, digest: Digest) -> BoxFuture<'_, Result<Signature, SignError>> {
        async move {
            let host = self.host.upgrade().ok_or(SignError::Signer("it is gone".into()))?;
            let open = OpenSlot::new(&host);
            let slot = host.objects.get::<Slot>(open.id).expect("it was just put there");
            let message = hex::encode(ed25519::message(&digest));
            let wish = json!({ "slot": open.id, "message": message });
            host.events.send(self.lent.listener, &wish, Vec::new());
            slot.wait().await.clone().map_err(|reason| SignError::Signer(reason.into()))
        }
        .boxed()
    }
}

/// Releases its slot when the signature has come or is no longer wanted.
struct OpenSlot<'a> {
    host: &'a Host,
    id: Id,
}

impl<'a> OpenSlot<'a> {
    fn new(host: &'a Host) -> Self {
        static NEXT: AtomicI64 = AtomicI64::new(-1);
        let id = NEXT.fetch_sub(1, Ordering::Relaxed);
        host.objects.keep(id, Slot::new());
        Self { host, id }
    }
}

impl Drop for OpenSlot<'_> {
    fn drop(&mut self) {
        self.host.objects.release(self.id);
    }
}
