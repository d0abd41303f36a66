//! What the validator's threads have in common, and which thread gets which part of it.
//!
//! The genesis and the identity do not change. Of the rest, each of these *values* has
//! one writer, and whoever else has news for it sends that thread a message:
//!
//! | Value | Written by | Read by |
//! |---|---|---|
//! | `config`, the API's certificate | the process's main thread, on SIGHUP | `epochs`, `api` |
//! | `node_status` | `ordering` | `api`, `epochs` |
//! | `epochs` | `ordering` | `api`, `execute`, `transfer`, `backfill`, `epochs` |
//! | `releases` | `ordering` | `api`, and whoever holds the `Post` |
//! | `registry` | `execute` | `api`, `ordering` |
//! | `snapshot_search` | `transfer` | `api` |
//!
//! And these are *meeting places*, where one thread leaves something for another:
//!
//! | Meeting place | Who leaves what | Who takes it |
//! |---|---|---|
//! | `ordering` | `api`, `execute`, `transfer` and `disk`: an [`Input`](crate::mailbox::Input) | `ordering` |
//! | `sigverify` | `ordering`: batches; `signatures`: verdicts | `execute` |
//! | `execution_queue` | `ordering`: blocks; `api`: reads; `transfer`: a state | `execute` |
//! | `certification` | `execute`: results; `ordering` and `execute`: certificates | `api`, `transfer` |
//! | `tickets`, `holds` | `ordering` and `execute`: what became of an envelope | `api` |
//! | `shares` | `api` and `ordering`: the members' shares | `api` |
//! | `latest` | `execute`: new transactions; `api`: those of history | `api` |
//! | `budgets` | `execute`: room for a party's admissions, and a standby's | `api` |
//! | `snapshot_store` | `snapshots` and `transfer`: files | `queries`, `execute` |

use std::{sync::Arc, time::Instant};

use anyhow::Result;
use parking_lot::Mutex;
use strum::VariantNames;
use tallyrun_admission::{budgets::Budgets, holds::Holds, refusal::Reason};
use tallyrun_ledger::Registry;
use tallyrun_protocol::Epochs;
use tokio_util::sync::CancellationToken;

use crate::{
    admission::tickets::Tickets,
    api,
    certification::Certification,
    execution::{self, latest::Latest, queue::ExecutionQueue, sigverify::SigVerify},
    frames::post::Post,
    metrics::Metrics,
    ordering,
    reload::Reloader,
    runtime::published::Writer,
    setup::identity::Identity,
    shares::Shares,
    snapshots::{SnapshotStore, writer},
    sync::rival_ends::Judge,
    sync::{epochs, queries, snapshots::state_sync},
    upgrade::releases::Releases,
};

/// The handles of each thread, under its name.
pub(crate) struct Dealt {
    pub ordering: ordering::driver::Handles,
    pub disk: ordering::disk::Handles,
    pub queries: queries::Handles,
    pub signatures: Arc<SigVerify>,
    pub execute: execution::driver::Handles,
    pub snapshots: writer::Handles,
    pub transfer: state_sync::Handles,
    pub epochs: epochs::Handles,
    pub api: api::shared::Shared,
    pub mending_trouble: Writer<Option<String>>,
}

