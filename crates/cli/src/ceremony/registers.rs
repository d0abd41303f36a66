//! The CSV files of parties and assets. They name parties; the genesis numbers them.

use std::{collections::HashMap, path::Path};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tallyrun_protocol::{Asset, Mandate, Party, PartyId, PublicKey, Role, Symbol};

use crate::files;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PartyRow {
    name: String,
    role: RowRole,
    key: PublicKey,
    #[serde(default)]
    venues: String,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum RowRole {
    Member,
    Venue,
    Issuer,
    Governor,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AssetRow {
    symbol: Symbol,
    decimals: u8,
    issuer: String,
}

#[derive(Default)]
pub struct Parties {
    pub parties: Vec<Party>,
    pub governors: Vec<PublicKey>,
    pub mandates: Vec<Mandate>,
    by_name: HashMap<String, (PartyId, Role)>,
}

impl Parties {
    pub fn read(path: &Path) -> Result<Self> {
        let (mut all, bytes) = (Self::default(), files::read(path)?);
        files::parse_csv(path, &bytes, |row| all.add(row))?;
        // A second pass, because a member may stand above its venue.
        files::parse_csv(path, &bytes, |row: PartyRow| {
            for venue in row.venues.split_whitespace() {
                let member = all.find(&row.name, Role::Member)?;
                all.mandates.push(Mandate { member, venue: all.find(venue, Role::Venue)? });
            }
            Ok(())
        })?;
        Ok(all)
    }

    pub fn read_assets(&self, path: &Path) -> Result<Vec<Asset>> {
        files::parse_csv(path, &files::read(path)?, |AssetRow { symbol, decimals, issuer }| {
            Ok(Asset { symbol, decimals, issuer: self.find(&issuer, Role::Issuer)? })
        })
    }

    fn add(&mut self, PartyRow { name, role, key, .. }: PartyRow) -> Result<()> {
        let role = match role {
            RowRole::Member => Role::Member,
            RowRole::Venue => Role::Venue,
            RowRole::Issuer => Role::Issuer,
            RowRole::Governor => {
                self.governors.push(key);
                return Ok(());
            }
        };
        let id = PartyId(self.parties.len() as u64);
        ensure!(self.by_name.insert(name, (id, role)).is_none(), "another party has this name");
        self.parties.push(Party { role, key });
        Ok(())
    }

    fn find(&self, name: &str, role: Role) -> Result<PartyId> {
        let found = self.by_name.get(name).filter(|(_, theirs)| *theirs == role);
        let missing = || format!("no {} is named `{name}`", format!("{role:?}").to_lowercase());
        found.map(|(id, _)| *id).with_context(missing)
    }
}
