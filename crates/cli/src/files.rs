//! Reading and writing the JSON and CSV files that users handle, with errors that name them.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::Path,
};

use anyhow::{Context, Result, anyhow};
use serde::{Serialize, de::DeserializeOwned};

pub(crate) const MAY_BE_CUT: &str = "the file stops in this cell with no line end, so it may have been \
                                     cut off; get the whole file, or if this is all of it, end the line";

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
    replace(path, &json(value)?)
}

pub(crate) fn json(value: &impl Serialize) -> Result<Vec<u8>> {
    Ok((serde_json::to_string_pretty(value)? + "\n").into())
}

/// A reader sees the old file or the new one, never a part, even after a power cut.
pub(crate) fn replace(path: &Path, bytes: &[u8]) -> Result<()> {
    put(path, bytes, |partial| fs::rename(partial, path))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Returns false if the name is taken. Of any number of processes that try at once, one succeeds.
pub(crate) fn create(path: &Path, bytes: &[u8]) -> Result<bool> {
    match put(path, bytes, |partial| fs::hard_link(partial, path)) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        done => done.map(|()| true).with_context(|| format!("cannot write {}", path.display())),
    }
}

/// Afterwards there is no such file, even after a power cut.
pub(crate) fn remove(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => sync_folder_of(path),
    }
    .with_context(|| format!("cannot replace {}", path.display()))
}

/// Writes a file whose name no other writer has, which `place` then gives the name `path`.
fn put(path: &Path, bytes: &[u8], place: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
    let partial = path.with_added_extension(format!("{:016x}.partial", rand::random::<u64>()));
    let placed = fs::write(&partial, bytes)
        .and_then(|()| File::open(&partial)?.sync_all())
        .and_then(|()| place(&partial));
    fs::remove_file(&partial).ok();
    placed.and_then(|()| sync_folder_of(path))
}

fn sync_folder_of(path: &Path) -> io::Result<()> {
    File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
}

/// Turns each row of `bytes`, which came from `path`, into a value. The header names the fields.
///
/// If the file stops in its last cell with no line end, `convert` gets that cell's column with the last row.
pub(crate) fn parse_csv<Row: DeserializeOwned, T>(
    path: &Path,
    bytes: &[u8],
    mut convert: impl FnMut(Row, Option<&str>) -> Result<T>,
) -> Result<Vec<T>> {
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(bytes);
    let named = || path.display().to_string();
    let header = reader.headers().with_context(named)?.clone();
    let unended = header.iter().next_back().filter(|_| !bytes.last().is_some_and(ends_a_cell));
    let mut record = csv::StringRecord::new();
    let mut rows = Vec::new();
    while reader.read_record(&mut record).with_context(named)? {
        let is_last = reader.position().byte() == bytes.len() as u64;
        let row = record.deserialize(Some(&header)).map_err(|error| match error.kind() {
            csv::ErrorKind::Deserialize { err, .. } => match err.field() {
                Some(column) => anyhow!("{}: {}", &header[column as usize], err.kind()),
                None => anyhow!("{}", err.kind()),
            },
            _ => error.into(),
        });
        let row = row.and_then(|row| convert(row, unended.filter(|_| is_last)));
        rows.push(row.with_context(|| format!("{}, line {}", named(), line_of(&record, bytes)))?);
    }
    Ok(rows)
}

/// Whether a CSV file with this last byte has all of its last cell.
pub(crate) fn ends_a_cell(byte: &u8) -> bool {
    b"\n\r\"".contains(byte)
}

/// A record's position is where the one before it ended, which is before any empty lines and the `\n` of a `\r\n`.
fn line_of(record: &csv::StringRecord, bytes: &[u8]) -> u64 {
    let Some(position) = record.position() else { return 0 };
    let skipped =
        bytes[position.byte() as usize..].iter().take_while(|byte| b"\r\n".contains(byte));
    position.line() + skipped.filter(|&&byte| byte == b'\n').count() as u64
}

#[cfg(test)]
mod tests {
    use std::{sync::Barrier, thread};

    use super::*;

    #[test]
    fn of_many_who_create_one_file_at_once_one_succeeds_and_its_bytes_stay() {
        let folder = tempfile::tempdir().unwrap();
        let (path, start) = (&folder.path().join("draft"), &Barrier::new(8));
        let winners = thread::scope(|scope| {
            let write = |writer: u8| {
                scope.spawn(move || {
                    start.wait();
                    create(path, &[writer]).unwrap().then_some(writer)
                })
            };
            let writers = Vec::from_iter((0..8).map(write));
            Vec::from_iter(writers.into_iter().filter_map(|writer| writer.join().unwrap()))
        });
        assert_eq!(winners, fs::read(path).unwrap());
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }
}
