//! The rows of a bulk file, and how they are cut into envelopes.

use std::{ops::Range, path::Path};

use anyhow::{Result, ensure};
use serde::{Deserialize, de::IgnoredAny};
use tallyrun_protocol::{AccountId, Entry, Malformed, Transaction};

use crate::{assets::Assets, files};

/// So many of the largest entries fit in an envelope beside the most signers.
const ENVELOPE_ROWS: usize = 3_500;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Row {
    kind: Kind,
    from: AccountId,
    to: AccountId,
    asset: String,
    quantity: Option<String>,
    cash: Option<String>,
    reference: Option<u64>,
    linked: Option<bool>,
    /// Lets a trace serve as a bulk file. A trace has no symbols: its assets are ids.
    at_us: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Transfer,
    Trade,
    Sweep,
}

/// Checks every row, so that a mistake in the last one is found before the first is paid.
pub fn parse(path: &Path, bytes: &[u8], assets: &Assets) -> Result<Vec<Entry>> {
    let (mut number, mut group) = (0, 0);
    let entries = files::parse_csv(path, bytes, |row: Row| {
        let entry = Entry {
            reference: row.reference.unwrap_or(number + 1),
            linked: row.linked.unwrap_or(false),
            transaction: row.transaction(assets)?,
        };
        (number, group) = (number + 1, if entry.linked { group + 1 } else { 0 });
        ensure!(group < ENVELOPE_ROWS, "a linked group may have at most {ENVELOPE_ROWS} rows");
        Ok(entry)
    })?;
    ensure!(group == 0, "{}: {}", path.display(), Malformed::OpenLink);
    ensure!(!entries.is_empty(), "{} has no rows below its header", path.display());
    Ok(entries)
}

/// The rows from `start` that go into one envelope, which never splits a linked group.
pub fn next_envelope(entries: &[Entry], start: usize) -> Range<usize> {
    let most = &entries[start..entries.len().min(start + ENVELOPE_ROWS)];
    let last = most.iter().rposition(|entry| !entry.linked).expect("parse bounds the groups");
    start..start + last + 1
}

impl Row {
    fn transaction(&self, assets: &Assets) -> Result<Transaction> {
        let prefix = if self.at_us.is_some() { "id:" } else { "" };
        let (from, to, unit) =
            (self.from, self.to, assets.unit(&format!("{prefix}{}", self.asset))?);
        let asset = unit.asset;
        let quantity = unit.amount(self.quantity.as_deref().unwrap_or("0"))?;
        let cash = assets.cash_for(unit).amount(self.cash.as_deref().unwrap_or("0"))?;
        let transaction = match self.kind {
            Kind::Trade => Transaction::Trade { from, to, asset, quantity, cash },
            Kind::Transfer => {
                ensure!(cash == 0, "a transfer has no cash leg; its amount is the quantity");
                Transaction::Transfer { from, to, asset, quantity }
            }
            Kind::Sweep => {
                ensure!((quantity, cash) == (0, 0), "a sweep moves everything, so give no amount");
                Transaction::Sweep { from, to, asset }
            }
        };
        transaction.check()?;
        Ok(transaction)
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{AssetId, Envelope, PartyId, Timestamp, development};

    use super::*;

    fn rows(text: &str) -> Result<Vec<Entry>> {
        let assets = Assets::of_genesis(&development::genesis(1, 100, Timestamp(0)));
        parse(Path::new("rows.csv"), text.as_bytes(), &assets)
    }

    #[test]
    fn a_trace_and_a_file_with_symbols_can_say_the_same() {
        let trace = rows("at_us,kind,from,to,asset,quantity,cash\n25,trade,7,3,212,10,52300\n");
        let symbols = rows("kind,from,to,asset,quantity,cash\ntrade,7,3,S212,10,523.00\n");
        assert_eq!(trace.unwrap(), symbols.unwrap());
    }

    #[test]
    fn a_bad_row_is_named_by_its_line() {
        for bad in ["gift,1,2,USD,1", "transfer,1,1,USD,1", "sweep,1,2,USD,1", "transfer,1,2,X,1"] {
            let text = format!("kind,from,to,asset,quantity\ntransfer,1,2,USD,1\n{bad}\n");
            assert_eq!(rows(&text).unwrap_err().to_string(), "rows.csv, line 3");
        }
    }

    #[test]
    fn the_fullest_envelope_fits_and_splits_no_group() {
        let (from, to, asset) = (AccountId(u64::MAX), AccountId(u64::MAX - 1), AssetId(u64::MAX));
        let transaction = Transaction::Trade { from, to, asset, quantity: !0, cash: !0 };
        let mut entries = vec![Entry { reference: !0, linked: false, transaction }; 5_000];
        let keys: Vec<_> =
            (0..Envelope::MAX_SIGNERS as u64).map(|n| development::party_key(PartyId(n))).collect();
        let fullest = entries[next_envelope(&entries, 0)].to_vec();
        let network = tallyrun_protocol::Digest::ZERO;
        Envelope::sign(network, Timestamp(!0), !0, fullest, &Vec::from_iter(&keys)).unwrap();

        entries[ENVELOPE_ROWS - 1].linked = true;
        assert_eq!(next_envelope(&entries, 0), 0..ENVELOPE_ROWS - 1);
    }
}