pub(crate) fn deal(
    reloader: &Reloader,
    identity: Identity,
    epochs: Epochs,
    links: tallyrun_net::Sender,
    history: tallyrun_store::Reader,
    stop: &CancellationToken,
) -> Result<Dealt> {
    let (config, ordering) = (reloader.config.lock().clone(), reloader.ordering.clone());
    let identity = Arc::new(identity);
    let (genesis, me, committee) = (identity.genesis.clone(), identity.me, epochs.latest().clone());
    let epochs = Writer::new(epochs);
    let known = epochs.reader();
    let metrics = Arc::new(Metrics::default());
    // An alert misses the first increase of a counter that did not begin at zero.
    Reason::VARIANTS.iter().for_each(|reason| drop(metrics.no_room.counter(reason)));

    let (node_status, snapshot_search) = (Writer::default(), Writer::default());
    let (pruning_trouble, mending_trouble) = (Writer::default(), Writer::default());
    let registry = Writer::new(Arc::new(Registry::new(&genesis)?));
    let releases = Releases::default();
    let post = Post { links: links.clone(), releases: releases.reader(), epochs: known.clone() };
    let witness = Arc::new(crate::sync::twins::Witness::new(post.clone()));
    let latest = Arc::<Mutex<Latest>>::default();
    let shares = Shares {
        board: Arc::default(),
        registry: registry.reader(),
        epochs: known.clone(),
        post: post.clone(),
    };

    let sigverify = Arc::new(SigVerify::new(&genesis, &config.execution)?);
    let execution_queue = Arc::new(ExecutionQueue::default());
    let certification =
        Arc::new(Certification::open(metrics.stages.certificate.clone(), &config.data)?);
    let tickets = Tickets::default();
    let holds = Holds::new(me, committee.seats());
    let budgets = Arc::new(Mutex::new(Budgets::new(committee.size(), Instant::now())));
    let snapshot_store = Arc::new(SnapshotStore::new(&config.data).beside(history.clone()));

    Ok(Dealt {
        epochs: epochs::Handles {
            config: reloader.config.reader(),
            epochs: known.clone(),
            judge: Judge::new(identity.clone(), history.clone()).into(),
            witness: witness.clone(),
            links: links.clone(),
            node_status: node_status.reader(),
            ordering: ordering.clone(),
            stop: stop.clone(),
        },
        api: api::shared::Shared {
            config: config.clone(),
            tls: reloader.tls.reader(),
            genesis: genesis.clone(),
            epochs: epochs.reader(),
            me,
            identity: identity.clone(),
            links: links.clone(),
            history: history.clone(),
            ordering: ordering.clone(),
            node_status: node_status.reader(),
            execution_queue: execution_queue.clone(),
            certification: certification.clone(),
            registry: registry.reader(),
            snapshot_search: snapshot_search.reader(),
            history_troubles: [pruning_trouble.reader(), mending_trouble.reader()],
            old_blocks: api::old_blocks::cache(),
            tickets: tickets.clone(),
            holds: holds.clone(),
            shares: shares.clone(),
            budgets: budgets.clone(),
            latest: latest.clone(),
            releases: releases.reader(),
            metrics: metrics.clone(),
            stop: stop.clone(),
        },
        ordering: ordering::driver::Handles {
            config: config.clone(),
            genesis: genesis.clone(),
            identity,
            epochs,
            me,
            links: links.clone(),
            post: post.clone(),
            shares,
            node_status,
            releases,
            witness,
            stop: stop.clone(),
            sigverify: sigverify.clone(),
            execution_queue: execution_queue.clone(),
            certification: certification.clone(),
            tickets: tickets.clone(),
            holds: holds.clone(),
            metrics: metrics.clone(),
        },
        disk: ordering::disk::Handles {
            min_free_mib: config.admission.min_free_mib,
            ordering: ordering.clone(),
            metrics: metrics.clone(),
        },
        queries: queries::Handles {
            execution_queue: execution_queue.clone(),
            config: config.clone(),
            epochs: known.clone(),
            links: links.clone(),
            history: history.clone(),
            snapshot_store: snapshot_store.clone(),
            metrics: metrics.clone(),
        },
        signatures: sigverify.clone(),
        mending_trouble,
        snapshots: writer::Handles {
            trouble: pruning_trouble,
            genesis: genesis.clone(),
            certification: certification.clone(),
            config: config.clone(),
            snapshot_store: snapshot_store.clone(),
        },
        transfer: state_sync::Handles {
            config: config.clone(),
            genesis: genesis.clone(),
            epochs: known.clone(),
            links,
            history: history.clone(),
            ordering: ordering.clone(),
            execution_queue: execution_queue.clone(),
            certification: certification.clone(),
            snapshot_store: snapshot_store.clone(),
            snapshot_search,
        },
        execute: execution::driver::Handles {
            config,
            genesis,
            epochs: known,
            me,
            history,
            ordering,
            sigverify,
            execution_queue,
            certification,
            registry,
            snapshot_store,
            tickets,
            holds,
            budgets,
            latest,
            metrics,
        },
    })
}
