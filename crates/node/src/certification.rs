//! Matches what this validator computed with what a quorum certified, whichever comes first.

pub(crate) mod fork;

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
use tallyrun_protocol::{
    BlockResults, CertifiedNotice, CertifiedResult, Checkpoint, CheckpointProof, Digest,
    EnvelopeResult, Epoch, Height, Notice, PartyId, StateCertificate, Timestamp, api::Receipt,
    merkle, skip_list, timing::KEPT_BLOCKS,
};
use tokio::sync::{SetOnce, watch};

use self::fork::{Fork, Sign};

/// How many certificates may wait for execution to reach them.
const MAX_AHEAD: usize = 1024;

/// What executing one block came to.
pub(crate) struct ExecutedBlock {
    pub checkpoint: Checkpoint,
    pub results: Vec<EnvelopeResult>,
    /// By member, and then by number.
    pub notices: Vec<Notice>,
    /// The position of the notice for each instruction that ended, once somebody has asked for one.
    endings: OnceLock<HashMap<Digest, usize>>,
    tree: merkle::Tree,
    executed_at: Instant,
    /// A certificate, and at least the links from it to this checkpoint. Neighbours share them.
    /// It is set to nothing if a snapshot takes execution past the block first.
    proof: SetOnce<Option<Arc<CheckpointProof>>>,
    /// Its proof would lead through checkpoints that this validator lacks, so none will come.
    pub is_unprovable: bool,
}

impl ExecutedBlock {
    pub(crate) fn new(checkpoint: Checkpoint, results: BlockResults, tree: merkle::Tree) -> Self {
        let BlockResults { envelopes: results, notices } = results;
        let (endings, executed_at, proof) = (OnceLock::new(), Instant::now(), SetOnce::new());
        Self {
            checkpoint,
            results,
            notices,
            endings,
            tree,
            executed_at,
            proof,
            is_unprovable: false,
        }
    }

    /// One that was not executed just now, so that its tree must be built.
    pub(crate) fn stored(checkpoint: Checkpoint, results: BlockResults) -> Self {
        let tree = results.tree();
        Self::new(checkpoint, results, tree)
    }

    pub(crate) fn proven(proof: CheckpointProof, results: BlockResults) -> Self {
        let block = Self::stored(*proof.checkpoint(), results);
        Self { proof: SetOnce::new_with(Some(Some(Arc::new(proof)))), ..block }
    }

    pub(crate) fn unprovable(checkpoint: Checkpoint, results: BlockResults) -> Self {
        Self { is_unprovable: true, ..Self::stored(checkpoint, results) }
    }

    pub(crate) fn has_results(&self) -> bool {
        !self.results.is_empty() || !self.notices.is_empty()
    }

    /// The position among its notices of the member's with that number.
    pub(crate) fn notice(&self, member: PartyId, number: u64) -> Option<usize> {
        self.notices.binary_search_by_key(&(member, number), |it| (it.member, it.number)).ok()
    }

    /// The position of the notice that tells the [end](Notice::ids_of_ends) with this id.
    pub(crate) fn ending(&self, instruction: Digest) -> Option<usize> {
        let endings = self.endings.get_or_init(|| {
            let notices = self.notices.iter().enumerate();
            notices.flat_map(|(at, notice)| notice.ids_of_ends().map(move |id| (id, at))).collect()
        });
        endings.get(&instruction).copied()
    }

    pub(crate) fn certified_notice(
        &self,
        position: usize,
        proof: CheckpointProof,
    ) -> CertifiedNotice {
        let path = self.tree.path(self.results.len() + position);
        CertifiedNotice { notice: self.notices[position].clone(), path, proof }
    }

    /// Whether there is no certificate to wait for.
    pub(crate) fn is_certified(&self) -> bool {
        self.proof.initialized() || self.is_unprovable
    }

