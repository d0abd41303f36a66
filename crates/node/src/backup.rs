//! Whether a network that has lost all its other disks could go on from a copy of a data folder.
//!
//! A folder can prove more of the chain than it holds: its highest QC is stored before the blocks below it come,
//! and those before their batches. No validator gives up such a proof, so all would wait for what no disk has.

use std::{collections::HashMap, iter::successors, path::Path};

use anyhow::{Context, Result, ensure};
use tallyrun_consensus::Recovered;
use tallyrun_protocol::{Block, Committee, Epochs, Height, Qc, validity::genesis_block};
use tallyrun_store::{Error, Reader};

use crate::{
    setup::{
        config::Config,
        genesis_file,
        identity::{self, Identity},
        key_epochs::KeyEpochs,
    },
    snapshots::SnapshotStore,
};

/// Returns the last height that has committed in `folder`, which is a copy of the config's data folder or that itself.
pub fn check_backup(config: &Config, folder: &Path) -> Result<Height> {
    let genesis = genesis_file::read(&config.genesis)?;
    let committee = Committee::new(&genesis)?;
    let disk = Reader::inspect_tip(folder, genesis.network())?;
    let root = disk.root.clone().unwrap_or_else(|| genesis_block(&genesis, &committee));
    let mut epochs = Epochs::new(committee.into());
    identity::extend(&mut epochs, disk.epochs.clone())?;
    KeyEpochs::new(config, genesis.network()).read(&mut epochs)?;
    let seat = Identity::seat_in(config, &epochs)?.with_context(|| {
        let (key, folder) = (config.key.display(), folder.display());
        format!("the key {key} has no seat in any epoch that it or {folder} can prove")
    })?;
    Reader::check_owner(folder, genesis.network(), seat)?;

    let history = Reader::inspect(folder, genesis.network())?;
    let executed = *history.executed_heights().end();
    let snapshots = SnapshotStore::new(folder);
    let (folder, height) = (folder.display(), root.height);
    let end = epochs.latest_checkpoint().map_or(Height(0), |end| end.height);
    ensure!(
        height >= end,
        "no network can go on from {folder} alone: it ends at height {height}, and an epoch has \
         ended at height {end}; copy the data folder again"
    );
    ensure!(
        knows_its_root(&disk, &root) || disk.safety.is_some() && height == end,
        "no network can go on from {folder} alone: its validator had not finished starting; copy \
         the data folder again once it is healthy"
    );
    ensure!(
        reaches_its_qc(&disk, &root) && executed <= height,
        "no network can go on from {folder} alone: it proves blocks after height {height} that it \
         does not hold; copy the data folder again once its validator has caught up"
    );
    let saved = snapshots.newest_sound(genesis.network())?.unwrap_or_default();
    for needed in (saved.0 + 1..=height.0).map(Height) {
        history.committed(needed).and_then(|it| it.ok_or(Error::Pruned)).with_context(|| {
            format!(
                "no network can go on from {folder} alone: it has no sound snapshot after height \
                 {saved}, and cannot read the block of height {needed}"
            )
        })?;
    }
    Ok(height)
}

/// Otherwise it would tell the others of an earlier block, or of none.
pub(crate) fn knows_its_root(disk: &Recovered, root: &Block) -> bool {
    disk.safety.as_ref().is_some_and(|safety| {
        let view = safety.certificates.qc.as_ref().map(|qc| qc.view).unwrap_or_default();
        (safety.epoch, view) >= (root.epoch, root.view)
    })
}

pub(crate) fn reaches_its_qc(disk: &Recovered, root: &Block) -> bool {
    let Some(safety) = &disk.safety else { return true };
    let qc = safety.certificates.qc.as_ref();
    qc.filter(|qc| (safety.epoch, qc.view) > (root.epoch, root.view))
        .is_none_or(|qc| holds_all_below(disk, root, qc))
}

/// Whether the folder has every block and batch from `root` up to a later block's QC.
pub(crate) fn holds_all_below(disk: &Recovered, root: &Block, qc: &Qc) -> bool {
    let blocks: HashMap<_, _> = disk.blocks.iter().map(|block| (block.id(), block)).collect();
    let parents: HashMap<_, _> =
        disk.batches.iter().map(|batch| (batch.id(), batch.parent)).collect();
    let Some(&top) = blocks.get(&qc.block) else { return false };
    let has_lane = |lane| {
        successors(Some(top.tip(lane)), |tip| parents.get(&tip.batch).copied())
            .any(|tip| tip == root.tip(lane))
    };
    successors(Some(top), |block| blocks.get(&block.parent).copied())
        .any(|block| block.parent == root.id())
        && top.lane_order().all(has_lane)
}

#[cfg(test)]
mod tests {
    use tallyrun_consensus::{Certificates, Safety};
    use tallyrun_protocol::{
        Aggregate, Batch, BatchBody, BlockBody, Epoch, Signature, Timestamp, Tip, ValidatorId, bls,
        development,
    };

    use super::*;

    #[test]
    fn a_folder_must_hold_each_block_and_batch_below_its_qc() {
        let genesis = development::genesis(1, 1, Timestamp(0));
        let root = genesis_block(&genesis, &Committee::new(&genesis).unwrap());
        let child = |parent: &Block| {
            let batch = Batch::new(BatchBody {
                epoch: Epoch(0),
                lane: ValidatorId(0),
                parent: parent.tip(ValidatorId(0)),
                envelopes: vec!["envelope".into()],
                surcharge: 0,
                signature: Signature([0; 64]),
            });
            let cut: Vec<Tip> = vec![batch.tip()];
            let (view, height) = (parent.view + 1, parent.height + 1);
            let body =
                BlockBody { view, height, parent: parent.id(), cut, ..BlockBody::clone(parent) };
            (Block::new(body), batch)
        };
        let first = child(&root);
        let second = child(&first.0);
        let quorum = Aggregate { signers: Default::default(), signature: bls::Signature([0; 96]) };
        let qc = Qc { view: second.0.view, block: second.0.id(), quorum };
        let certificates = Certificates { qc: Some(qc), tc: None };
        let whole = Recovered {
            safety: Some(Safety { certificates, ..Safety::default() }),
            blocks: vec![first.0, second.0],
            batches: vec![first.1, second.1],
            ..Recovered::default()
        };
        assert!(reaches_its_qc(&whole, &root));
        for missing in 0..2 {
            let (mut lacks_a_block, mut lacks_a_batch) = (whole.clone(), whole.clone());
            lacks_a_block.blocks.remove(missing);
            lacks_a_batch.batches.remove(missing);
            assert!(!reaches_its_qc(&lacks_a_block, &root));
            assert!(!reaches_its_qc(&lacks_a_batch, &root));
        }
    }
}
