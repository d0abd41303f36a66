//! Looks for an earlier dividend or split with the same assets, record time and rate.
//!
//! A name changes the end of each reference, so one dividend that is worked out under two names, or also under
//! none, would be paid twice. The export shows that by the references' beginnings.

use anyhow::Result;
use serde::Deserialize;
use tallyrun_export::Reading;
use tallyrun_protocol::{AccountId, Digest};

use crate::memory;

/// As it is without a name.
pub(super) struct Dividend {
    pub id: Digest,
    pub stems: Stems,
}

/// How references begin, whatever the name.
pub(super) struct Stems {
    /// Without a name, it is all of each payment's.
    pub payment: String,
    /// Any of them may have been sent first.
    pub claims: Vec<String>,
}

/// What follows a stem.
pub(super) fn suffix(event: &str) -> String {
    format!("-{:.8}", Digest::of("named-distribution", &event).to_string())
}

#[derive(Deserialize)]
struct Sent {
    stem: String,
    reference: String,
}

#[derive(Deserialize)]
struct Payment {
    from_account: AccountId,
}

impl Dividend {
    /// What points to one with these terms whose name, or lack of one, differs from `event`.
    pub(super) async fn namesake(
        &self,
        event: Option<&str>,
        export: &Reading,
        memory: memory::Folder,
    ) -> Result<Option<String>> {
        let name = memory.given(&format!("{}.event", self.id))?;
        if let Some(name) = name.filter(|name| Some(&**name) != event) {
            return Ok(Some(format!("has been written with --event {name}")));
        }
        if event.is_some() {
            let written =
                memory.given(&format!("{}.unnamed", self.id))?.map(|_| "has been written".into());
            if let Some(found) = self.paid_before(export).await?.or(written) {
                return Ok(Some(format!("{found} without a name")));
            }
        }
        let own = event.map(suffix);
        let stems =
            [std::slice::from_ref(&self.stems.payment), &self.stems.claims].concat().join(",");
        // Adding 0 keeps the planner from going through the index of heights for each stem, as it does in the view.
        let query = format!(
            "SELECT stem, reference FROM unnest('{{{stems}}}'::text[]) AS stem, LATERAL (
                 SELECT DISTINCT reference FROM written_transactions
                 WHERE reference BETWEEN stem AND stem || '~'
                   AND height + 0 <= (SELECT height FROM progress)
                   AND outcome IN ('settled', 'pending', 'matched')) AS sent ORDER BY 1, 2"
        );
        for sent in export.rows::<Sent>(&query).await?.chunk_by(|one, next| one.stem == next.stem) {
            let suffixes = sent.iter().filter_map(|sent| sent.reference.strip_prefix(&sent.stem));
            let suffixes = Vec::from_iter(suffixes.map(|it| it.starts_with('-').then_some(it)));
            // Whoever sent it under this very name has said that it is another.
            if let Some(other) = suffixes.first().filter(|_| !suffixes.contains(&own.as_deref())) {
                let name = match (other, event) {
                    (None, _) => "without a name",
                    (Some(_), None) => "with an --event",
                    (Some(_), Some(_)) => "with another --event",
                };
                return Ok(Some(format!("has been sent {name}")));
            }
        }
        Ok(None)
    }

    /// For the user's later commands.
    pub(super) fn remember(&self, event: Option<&str>, memory: memory::Folder) -> Result<()> {
        let kind = if event.is_some() { "event" } else { "unnamed" };
        memory.first(&format!("{}.{kind}", self.id), event.unwrap_or_default()).map(drop)
    }

    /// Without a name.
    async fn paid_before(&self, export: &Reading) -> Result<Option<String>> {
        let query = format!(
            "SELECT DISTINCT from_account FROM transactions
             WHERE reference = '{}' AND kind = 'transfer' AND outcome = 'settled' ORDER BY 1",
            self.stems.payment
        );
        let payments = export.rows::<Payment>(&query).await?;
        Ok(payments.first().map(|paid| format!("has been paid from account {}", paid.from_account)))
    }
}
