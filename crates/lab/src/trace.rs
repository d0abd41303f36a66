//! Traces: a workload as a CSV file, sorted by the intended time of sending.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{
    AccountId, AssetId, PartyId, Transaction,
    development::{MARKET_ACCOUNTS, member_of},
};

pub const COLUMNS: [&str; 7] = ["at_us", "kind", "from", "to", "asset", "quantity", "cash"];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub at_us: u64,
    pub transaction: Transaction,
}

/// A row as it is in the file.
#[derive(Serialize, Deserialize)]
pub struct Fields(u64, Kind, AccountId, AccountId, AssetId, u64, u64);

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Transfer,
    Trade,
    Sweep,
}

/// The member that sends a transfer, a trade or a sweep. Any other kind falls to the first.
pub fn sender(transaction: &Transaction) -> PartyId {
    use Transaction::{Sweep, Trade, Transfer};
    match *transaction {
        Trade { from, to, .. } if from.0 < MARKET_ACCOUNTS => member_of(to),
        Transfer { from, .. } | Trade { from, .. } | Sweep { from, .. } => member_of(from),
        _ => PartyId(0),
    }
}

impl Row {
    pub fn fields(&self) -> Result<Fields> {
        Ok(match self.transaction {
            Transaction::Transfer { from, to, asset, quantity } => {
                Fields(self.at_us, Kind::Transfer, from, to, asset, quantity, 0)
            }
            Transaction::Trade { from, to, asset, quantity, cash } => {
                Fields(self.at_us, Kind::Trade, from, to, asset, quantity, cash)
            }
            Transaction::Sweep { from, to, asset } => {
                Fields(self.at_us, Kind::Sweep, from, to, asset, 0, 0)
            }
            ref other => bail!("a trace cannot hold {other:?}"),
        })
    }

    fn parse(record: &csv::StringRecord, not_before_us: u64) -> Result<Self> {
        let Fields(at_us, kind, from, to, asset, quantity, cash) = record
            .deserialize(None)
            .ok()
            .context("expected transfer, trade or sweep, and unsigned 64-bit numbers")?;
        ensure!(at_us >= not_before_us, "at_us goes back; sort the rows by it");
        let transaction = match kind {
            Kind::Transfer => Transaction::Transfer { from, to, asset, quantity },
            Kind::Trade => Transaction::Trade { from, to, asset, quantity, cash },
            Kind::Sweep => Transaction::Sweep { from, to, asset },
        };
        transaction.check().context("no validator would accept this row; correct or remove it")?;
        Ok(Self { at_us, transaction })
    }
}

pub fn read(path: &Path) -> Result<Vec<Row>> {
    let named = || format!("trace {}", path.display());
    let reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_path(path);
    let mut reader =
        reader.map_err(|error| anyhow!("cannot read the {}: {error}; check the path", named()))?;
    let header = reader.headers().with_context(named)?;
    ensure!(header == COLUMNS[..], "{}: the first line must be {}", named(), COLUMNS.join(","));
    let (mut rows, mut record) = (Vec::<Row>::new(), csv::StringRecord::new());
    while reader.read_record(&mut record).with_context(named)? {
        let line = record.position().map_or(0, csv::Position::line);
        let row = Row::parse(&record, rows.last().map_or(0, |last| last.at_us));
        rows.push(row.with_context(|| format!("{}, line {line}", named()))?);
    }
    Ok(rows)
}

pub fn write(path: &Path, rows: impl IntoIterator<Item = Row>) -> Result<()> {
    let mut writer = csv::Writer::from_path(path)
        .with_context(|| format!("cannot create {}", path.display()))?;
    writer.write_record(COLUMNS)?;
    for row in rows {
        writer.serialize(row.fields()?)?;
    }
    Ok(writer.flush()?)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const SAMPLE: &str = "at_us,kind,from,to,asset,quantity,cash\n\
        25,trade,3,70211,212,10,52300\n\
        50,transfer,911,18402,0,125000,0\n\
        75,sweep,4410,18446744073709551615,0,0,0\n";

    #[test]
    fn a_trace_is_written_as_it_was_read() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, SAMPLE).unwrap();
        let rows = read(file.path()).unwrap();
        assert_eq!(Vec::from_iter(rows.iter().map(|row| sender(&row.transaction).0)), [11, 11, 10]);
        write(file.path(), rows).unwrap();
        assert_eq!(fs::read_to_string(&file).unwrap(), SAMPLE);
    }

    #[test]
    fn a_bad_row_is_named_by_its_line() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for bad in ["1,sweep,1,2,0,0,0", "80,gift,1,2,0,1,0", "80,transfer,1,1,0,1,0"] {
            fs::write(&file, format!("{SAMPLE}{bad}\n")).unwrap();
            assert!(read(file.path()).unwrap_err().to_string().ends_with("line 5"));
        }
    }
}
