//! The CSV files of parties and assets. They name parties; the genesis numbers them.

use std::{collections::HashMap, path::Path};

use anyhow::{Context, Result, bail, ensure};
use tallyrun_protocol::{Asset, Mandate, Party, PartyId, PublicKey, Role};

use super::enrolment::{self, FounderRole};
use crate::{
    files,
    table::{MAY_BE_CUT, Others, Table},
};

const ROLES: &[(&str, FounderRole)] = &[
    ("member", FounderRole::Member),
    ("venue", FounderRole::Venue),
    ("issuer", FounderRole::Issuer),
    ("governor", FounderRole::Governor),
];

#[derive(Default)]
pub(crate) struct Parties {
    pub parties: Vec<Party>,
    pub governors: Vec<PublicKey>,
    pub mandates: Vec<Mandate>,
    by_name: HashMap<String, (PartyId, Role)>,
}

impl Parties {
    pub(crate) fn read(path: &Path, network_name: &str, others: Others) -> Result<Self> {
        let columns = &["name", "role", "key", "proof", "venues"];
        let table = Table { columns, required: &columns[..4], amounts: &[], others };
        let bytes = files::read(path)?;
        let mut all = Self::default();
        table.read(path, &bytes[..], |cells| {
            let name: String = cells.required("name")?;
            let role = cells.word("role", ROLES)?.context("role: it is empty")?;
            let key: PublicKey = cells.required("key")?;
            let venues = cells.text("venues").unwrap_or_default();
            let signed = enrolment::digest(network_name, &name, role, key, venues);
            ensure!(
                key.is_sound() && key.verifies(&signed, &cells.required("proof")?),
                "the proof does not fit this line in the network `{network_name}`; ask its author \
                 for a fresh one from `tallyrun genesis enrol`"
            );
            all.add(name, role, key).context("name")
        })?;
        // A second pass, because a member may stand above its venue.
        table.read(path, &bytes[..], |cells| {
            for venue in cells.text("venues").unwrap_or_default().split_whitespace() {
                let member =
                    all.find(&cells.required::<String>("name")?, Role::Member).context("venues")?;
                let (venue, limits) = enrolment::mandate(venue).context("venues")?;
                let venue = all.find(venue, Role::Venue).context("venues")?;
                all.mandates.push(Mandate { member, venue, limits });
            }
            Ok(())
        })?;
        Ok(all)
    }

    pub(crate) fn read_assets(&self, path: &Path, others: Others) -> Result<Vec<Asset>> {
        let columns = &["symbol", "decimals", "issuer"];
        let table = Table { columns, required: columns, amounts: &[], others };
        let mut assets = Vec::new();
        table.read(path, files::open(path)?, |cells| {
            let issuer: String = cells.required("issuer")?;
            let is_longer = |name: &String| *name != issuer && name.starts_with(&issuer);
            let could_go_on =
                |column: &&str| *column != "issuer" || self.by_name.keys().any(is_longer);
            if let Some(column) = cells.unended.filter(could_go_on) {
                bail!("{column}: {MAY_BE_CUT}");
            }
            assets.push(Asset {
                symbol: cells.required("symbol")?,
                decimals: cells.required("decimals")?,
                issuer: self.find(&issuer, Role::Issuer).context("issuer")?,
            });
            Ok(())
        })?;
        Ok(assets)
    }

    fn add(&mut self, name: String, role: FounderRole, key: PublicKey) -> Result<()> {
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
        self.parties.push(Party { name: crate::parties::new_name(&name)?, role, key });
        ensure!(self.by_name.insert(name, (id, role)).is_none(), "another party has this name");
        Ok(())
    }

    fn find(&self, name: &str, role: Role) -> Result<PartyId> {
        let found = self.by_name.get(name).filter(|(_, theirs)| *theirs == role);
        found.map(|(id, _)| *id).with_context(|| format!("no {role} is named `{name}`"))
    }
}
