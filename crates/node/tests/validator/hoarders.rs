//! A liar that alone holds some history gives nothing false, but as little as it can.

use std::{
    collections::BTreeSet,
    fs,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use tallyrun_node::{
    BeforeHistory, Hooks,
    backfill_message::{Request, Wanted},
    config::History,
};
use tallyrun_protocol::{CertifiedBlock, Height, api::Fate};

use crate::{
    disks::grow,
    epochs::replace_keys,
    gaps::start_by_snapshot,
    network::{Network, eventually},
    snapshots::{frequent, pruned_past},
};

/// Validator 2 is the liar. Validators 0 and 1 keep hardly any blocks, and results for so long.
async fn with_a_hoarder(
    before_history: Box<BeforeHistory>,
    min_results_ms: Option<u64>,
) -> Network {
    let mut network = Network::lay_out(4);
    for peer in [0, 1] {
        network.config(peer).history =
            History { retention_mib: Some(0), min_results_ms, ..frequent() };
    }
    network.config(2).history = frequent();
    network.start(2, Hooks { before_history: Some(before_history), ..Hooks::default() });
    network.start_the_rest().await;
    network
}

/// Validator 3 comes back with a gap of which only the liar has at least so many heights.
async fn come_back_after(network: &mut Network, heights: u64) {
    let last = grow(network, 0).await + heights;
    for peer in [0, 1] {
        pruned_past(network, peer, last).await;
    }
    start_by_snapshot(network, 3, last).await;
}

/// One height for each such request that is repeated, which takes a second. It gives no other pages.
fn dripping(wanted: Wanted) -> Box<BeforeHistory> {
    let mut asked = BTreeSet::new();
    Box::new(move |request| match request.wanted {
        _ if request.wanted == wanted => {
            (!asked.insert(request.nonce)).then_some(Request { bottom: request.top, ..request })
        }
        Wanted::Checkpoints => Some(request),
        _ => Some(Request { bottom: request.top + 1, ..request }),
    })
}

#[tokio::test]
async fn a_liar_that_drips_recent_results_does_not_keep_the_thread_to_itself() {
    let (mut drip, drops) = (dripping(Wanted::Results), Arc::new(AtomicU64::new(0)));
    let counted = drops.clone();
    let counting = move |request: Request| {
        let given = drip(request);
        counted.fetch_add(given.is_some_and(|it| it.wanted == Wanted::Results).into(), Relaxed);
        given
    };
    let mut network = with_a_hoarder(Box::new(counting), Some(0)).await;
    network.stop(3);
    come_back_after(&mut network, 100).await;
    let written = network.config(3).data.join("recomputed");
    eventually(async || (written.exists() || drops.load(Relaxed) >= 15).then_some(())).await;
    assert!(written.exists(), "it is still fetching, and has written nothing");
}

#[tokio::test]
async fn a_liar_that_drips_a_gap_keeps_back_neither_proofs_nor_recent_results() {
    let mut network = with_a_hoarder(dripping(Wanted::Page), None).await;
    let held = grow(&network, 3).await;
    network.stop(3);
    let never_sent = network.payment(1, 0);
    replace_keys(&mut network, 1).await;
    come_back_after(&mut network, 100).await;

    let (id, expiry, body) =
        (never_sent.id(), never_sent.content().expiry, never_sent.outline().body);
    let path = format!("/v1/envelopes/{id}?wait=none&expiry={expiry}&body={body}");
    eventually(async || matches!(network.get(3, &path).await, Ok(Fate::Expired(_))).then_some(()))
        .await;
    let path = format!("/v1/blocks?height={held}&limit=1");
    eventually(async || network.get::<Vec<CertifiedBlock>>(3, &path).await.ok()).await;
}

#[tokio::test]
async fn a_sole_holder_with_many_holes_supplies_all_that_lies_between_them() {
    // It lacks every tenth height.
    let rotted = |request: Request| {
        let hole = Height(request.top.0 / 10 * 10);
        Some(match request.wanted {
            Wanted::Foothold if request.top == hole => {
                Request { top: Height(hole.0 - 1), ..request }
            }
            Wanted::Page => Request { bottom: request.bottom.max(hole + 1), ..request },
            Wanted::Block(_) => Request { bottom: request.top + 1, ..request },
            _ => request,
        })
    };
    let mut network = with_a_hoarder(Box::new(rotted), None).await;
    network.stop(3);
    come_back_after(&mut network, 200).await;
    let (data, name) = (network.config(3).data.clone(), network.layout.genesis.network());
    eventually(async || {
        let gaps = tallyrun_store::Reader::inspect(&data, name).ok()?.whole_heights().gaps();
        (gaps.len() > 17 && gaps.iter().all(|gap| gap.start() == gap.end())).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_liar_that_offers_a_height_at_a_time_gets_only_its_share_of_stretches() {
    let (mut offered, refusals) = (BTreeSet::new(), Arc::new(AtomicU64::new(0)));
    let counted = refusals.clone();
    // It proves the middle of each gap, and gives that one height.
    let shred = move |request: Request| {
        let middle = Height(request.top.0.midpoint(request.bottom.0));
        Some(match request.wanted {
            Wanted::Foothold if middle > request.bottom => {
                offered.insert(middle);
                counted.store(0, Relaxed);
                Request { top: middle, ..request }
            }
            Wanted::Page if offered.contains(&request.top) => {
                Request { bottom: request.top, ..request }
            }
            Wanted::Page | Wanted::Foothold => {
                counted.fetch_add((offered.len() >= 16).into(), Relaxed);
                Request { bottom: request.top + 1, ..request }
            }
            _ => request,
        })
    };
    let mut network = with_a_hoarder(Box::new(shred), None).await;
    network.stop(3);
    come_back_after(&mut network, 100).await;

    // So each gap has been tried again since the last offer.
    eventually(async || (refusals.load(Relaxed) > 34).then_some(())).await;
    let stretches = fs::read_dir(network.config(3).data.join("backfill")).unwrap().count();
    // The honest peers may have given some too, of blocks that they had yet to prune.
    assert!(stretches < 24, "it has {stretches} stretches");
}
