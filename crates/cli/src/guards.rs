//! What is checked before a change of keys or a governors' decision is signed, whether it is written out on
//! the command line or comes in a draft.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use tallyrun_node::genesis_file::development_keys;
use tallyrun_protocol::{
    AccountId, Decision, Motion, PublicKey, Reconfiguration, Timestamp, Transaction, ValidatorId,
};

use crate::{output, session::Session, tolerance::QUORUM_PATIENCE};

/// A draft can be written and signed without a network, so what can do without it does not wait for long.
const PATIENCE: Duration = Duration::from_secs(5);

/// Returns the block time by which its envelope must be dated, if this machine's clock will not do. With
/// `is_unchecked`, no validator is asked for its keys.
pub(crate) async fn check(
    transaction: &Transaction,
    is_unchecked: bool,
    session: &Session,
) -> Result<Option<Timestamp>> {
    check_all_but_the_clock(transaction, is_unchecked, session).await?;
    time_for_setting_the_clock(transaction, session).await
}

/// The same for a draft with that expiry. Its writer has dated it by the chain, so without a network that date
/// stands in for block time. Whoever sends it must call [`time_for_setting_the_clock`].
pub(crate) async fn check_drafted(
    transaction: &Transaction,
    expiry: Timestamp,
    is_unchecked: bool,
    session: &Session,
) -> Result<()> {
    check_all_but_the_clock(transaction, is_unchecked, session).await?;
    let Some(ahead_ms) = clock_setting(transaction) else { return Ok(()) };
    match session.client.account(AccountId::NONE, session.timeout.min(PATIENCE)).await {
        Ok(read) => check_clock(ahead_ms, read.proof.checkpoint().time),
        Err(error) => {
            output::note(format!(
                "block time is not known ({error}), so this goes by the draft's date"
            ));
            check_clock(ahead_ms, expiry)
        }
    }
}

async fn check_all_but_the_clock(
    transaction: &Transaction,
    is_unchecked: bool,
    session: &Session,
) -> Result<()> {
    for (new, usage) in transaction.new_keys() {
        ensure!(
            new.holds(session.network.network, usage),
            "the proof is not for this key, purpose and network; see `tallyrun keys`"
        );
        ensure!(
            session.genesis.is_development() || development_keys().all(|known| known != new.key),
            "everybody knows this development key; make a real one with `tallyrun keys new`"
        );
    }
    match transaction {
        Transaction::Propose { decision } => refuse_a_twin(decision, session).await?,
        Transaction::ReplaceCredentials { validator, credentials } if !is_unchecked => {
            check_next_key(*validator, credentials.identity.key, session).await?;
        }
        _ => {}
    }
    Ok(())
}

/// A governor who forgets `--motion` would open a second motion, and neither would pass.
async fn refuse_a_twin(decision: &Decision, session: &Session) -> Result<()> {
    let lists = lists_of_motions(session, session.timeout.min(PATIENCE)).await;
    if lists.is_empty() {
        output::note("no validator lists the motions, so one may already propose this");
    }
    let twins = lists.iter().filter_map(|open| open.iter().find(|it| it.decision == *decision));
    if let Some(Motion { id, .. }) = Vec::from_iter(twins).get(lists.len() / 2) {
        bail!("motion {id} already proposes this; to approve it, add `--motion {id}`");
    }
    Ok(())
}

/// A fresh list, or else each validator's, of which most are believed. In a stall none is fresh, and yet an
/// envelope can wait for its end.
async fn lists_of_motions(session: &Session, within: Duration) -> Vec<Vec<Motion>> {
    const PATH: &str = "/v1/motions";
    // A validator that has just been cut off has a fresh list too, but cannot serve the others' height.
    session.client.present_height(within.min(QUORUM_PATIENCE)).await.ok();
    if let Ok(fresh) = session.client.list(PATH, within).await {
        return vec![fresh.list];
    }
    let ask = |validator| session.client.unverified(validator, PATH, within);
    let answers = join_all(session.client.places().into_iter().map(ask)).await;
    answers.iter().flatten().filter_map(|body| serde_json::from_slice(body).ok()).collect()
}

/// A validator that cannot read the key which its seat is given drops out.
async fn check_next_key(seat: ValidatorId, key: PublicKey, session: &Session) -> Result<()> {
    let cannot_ask = || format!("cannot ask validator {seat} for its keys; or give --unchecked");
    session.network.validators.get(seat.index()).with_context(cannot_ask)?;
    let answer = session.client.unverified(seat.index(), "/v1/keys", session.timeout).await;
    let readable: Vec<PublicKey> = serde_json::from_slice(&answer.with_context(cannot_ask)?)?;
    ensure!(
        readable.contains(&key),
        "validator {seat} cannot read the key {key}; put it beside the present one, with `.next` \
         added to that name, and with the same owner, group and mode"
    );
    Ok(())
}

/// How far past the latest block the governors may set the clock. While block time stands still and they
/// gather their approvals, true time gains on it.
const CLOCK_SLACK_MS: u64 = 3_600_000;

/// The proven block time, if this sets the clock. Such an envelope must be dated by the chain, since by
/// a true clock it would have expired.
pub(crate) async fn time_for_setting_the_clock(
    transaction: &Transaction,
    session: &Session,
) -> Result<Option<Timestamp>> {
    let Some(ahead_ms) = clock_setting(transaction) else { return Ok(None) };
    let time = session.account(AccountId::NONE).await?.proof.checkpoint().time;
    check_clock(ahead_ms, time)?;
    Ok(Some(time))
}

fn clock_setting(transaction: &Transaction) -> Option<u64> {
    match transaction.decision()? {
        Decision::Reconfigure { change: Reconfiguration::SetClock { ahead_ms } } => Some(*ahead_ms),
        _ => None,
    }
}

fn check_clock(ahead_ms: u64, block_time: Timestamp) -> Result<()> {
    let gap_ms = block_time.since(tallyrun_client::now());
    ensure!(
        ahead_ms <= gap_ms.saturating_add(CLOCK_SLACK_MS),
        "block time is only {} s ahead of this machine's clock, and this would move it on for good",
        gap_ms / 1_000
    );
    Ok(())
}
