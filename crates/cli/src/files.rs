//! Reading and writing the JSON and CSV files that users handle, with errors that name them.

use std::{
    fs::{self, File},
    path::Path,
};

use anyhow::{Context, Result, anyhow};
use serde::{Serialize, de::DeserializeOwned};

pub(crate) fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path)
        .map_err(|error| anyhow!("cannot read {}: {error}; check the path", path.display()))
}

/// `what` completes the sentence "the file is not ...".
pub(crate) fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    serde_json::from_slice(&read(path)?)
        .with_context(|| format!("{} is not {what}", path.display()))
}

pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    replace(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
}

/// A reader sees the old file or the new one, never a part, even after a power cut.
pub(crate) fn replace(path: &Path, bytes: &[u8]) -> Result<()> {
    let partial = path.with_added_extension("partial");
    fs::write(&partial, bytes)
        .and_then(|()| File::open(&partial)?.sync_all())
        .and_then(|()| fs::rename(&partial, path))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Turns each row of `bytes`, which came from `path`, into a value. The header names the fields.
pub(crate) fn parse_csv<Row: DeserializeOwned, T>(
    path: &Path,
    bytes: &[u8],
    mut convert: impl FnMut(Row) -> Result<T>,
) -> Result<Vec<T>> {
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(bytes);
    let named = || path.display().to_string();
    let header = reader.headers().with_context(named)?.clone();
    let rows = reader.records().map(|record| {
        let record = record.with_context(named)?;
        let row = record.deserialize(Some(&header)).map_err(|error| match error.kind() {
            csv::ErrorKind::Deserialize { err, .. } => match err.field() {
                Some(column) => anyhow!("{}: {}", &header[column as usize], err.kind()),
                None => anyhow!("{}", err.kind()),
            },
            _ => error.into(),
        });
        let line = record.position().map_or(0, csv::Position::line);
        row.and_then(&mut convert).with_context(|| format!("{}, line {line}", named()))
    });
    rows.collect()
}
