//! A true snapshot from a liar costs no history.

use std::{
    collections::HashMap,
    fs,
    sync::{Arc, OnceLock},
    time::Duration,
};

use tallyrun_consensus::{Message, Now};
use tallyrun_node::{Hooks, Interceptor, Outgoing, config::History};
use tallyrun_protocol::{Block, CertifiedBlock, Digest, Envelope, Height, ValidatorId, api::Fate};
use tallyrun_store::Reader;

use crate::{
    epochs::replace_keys,
    gaps::{read_chain, start_by_snapshot},
    network::{Network, eventually},
    sieve::sieve,
    snapshots::{frequent, pruned_past, running, snapshot_above},
};

const DELTA_PERIOD_MS: u64 = 1_000;

/// Keeps its endorsements to itself, and falls silent after its vote for a block that has payments and a delta.
struct Hoarder {
    blocks: HashMap<Digest, Block>,
    last: Arc<OnceLock<Height>>,
}

impl Hoarder {
    fn note(&mut self, message: &Message) {
        if let Message::Proposal(proposal) = message {
            self.blocks.insert(proposal.block.id(), proposal.block.clone());
        }
    }

    fn sends(&mut self, message: &Message) -> bool {
        let is_silent = self.last.get().is_some();
        self.note(message);
        if let Message::Vote(vote) = message
            && let Some(block) = self.blocks.get(&vote.block)
            && let Some(parent) = self.blocks.get(&block.parent)
            && block.work > parent.work
            && block.time.0 / DELTA_PERIOD_MS > parent.time.0 / DELTA_PERIOD_MS
        {
            self.last.get_or_init(|| block.height);
        }
        !is_silent && !matches!(message, Message::Endorsement(_))
    }
}

impl Interceptor for Hoarder {
    fn received(&mut self, _: Now, _: ValidatorId, message: &Message) {
        self.note(message);
    }

    fn send(&mut self, _: Now, mut outgoing: Vec<Outgoing>) -> Vec<Outgoing> {
        outgoing.retain(|it| self.sends(&it.message));
        outgoing
    }

    fn deadline(&self) -> Option<u64> {
        None
    }
}

fn hiding_up_to(hides_up_to: Height) -> Hooks {
    Hooks { hides_up_to, ..Hooks::default() }
}

#[tokio::test]
async fn a_block_whose_certificate_a_liar_alone_has_outlasts_that_liars_snapshot() {
    let delta_period_ms = DELTA_PERIOD_MS.try_into().unwrap();
    let history = History { delta_period_ms, snapshot_min_mib: 0, ..History::default() };
    let mut network = running(history).await;
    snapshot_above(&mut network, 3, Height(0)).await;
    network.stop(3);
    let last = Arc::new(OnceLock::new());
    let hoarder = Box::new(Hoarder { blocks: HashMap::new(), last: last.clone() });
    network.start(3, Hooks { messages: Some(hoarder), ..hiding_up_to(Height(u64::MAX)) });
    network.start_the_rest().await;
    network.stop(2);
    let last = eventually(async || {
        network.submit(0, "none", network.payment(1, 100_000).bytes()).await.ok();
        last.get().copied()
    })
    .await;

    // Only the liar's offer can take them there.
    for honest in [0, 1] {
        network.until(honest, |status| status.executed >= last).await;
    }
    network.stop(3);
    network.start(2, Hooks::default());
    for honest in [0, 1] {
        let status = network.until(honest, |status| status.certified > last).await;
        assert_eq!(status.oldest, Height(1));
        assert!(!read_chain(&network, honest, last).await.is_empty());
    }
}

/// All stop at once, and validator 3 stays away while the others go on. They then hide the heights up to
/// `hidden` above its last commit, which is returned.
async fn away_from_peers_that_hide(network: &mut Network, hidden: u64) -> Height {
    [3, 0, 1, 2].into_iter().for_each(|validator| network.stop(validator));
    let id = network.layout.genesis.network();
    let last = *Reader::inspect(&network.config(3).data, id).unwrap().committed_heights().end();
    for peer in 0..3 {
        network.config(peer).history = frequent();
        network.start(peer, hiding_up_to(last + hidden));
    }
    for peer in 0..3 {
        snapshot_above(network, peer, last + 40).await;
    }
    // What they have queued for it would lead it from its own blocks to theirs.
    (0..3).for_each(|peer| network.stop(peer));
    (0..3).for_each(|peer| network.start(peer, hiding_up_to(last + hidden)));
    last
}

/// Validator 3 is stopped, and holds the block above the returned height, which its peers hide.
async fn about_to_strand() -> (Network, Envelope, Height) {
    about_to_strand_in(Network::running(4).await).await
}

