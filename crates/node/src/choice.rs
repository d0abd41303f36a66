//! The operators' word that, of two chains in one epoch, the one in this data folder is to go on.
//!
//! A QC is stored before its block comes, and the other chain's looks like one of the own whose block is late.
//! No validator may give up the latter, so only an operator can have it forget either.

use std::fs::{self, File};

use anyhow::{Context, Result, ensure};
use tallyrun_consensus::{Certificates, Record, Recovered, Safety};
use tallyrun_protocol::{Block, Committee, Epoch, Height, Qc, validity::genesis_block};
use tallyrun_store::{Reader, Store};

use crate::{
    backup::{holds_all_below, knows_its_root, reaches_its_qc},
    certification::fork::{Fork, Sign},
    node::store_config,
    setup::{
        config::Config,
        identity::{self, Identity},
        origin,
    },
};

pub struct Choice {
    /// The last that has committed in the folder.
    pub height: Height,
    /// Whether it has forgotten a QC. That may have been of its own chain, so it now counts as a copy.
    pub has_forgotten: bool,
}

/// Rids a stopped validator's folder of all that it has heard of another chain. No block is removed.
pub fn choose_chain(config: &Config) -> Result<Choice> {
    let (Identity { genesis, me, .. }, mut epochs) = Identity::load(config)?;
    let (data, shown) = (&config.data, config.data.display());
    // Opening would make a folder that is missing.
    Reader::inspect_tip(data, genesis.network())?;
    let (mut store, disk) = Store::open(data, store_config(config, &genesis, me))?;
    identity::extend(&mut epochs, disk.epochs.clone())?;
    let first = genesis_block(&genesis, &Committee::new(&genesis)?);
    let root = disk.root.as_ref().unwrap_or(&first);
    ensure!(
        epochs
            .latest_checkpoint()
            .is_none_or(|end| end.epoch < root.epoch || end.block == root.id())
            && Fork::noted_in(data)?.is_none_or(|fork| fork.sign == Sign::Rival),
        "the chain in {shown} cannot be chosen: it does not reach the proven end of its epoch, or \
         has taken another chain's snapshot; keep the folder"
    );

    ensure!(disk.safety.is_some(), cannot_lead(config));
    let has_forgotten = !(knows_its_root(&disk, root) && reaches_its_qc(&disk, root));
    if has_forgotten {
        let own = own_safety(&disk, epochs.latest().epoch(), root, store.recent_qcs()?);
        let own = own.with_context(|| cannot_lead(config))?;
        origin::void(data)?;
        store.append(&Record::Safety(own))?;
        store.disk().sync()?;
    }
    while let Some(fork) = Fork::noted_in(data)?.filter(|fork| fork.sign == Sign::Rival) {
        fs::remove_file(data.join(fork.file_name()))?;
    }
    File::open(data)?.sync_all()?;
    Ok(Choice { height: root.height, has_forgotten })
}

fn cannot_lead(config: &Config) -> String {
    format!(
        "{} has no QC for its last block, as its validator was still catching up; move it aside, \
         and keep it",
        config.data.display()
    )
}

/// With the highest of these QCs whose blocks are all held. That can be above the root, and a result may have been
/// certified on the strength of it.
fn own_safety(disk: &Recovered, epoch: Epoch, root: &Block, qcs: Vec<Qc>) -> Option<Safety> {
    let blocks = || disk.blocks.iter().chain([root]).filter(|block| block.epoch == epoch);
    let qc = (qcs.into_iter())
        .filter(|qc| blocks().any(|block| block.id() == qc.block))
        .filter(|qc| qc.block == root.id() || holds_all_below(disk, root, qc))
        .max_by_key(|qc| qc.view);
    let needs_qc = root.epoch == epoch && root.view.0 > 0;
    (qc.is_some() || !needs_qc).then(|| Safety {
        epoch,
        certificates: Certificates { qc, tc: None },
        closed: blocks().map(|block| block.view).max().unwrap_or_default(),
    })
}
