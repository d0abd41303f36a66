//! Fetches the proofs of epochs. An answer from a new epoch makes the client do so by itself.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use tallyrun_protocol::{Digest, Epoch, Epochs};
use tokio::{task::yield_now, time::timeout};

use crate::{Client, Failure};

/// No validator proved epochs that lead to the trusted checkpoint, or other ones were already known.
#[derive(Debug, thiserror::Error)]
#[error("no chain of epochs that leads to the checkpoint {0} was found")]
pub struct Untrusted(pub Digest);

impl Client {
    /// Follows the epochs up to `wanted`, or as far as this validator can prove them.
    pub async fn learn_epochs(&self, validator: usize, wanted: Epoch) -> Result<(), Failure> {
        let known = || self.committee().epoch();
        while known() < wanted {
            let _alone = self.0.learning[validator].lock().await;
            let before = known();
            if before >= wanted {
                break;
            }
            let changes = self.changes_after(validator, before).await?;
            self.0.verifier.follow(changes).map_err(Failure::Forged)?;
            if known() == before {
                break;
            }
        }
        Ok(())
    }

    /// Follows the epochs as far as the [checkpoint](Epochs::latest_checkpoint) that ended one, and
    /// along no other way. Call it before anything else, with an id from a source that you trust.
    ///
    /// Whoever has the keys of a quorum of long ago can invent all epochs since, and the genesis alone
    /// cannot tell them from the real ones.
    pub async fn trust(&self, checkpoint: Digest, within: Duration) -> Result<(), Untrusted> {
        let leads_there = |epochs: &Epochs| {
            epochs.changes().iter().any(|change| change.certificate.checkpoint.id() == checkpoint)
        };
        let ask = async |validator| {
            let mut epochs = Epochs::clone(&self.0.verifier.epochs());
            while !leads_there(&epochs) {
                let before = epochs.latest().epoch();
                for change in self.changes_after(validator, before).await.ok()? {
                    epochs.extend(change).ok()?;
                    // Invented epochs verify too, and a page of them must not hold up the true ones.
                    yield_now().await;
                }
                (epochs.latest().epoch() > before).then_some(())?;
            }
            Some(epochs)
        };
        let asked = FuturesUnordered::from_iter((0..self.0.links.len()).map(ask));
        let mut found = asked.filter_map(std::future::ready);
        if let Ok(Some(epochs)) = timeout(within, found.next()).await {
            self.0.verifier.follow(epochs.changes().iter().cloned()).ok();
        }
        leads_there(&self.0.verifier.epochs()).then_some(()).ok_or(Untrusted(checkpoint))
    }
}
