//! Files in which outboxes keep the ends of epochs and the height that their clients have verified.
//!
//! A client that forgot an end would believe retired keys which call a settled payment expired, and its
//! outbox would pay again. So each end is saved before the answer that showed it is handed out.
//! The height is saved before each of an outbox's verdicts, so that no read after a restart is older than one.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind},
    path::PathBuf,
    sync::Arc,
};

use tallyrun_client::{Memory, Verifier, locks::Mutex};

use crate::objects::{Id, Objects};

/// Writing happens under this lock, so none goes on once an outbox has let go of its folder.
static FILES: Mutex<BTreeMap<Id, MemoryFile>> = Mutex::new(BTreeMap::new());

struct MemoryFile {
    path: PathBuf,
    verifier: Arc<Verifier>,
    saved: Option<Memory>,
}

struct Handle(Id);

/// Adds the file to the verifier's memory, and keeps it up to date until `id` is released.
pub(crate) fn open(
    objects: &Objects,
    id: Id,
    path: PathBuf,
    verifier: Arc<Verifier>,
) -> io::Result<()> {
    match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        saved => verifier.recall(&saved?).map_err(io::Error::other)?,
    }
    // A file that fails here is tried again by `save`, which tells the outbox.
    verifier.keep_with(|_| FILES.lock().values_mut().for_each(|file| drop(file.save_ends())));
    FILES.lock().insert(id, MemoryFile { path, verifier, saved: None });
    objects.keep(id, Handle(id));
    save(id)
}

pub(crate) fn save(id: Id) -> io::Result<()> {
    FILES.lock().get_mut(&id).map_or(Ok(()), MemoryFile::save)
}

impl MemoryFile {
    /// This runs for every answer, where a new height alone is not worth two syncs.
    fn save_ends(&mut self) -> io::Result<()> {
        match &self.saved {
            Some(saved) if Arc::ptr_eq(saved.epochs(), &self.verifier.epochs()) => Ok(()),
            _ => self.save(),
        }
    }

    fn save(&mut self) -> io::Result<()> {
        let memory = self.verifier.memory();
        if self.saved.as_ref().is_some_and(|saved| saved.is_copy_of(&memory)) {
            return Ok(());
        }
        let partial = self.path.with_added_extension("partial");
        fs::write(&partial, memory.to_bytes())?;
        File::open(&partial)?.sync_all()?;
        fs::rename(&partial, &self.path)?;
        File::open(self.path.with_file_name(""))?.sync_all()?;
        self.saved = Some(memory);
        Ok(())
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        FILES.lock().remove(&self.0);
    }
}