    /// Waits until this block is certified, which it never is if this validator has diverged. Before the
    /// proof is given to anybody, it must be renewed if the block's epoch has ended.
    ///
    /// There is none if a snapshot has overtaken the block. Then only the store can prove it.
    pub(crate) async fn proof(&self) -> Option<CheckpointProof> {
        self.proof.wait().await;
        self.known_proof()
    }

    /// The same without waiting.
    pub(crate) fn known_proof(&self) -> Option<CheckpointProof> {
        self.proof.get()?.as_ref().map(|shared| self.own_part_of(shared))
    }

    fn own_part_of(
        &self,
        CheckpointProof { links, certificate }: &CheckpointProof,
    ) -> CheckpointProof {
        let link = |height| links[links.partition_point(|link| link.height < height)];
        let path = skip_list::path(certificate.checkpoint.height, self.checkpoint.height);
        let mut links = Vec::from_iter(path.map(link));
        links.reverse();
        CheckpointProof { links, certificate: certificate.clone() }
    }
}

/// Where an envelope stands in the chain.
#[derive(Clone)]
pub(crate) struct Place {
    pub block: Arc<ExecutedBlock>,
    pub position: usize,
}

impl Place {
    pub(crate) fn receipt(&self) -> Receipt {
        let first_index = self.block.results[self.position].first_index;
        Receipt { height: self.block.checkpoint.height, first_index }
    }

    pub(crate) fn certified(&self, proof: CheckpointProof) -> CertifiedResult {
        let result = self.block.results[self.position].clone();
        CertifiedResult { result, path: self.block.tree.path(self.position), proof }
    }
}

/// How far this validator's own results go. The store has all that are executed.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Progress {
    /// Whether there is a state yet. A large one takes seconds to load.
    pub loaded: bool,
    pub executed: Height,
    /// The highest executed height that a certificate has matched.
    pub certified: Height,
    pub certified_time: Timestamp,
    pub certified_epoch: Epoch,
    /// Its state is not the certified one, or it knows of a fork.
    pub diverged: bool,
    pub fork: Option<Fork>,
    /// Up to here, peers have been asked for the checkpoints of the gaps, and none has shown a fork.
    pub gaps_checked: Option<Height>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Divergence {
    pub computed: Checkpoint,
    pub certified: Checkpoint,
}

pub(crate) struct Certification {
    window: Mutex<Window>,
    progress: watch::Sender<Progress>,
    wait_seconds: Histogram,
    /// The data folder, in which a fork is noted.
    data: PathBuf,
}

#[derive(Default)]
struct Window {
    /// Consecutive blocks up to the last executed, of which the first `proven` are certified.
    blocks: VecDeque<Arc<ExecutedBlock>>,
    proven: usize,
    ahead: BTreeMap<Height, StateCertificate>,
    divergence: Option<Divergence>,
}

impl Certification {
    pub(crate) fn open(wait_seconds: Histogram, data: &Path) -> io::Result<Self> {
        let (window, progress) = Default::default();
        let certification = Self { window, progress, wait_seconds, data: data.into() };
        Fork::noted_in(data)?.into_iter().for_each(|fork| certification.found(fork));
        Ok(certification)
    }

    /// Adds the next executed block, or the one at which a state was loaded.
    pub(crate) fn executed(&self, block: Arc<ExecutedBlock>) {
        let Checkpoint { height, previous, .. } = block.checkpoint;
        let mut window = self.window.lock();
        if window.blocks.back().is_some_and(|last| last.checkpoint.id() != previous) {
            // Those that are proven keep their proofs.
            window.blocks.drain(..).for_each(|overtaken| drop(overtaken.proof.set(None)));
            window.proven = 0;
        }
        window.blocks.push_back(block);
        self.progress.send_modify(|progress| (progress.loaded, progress.executed) = (true, height));
        while let Some(first) = window.ahead.first_entry().filter(|first| *first.key() <= height) {
            let certificate = first.remove();
            self.compare(&mut window, certificate);
        }
        let old = window.proven.saturating_sub(KEPT_BLOCKS);
        window.proven -= old;
        window.blocks.drain(..old);
    }

