//! Keeps a fresh pass at hand, for one validator.

use std::{ops::Range, sync::Arc, time::Duration};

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
/// A signer that hangs is asked again after this. One that works, even by a person's touch, is quicker.
const LONGEST_SIGNING: Duration = Duration::from_secs(30);

pub(crate) struct Passes {
    network: Digest,
    signer: Arc<dyn Signer>,
    url: Digest,
    clock: fn() -> Timestamp,
    current: Latest<Signed>,
}

#[derive(Clone)]
struct Signed {
    /// When it is used. It has a beginning too, since validators refuse a pass that was dated by a clock far ahead.
    term: Range<Timestamp>,
    pass: Result<HeaderValue, String>,
}

impl Passes {
    pub(crate) fn new(network: Digest, signer: Arc<dyn Signer>, url: &str) -> Arc<Self> {
        let url = Pass::hash_of(url);
        Arc::new(Self { network, signer, url, clock: now, current: Latest::new() })
    }

    pub(crate) async fn current(self: &Arc<Self>) -> Result<HeaderValue, String> {
        let signed = self.current.get(|signed| self.is_fresh(signed), || self.clone().renew());
        signed.await.ok_or("the signing of a pass was interrupted")?.pass
    }

    /// What the signer has last given, unless it is time to ask again.
    pub(crate) fn if_signed(&self) -> Option<Result<HeaderValue, String>> {
        self.current.peek().filter(|signed| self.is_fresh(signed)).map(|signed| signed.pass)
    }

    pub(crate) fn is_awaited(&self) -> bool {
        self.current.is_awaited()
    }

    /// An envelope is better sent without a pass than held up by a signer that is slow or has failed.
    pub(crate) async fn if_at_hand(self: &Arc<Self>) -> Option<HeaderValue> {
        timeout(PATIENCE, self.current()).await.ok()?.ok()
    }

    fn is_fresh(&self, signed: &Signed) -> bool {
        signed.term.contains(&(self.clock)())
    }

    async fn renew(self: Arc<Self>) -> Signed {
        let began = (self.clock)();
        let signing = timeout(LONGEST_SIGNING, self.sign(began + LIFETIME_MS)).await;
        let too_late = |_| Err("timed out waiting for the reader's key to sign a pass".into());
        let pass = signing.unwrap_or_else(too_late);
        let end = if pass.is_ok() { began + LIFETIME_MS / 2 } else { (self.clock)() + RETRY_MS };
        Signed { term: began..end, pass }
    }

    async fn sign(&self, expiry: Timestamp) -> Result<HeaderValue, String> {
        let (key, url) = (self.signer.public(), self.url);
        let signed = signer::checked(&*self.signer, Pass::claim(self.network, key, expiry, url));
        let signature = signed.await.map_err(|error| error.to_string())?;
        let pass = Pass { key, expiry, url, signature };
        Ok(pass.to_string().try_into().expect("a pass is hexadecimal"))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use tallyrun_protocol::{PartyId, development};

    use super::*;

    #[tokio::test]
    async fn a_pass_that_was_signed_by_a_wrong_clock_is_replaced_once_that_is_corrected() {
        static CLOCK_MS: AtomicU64 = AtomicU64::new(0);
        let key = Arc::new(development::party_key(PartyId(0)));
        let mut passes = Passes::new(Digest::ZERO, key, "http://validator.test");
        Arc::get_mut(&mut passes).unwrap().clock = || Timestamp(CLOCK_MS.load(Relaxed));
        for day in [3, 2, 1, 2] {
            let time = Timestamp(day * Timestamp::DAY_MS);
            for later_ms in [0, 1_000] {
                CLOCK_MS.store(time.0 + later_ms, Relaxed);
                let pass: Pass = passes.current().await.unwrap().to_str().unwrap().parse().unwrap();
                assert_eq!(pass.expiry, time + LIFETIME_MS);
            }
        }
    }
}
