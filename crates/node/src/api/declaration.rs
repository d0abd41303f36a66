//! Keeps this validator's declaration on the ledger equal to what its software supports.
//!
//! That also lowers it when an operator goes back to an older release, so that the governors cannot
//! raise the protocol on the strength of support that is no longer there. It is checked for as long as
//! the validator runs, because a declaration by the release before may still be on its way.
//!
//! An observer has no lane, so it hands its declaration to whoever asks. The ledger gives no vote without one.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use axum::extract::State;
use tallyrun_admission::purpose::Purpose;
use tallyrun_ledger::Holder;
use tallyrun_protocol::{Entry, Envelope, NEWEST_PROTOCOL, Timestamp, Transaction, api::Code};
use tokio::time::sleep;

use crate::{
    api::{
        ingress::Ingress,
        reply::{Format, Reply},
        shared::Shared,
    },
    clients::{
        address::Address,
        problem::{RETRY_MS, retry},
    },
};

const PERIOD: Duration = Duration::from_millis(250);
/// No second declaration is sent until the first has expired, since each costs the validator bytes.
const LIFETIME_MS: u64 = 20_000;

/// `address` pays for the checks at the ingress.
pub(crate) async fn keep(shared: &Shared, ingress: &Ingress, address: Arc<Address>) -> Infallible {
    let mut pending_until = Timestamp(0);
    loop {
        sleep(PERIOD).await;
        let declared = shared.registry.lock().declared_protocols().nth(shared.me.index());
        // An observer has no lane to send it through.
        let is_wrong = declared.is_some_and(|it| it != NEWEST_PROTOCOL)
            && shared.answering().and(shared.has_a_lane()).is_ok();
        let now = shared.now();
        if is_wrong && now > pending_until {
            // The horizon counts from the last block, which is older than now.
            let expiry = now + LIFETIME_MS.min(shared.genesis.parameters.horizon_ms / 2);
            match declare(shared, ingress, address.clone(), expiry).await {
                Ok(()) => {
                    tracing::info!(
                        protocol = NEWEST_PROTOCOL,
                        "declaring what this software supports"
                    );
                    pending_until = expiry;
                }
                Err(error) => tracing::debug!("cannot declare the protocol version yet: {error:#}"),
            }
        }
    }
}

async fn declare(
    shared: &Shared,
    ingress: &Ingress,
    address: Arc<Address>,
    expiry: Timestamp,
) -> Result<()> {
    let envelope = sign(shared, expiry, rand::random())?;
    let ticket = Arc::new(shared.tickets.take(envelope.id()));
    let voucher = Some(Holder::Validator(shared.me));
    Ok(ingress.admit(envelope, (Purpose::Submission, voucher), ticket, address).await?)
}

/// An observer's word that it has caught up, for anybody to submit. None if the ledger has it already, or
/// this is a validator.
pub(crate) async fn hand_out(State(shared): State<Arc<Shared>>, format: Format) -> Reply {
    if let Some(reason) = shared.health().reason {
        return Err(retry(Code::CatchingUp, reason, RETRY_MS).into());
    }
    let registry = shared.registry.lock().clone();
    let declared = registry.declared_protocols().nth(shared.me.index());
    if declared == Some(NEWEST_PROTOCOL) || shared.committee().is_validator(shared.me) {
        return Ok(format.reply(&None::<Envelope>));
    }
    // The seat pays for each, so all who ask within a quarter of the horizon get the same.
    let step_ms = (shared.genesis.parameters.horizon_ms / 4).max(1);
    let expiry = Timestamp((shared.now().0 / step_ms + 3).saturating_mul(step_ms));
    // One that has settled in an earlier epoch has been wiped, and cannot settle again.
    let envelope = sign(&shared, expiry, registry.epoch().epoch.0)
        .map_err(|error| retry(Code::CatchingUp, error.to_string(), RETRY_MS))?;
    Ok(format.reply(&Some(envelope)))
}

fn sign(shared: &Shared, expiry: Timestamp, nonce: u64) -> Result<Envelope> {
    let (committee, validator) = (shared.committee(), shared.me);
    let keys = shared.identity.held_for(committee.record()).context("its key is missing")?;
    let transaction = Transaction::DeclareProtocol { validator, protocol: NEWEST_PROTOCOL };
    let entries = vec![Entry::new(transaction)];
    Ok(Envelope::sign(committee.network(), expiry, nonce, entries, &[&keys.identity])?)
}
