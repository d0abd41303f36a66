//! The reads that have no proof. Each is of a committed state at or above `min_height`, and states its height.

use std::sync::Arc;

use axum::response::{IntoResponse, Response};
use tallyrun_protocol::{
    Height, Timestamp,
    api::{Code, HEIGHT_HEADER, Problem},
};
use tallyrun_state::State;
use tokio::time::timeout_at;

use super::{
    accounts::Params,
    extract::{Caller, Query},
    reply::Reply,
};
use crate::clients::problem::retry;

pub(crate) async fn parties(caller: Caller, Query(params): Query<Params>) -> Reply {
    read(&caller, params, registry, |it, time| {
        caller.format.reply(&Vec::from_iter(it.parties(time)))
    })
    .await
}

/// The same without what they do.
pub(crate) async fn directory(caller: Caller, Query(params): Query<Params>) -> Reply {
    read(&caller, params, registry, |registry, _| {
        caller.format.reply(&Vec::from_iter(registry.directory()))
    })
    .await
}

pub(crate) async fn governors(caller: Caller, Query(params): Query<Params>) -> Reply {
    read(&caller, params, registry, |it, _| caller.format.reply(it.governors())).await
}

pub(crate) async fn motions(caller: Caller, Query(params): Query<Params>) -> Reply {
    read(&caller, params, registry, |it, _| caller.format.reply(&Vec::from_iter(it.motions())))
        .await
}

pub(crate) async fn appointments(caller: Caller, Query(params): Query<Params>) -> Reply {
    read(&caller, params, registry, |registry, _| {
        caller.format.reply(&Vec::from_iter(registry.appointments()))
    })
    .await
}

/// `look` also returns how many bytes it has taken. `reply` gets the time of the state's block.
pub(super) async fn read<T: Send + 'static>(
    Caller { shared, address, .. }: &Caller,
    Params { min_height, timeout_ms }: Params,
    look: impl Fn(&State) -> (T, usize) + Copy + Send + 'static,
    reply: impl FnOnce(T, Timestamp) -> Response,
) -> Reply {
    let min_height = shared.answering_from(min_height)?;
    let read = async {
        shared.certification.wait_for(|progress| progress.executed >= min_height).await;
        shared.execution_queue.read(address, min_height, look).await
    };
    let (found, _held, block) =
        timeout_at(timeout_ms.deadline(), read).await.map_err(|_| late())??;
    shared.answering()?;
    Ok(stating(block.checkpoint.height, reply(found, block.checkpoint.time)))
}

/// Execution only shares its registry, so a long list does not hold up the next block.
fn registry(state: &State) -> (Arc<tallyrun_ledger::Registry>, usize) {
    (state.registry().clone(), 0)
}

pub(super) fn stating(height: Height, reply: Response) -> Response {
    ([(HEIGHT_HEADER, height.0)], reply).into_response()
}

pub(super) fn late() -> Problem {
    retry(Code::Behind, "no committed state in time", 250)
}
