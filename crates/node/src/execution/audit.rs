//! Replays a data folder's chain on one thread, and compares every root and certificate with it.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use serde::Serialize;
use tallyrun_protocol::{
    Block, BlockResults, Checkpoint, CommittedBlock, Committee, Envelope, EnvelopeResult, Epochs,
    Genesis, Height, StateCertificate, Tip,
};
use tallyrun_state::{Divergence, Executed, Execution, State};
use tallyrun_store::{Error, Heights, Reader};

use crate::{
    execution::serial,
    setup::{config::Config, genesis_file, identity},
    snapshots::SnapshotStore,
};

/// The file in the data folder in which a validator that diverged leaves its state.
pub(crate) const DIVERGED_STATE: &str = "diverged.snapshot";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Audit {
    /// The replay began after this height: at the genesis, or at a snapshot if history is pruned.
    pub from: Height,
    /// The last height that was replayed, which is the faulty one if there is a fault.
    pub height: Height,
    pub transactions: u64,
    /// The highest height at which the replay is proven right: by a certificate in the latest epoch, and
    /// in an earlier one by its closing checkpoint alone.
    pub certified: Height,
    /// Of the heights up to `from`, how many are held. They were read and compared with their hashes,
    /// but not executed. The others are not in the folder.
    pub only_read: u64,
    /// The first thing that differs from the replay.
    pub fault: Option<String>,
}

/// The validator may be running, and is then audited as far as it has written to its disk.
/// `progress` hears of each height that has been replayed.
///
/// The ends of epochs that the auditor has `known` from elsewhere overrule the folder's, since one that
/// retired keys have made up would leave out their retirement.
pub fn audit(
    config: &Config,
    known: Option<Epochs>,
    progress: impl FnMut(Height),
) -> Result<Audit> {
    run(config, known, progress).map_err(|error| match error.downcast_ref() {
        Some(Error::Pruned) => anyhow::anyhow!(
            "the validator has pruned the heights that the audit had reached, which is no fault; audit it while it is stopped, or audit a copy"
        ),
        _ => error,
    })
}

