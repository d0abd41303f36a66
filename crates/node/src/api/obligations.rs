//! The obligations that have not ended. Like the other lists, it is this validator's word on a committed state.

use serde::Deserialize;
use tallyrun_protocol::{
    Digest, Height, PartyId,
    api::{Code, ListedObligation, ObligationFilter},
};

use super::{
    accounts,
    extract::{Caller, Query, TimeoutMs},
    lists,
    reply::Reply,
};
use crate::clients::problem::refuse;

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Params {
    id: Option<Digest>,
    member: Option<PartyId>,
    due: Option<bool>,
    after: Option<String>,
    min_height: Height,
    timeout_ms: TimeoutMs,
}

pub(crate) async fn list(caller: Caller, Query(params): Query<Params>) -> Reply {
    let Params { id, member, due, after, min_height, timeout_ms } = params;
    let after = after.map(|place| place.parse()).transpose();
    let after = after.map_err(|fault| refuse(Code::BadRequest, format!("after: {fault}")))?;
    let list = move |state: &tallyrun_state::State| {
        let list =
            state.obligations(ObligationFilter { id, member, due, after }, ListedObligation::PAGE);
        let bytes = size_of_val(&list[..]);
        (list, bytes)
    };
    let params = accounts::Params { min_height, timeout_ms };
    lists::read(&caller, params, list, |list, _| caller.format.reply(&list)).await
}
