//! A signer that lives in Java.

use std::sync::atomic::{AtomicI64, Ordering};

use futures::{FutureExt, future::BoxFuture};
use serde::Deserialize;
use serde_json::json;
use tallyrun_client::{SignError, Signer};
use tallyrun_protocol::{Digest, PublicKey, Signature};
use tokio::sync::SetOnce;

use crate::{
    events,
    objects::{self, Id},
};

/// What precedes the digest in every message that a party signs.
const PREFIX: &[u8] = b"\x08tallyrun";

/// Where Java puts a signature, or the reason why there is none.
pub(crate) type Slot = SetOnce<Result<Signature, String>>;

#[derive(Deserialize)]
pub(crate) struct JavaSigner {
    listener: Id,
    key: PublicKey,
}

impl Signer for JavaSigner {
    fn public(&self) -> PublicKey {
        self.key
    }

    fn sign(&self, digest: Digest) -> BoxFuture<'_, Result<Signature, SignError>> {
        async move {
            let open = OpenSlot::new();
            let slot = objects::get::<Slot>(open.0).expect("it was just put there");
            let message = hex::encode([PREFIX, &digest.0].concat());
            events::send(self.listener, &json!({ "slot": open.0, "message": message }));
            slot.wait().await.clone().map_err(|reason| SignError::Signer(reason.into()))
        }
        .boxed()
    }
}

/// Releases its slot when the signature has come or is no longer wanted.
struct OpenSlot(Id);

impl OpenSlot {
    fn new() -> Self {
        static NEXT: AtomicI64 = AtomicI64::new(-1);
        let id = NEXT.fetch_sub(1, Ordering::Relaxed);
        objects::keep(id, Slot::new());
        Self(id)
    }
}

impl Drop for OpenSlot {
    fn drop(&mut self) {
        objects::release(self.0);
    }
}
