//! The sending engine for a host that signs and submits by itself. The host knows its entries by numbers.

use std::{slice, sync::Arc, time::Duration};

use serde::Deserialize;
use serde_json::{Value, json};
use tallyrun_client::{Client, Signer, check_signable, locks::Mutex};
use tallyrun_protocol::{Content, Digest, Entry, PublicKey, Timestamp};
use tallyrun_sender::Shape;

use crate::error::Error;

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Patience {
    longest_ms: Option<u64>,
    in_overload_ms: Option<u64>,
}

impl From<Patience> for tallyrun_sender::Patience {
    fn from(Patience { longest_ms, in_overload_ms }: Patience) -> Self {
        let [longest, in_overload] =
            [longest_ms, in_overload_ms].map(|ms| ms.map(Duration::from_millis));
        Self { longest, in_overload }
    }
}

struct Numbered(u64, Entry);

impl AsRef<[Entry]> for Numbered {
    fn as_ref(&self) -> &[Entry] {
        slice::from_ref(&self.1)
    }
}

pub(crate) struct Batcher(Mutex<tallyrun_sender::Batcher<Numbered>>);

impl Batcher {
    pub(crate) fn new(client: &Client, patience: Patience) -> Self {
        Self(tallyrun_sender::Batcher::new(client.clone(), patience.into()).into())
    }

    /// It fails unless the entry could be signed alone, so that a bad one spoils no envelope.
    pub(crate) fn add(&self, number: u64, entry: Entry) -> Result<(), Error> {
        let signers = vec![PublicKey([0; 32])];
        let entries = vec![entry];
        let content =
            Content { network: Digest::ZERO, expiry: Timestamp(0), nonce: 0, signers, entries };
        check_signable(&content)?;
        self.0.lock().extend(content.entries.into_iter().map(|entry| Numbered(number, entry)));
        Ok(())
    }

    pub(crate) fn take(&self, shape: Shape) -> Value {
        let mut batcher = self.0.lock();
        let turned_back =
            batcher.turned_back().into_iter().map(|(it, why)| (it.0, why.to_string()));
        let numbers = |entries: Vec<Numbered>| Vec::from_iter(entries.iter().map(|it| it.0));
        let envelopes = Vec::from_iter(batcher.take(shape).into_iter().map(numbers));
        json!({ "envelopes": envelopes, "turned_back": Vec::from_iter(turned_back) })
    }

    pub(crate) fn exchange_shares(
        &self,
        signer: Option<Arc<dyn Signer>>,
    ) -> impl Future<Output = ()> + use<> {
        self.0.lock().exchange_shares(signer)
    }
}
