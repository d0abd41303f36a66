//! The file of opening balances, for a new genesis.
//!
//! Validators hash this file and read it themselves, in one plain form that must never change. So a file in
//! another form is copied into that one, and the genesis names the copy.

use std::{
    io::{self, BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use tallyrun_protocol::{Digest, Genesis, Role};
use tempfile::NamedTempFile;

use crate::{
    files,
    table::{MAY_BE_CUT, Others, Table},
};

pub(super) const PLAIN_NAME: &str = "opening-balances.csv";
const COLUMNS: &[&str] = &["account", "member", "asset", "amount"];
const TABLE: Table =
    Table { columns: COLUMNS, required: COLUMNS, amounts: &["amount"], others: Others::All };

pub(super) fn check(path: &Path, genesis: &Genesis) -> Result<()> {
    ensure!(
        write_plain(path, &mut io::sink())? > 0
            || genesis.parties.iter().all(|party| party.role != Role::Member),
        "{} has no rows below its header, so no member would have an account; get the whole \
         file, or give an empty account a row with the amount 0",
        path.display()
    );
    Ok(())
}

pub(super) fn plain_copy(path: &Path) -> Result<NamedTempFile> {
    let mut copy = BufWriter::new(NamedTempFile::new()?);
    write_plain(path, &mut copy)?;
    Ok(copy.into_inner()?)
}

/// Returns the number of rows.
fn write_plain(path: &Path, plain: &mut impl Write) -> Result<u64> {
    writeln!(plain, "{}", COLUMNS.join(","))?;
    let mut rows = 0;
    TABLE.read(path, files::open(path)?, |cells| {
        if let Some(column) = cells.unended {
            bail!("{column}: {MAY_BE_CUT}");
        }
        let number = |column| cells.required::<u64>(column);
        let [account, member, asset, amount] =
            [number("account")?, number("member")?, number("asset")?, number("amount")?];
        rows += 1;
        Ok(writeln!(plain, "{account},{member},{asset},{amount}")?)
    })?;
    Ok(rows)
}

pub(super) fn hash(path: &Path) -> Result<Digest> {
    let mut hasher = blake3::Hasher::new();
    hasher
        .update_reader(files::open(path)?)
        .with_context(|| format!("cannot read {}", path.display()))?;
    Ok(Digest(hasher.finalize().into()))
}
