//! Reading an account, the assets, a series or a used id, with a proof.

use serde::Deserialize;
use tallyrun_protocol::{
    AccountId, CertifiedAccount, CertifiedAssets, CertifiedGuard, CheckpointProof, GuardKey,
    Height, Holding, Listing,
    api::{Code, Problem},
};
use tallyrun_state::State;
use tokio::time::{sleep, timeout_at};

use super::{
    extract::{Caller, Path, Query, TimeoutMs},
    history,
    passes::Restricted,
    reply::Reply,
};
use crate::{
    clients::problem::{refuse, retry},
    execution::queue::READ_PATIENCE,
};

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Params {
    pub min_height: Height,
    pub timeout_ms: TimeoutMs,
}

pub(crate) async fn read(
    caller: Caller,
    restricted: Option<axum::Extension<Restricted>>,
    Path(id): Path<AccountId>,
    Query(params): Query<Params>,
) -> Reply {
    if restricted.is_some() && id != AccountId::NONE {
        Err(Restricted::refusal())?;
    }
    let prove = move |state: &State| {
        let proof = state.prove(id);
        let listed = proof.account.as_ref().map_or(0, |it| it.holdings.len() + it.held.len());
        (proof, listed * size_of::<Holding>())
    };
    let (state, proof) = certified(&caller, params, prove).await?;
    Ok(caller.format.reply(&CertifiedAccount { state, proof }))
}

pub(crate) async fn assets(caller: Caller, Query(params): Query<Params>) -> Reply {
    // Execution only shares its registry, so a long list does not hold up the next block.
    let share = |state: &State| {
        let registry = state.registry().clone();
        let bytes = registry.listings().len() * size_of::<Listing>();
        ((registry, state.summary()), bytes)
    };
    let ((registry, summary), proof) = certified(&caller, params, share).await?;
    let listings = registry.listings().cloned().collect();
    Ok(caller.format.reply(&CertifiedAssets {
        listings,
        registry: registry.outline(),
        summary,
        proof,
    }))
}

pub(crate) async fn guard(
    caller: Caller,
    Path(key): Path<GuardKey>,
    Query(params): Query<Params>,
) -> Reply {
    let prove = move |state: &State| (state.prove_guard(key), 0);
    let (state, proof) = certified(&caller, params, prove).await?;
    let state = state.ok_or_else(|| {
        refuse(Code::BadRequest, "series and used ids need protocol version 3".to_string())
    })?;
    Ok(caller.format.reply(&CertifiedGuard { state, proof }))
}

/// Reads from the latest state that commits, then waits until that state is certified. `read` also
/// returns how many bytes it has taken.
pub(super) async fn certified<T: Send + 'static>(
    caller: &Caller,
    Params { min_height, timeout_ms }: Params,
    read: impl Fn(&State) -> (T, usize) + Copy + Send + 'static,
) -> Result<(T, CheckpointProof), Problem> {
    let Caller { shared, address, .. } = caller;
    let min_height = shared.answering_from(min_height)?;
    let look = || shared.execution_queue.read(address, min_height, read);
    // If the chain stalls before that state is certified, another look is shown an earlier one.
    let after_a_stall = async {
        loop {
            let executed = shared.certification.progress().executed;
            sleep(READ_PATIENCE).await;
            if shared.certification.progress().executed == executed
                && let Ok(earlier) = look().await
                && earlier.2.is_certified()
            {
                return earlier;
            }
        }
    };
    let proven = async {
        shared.certification.wait_for(|progress| progress.executed >= min_height).await;
        let latest = look().await?;
        let latest_block = latest.2.clone();
        let (found, _held, block) = tokio::select! {
            biased;
            _ = latest_block.proof() => latest,
            earlier = after_a_stall => earlier,
        };
        Ok((found, history::proof(caller, &block).await?))
    };
    let proven = timeout_at(timeout_ms.deadline(), proven).await;
    shared.answering()?;
    proven.map_err(|_| {
        let certified = shared.certification.progress().certified;
        let message = format!("no certified state in time; this validator is at {certified}");
        retry(Code::Behind, message, 250)
    })?
}
