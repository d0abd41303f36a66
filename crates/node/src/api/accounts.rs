//! Reading an account, with its proof.

use std::sync::Arc;

use axum::{Extension, extract::State};
use serde::Deserialize;
use tallyrun_protocol::{
    AccountId, CertifiedAccount, Height, Holding,
    api::{Code, Problem},
};
use tokio::time::timeout_at;

use super::{
    extract::{Path, Query, TimeoutMs},
    reply::{Format, Reply},
};
use crate::api::{address::Address, history, problem::retry, shared::Shared};

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Params {
    min_height: Height,
    timeout_ms: TimeoutMs,
}

pub(crate) async fn read(
    State(shared): State<Arc<Shared>>,
    Path(id): Path<AccountId>,
    Query(Params { min_height, timeout_ms }): Query<Params>,
    format: Format,
    Extension(address): Extension<Arc<Address>>,
) -> Reply {
    shared.answering()?;
    let account =
        timeout_at(timeout_ms.deadline(), certified(&shared, &address, id, min_height)).await;
    shared.answering()?;
    let account = account.map_err(|_| {
        let certified = shared.certification.progress().certified;
        let message = format!("no certified state in time; this validator is at {certified}");
        retry(Code::Behind, message, 250)
    })??;
    Ok(format.reply(&account))
}

/// Proves the account in the latest state that commits, then waits until that state is certified.
async fn certified(
    shared: &Arc<Shared>,
    address: &Arc<Address>,
    id: AccountId,
    min_height: Height,
) -> Result<CertifiedAccount, Problem> {
    shared.certification.wait_for(|progress| progress.executed >= min_height).await;
    let prove = move |state: &tallyrun_state::State| {
        let proof = state.prove(id);
        let listed = proof.account.as_ref().map_or(0, |it| it.holdings.len() + it.held.len());
        (proof, listed * size_of::<Holding>())
    };
    let (state, _held, block) = shared.execution_queue.read(address, prove).await?;
    Ok(CertifiedAccount { state, proof: history::proof(shared, address, &block).await? })
}
