//! Where the journal of a file or a folder is.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};

pub(super) const EXTENSION: &str = "journal";

/// That of a folder is within it, so that no copy or move of the folder leaves it behind.
pub(super) fn beside(file: &Path) -> PathBuf {
    if file.is_dir() {
        return file.join(format!(".{EXTENSION}"));
    }
    file.with_added_extension(EXTENSION)
}

/// A link is not followed, since that would lose the journal of a link whose target has moved.
pub(super) fn of_file(file: &Path) -> Result<PathBuf> {
    let (journal, entry) = (beside(file), fs::symlink_metadata(file)?);
    ensure!(
        journal.exists() || !entry.is_symlink() && entry.nlink() <= 1,
        "{} is a link and has no journal, so its rows may have been paid under another name. Give the \
         name that has the journal, or if nothing was sent, the file itself or a copy",
        file.display()
    );
    Ok(journal)
}
