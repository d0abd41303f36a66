//! Looks for an earlier dividend or split with the same id.
//!
//! The id of one without a name comes from its assets, its record time and its rate, so that each member arrives at
//! it alone. The ledger takes a claim's id once, so a second dividend with those terms would pay no claims.

use std::path::{Path, absolute};

use anyhow::Result;
use serde::Deserialize;
use tallyrun_export::Reading;
use tallyrun_protocol::{AccountId, Digest, PartyId};

use crate::memory;

pub(super) struct Dividend<'a> {
    pub id: Digest,
    /// That of each of its payments.
    pub reference: &'a str,
    pub from: AccountId,
    /// The member whose account that is.
    pub payer: PartyId,
    pub folder: &'a Path,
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
        Ok(self.paid_before(export).await?.or(written))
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

    async fn paid_before(&self, export: &Reading) -> Result<Option<String>> {
        let query = format!(
            "SELECT DISTINCT from_account FROM transactions
             WHERE reference = '{}' AND kind = 'transfer' AND outcome = 'settled' ORDER BY 1",
            self.reference
        );
        // Another member, which cannot pay from that account, checks what it has been paid from there.
        let is_a_check = export.member.is_some_and(|member| member != self.payer);
        let payments = export.rows::<Payment>(&query).await?;
        let twin = payments.iter().find(|paid| !is_a_check || paid.from_account != self.from);
        Ok(twin.map(|paid| format!("has been paid from account {}", paid.from_account)))
    }
}
