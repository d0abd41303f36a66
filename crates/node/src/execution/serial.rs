//! Executing a stored block on one thread, in a state that is not the validator's own.

use tallyrun_executor::Executor;
use tallyrun_protocol::{CommittedBlock, Envelope, ed25519};
use tallyrun_state::{Executed, State};

/// Also returns the envelopes whose batches are well signed. An audit is a second opinion, so it uses no vectors.
pub(crate) fn execute(state: &mut State, committed: &CommittedBlock) -> (Vec<Envelope>, Executed) {
    let is_honest = |envelopes: &Vec<Envelope>| {
        ed25519::all_well_signed(&Vec::from_iter(envelopes), ed25519::Vectors::Off, rand::random())
    };
    let CommittedBlock { block, batches, .. } = committed;
    let protocol = state.registry().epoch().protocol;
    let envelopes = Vec::from_iter(
        batches.iter().map(|batch| batch.open(protocol)).filter(is_honest).flatten(),
    );
    let executed = state.execute(block, batches, &envelopes, &Executor::serial());
    (envelopes, executed)
}