async fn about_to_strand_in(mut network: Network) -> (Network, Envelope, Height) {
    let envelope = network.payment(25, 100_000);
    network.settle(3, &envelope).await;
    // Without certificates a block commits by its child's QC, so that child is always held.
    for peer in 0..3 {
        network.stop(peer);
        network.start(peer, sieve(|message, _| !matches!(message, Message::Endorsement(_))));
    }
    network.until(3, |status| status.executed > status.certified + 4).await;
    let last = away_from_peers_that_hide(&mut network, 1).await;
    (network, envelope, last)
}

#[tokio::test]
async fn stranded_blocks_that_could_not_be_read_at_first_are_tried_again() {
    let (mut network, _, last) = about_to_strand().await;
    let unreadable = network.config(3).data.join("stranded/1-1000000-0");
    fs::create_dir_all(&unreadable).unwrap();
    start_by_snapshot(&mut network, 3, last + 40).await;
    network.until(3, |status| status.certified > last + 40 && status.oldest <= last + 2).await;
    // The peers have supplied all that they will, so the first attempt is due.
    tokio::time::sleep(Duration::from_secs(3)).await;
    fs::remove_dir(unreadable).unwrap();
    network.until(3, |status| status.oldest == Height(1)).await;
}

#[tokio::test]
async fn a_stranded_block_that_no_peer_supplies_is_filled_in_from_the_own_disk() {
    let (mut network, envelope, last) = about_to_strand().await;
    start_by_snapshot(&mut network, 3, last + 40).await;

    network.until(3, |status| status.oldest == Height(1) && status.health.healthy).await;
    assert!(read_chain(&network, 3, last + 40).await.contains(&envelope));
    let stranded = network.config(3).data.join("stranded");
    eventually(async || (fs::read_dir(&stranded).unwrap().count() == 0).then_some(())).await;
}

#[tokio::test]
async fn a_gap_that_stays_takes_neither_the_snapshots_checkpoint_nor_the_receipts_below_it() {
    let mut network = Network::running(4).await;
    let envelope = network.payment(25, 100_000);
    let settled = network.settle(3, &envelope).await.height();
    let last = away_from_peers_that_hide(&mut network, 1 << 40).await;
    let (first, _) = start_by_snapshot(&mut network, 3, last + 40).await;
    let later = replace_keys(&mut network, 1).await;
    network.until(3, |status| status.certified >= later && status.health.healthy).await;

    let fate = network.get(3, &format!("/v1/envelopes/{}", envelope.id())).await;
    assert!(matches!(fate, Ok(Fate::Committed(it)) if it.height == settled), "{fate:?}");
    network.stop(3);
    let id = network.layout.genesis.network();
    let history = Reader::inspect(&network.config(3).data, id).unwrap();
    assert!(matches!(history.checkpoint(Height(first.0 - 1)), Ok(Some(_))));
}

#[tokio::test]
async fn a_block_that_a_peer_has_stranded_is_served_many_snapshots_later_by_one_that_has_pruned_its_start()
 {
    let mut network = Network::lay_out(4);
    network.config(3).history = History { retention_mib: Some(0), ..frequent() };
    network.start_the_rest().await;
    pruned_past(&network, 3, Height(1)).await;
    network.stop(3);
    network.config(3).history = frequent();
    let data = network.config(3).data.clone();
    // So it cannot fill in its start before the peers hide that.
    std::os::unix::fs::symlink("nowhere/at/all", data.join("backfill")).unwrap();
    network.start(3, Hooks::default());
    let (mut network, _, last) = about_to_strand_in(network).await;
    fs::remove_file(data.join("backfill")).unwrap();

    // It can never read its own copy.
    fs::create_dir_all(data.join("stranded/1-1000000-0")).unwrap();
    start_by_snapshot(&mut network, 3, last + 40).await;
    for _ in 0..3 {
        let status = network.until(3, |status| status.certified > last + 40).await;
        snapshot_above(&mut network, 3, status.certified).await;
    }
    let (path, theirs) =
        (format!("/v1/blocks?height={}", last + 1), network.config(0).data.join("stranded"));
    fs::create_dir_all(&theirs).unwrap();
    eventually(async || {
        // The peer only hides that height, and so lets go of the file now and then.
        for file in fs::read_dir(data.join("stranded")).unwrap().flatten() {
            fs::hard_link(file.path(), theirs.join(file.file_name())).ok();
        }
        network.get::<Vec<CertifiedBlock>>(3, &path).await.ok()
    })
    .await;
}
