//! Reading and writing the files that users handle, with errors that name them.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read},
    path::Path,
};

use anyhow::{Context, Result, anyhow};
use serde::{Serialize, de::DeserializeOwned};

pub(crate) fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).map_err(|error| unreadable(path, &error))
}

pub(crate) fn open(path: &Path) -> Result<File> {
    File::open(path).map_err(|error| unreadable(path, &error))
}

fn unreadable(path: &Path, error: &io::Error) -> anyhow::Error {
    anyhow!("cannot read {}: {error}; check the path", path.display())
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
    replace_from(path, bytes)
}

pub(crate) fn replace_from(path: &Path, content: impl Read) -> Result<()> {
    put(path, content, |partial| fs::rename(partial, path))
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
fn put(
    path: &Path,
    mut content: impl Read,
    place: impl FnOnce(&Path) -> io::Result<()>,
) -> io::Result<()> {
    let partial = path.with_added_extension(format!("{:016x}.partial", rand::random::<u64>()));
    let placed = File::create(&partial)
        .and_then(|mut file| io::copy(&mut content, &mut file).and_then(|_| file.sync_all()))
        .and_then(|()| place(&partial));
    fs::remove_file(&partial).ok();
    placed.and_then(|()| sync_folder_of(path))
}

pub(crate) fn sync_folder_of(path: &Path) -> io::Result<()> {
    File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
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
