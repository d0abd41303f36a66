//! Keeps a fresh pass at hand, for one validator.

use std::{sync::Arc, time::Duration};

use http::HeaderValue;
use tallyrun_protocol::{Digest, Pass, Timestamp};
use tokio::time::timeout;

use crate::{Signer, latest::Latest, now, signer};

/// A pass is replaced at half of this, which leaves room for clocks that disagree. With 100 validators
/// that is one signature in three seconds.
const LIFETIME_MS: u64 = 600_000;
/// A signer that has failed is not asked again for so long, since a device may lock after a few tries.
const RETRY_MS: u64 = 1_000;
/// Ample for a signing service in the same region.
const PATIENCE: Duration = Duration::from_millis(250);
/// Tasks that wait for a signer which hangs must not pile up. A signer that works, even by a person's touch, is quicker.
const LONGEST_SIGNING: Duration = Duration::from_secs(30);

pub(crate) struct Passes {
    network: Digest,
    signer: Arc<dyn Signer>,
    url: Digest,
    /// With the time at which it is to be replaced.
    current: Latest<(Timestamp, Result<HeaderValue, String>)>,
}

impl Passes {
    pub(crate) fn new(network: Digest, signer: Arc<dyn Signer>, url: &str) -> Arc<Self> {
        Arc::new(Self { network, signer, url: Pass::hash_of(url), current: Latest::new() })
    }

    pub(crate) async fn current(&self) -> Result<HeaderValue, String> {
        let sign = || async {
            let pass = self.sign().await;
            (now() + if pass.is_ok() { LIFETIME_MS / 2 } else { RETRY_MS }, pass)
        };
        self.current.get(|(until, _)| now() < *until, sign).await.1
    }

    /// What the signer has last given, unless it is time to ask again.
    pub(crate) fn if_signed(&self) -> Option<Result<HeaderValue, String>> {
        self.current.peek().filter(|(until, _)| now() < *until).map(|(_, pass)| pass)
    }

    pub(crate) fn is_awaited(&self) -> bool {
        self.current.is_awaited()
    }

    /// An envelope is better sent without a pass than held up by a signer that is slow or has failed.
    pub(crate) async fn if_at_hand(self: &Arc<Self>) -> Option<HeaderValue> {
        if let Some(pass) = self.if_signed() {
            return pass.ok();
        }
        // In a task of its own, so that a slow signer's pass is there for later envelopes.
        let passes = self.clone();
        let signing = async move { timeout(LONGEST_SIGNING, passes.current()).await };
        timeout(PATIENCE, tokio::spawn(signing)).await.ok()?.ok()?.ok()?.ok()
    }

    async fn sign(&self) -> Result<HeaderValue, String> {
        let (key, expiry, url) = (self.signer.public(), now() + LIFETIME_MS, self.url);
        let signed = signer::checked(&*self.signer, Pass::claim(self.network, key, expiry, url));
        let signature = signed.await.map_err(|error| error.to_string())?;
        let pass = Pass { key, expiry, url, signature };
        Ok(pass.to_string().try_into().expect("a pass is hexadecimal"))
    }
}
