//! The CSV files of parties and assets. They name parties; the genesis numbers them.

use std::{collections::HashMap, fs::File, os::unix::fs::FileExt, path::Path};

use anyhow::{Context, Error, Result, bail, ensure};
use serde::Deserialize;
use tallyrun_protocol::{Asset, Mandate, Party, PartyId, PublicKey, Role, Signature, Symbol};

use super::enrolment::{self, FounderRole};
use crate::files::{self, MAY_BE_CUT};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PartyRow {
    name: String,
    role: FounderRole,
    key: PublicKey,
    proof: Signature,
    #[serde(default)]
    venues: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AssetRow {
    symbol: Symbol,
    decimals: u8,
    issuer: String,
}

#[derive(Default)]
pub(crate) struct Parties {
    pub parties: Vec<Party>,
    pub governors: Vec<PublicKey>,
    pub mandates: Vec<Mandate>,
    by_name: HashMap<String, (PartyId, Role)>,
}

impl Parties {
    pub(crate) fn read(path: &Path, network_name: &str) -> Result<Self> {
        let (mut all, bytes) = (Self::default(), files::read(path)?);
        files::parse_csv(path, &bytes, |row: PartyRow, _| {
            let signed = enrolment::digest(network_name, &row.name, row.role, row.key, &row.venues);
            ensure!(
                row.key.is_sound() && row.key.verifies(&signed, &row.proof),
                "the proof does not fit this line in the network `{network_name}`; ask its author \
                 for a fresh one from `tallyrun genesis enrol`"
            );
            all.add(row)
        })?;
        // A second pass, because a member may stand above its venue.
        files::parse_csv(path, &bytes, |row: PartyRow, _| {
            for venue in row.venues.split_whitespace() {
                let member = all.find(&row.name, Role::Member)?;
                let (venue, limits) = enrolment::mandate(venue)?;
                all.mandates.push(Mandate { member, venue: all.find(venue, Role::Venue)?, limits });
            }
            Ok(())
        })?;
        Ok(all)
    }

    pub(crate) fn read_assets(&self, path: &Path) -> Result<Vec<Asset>> {
        files::parse_csv(path, &files::read(path)?, |row: AssetRow, unended| {
            let AssetRow { symbol, decimals, issuer } = row;
            let is_longer = |name: &String| *name != issuer && name.starts_with(&issuer);
            let could_go_on =
                |column: &&str| *column != "issuer" || self.by_name.keys().any(is_longer);
            if let Some(column) = unended.filter(could_go_on) {
                bail!("{column}: {MAY_BE_CUT}");
            }
            Ok(Asset { symbol, decimals, issuer: self.find(&issuer, Role::Issuer)? })
        })
    }

    /// For a new genesis only: a validator must go on reading whatever file its genesis names.
    pub(crate) fn check_balances_are_whole(&self, path: &Path) -> Result<()> {
        let name = path.display();
        let unreadable = || format!("cannot read {name}");
        let file = File::open(path).with_context(unreadable)?;
        let mut reader = csv::Reader::from_reader(&file);
        let has_rows = reader.byte_records().next().is_some();
        ensure!(
            has_rows || self.parties.iter().all(|party| party.role != Role::Member),
            "{name} has no rows below its header, so no member would have an account; get the whole \
             file, or give an empty account a row with the amount 0"
        );
        if has_rows {
            let column = reader.headers().with_context(unreadable)?.iter().next_back();
            let mut last = [0];
            file.read_exact_at(&mut last, file.metadata()?.len() - 1).with_context(unreadable)?;
            let column = column.unwrap_or_default();
            ensure!(files::ends_a_cell(&last[0]), "{name}, last line: {column}: {MAY_BE_CUT}");
        }
        Ok(())
    }

    fn add(&mut self, PartyRow { name, role, key, .. }: PartyRow) -> Result<()> {
        let role = match role {
            FounderRole::Member => Role::Member,
            FounderRole::Venue => Role::Venue,
            FounderRole::Issuer => Role::Issuer,
            FounderRole::Governor => {
                self.governors.push(key);
                return Ok(());
            }
        };
        let id = PartyId(self.parties.len() as u64);
        self.parties.push(Party { name: name.parse().map_err(Error::msg)?, role, key });
        ensure!(self.by_name.insert(name, (id, role)).is_none(), "another party has this name");
        Ok(())
    }

    fn find(&self, name: &str, role: Role) -> Result<PartyId> {
        let found = self.by_name.get(name).filter(|(_, theirs)| *theirs == role);
        found.map(|(id, _)| *id).with_context(|| format!("no {role} is named `{name}`"))
    }
}
