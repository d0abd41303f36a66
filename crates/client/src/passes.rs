//! Keeps a fresh read pass at hand.

use std::sync::Arc;

use http::HeaderValue;
use tallyrun_protocol::{Digest, ReadPass, Timestamp};

use crate::{Signer, latest::Latest, now, signer};

/// A pass is replaced at half of this, which leaves room for clocks that disagree.
const LIFETIME_MS: u64 = 600_000;

pub(crate) struct Passes {
    network: Digest,
    signer: Arc<dyn Signer>,
    current: Latest<Result<(Timestamp, HeaderValue), String>>,
}

impl Passes {
    pub(crate) fn new(network: Digest, signer: Arc<dyn Signer>) -> Self {
        Self { network, signer, current: Latest::new() }
    }

    /// The value for `Authorization`.
    pub(crate) async fn current(&self) -> Result<HeaderValue, String> {
        let is_fresh = |last: &Result<(Timestamp, _), _>| {
            last.as_ref().is_ok_and(|(expiry, _)| expiry.since(now()) >= LIFETIME_MS / 2)
        };
        let sign = || async {
            let (key, expiry) = (self.signer.public(), now() + LIFETIME_MS);
            let claim = ReadPass::claim(self.network, key, expiry);
            let signed = signer::checked(&*self.signer, claim).await;
            let pass = ReadPass { key, expiry, signature: signed.map_err(|it| it.to_string())? };
            Ok((expiry, format!("Bearer {pass}").try_into().expect("a pass is hexadecimal")))
        };
        Ok(self.current.get(is_fresh, sign).await?.1)
    }
}
