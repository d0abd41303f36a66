//! A member's table of what its messages call parties, accounts and securities.

use std::path::Path;

use anyhow::{Context, Error, Result, ensure};
use tallyrun_iso20022::{Names, identifiers::is_isin};
use tallyrun_protocol::Symbol;

use crate::{
    assets::Assets,
    files,
    table::{MAY_BE_CUT, Others, Table},
};

const COLUMNS: &[&str] = &["kind", "name", "ledger"];
const TABLE: Table =
    Table { columns: COLUMNS, required: COLUMNS, amounts: &[], others: Others::All };
const KINDS: &[(&str, Kind)] = &[
    ("party", Kind::Party),
    ("account", Kind::Account),
    ("security", Kind::Security),
    ("bond", Kind::Bond),
    ("currency", Kind::Currency),
];

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Party,
    Account,
    Security,
    Bond,
    Currency,
}

pub(crate) fn read(path: Option<&Path>, assets: &Assets) -> Result<Names> {
    let mut names = Names::default();
    let Some(path) = path else { return Ok(names) };
    TABLE.read(path, files::open(path)?, |cells| {
        ensure!(cells.unended.is_none(), "{}: {MAY_BE_CUT}", cells.unended.unwrap_or_default());
        let name: String = cells.required("name")?;
        let added = match cells.word("kind", KINDS)?.context("kind: it is empty")? {
            Kind::Party => {
                names.parties.add(&name, assets.party(cells.required("ledger")?).context("ledger")?)
            }
            Kind::Account => names.accounts.add(&name, cells.required("ledger")?),
            Kind::Currency => {
                let symbol = cells.required::<Symbol>("ledger")?.to_string();
                ensure!(name == symbol, "name: a currency goes by its symbol, `{symbol}`");
                names.currencies.insert(assets.unit(&symbol).context("ledger")?.asset);
                Ok(())
            }
            kind @ (Kind::Security | Kind::Bond) => {
                let symbol = cells.required::<Symbol>("ledger")?.to_string();
                ensure!(
                    is_isin(&name) || name == symbol,
                    "name: `{name}` has a wrong form or check digit for an ISIN"
                );
                let asset = assets.unit(&symbol).context("ledger")?.asset;
                let added = names.securities.add(&name, asset);
                if kind == Kind::Bond { added.and(names.bonds.add(&name, asset)) } else { added }
            }
        };
        added.map_err(Error::msg).context("name")
    })?;
    Ok(names)
}