    /// Takes a verified certificate for any height.
    pub(crate) fn certified(&self, certificate: StateCertificate) {
        let height = certificate.checkpoint.height;
        let mut window = self.window.lock();
        if window.blocks.back().is_some_and(|last| last.checkpoint.height >= height) {
            return self.compare(&mut window, certificate);
        }
        if window.ahead.len() >= MAX_AHEAD {
            window.ahead.pop_last();
        }
        window.ahead.insert(height, certificate);
    }

    pub(crate) fn block(&self, height: Height) -> Option<Arc<ExecutedBlock>> {
        let window = self.window.lock();
        window.position(height).map(|at| window.blocks[at].clone())
    }

    /// The first that `look` finds in the blocks that are in memory, from the newest back.
    pub(crate) fn find_recent<T>(
        &self,
        look: impl Fn(&Arc<ExecutedBlock>) -> Option<T>,
    ) -> Option<T> {
        self.window.lock().blocks.iter().rev().find_map(look)
    }

    pub(crate) fn last_executed(&self) -> Option<Checkpoint> {
        self.window.lock().blocks.back().map(|block| block.checkpoint)
    }

    /// The highest certified checkpoint, if execution has yet to reach it.
    pub(crate) fn furthest_ahead(&self) -> Option<Checkpoint> {
        self.window.lock().ahead.last_key_value().map(|(_, certificate)| certificate.checkpoint)
    }

    /// The lowest uncertified height, if blocks have waited longer than `patience` for a certificate.
    pub(crate) fn waiting_for(&self, patience: Duration) -> Option<Height> {
        let window = self.window.lock();
        // The first may stand for a loaded state, and have waited for the network to start.
        let second = window.blocks.get(window.proven + 1)?;
        let first = window.blocks[window.proven].checkpoint.height;
        (second.executed_at.elapsed() > patience).then_some(first)
    }

    pub(crate) fn divergence(&self) -> Option<Divergence> {
        self.window.lock().divergence
    }

    /// From now on the validator answers nobody and endorses nothing, also after a restart. The first fork counts,
    /// until an epoch's end makes it final.
    pub(crate) fn found(&self, mut fork: Fork) {
        let is_new = self.progress.send_if_modified(|progress| {
            let counts = |first: &Fork| first.sign != Sign::Rival || fork.sign != Sign::End;
            fork = progress.fork.filter(counts).unwrap_or(fork);
            progress.diverged = true;
            progress.fork.replace(fork) != Some(fork)
        });
        if is_new {
            tracing::error!(
                "FORKED: {fork}; answering no more; keep the data folder, and tell all operators"
            );
        }
        if let (Err(error), true) = (fork.note_in(&self.data), is_new) {
            tracing::error!("cannot note the fork in {}: {error}", self.data.display());
        }
    }

    /// The other chain has turned out to be the false one.
    pub(crate) fn refuted(&self, fork: Fork) {
        tracing::warn!(epoch = fork.epoch.0, "the epoch has ended on this chain; answering again");
        // If it stays, the next start refutes it again.
        let _ = fs::remove_file(self.data.join(fork.file_name()));
        let window = self.window.lock();
        self.progress.send_modify(|progress| {
            progress.fork = None;
            progress.diverged = window.divergence.is_some();
        });
    }

    pub(crate) fn checked_gaps_up_to(&self, last_gap: Option<Height>) {
        self.progress.send_modify(|progress| progress.gaps_checked = last_gap);
    }

    pub(crate) fn progress(&self) -> Progress {
        *self.progress.borrow()
    }

    pub(crate) async fn wait_for(&self, reached: impl FnMut(&Progress) -> bool) -> Progress {
        *self.progress.subscribe().wait_for(reached).await.expect("the sender is in self")
    }

