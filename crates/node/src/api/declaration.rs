//! Keeps this validator's declaration on the ledger equal to what its software supports.
//!
//! That also lowers it when an operator goes back to an older release, so that the governors cannot
//! raise the protocol on the strength of support that is no longer there. It is checked for as long as
//! the validator runs, because a declaration by the release before may still be on its way.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use tallyrun_ledger::Holder;
use tallyrun_protocol::{Entry, Envelope, NEWEST_PROTOCOL, Timestamp, Transaction};
use tokio::time::sleep;

use crate::{
    admission::purpose::Purpose,
    api::{ingress::Ingress, shared::Shared},
    clients::address::Address,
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
        // An observer has no lane to send it through, and does not count until it has one.
        let is_wrong = declared.is_some_and(|it| it != NEWEST_PROTOCOL)
            && shared.answering().and(shared.has_a_lane()).is_ok();
        let now = shared.now();
        if is_wrong && now > pending_until {
            let expiry = now + LIFETIME_MS.min(shared.genesis.parameters.horizon_ms);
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
    let (committee, validator) = (shared.committee(), shared.me);
    let keys = shared.identity.held_for(committee.record()).context("its key is missing")?;
    let transaction = Transaction::DeclareProtocol { validator, protocol: NEWEST_PROTOCOL };
    let entries = vec![Entry::new(transaction)];
    let envelope =
        Envelope::sign(committee.network(), expiry, rand::random(), entries, &[&keys.identity])?;
    let ticket = Arc::new(shared.tickets.take(envelope.id()));
    let voucher = Some(Holder::Validator(shared.me));
    Ok(ingress.admit(envelope, (Purpose::Submission, voucher), ticket, address).await?)
}
