//! Follows which blocks honest disks have kept. A snapshot must not be the end of any.

use std::collections::HashSet;

use tallyrun_consensus::Record;
use tallyrun_protocol::{Digest, Height};

use super::{
    chain::Chain,
    disk::Disk,
    violation::{Checked, require},
};

#[derive(Default)]
pub(super) struct Custody {
    /// The blocks that some honest validator has put into its history, with their batches.
    kept: HashSet<Digest>,
    /// Those that the last record has stranded.
    stranded: Vec<Digest>,
}

impl Custody {
    /// An honest validator is about to append this record to its disk.
    pub(super) fn check(&mut self, disk: &Disk, record: &Record, chain: &Chain) -> Checked {
        let stranded = std::mem::take(&mut self.stranded);
        match record {
            Record::Commit(committed) => drop(self.kept.insert(committed.block.id())),
            Record::Stranded(blocks) => {
                self.stranded = Vec::from_iter(blocks.iter().map(|it| it.block.id()));
                self.kept.extend(&self.stranded);
            }
            Record::Restore(root) => {
                for block in disk.whole_blocks().iter().filter(|it| it.height <= root.height) {
                    let has_committed = chain.link(block.height).block == *block;
                    require!(
                        !has_committed || stranded.contains(&block.id()),
                        Data,
                        "a snapshot erases height {}, which was on the disk",
                        block.height
                    );
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// All honest validators have passed `height`.
    pub(super) fn check_up_to(&self, height: Height, chain: &Chain) -> Checked {
        for link in &chain.links[1..=height.0 as usize] {
            let is_kept = self.kept.contains(&link.block.id());
            require!(is_kept, Data, "no honest disk has kept height {}", link.block.height);
        }
        Ok(())
    }
}
