//! Finds for clients what the validator has executed, in memory if it can and else in the store.

use std::{collections::HashMap, sync::Arc};

use tallyrun_protocol::{
    CertifiedBlock, CheckpointProof, Digest, Envelope, EnvelopeResult, Height, Timestamp,
    api::{Code, Problem},
};
use tallyrun_store as store;
use tokio::task::spawn_blocking;

use crate::{
    certification::{ExecutedBlock, Place},
    clock,
    problem::{internal, refuse},
    screening,
    shared::Shared,
};

pub enum Search {
    Found(Place),
    /// Not executed yet, but on its way.
    Coming,
    /// In no block of its window that has been executed.
    Absent,
    /// This validator does not hold all the results that it could be among.
    Inconclusive,
}

/// Looks through the envelope's window or, without its expiry, through all history.
pub async fn search(
    shared: &Arc<Shared>,
    id: Digest,
    expiry: Option<Timestamp>,
) -> Result<Search, Problem> {
    let horizon_ms = shared.genesis.parameters.horizon_ms;
    let since = Timestamp(expiry.map_or(0, |expiry| expiry.0.saturating_sub(horizon_ms)));
    let executed = shared.certification.progress().executed;
    // Every submission comes this way, and the index of the live windows is small and cached.
    let lookup = if expiry.is_some_and(|expiry| expiry >= clock::wall()) {
        shared.history.find(&id, since).map_err(unreadable)?
    } else {
        off_thread(shared, move |shared| shared.history.find(&id, since).map_err(unreadable))
            .await?
    };
    let height = match lookup {
        store::Lookup::Found { height, .. } => height,
        // Straight after a snapshot from peers, the state is ahead of the results.
        store::Lookup::Absent { through } if through.height >= executed => {
            return Ok(Search::Absent);
        }
        store::Lookup::Absent { .. } | store::Lookup::Unknown => return Ok(Search::Inconclusive),
    };
    if height > shared.certification.progress().executed {
        return Ok(Search::Coming);
    }
    let block = match shared.certification.block(height) {
        Some(block) => block,
        None => {
            let load = move |shared: &Shared| {
                let (proof, results) = proven(shared, height)?;
                Ok(Arc::new(ExecutedBlock::proven(proof, results)))
            };
            off_thread(shared, load).await?
        }
    };
    let position = block.results.iter().position(|result| result.envelope == id);
    Ok(Search::Found(Place { position: position.ok_or_else(|| lacks(height))?, block }))
}

pub async fn off_thread<T: Send + 'static>(
    shared: &Arc<Shared>,
    read: impl FnOnce(&Shared) -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let shared = shared.clone();
    spawn_blocking(move || read(&shared)).await.map_err(internal)?
}

/// A certified height, with the envelopes that reach `index` or beyond.
pub fn certified_block(
    shared: &Shared,
    height: Height,
    index: u32,
) -> Result<CertifiedBlock, Problem> {
    let (proof, results) = proven(shared, height)?;
    let committed = shared.history.committed(height).map_err(unreadable)?;
    let mut ordered = HashMap::<Digest, Envelope>::with_capacity(results.len());
    for envelope in
        committed.ok_or_else(|| lacks(height))?.batches.iter().flat_map(screening::parse)
    {
        // Of several copies with one id, the first that is well signed was executed.
        if ordered.get(&envelope.id()).is_none_or(|it| *it != envelope && !it.is_well_signed()) {
            ordered.insert(envelope.id(), envelope);
        }
    }
    let end = |result: &EnvelopeResult| result.first_index as usize + result.outcomes.len();
    let wanted = results.iter().filter(|result| end(result) > index as usize);
    let envelopes: Option<_> = wanted.map(|result| ordered.remove(&result.envelope)).collect();
    Ok(CertifiedBlock { envelopes: envelopes.ok_or_else(|| lacks(height))?, results, proof })
}

/// The lowest height whose block and results are both held.
pub fn oldest(shared: &Shared) -> Height {
    let history = &shared.history;
    *history.committed_heights().start().max(history.executed_heights().start())
}

pub fn check_held(shared: &Shared, height: Height) -> Result<(), Problem> {
    let oldest = oldest(shared);
    if height < oldest {
        let message = format!("this validator's history begins at height {oldest}; ask another");
        return Err(refuse(Code::Pruned, message));
    }
    Ok(())
}

fn proven(
    shared: &Shared,
    height: Height,
) -> Result<(CheckpointProof, Vec<EnvelopeResult>), Problem> {
    let proof = shared.history.proof(height).map_err(unreadable)?;
    let results = shared.history.results(height).map_err(unreadable)?;
    proof.zip(results.map(|(_, results)| results)).ok_or_else(|| lacks(height))
}

fn unreadable(error: store::Error) -> Problem {
    match error {
        store::Error::Pruned => refuse(Code::Pruned, error),
        _ => internal(error),
    }
}

fn lacks(height: Height) -> Problem {
    internal(format!("the store lacks a part of height {height}"))
}
