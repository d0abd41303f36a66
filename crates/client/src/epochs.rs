//! Fetches the proofs of epochs. An answer from a new epoch makes the client do so by itself.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use tallyrun_protocol::{Digest, Epoch};
use tokio::time::timeout;

use crate::{Client, Failure, Memory, exchange::TRANSFER, locks::Mutex};

/// No validator proved epochs that lead to the trusted checkpoint.
#[derive(Debug, thiserror::Error)]
#[error("no chain of epochs that leads to the checkpoint {0} was found")]
pub struct Untrusted(pub Digest);

impl Client {
    /// Follows the epochs up to `wanted`, or as far as this validator can prove them. Like any answer, its
    /// proofs count only once the client has [asked around](Self::ask_around).
    pub async fn learn_epochs(&self, validator: usize, wanted: Epoch) -> Result<(), Failure> {
        let known = || self.committee().epoch();
        while known() < wanted {
            let _alone = self.0.learning[validator].lock().await;
            let before = known();
            if before >= wanted {
                break;
            }
            self.keep_confirmed()?;
            let changes = self.changes_after(validator, before).await?;
            let too_long = |_| self.0.confirmer.obstacle().unwrap_or_else(Failure::timed_out);
            timeout(TRANSFER, self.confirmed()).await.map_err(too_long)??;
            self.0.verifier.follow(changes).map_err(Failure::Forged)?;
            if known() == before {
                break;
            }
        }
        Ok(())
    }

    /// Follows the epochs as far as the checkpoint that ended one, and along no other way. Call it
    /// before anything else, with a recent id from a source that you trust.
    ///
    /// Whoever has the keys of a quorum of long ago can invent all epochs since, and the genesis alone
    /// cannot tell them from the real ones. So a memory that does not lead through this checkpoint is
    /// replaced whole. One that does is kept, or an old checkpoint would make it forget later ends.
    pub async fn trust(&self, checkpoint: Digest, within: Duration) -> Result<(), Untrusted> {
        self.follow_to(checkpoint, within).await?;
        let epochs = self.0.verifier.epochs();
        let end = epochs.ends().find(|end| end.id() == checkpoint).ok_or(Untrusted(checkpoint))?;
        self.0.confirmer.start_from(end.epoch + 1);
        Ok(())
    }

    async fn follow_to(&self, checkpoint: Digest, within: Duration) -> Result<(), Untrusted> {
        let known = self.0.verifier.epochs();
        if known.lead_through(checkpoint) {
            return Ok(());
        }
        let trusted = Mutex::new(known.until(Epoch(0)));
        let next_to_end = || trusted.lock().latest().epoch();
        // Signatures take long to check, and retired keys can make as many as they like. So only those
        // of ends on the way are looked at, and each once, however many validators show it.
        let ask = async |validator| {
            let way = self.way_to(checkpoint, validator).await?;
            while !trusted.lock().lead_through(checkpoint) {
                let before = next_to_end();
                let page = self.changes_after(validator, before).await.ok()?;
                for change in page {
                    if way.contains(&change.certificate.checkpoint.id()) {
                        trusted.lock().extend(change).ok()?;
                    }
                }
                (next_to_end() > before).then_some(())?;
            }
            Some(())
        };
        let asked = FuturesUnordered::from_iter(self.places().into_iter().map(ask));
        let found = timeout(within, asked.filter_map(std::future::ready).next()).await;
        found.ok().flatten().ok_or(Untrusted(checkpoint))?;
        self.0.verifier.change(|memory| {
            if !memory.epochs().lead_through(checkpoint) {
                *memory = Memory::of(trusted.into_inner());
            }
        });
        Ok(())
    }

    /// The ids of all ends up to this one. Each names the one before, so the last vouches for them all.
    /// Nothing else is kept, since a liar needs no keys to go on for ever.
    async fn way_to(&self, checkpoint: Digest, validator: usize) -> Option<Vec<Digest>> {
        let (mut way, mut epoch) =
            (vec![Digest::ZERO], self.0.verifier.epochs().committees()[0].epoch());
        loop {
            let page = self.changes_after(validator, epoch).await.ok()?;
            if page.is_empty() {
                return None;
            }
            epoch = epoch + page.len() as u64;
            for end in page.iter().map(|change| &change.certificate.checkpoint) {
                (way.last() == Some(&end.opened_by)).then_some(())?;
                way.push(end.id());
                if end.id() == checkpoint {
                    return Some(way);
                }
            }
        }
    }
}
