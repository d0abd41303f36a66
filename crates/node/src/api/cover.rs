//! Reading lines and prices. One line or one price list has a proof, and the list of lines is this validator's word.

use serde::Deserialize;
use tallyrun_protocol::{
    CertifiedLine, CertifiedPrices, CoverPath, Digest, Height, Line, LineFilter, PartyId, Pledged,
    Quote,
    api::{Code, Problem},
};
use tallyrun_state::State;

use super::{
    accounts::{self, certified},
    extract::{Caller, Path, Query, TimeoutMs},
    lists,
    reply::Reply,
};
use crate::clients::problem::refuse;

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Params {
    member: Option<PartyId>,
    after: Option<String>,
    min_height: Height,
    timeout_ms: TimeoutMs,
}

pub(crate) async fn lines(caller: Caller, Query(params): Query<Params>) -> Reply {
    let Params { member, after, min_height, timeout_ms } = params;
    let after = after.as_deref().map(pair).transpose()?;
    let list = move |state: &State| {
        let lines = state.registry().cover.lines(LineFilter { member, after });
        let list = Vec::from_iter(lines.take(Line::PAGE));
        let pledges = list.iter().map(|line| line.pledges.len()).sum::<usize>();
        let bytes = size_of_val(&list[..]) + pledges * size_of::<Pledged>();
        (list, bytes)
    };
    let params = accounts::Params { min_height, timeout_ms };
    lists::read(&caller, params, list, |list, _| caller.format.reply(&list)).await
}

pub(crate) async fn line(
    caller: Caller,
    Path((creditor, debtor)): Path<(PartyId, PartyId)>,
    Query(params): Query<accounts::Params>,
) -> Reply {
    let prove = move |state: &State| {
        let (path, bytes) = path_of(state, creditor);
        ((state.registry().cover.line(creditor, debtor), path), bytes)
    };
    let ((line, path), proof) = certified(&caller, params, prove).await?;
    Ok(caller.format.reply(&CertifiedLine { creditor, debtor, line, path: path?, proof }))
}

pub(crate) async fn prices(
    caller: Caller,
    Path(member): Path<PartyId>,
    Query(params): Query<accounts::Params>,
) -> Reply {
    let prove = move |state: &State| {
        let (prices, (path, bytes)) =
            (state.registry().cover.prices(member), path_of(state, member));
        let bytes = bytes + prices.quotes.len() * size_of::<Quote>();
        ((prices, path), bytes)
    };
    let ((prices, path), proof) = certified(&caller, params, prove).await?;
    Ok(caller.format.reply(&CertifiedPrices { prices, path: path?, proof }))
}

/// With the bytes that it takes.
fn path_of(state: &State, member: PartyId) -> (Result<CoverPath, Problem>, usize) {
    let Some(path) = state.prove_cover(member) else {
        return (Err(refuse(Code::BadRequest, "lines and prices need protocol version 3")), 0);
    };
    let lines = path.outline.as_ref().map_or(0, |outline| outline.lines.len());
    let bytes = (lines + path.members.len()) * size_of::<(PartyId, Digest)>();
    (Ok(path), bytes)
}

fn pair(text: &str) -> Result<(PartyId, PartyId), Problem> {
    let ids =
        text.split_once('-').and_then(|(one, other)| one.parse().ok().zip(other.parse().ok()));
    ids.ok_or_else(|| refuse(Code::BadRequest, "after: expected two ids, as CREDITOR-DEBTOR"))
}
