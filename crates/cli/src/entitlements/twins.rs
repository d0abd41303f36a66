//! Looks for an earlier dividend or split with the same id.
//!
//! The id of one without a name comes from its assets, its record time and its rate, so that each member arrives at
//! it alone. The ledger takes a claim's id once, so a second dividend with those terms would pay no claims.
//! A name changes the id, so one dividend that is worked out both with and without it would be paid twice.

use std::path::{Path, absolute};

use anyhow::Result;
use serde::Deserialize;
use tallyrun_export::Reading;
use tallyrun_protocol::{AccountId, Digest, PartyId};

use crate::memory;

/// As it is without a name.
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
        // Another member, which cannot pay from that account, checks what it has been paid from there.
        let is_a_check = export.member.is_some_and(|member| member != self.payer);
        Ok(self.paid_before(export, is_a_check.then_some(self.from)).await?.or(written))
    }

    /// What points to one with these terms that has a name where `event` is none, or the reverse.
    pub(super) async fn namesake(
        &self,
        event: Option<&str>,
        export: &Reading,
        memory: memory::Folder,
    ) -> Result<Option<String>> {
        if event.is_none() {
            let name = memory.given(&format!("{}.event", self.id))?;
            return Ok(name.map(|name| format!("has been written with --event {name}")));
        }
        let written =
            memory.given(&format!("{}.payer", self.id))?.map(|_| "has been written".into());
        let found = self.paid_before(export, None).await?.or(written);
        Ok(found.map(|found| format!("{found} without a name")))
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
            self.reference
        );
        let payments = export.rows::<Payment>(&query).await?;
        let twin = payments.iter().find(|paid| Some(paid.from_account) != except_from);
        Ok(twin.map(|paid| format!("has been paid from account {}", paid.from_account)))
    }
}
