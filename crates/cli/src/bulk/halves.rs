//! Linked groups that could settle by half. Only a file that an earlier release has begun gets this far with one.
//!
//! None is signed as it was written. If the next row has the side that it lacks, that row is linked to it.

use std::{collections::BTreeSet, ops::Range};

use anyhow::anyhow;
use tallyrun_client::{ByHalf, LinkedGroup};
use tallyrun_protocol::Entry;
use tallyrun_sender::{ENVELOPE_ENTRIES, ENVELOPE_WORK};

use crate::premises::Broken;

#[derive(Default)]
pub(super) struct Halves {
    all: Vec<Half>,
    /// The rows of the group that is being read.
    rows: Range<usize>,
    group: Group,
    /// The last of `all`, if it ended with the row before.
    previous: Option<Group>,
}

#[derive(Default)]
struct Group {
    rules: LinkedGroup,
    work: usize,
}

struct Half {
    rows: Range<usize>,
    flaw: ByHalf,
    next_row_completes: bool,
}

impl Halves {
    /// For each row in turn.
    pub(super) fn add(&mut self, entry: &Entry) {
        if let Some((mut joined, half)) = self.previous.take().zip(self.all.last_mut()) {
            joined.add(entry);
            let fits = half.rows.len() < ENVELOPE_ENTRIES && joined.work <= ENVELOPE_WORK;
            half.next_row_completes = fits && !entry.linked && joined.rules.finish().is_ok();
        }
        self.rows.end += 1;
        if entry.linked || self.rows.len() > 1 {
            self.group.add(entry);
        }
        if !entry.linked {
            let group = std::mem::take(&mut self.group);
            if let Err(flaw) = group.rules.finish() {
                self.all.push(Half { rows: self.rows.clone(), flaw, next_row_completes: false });
                self.previous = Some(group);
            }
            self.rows.start = self.rows.end;
        }
    }

    /// Those that begin with one of these rows, each with the row that completes it, which must not go alone.
    pub(super) fn among(&self, is_due: &[bool]) -> impl Iterator<Item = Broken> {
        self.all.iter().filter(|half| is_due[half.rows.start]).map(|half| half.broken(is_due))
    }

    /// The rows that must be linked to the next before those that are due are signed, or else a group that no such
    /// link makes whole.
    pub(super) fn links(&self, is_due: &[bool]) -> Result<BTreeSet<usize>, Broken> {
        let link = |half: &Half| match half.takes_next_row(is_due) {
            true => Ok(half.rows.end - 1),
            false => Err(half.broken(is_due)),
        };
        self.all.iter().filter(|half| is_due[half.rows.start]).map(link).collect()
    }

    /// The rows that are linked to the next whenever they are signed, though the file does not say so.
    pub(super) fn all_links(&self) -> BTreeSet<usize> {
        let completed = self.all.iter().filter(|half| half.next_row_completes);
        completed.map(|half| half.rows.end - 1).collect()
    }
}

impl Group {
    fn add(&mut self, entry: &Entry) {
        self.rules.add(&entry.transaction);
        self.work += entry.most_work() as usize;
    }
}

impl Half {
    fn takes_next_row(&self, is_due: &[bool]) -> bool {
        self.next_row_completes && is_due[self.rows.end]
    }

    fn broken(&self, is_due: &[bool]) -> Broken {
        let Self { rows, flaw, .. } = self;
        let rows = rows.start..rows.end + usize::from(self.takes_next_row(is_due));
        let error = anyhow!("rows {} to {}: {flaw}", rows.start + 1, rows.end);
        Broken { group: rows, error }
    }
}
