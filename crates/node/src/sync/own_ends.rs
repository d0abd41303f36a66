//! The ends of an epoch that this validator may have endorsed, so that it can tell one that it has forgotten.
//!
//! It endorses only what it has executed. A process that has caught up while an epoch is not yet ending
//! therefore sees all of them, and writes their ids down when the epoch ends. Any other writes nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use tallyrun_protocol::{Checkpoint, Digest, Epoch, Height, codec};

const FOLDER: &str = "endorsed";

#[derive(Default)]
pub(crate) struct OwnEnds(BTreeMap<Epoch, BTreeSet<Digest>>);

impl OwnEnds {
    /// For a committed block. No earlier process can have seen one commit above `answer_from` (rule 6).
    pub(crate) fn executed(&mut self, checkpoint: &Checkpoint, answer_from: Option<Height>) {
        if !checkpoint.ending && answer_from.is_some_and(|height| checkpoint.height >= height) {
            self.0.entry(checkpoint.epoch).or_default();
        }
        self.executed_tentatively(checkpoint);
    }

    pub(crate) fn executed_tentatively(&mut self, checkpoint: &Checkpoint) {
        if let (Some(ends), Some(_)) = (self.0.get_mut(&checkpoint.epoch), checkpoint.next_epoch) {
            ends.insert(checkpoint.id());
        }
    }

    /// Comes once the end is kept with the key, after which nothing of its epoch is signed (rule 11).
    /// A list that is lost or torn only counts as none, so it is not synced.
    pub(crate) fn close(&mut self, end: &Checkpoint, data: &Path) {
        let Some(ends) = self.0.remove(&end.epoch).map(Vec::from_iter) else { return };
        let bytes = codec::encode(&(checksum(end, &ends), &ends));
        let written =
            fs::create_dir_all(data.join(FOLDER)).and_then(|()| fs::write(path(data, end), bytes));
        if let Err(error) = written {
            tracing::warn!(epoch = end.epoch.0, "cannot note which ends were endorsed: {error}");
        }
    }
}

/// Whether it is certain that the validator did not endorse `rival` on the chain that led to `own`.
pub(super) fn rules_out(rival: &Checkpoint, own: &Checkpoint, data: &Path) -> bool {
    let bytes = fs::read(path(data, own)).unwrap_or_default();
    codec::decode::<(Digest, Vec<Digest>)>(&bytes)
        .is_ok_and(|(sum, ends)| sum == checksum(own, &ends) && !ends.contains(&rival.id()))
}

fn path(data: &Path, end: &Checkpoint) -> PathBuf {
    data.join(FOLDER).join(end.epoch.to_string())
}

fn checksum(end: &Checkpoint, ends: &[Digest]) -> Digest {
    Digest::of("endorsed", &(end.id(), ends))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_end_is_ruled_out_only_by_a_process_that_has_seen_all_that_were_endorsed() {
        let at = |height| Checkpoint { height: Height(height), ..Checkpoint::default() };
        let [own, abandoned, forgotten] = [7, 8, 9].map(|height| Checkpoint {
            ending: true,
            next_epoch: Some(Digest::ZERO),
            ..at(height)
        });
        for (answer_from, is_sure) in [(None, false), (Some(5), true), (Some(6), false)] {
            let (mut ends, data) = (OwnEnds::default(), tempfile::tempdir().unwrap());
            ends.executed(&at(5), answer_from.map(Height));
            ends.executed(&Checkpoint { ending: true, ..at(6) }, answer_from.map(Height));
            ends.executed_tentatively(&abandoned);
            ends.close(&own, data.path());
            assert_eq!(rules_out(&forgotten, &own, data.path()), is_sure);
            assert!(!rules_out(&abandoned, &own, data.path()));
            assert!(!rules_out(&forgotten, &abandoned, data.path()), "the list is another chain's");
        }
    }
}
