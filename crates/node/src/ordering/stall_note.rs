//! The file `RUNNING`, which says until when a validator ran beyond doubt while its chain stood still (rule 12).
//!
//! It counts only beside a disk that is at the [`Position`] for which it was written, since a backup that is written
//! over the folder leaves it in place. It is not synced: a note that is lost or torn vouches for nothing.

use std::{
    fs,
    path::{Path, PathBuf},
};

use tallyrun_consensus::{Position, Record};
use tallyrun_protocol::{Digest, Timestamp};

use super::time_file::{overwrite, read_number};

const NAME: &str = "RUNNING";

pub(crate) struct StallNote {
    path: PathBuf,
    position: Position,
    has_moved: bool,
    may_exist: bool,
}

impl StallNote {
    pub(crate) fn new(data: &Path, position: Position) -> Self {
        Self { path: data.join(NAME), position, has_moved: false, may_exist: true }
    }

    pub(crate) fn read(&self) -> Option<Timestamp> {
        read_number(&self.path, |ms| Some(self.line(ms))).map(Timestamp)
    }

    fn line(&self, ms: u64) -> String {
        format!("{ms:20} {}\n", Digest::of("running", &(ms, &self.position)))
    }

    /// Takes each record that goes to the log. Once the disk has moved on, a backup from the stall is out of date.
    pub(crate) fn follow(&mut self, record: &Record) {
        if self.position.follow(record) {
            self.has_moved = true;
            if self.may_exist {
                fs::remove_file(&self.path).ok();
                self.may_exist = false;
            }
        }
    }

    /// To be called now and then, with the time until which the validator has been beyond doubt. It writes
    /// only if the disk has stood still since the last call.
    pub(crate) fn renew(&mut self, until: Timestamp) {
        if std::mem::take(&mut self.has_moved) {
            return;
        }
        self.may_exist = true;
        if let Err(error) = overwrite(&self.path, &self.line(until.0)) {
            tracing::debug!("cannot write {}: {error}", self.path.display());
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_consensus::{Recovered, Safety};
    use tallyrun_protocol::{Block, Committee, Epoch, View, development, validity::genesis_block};

    use super::*;

    const TIME: Timestamp = Timestamp(1 << 40);

    fn safety(closed: u64) -> Safety {
        Safety { closed: View(closed), ..Safety::default() }
    }

    fn block() -> Block {
        let genesis = development::genesis(4, 0, TIME);
        genesis_block(&genesis, &Committee::new(&genesis).unwrap())
    }

    fn at(closed: u64, root: Option<Block>, epoch: u64) -> Position {
        let disk = Recovered { safety: Some(safety(closed)), root, ..Recovered::default() };
        Position::of(&disk, Epoch(epoch))
    }

    #[test]
    fn the_note_counts_beside_no_disk_that_lacks_a_vote_a_block_or_the_end_of_an_epoch() {
        let data = tempfile::tempdir().unwrap();
        let beside = |position| StallNote::new(data.path(), position);
        beside(at(7, Some(block()), 1)).renew(TIME);
        assert_eq!(beside(at(7, Some(block()), 1)).read(), Some(TIME));
        for older in [at(6, Some(block()), 1), at(7, None, 1), at(7, Some(block()), 0)] {
            assert_eq!(beside(older).read(), None);
        }
    }

    #[test]
    fn the_note_goes_when_the_disk_moves_on_and_comes_back_when_that_stands_still() {
        let data = tempfile::tempdir().unwrap();
        let beside = |position| StallNote::new(data.path(), position);
        beside(at(7, None, 0)).renew(TIME);
        let mut note = beside(at(7, None, 0));
        note.follow(&Record::Safety(safety(7)));
        assert_eq!(note.read(), Some(TIME));

        for record in [Record::Safety(safety(8)), Record::Restore(block())] {
            note.follow(&record);
            note.renew(TIME + 1);
            assert!(!note.path.exists());
            note.renew(TIME + 2);
        }
        assert_eq!(beside(at(8, Some(block()), 0)).read(), Some(TIME + 2));
    }

    #[test]
    fn a_damaged_note_is_not_believed() {
        let data = tempfile::tempdir().unwrap();
        let mut note = StallNote::new(data.path(), at(7, None, 0));
        note.renew(TIME);
        let sound = fs::read(&note.path).unwrap();
        for at in 0..sound.len() {
            let mut flipped = sound.clone();
            flipped[at] ^= 1;
            for damaged in [&sound[..at], &flipped] {
                fs::write(&note.path, damaged).unwrap();
                assert_eq!(note.read(), None, "{}", damaged.escape_ascii());
            }
        }
    }
}
