//! A folder in which each message appears once and whole, even if its writer is killed and its reader takes
//! files away.
//!
//! Messages are numbered, and first written to a hidden folder. One file then records the next number, with what
//! has been told. Only after that are they moved into view. So a writer that starts finishes moving those below
//! that number, and removes the others.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::value::{RawValue, to_raw_value};

use super::Message;
use crate::Error;

const HIDDEN: &str = ".tallyrun";

pub struct Outbox {
    folder: PathBuf,
    state: State,
    staged: Vec<String>,
    counts: BTreeMap<&'static str, usize>,
    _lock: File,
}

#[derive(Default, Serialize, Deserialize)]
struct State {
    /// How many messages there have been.
    written: u64,
    /// What has been told, by whose name and in whose form.
    told: BTreeMap<String, Box<RawValue>>,
}

impl Outbox {
    /// It waits while another process has the folder open.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        let open = || {
            fs::create_dir_all(folder.join(HIDDEN).join("staged"))?;
            let lock = File::create(folder.join(HIDDEN).join("lock"))?;
            lock.lock()?;
            let state = match fs::read(folder.join(HIDDEN).join("state.json")) {
                Err(error) if error.kind() == ErrorKind::NotFound => State::default(),
                read => serde_json::from_slice(&read?).map_err(|error| {
                    io::Error::other(format!("{HIDDEN}/state.json is damaged: {error}"))
                })?,
            };
            let outbox = Self {
                folder: folder.into(),
                state,
                staged: Vec::new(),
                counts: BTreeMap::new(),
                _lock: lock,
            };
            outbox.publish().map(|()| outbox)
        };
        open().map_err(|error| Error::Folder(folder.into(), error))
    }

    /// What [`Self::commit`] last recorded under this name.
    pub fn told<T: DeserializeOwned + Default>(&self, name: &str) -> Result<T, Error> {
        let Some(saved) = self.state.told.get(name) else { return Ok(T::default()) };
        serde_json::from_str(saved.get()).map_err(|error| self.failed(error.into()))
    }

    pub fn add(&mut self, message: &Message) -> Result<(), Error> {
        let number = self.state.written + self.staged.len() as u64 + 1;
        // Without its extension, so that a reader that searches below the folder does not find it yet.
        let name = format!("{number:012}.{}", message.kind);
        fs::write(self.hidden("staged").join(&name), &message.bytes)
            .map_err(|error| self.failed(error))?;
        self.staged.push(name);
        *self.counts.entry(message.kind).or_default() += 1;
        Ok(())
    }

    /// Returns how many messages there were of each kind.
    pub fn commit(
        mut self,
        name: &str,
        told: &impl Serialize,
    ) -> Result<BTreeMap<&'static str, usize>, Error> {
        self.record(name, told)
            .and_then(|()| self.publish())
            .map_err(|error| self.failed(error))?;
        Ok(self.counts)
    }

    fn record(&mut self, name: &str, told: &impl Serialize) -> io::Result<()> {
        self.sync_staged()?;
        self.state.written += self.staged.len() as u64;
        self.state.told.insert(name.into(), to_raw_value(told)?);
        let partial = self.hidden("state.partial");
        fs::write(&partial, serde_json::to_vec(&self.state)?)?;
        sync(&partial)?;
        fs::rename(partial, self.hidden("state.json"))
    }

    fn sync_staged(&self) -> io::Result<()> {
        let staged = self.hidden("staged");
        // One flush of the file system costs far less than one for each of many files.
        #[cfg(target_os = "linux")]
        if self.staged.len() > 200 {
            return Ok(rustix::fs::syncfs(File::open(staged)?)?);
        }
        self.staged.iter().try_for_each(|name| sync(&staged.join(name)))?;
        sync(&staged)
    }

    fn publish(&self) -> io::Result<()> {
        sync(&self.folder.join(HIDDEN))?;
        let staged = self.hidden("staged");
        let names = fs::read_dir(&staged)?.map(|entry| Ok(entry?.file_name()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.sort();
        for name in names {
            let number = name.to_str().and_then(|name| name.split('.').next()?.parse::<u64>().ok());
            if number.is_some_and(|number| number <= self.state.written) {
                let visible = self.folder.join(&name).with_added_extension("xml");
                if visible.exists() {
                    let remedy = "is there already, but is not in its record; move such files away";
                    return Err(io::Error::other(format!("{} {remedy}", visible.display())));
                }
                fs::rename(staged.join(&name), visible)?;
            } else {
                fs::remove_file(staged.join(&name))?;
            }
        }
        sync(&staged)?;
        sync(&self.folder)
    }

    fn hidden(&self, name: &str) -> PathBuf {
        self.folder.join(HIDDEN).join(name)
    }

    fn failed(&self, error: io::Error) -> Error {
        Error::Folder(self.folder.clone(), error)
    }
}

fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As a reader does.
    fn take_all(folder: &Path) -> Vec<String> {
        let files = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        let mut files = Vec::from_iter(files.filter(|path| path.is_file()));
        files.sort();
        let texts = files.iter().map(|path| fs::read_to_string(path).unwrap()).collect();
        files.iter().for_each(|path| fs::remove_file(path).unwrap());
        texts
    }

    #[test]
    fn a_writer_that_dies_at_any_step_has_told_all_once_or_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path();
        let staging = || {
            let mut outbox = Outbox::open(folder).unwrap();
            for text in ["one", "two"] {
                outbox.add(&Message { kind: "sese.024", bytes: text.into() }).unwrap();
            }
            outbox
        };
        let told = || Outbox::open(folder).unwrap().told::<u8>("height").unwrap();
        drop(staging());
        assert_eq!((told(), take_all(folder).len()), (0, 0));

        staging().record("height", &7).unwrap();
        let first = folder.join(HIDDEN).join("staged/000000000001.sese.024");
        fs::rename(first, folder.join("000000000001.sese.024.xml")).unwrap();
        assert_eq!(take_all(folder), ["one"]);
        assert_eq!(told(), 7);
        assert_eq!(take_all(folder), ["two"]);

        staging().commit("height", &8).unwrap();
        assert!(folder.join("000000000004.sese.024.xml").exists());
    }
}