fn run(config: &Config, known: Option<Epochs>, mut progress: impl FnMut(Height)) -> Result<Audit> {
    let genesis = genesis_file::read(&config.genesis)?;
    let history = Reader::inspect(&config.data, genesis.network())?;
    let held = history.committed_heights();
    // Read after the chain, since an epoch is stored before its first block.
    let first = Epochs::new(Committee::new(&genesis)?.into());
    let stored = Reader::inspect_epochs(&config.data, genesis.network())?;
    // On their own first, so that only a damaged folder is blamed for being so.
    identity::extend(&mut first.clone(), stored.clone())?;
    let mut epochs = known.unwrap_or(first);
    for change in stored {
        epochs.extend(change).context("the folder and what is remembered differ on the epochs")?;
    }
    let state = match *held.start() {
        Height(0 | 1) => State::genesis(&genesis, config.balances.as_deref())?,
        first => SnapshotStore::new(&config.data).oldest_reaching(first, &genesis)?.with_context(|| {
            format!("this validator's history begins at height {first}, and no snapshot reaches it; audit another")
        })?,
    };
    let from = state.checkpoint().height;
    let mut replay = Replay {
        epochs,
        uncertified: VecDeque::from([state.checkpoint()]),
        audit: Audit { from, height: from, ..Audit::default() },
        config,
        genesis,
        history,
        state,
    };
    while replay.audit.height < *held.end() && replay.audit.fault.is_none() {
        replay.audit.fault = replay.check_next()?;
        progress(replay.audit.height);
    }
    // These come last, since retention takes them first and the replay cannot do without its own.
    let older = replay.history.with_blocks().intersection(&Heights::from_iter([Height(1)..=from]));
    for height in older.ranges().flat_map(|range| range.start().0..=range.end().0).map(Height) {
        if replay.audit.fault.is_some() {
            break;
        }
        match matches_its_hashes(&replay.history, height) {
            Ok(true) => replay.audit.only_read += 1,
            Ok(false) => {
                replay.audit.height = height;
                replay.audit.fault = Some(mismatch(height));
            }
            Err(Error::Pruned) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(replay.audit)
}

/// Whether a height's block, batches and results are those that its checkpoint names, and the next one names that.
fn matches_its_hashes(history: &Reader, height: Height) -> Result<bool, Error> {
    let committed = history.committed(height)?.ok_or(Error::Pruned)?;
    let (checkpoint, results) = history.results(height)?.ok_or(Error::Pruned)?;
    let above = history.checkpoint(height + 1).ok().flatten();
    Ok(checkpoint.block == committed.block.id()
        && has_its_batches(history, &committed)
        && checkpoint.results_root == results.tree().root()
        && above.is_none_or(|above| above.previous == checkpoint.id()))
}

/// Whether the batches lead from the parent's cut to the block's own, in the order of execution. Where the
/// parent is not held, each lane may begin anywhere.
fn has_its_batches(
    history: &Reader,
    CommittedBlock { block, batches, .. }: &CommittedBlock,
) -> bool {
    let parent = history.block(Height(block.height.0 - 1)).ok().flatten();
    let mut batches = batches.iter().peekable();
    let is_whole = |lane| {
        let mut tip = match &parent {
            Some((parent, _)) => Some(parent.tip(lane)),
            None => (block.height == Height(1)).then_some(Tip::START),
        };
        while let Some(batch) =
            batches.next_if(|it| it.lane == lane && tip.is_none_or(|tip| tip == it.parent))
        {
            tip = Some(batch.tip());
        }
        tip.is_none_or(|tip| tip == block.tip(lane))
    };
    block.lane_order().all(is_whole) && batches.next().is_none()
}

fn mismatch(height: Height) -> String {
    format!("what is stored for height {height} does not match its hashes")
}

struct Replay<'a> {
    config: &'a Config,
    genesis: Genesis,
    epochs: Epochs,
    history: Reader,
    state: State,
    /// The replayed checkpoints that no certificate has covered yet.
    uncertified: VecDeque<Checkpoint>,
    audit: Audit,
}

impl Replay<'_> {
    /// Returns what is wrong with the next height, if anything.
    fn check_next(&mut self) -> Result<Option<String>> {
        let parent = self.state.checkpoint();
        let (committed, envelopes, replayed) = self.execute_next()?;
        let (block, height) = (&committed.block, committed.block.height);
        self.audit.height = height;
        self.audit.transactions += replayed.transactions as u64;
        self.uncertified.push_back(replayed.checkpoint);
        if height > Height(1) && block.parent != parent.block {
            return Ok(Some(format!(
                "the block at height {height} does not follow the one before"
            )));
        }
        if !has_its_batches(&self.history, &committed) {
            return Ok(Some(mismatch(height)));
        }
        match self.history.results(height) {
            Ok(Some((stored, results))) if stored != replayed.checkpoint => {
                self.explain(height, &envelopes, &replayed.results, &results.envelopes).map(Some)
            }
            Ok(Some((_, BlockResults { envelopes, notices })))
                if envelopes != replayed.results || notices != replayed.notices =>
            {
                Ok(Some(mismatch(height)))
            }
            Ok(_) | Err(Error::Pruned) => Ok(self.check_certificates(block)),
            Err(error) => Err(error.into()),
        }
    }

    fn execute_next(&mut self) -> Result<(CommittedBlock, Vec<Envelope>, Executed)> {
        let height = self.state.checkpoint().height + 1;
        let committed = self.history.committed(height)?;
        let committed = committed.with_context(|| format!("the store lacks height {height}"))?;
        let (envelopes, executed) = serial::execute(&mut self.state, &committed);
        Ok((committed, envelopes, executed))
    }

    /// Compares the replay with the certificate that the block carries, and with its epoch's end.
    fn check_certificates(&mut self, block: &Block) -> Option<String> {
        let end = self.epochs.end_of(self.epochs.at(block.height).epoch()).cloned();
        block.certificate.iter().chain(&end).find_map(|certificate| self.check(certificate))
    }

    fn check(&mut self, certificate: &StateCertificate) -> Option<String> {
        let height = certificate.checkpoint.height;
        let at = self.uncertified.iter().position(|replayed| replayed.height == height)?;
        let is_proven = self.epochs.anchor(certificate).is_ok();
        // In an epoch that has ended it proves nothing, but still tells where a fault begins.
        if !is_proven && !self.epochs.is_well_signed(certificate) {
            return Some(format!("the certificate for height {height} is false"));
        }
        if self.uncertified[at] != certificate.checkpoint {
            let from = self.uncertified[0].height.max(self.audit.from + 1);
            return Some(format!(
                "the replay differs from the certificate for height {height}, at height {from} or later"
            ));
        }
        self.uncertified.drain(..=at);
        if is_proven {
            self.audit.certified = height;
        }
        None
    }

    /// A validator learns of its divergence a few blocks late, so the state that it left is compared
    /// with the replay at that later height.
    fn explain(
        &mut self,
        height: Height,
        envelopes: &[Envelope],
        replayed: &[EnvelopeResult],
        stored: &[EnvelopeResult],
    ) -> Result<String> {
        let path = self.config.data.join(DIVERGED_STATE);
        let left = path.exists().then(|| State::load(&self.genesis, &path)).transpose()?;
        let reachable = height..=*self.history.committed_heights().end();
        let left = left.filter(|left| reachable.contains(&left.checkpoint().height));
        while left
            .as_ref()
            .is_some_and(|it| it.checkpoint().height > self.state.checkpoint().height)
        {
            self.execute_next()?;
        }
        let expected = Execution { results: replayed, state: Some(&self.state) };
        let found = Execution { results: stored, state: left.as_ref() };
        Ok(Divergence::find(height, envelopes, expected, found).map_or_else(
            || format!("the state roots differ at height {height}, though the results agree"),
            |divergence| divergence.to_string(),
        ))
    }
}
