//! Looks for an earlier dividend or split with the same id.
//!
//! The id of one without a name comes from its assets, its record time and its rate, so that each member arrives at
//! it alone. The ledger takes a claim's id once, so a second dividend with those terms would pay no claims.
//! A name changes the end of each reference, so one dividend that is worked out under two names, or also under
//! none, would be paid twice. The export shows that by the references' beginnings.

use std::path::{Path, absolute};

use anyhow::Result;
use serde::Deserialize;
use tallyrun_export::Reading;
use tallyrun_protocol::{AccountId, Digest, PartyId};

use crate::memory;

/// As it is without a name.
pub(super) struct Dividend<'a> {
    pub id: Digest,
    pub stems: Stems,
    pub from: AccountId,
    /// The member whose account that is.
    pub payer: PartyId,
    pub folder: &'a Path,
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

#[derive(Deserialize)]
struct Schema {
    name: String,
}

impl Dividend<'_> {
    /// Remembers this one for the user's later commands, and says what points to an earlier one, if anything does.
    pub(super) async fn twin(
        &self,
        export: &Reading,
        memory: memory::Folder,
    ) -> Result<Option<String>> {
        let written = self.written_before(export, memory).await?;
        // Another member, which cannot pay from that account, checks what it has been paid from there.
        let is_a_check = export.member.is_some_and(|member| member != self.payer);
        Ok(self.paid_before(export, is_a_check.then_some(self.from)).await?.or(written))
    }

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
                memory.given(&format!("{}.payer", self.id))?.map(|_| "has been written".into());
            if let Some(found) = self.paid_before(export, None).await?.or(written) {
                return Ok(Some(format!("{found} without a name")));
            }
        }
        let own = event.map(suffix);
        let stems =
            [std::slice::from_ref(&self.stems.payment), &self.stems.claims].concat().join(",");
        let query = format!(
            "SELECT stem, reference FROM unnest('{{{stems}}}'::text[]) AS stem, LATERAL (
                 SELECT DISTINCT reference FROM transactions
                 WHERE reference BETWEEN stem AND stem || '~'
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

    pub(super) fn remember_name(&self, event: &str, memory: memory::Folder) -> Result<()> {
        memory.first(&format!("{}.event", self.id), event).map(drop)
    }

    async fn written_before(
        &self,
        export: &Reading,
        memory: memory::Folder,
    ) -> Result<Option<String>> {
        let from = self.from.to_string();
        let first = memory.first(&format!("{}.payer", self.id), &from)?;
        if first != from {
            return Ok(Some(format!("has been written for the paying account {first}")));
        }
        // To work it out from another export is how one checks it.
        let query = "SELECT current_database() || '.' || current_schema() AS name";
        let Schema { name } = export.rows(query).await?.remove(0);
        let source = Digest::of("export", &(self.id, name, export.member, export.opening.height));
        let folder = absolute(self.folder)?.components().as_path().display().to_string();
        let first = memory.first(&format!("{source}.folder"), &folder)?;
        Ok((first != folder).then(|| format!("has been written to {first}")))
    }

    async fn paid_before(
        &self,
        export: &Reading,
        except_from: Option<AccountId>,
    ) -> Result<Option<String>> {
        let query = format!(
            "SELECT DISTINCT from_account FROM transactions
             WHERE reference = '{}' AND kind = 'transfer' AND outcome = 'settled' ORDER BY 1",
            self.stems.payment
        );
        let payments = export.rows::<Payment>(&query).await?;
        let twin = payments.iter().find(|paid| Some(paid.from_account) != except_from);
        Ok(twin.map(|paid| format!("has been paid from account {}", paid.from_account)))
    }
}
