//! Accounts as they stood at the close of a day, with a proof.

use serde::Deserialize;
use tallyrun_protocol::{
    AccountId, PartyId, PositionsPage, Timestamp,
    api::{Code, Problem},
    positions::Holder,
};
use tallyrun_state::SnapshotFile;

use super::{
    extract::{Caller, Query},
    history,
    reply::Reply,
    shared::Shared,
};
use crate::{
    clients::problem::{RETRY_MS, refuse, retry},
    snapshots::closings::Closings,
};

/// A day's snapshot may be on its way for so long after its close.
const SAVING_MS: u64 = 10_000;

#[derive(Deserialize)]
pub(crate) struct Params {
    account: Option<AccountId>,
    member: Option<PartyId>,
    at: Option<Timestamp>,
    #[serde(default)]
    from: AccountId,
}

pub(crate) async fn page(caller: Caller, Query(params): Query<Params>) -> Reply {
    let of = match (params.account, params.member) {
        (Some(account), None) => Holder::Account(account),
        (None, Some(member)) => Holder::Member(member),
        _ => Err(refuse(Code::BadRequest, "give either `account` or `member`"))?,
    };
    caller.shared.answering()?;
    let format = caller.format;
    let answer = move |shared: &Shared| Ok(format.reply(&read(shared, of, &params)?));
    Ok(history::off_thread(&caller, answer).await?)
}

fn read(shared: &Shared, of: Holder, params: &Params) -> Result<PositionsPage, Problem> {
    let unreadable = |error: &dyn std::fmt::Display| {
        tracing::warn!("cannot read a day's close: {error}");
        refuse(Code::Pruned, "this validator cannot read its snapshot of that close")
    };
    let closings = Closings::of(&shared.config);
    let times = closings.times().map_err(|error| unreadable(&error))?;
    let at = params.at.unwrap_or(Timestamp(u64::MAX));
    let time = *times.iter().rfind(|&&time| time <= at).ok_or_else(|| lacking(shared, params))?;
    let snapshot = SnapshotFile::open(&closings.path(time)).map_err(|error| unreadable(&error))?;
    let next = snapshot.checkpoint().height + 1;
    if next > shared.certification.progress().certified {
        return Err(retry(Code::Behind, format!("height {next} is not certified yet"), RETRY_MS));
    }
    let proof = history::proof_of(shared, next)?;
    if params.at.is_some_and(|at| at >= proof.checkpoint().time) {
        return Err(lacking(shared, params));
    }
    snapshot.positions(of, params.from, proof).map_err(|error| unreadable(&error))
}

fn lacking(shared: &Shared, Params { at, .. }: &Params) -> Problem {
    if shared.config.history.closings.is_none() {
        return refuse(Code::NotFound, "this validator keeps no closes; see `history.closings`");
    }
    let message = "this validator has no close for that time";
    match at.is_none_or(|at| shared.now().0.abs_diff(at.0) < SAVING_MS) {
        true => retry(Code::Behind, format!("{message} yet"), RETRY_MS),
        false => refuse(Code::NotFound, message),
    }
}