    fn compare(&self, window: &mut Window, certificate: StateCertificate) {
        let certified = certificate.checkpoint;
        let Some(at) = window.position(certified.height) else { return };
        if at < window.proven || window.divergence.is_some() {
            return;
        }
        let computed = window.blocks[at].checkpoint;
        if computed.block != certified.block {
            let sign = if certified.next_epoch.is_some() { Sign::End } else { Sign::Rival };
            return self.found(Fork::at(&computed, sign));
        }
        if computed != certified {
            window.divergence = Some(Divergence { computed, certified });
            return self.progress.send_modify(|progress| progress.diverged = true);
        }
        let links = window.blocks.range(window.proven..at).map(|block| block.checkpoint).collect();
        let proof = Arc::new(CheckpointProof { links, certificate });
        for block in window.blocks.range(window.proven..=at) {
            block.proof.set(Some(proof.clone())).expect("a block is proven once");
            self.wait_seconds.observe(block.executed_at.elapsed().as_secs_f64());
        }
        window.proven = at + 1;
        self.progress.send_modify(|progress| {
            (progress.certified, progress.certified_time) = (certified.height, certified.time);
            progress.certified_epoch = certified.epoch;
        });
    }
}

impl Window {
    fn position(&self, height: Height) -> Option<usize> {
        self.blocks.binary_search_by_key(&height, |block| block.checkpoint.height).ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tallyrun_protocol::{Aggregate, Digest, bls};

    use super::*;

    fn chain(length: u64) -> Vec<Arc<ExecutedBlock>> {
        let mut previous = Digest::ZERO;
        let block = |height| {
            let checkpoint = Checkpoint {
                height: Height(height),
                block: Digest::ZERO,
                time: Timestamp(height),
                work: 0,
                results_root: Digest::ZERO,
                state_root: Digest::ZERO,
                previous,
                ..Checkpoint::default()
            };
            previous = checkpoint.id();
            Arc::new(ExecutedBlock::stored(checkpoint, BlockResults::default()))
        };
        (0..length).map(block).collect()
    }

    fn certification() -> Certification {
        Certification::open(Histogram::new([]), tempfile::tempdir().unwrap().path()).unwrap()
    }

    fn certificate(checkpoint: Checkpoint) -> StateCertificate {
        let quorum = Aggregate { signers: Default::default(), signature: bls::Signature([0; 96]) };
        StateCertificate { checkpoint, quorum }
    }

    #[test]
    fn a_certificate_proves_the_heights_below_it_whether_it_comes_early_or_late() {
        let (certification, chain) = (certification(), chain(6));
        certification.certified(certificate(chain[2].checkpoint));
        chain.iter().for_each(|block| certification.executed(block.clone()));
        certification.certified(certificate(chain[4].checkpoint));
        for (block, links) in chain.iter().zip([2, 1, 0, 1, 0]) {
            let proof = block.proof().now_or_never().flatten().unwrap();
            assert_eq!(proof.checkpoint(), &block.checkpoint);
            assert_eq!(proof.links.len(), links);
        }
        assert!(chain[5].proof().now_or_never().is_none());
    }

    #[test]
    fn nobody_waits_for_the_proof_of_a_block_that_a_snapshot_has_overtaken() {
        let (certification, chain) = (certification(), chain(6));
        certification.certified(certificate(chain[0].checkpoint));
        [0, 1, 5].into_iter().for_each(|height| certification.executed(chain[height].clone()));
        assert!(chain[0].known_proof().is_some());
        assert_eq!(chain[1].proof().now_or_never(), Some(None));
    }

    #[test]
    fn another_root_proves_nothing_and_marks_the_validator_diverged() {
        let (certification, chain) = (certification(), chain(3));
        chain.iter().for_each(|block| certification.executed(block.clone()));
        let other = Checkpoint { state_root: Digest([1; 32]), ..chain[1].checkpoint };
        certification.certified(certificate(other));
        assert!(certification.progress().diverged);
        assert!(chain.iter().all(|block| block.proof().now_or_never().is_none()));
    }
}
