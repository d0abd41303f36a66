//! Which validators are ready for the next protocol version, by their declarations on the ledger.

use std::{convert::Infallible, sync::Arc, time::Duration};

use tallyrun_ledger::Registry;
use tallyrun_protocol::{NEWEST_PROTOCOL, api::NextProtocol};
use tokio::time::sleep;

use crate::runtime::published::Reader;

const LOG_PERIOD: Duration = Duration::from_secs(5);

/// Absent until some validator has declared a version beyond the active one.
pub(crate) fn of(registry: &Registry) -> Option<NextProtocol> {
    let (epoch, declared) = (registry.epoch(), Vec::from_iter(registry.declared_protocols()));
    let (ready, not_ready): (Vec<_>, Vec<_>) =
        epoch.validators().map(|(id, _)| id).partition(|id| declared[id.index()] > epoch.protocol);
    (!ready.is_empty()).then(|| NextProtocol {
        protocol: epoch.protocol + 1,
        has_quorum: not_ready.len() <= epoch.max_faulty(),
        not_ready,
    })
}

/// Whether the governors could now take this validator's vote, and go on to a version that halts it.
pub(crate) fn is_upgrade_due(next: &NextProtocol) -> bool {
    next.has_quorum && next.protocol > NEWEST_PROTOCOL
}

/// Logs each change.
pub(crate) async fn log(registry: &Reader<Arc<Registry>>) -> Infallible {
    let mut logged = None;
    loop {
        sleep(LOG_PERIOD).await;
        let registry = registry.lock().clone();
        let now = of(&registry);
        if let Some(next) = now.as_ref().filter(|_| now != logged) {
            let (protocol, seats) = (next.protocol, &registry.epoch().seats);
            let not_ready = Vec::from_iter(next.not_ready.iter().map(|id| &seats[id.index()].name));
            tracing::info!(?not_ready, "validators are declaring protocol version {protocol}");
            if is_upgrade_due(next) {
                tracing::warn!(
                    "a quorum is ready for protocol version {protocol}, which this software does not \
                     support; upgrade it, or it will halt when the governors raise the version"
                );
            }
        }
        logged = now;
    }
}
