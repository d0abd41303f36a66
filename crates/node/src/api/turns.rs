//! One turn with its result, for a party that may not read the block that it is in.

use serde::Deserialize;
use tallyrun_protocol::{
    CertifiedTurn, Digest, Height,
    api::{Code, Problem},
};

use super::{
    extract::{Caller, Path, Query},
    history,
    passes::Restricted,
    reply::Reply,
    shared::Shared,
};
use crate::clients::problem::{RETRY_MS, refuse, retry};

#[derive(Deserialize)]
pub(crate) struct Params {
    height: Height,
}

pub(crate) async fn read(
    caller: Caller,
    restricted: Option<axum::Extension<Restricted>>,
    Path(head): Path<Digest>,
    Query(Params { height }): Query<Params>,
) -> Reply {
    // Another party's turn gets the same answer as one that is not there.
    let missing =
        move || refuse(Code::NotFound, format!("block {height} has no such turn of yours"));
    if height == Height(0) {
        Err(missing())?;
    }
    caller.shared.answering()?;
    if height > caller.shared.certification.progress().certified {
        Err(retry(Code::Behind, format!("height {height} is not certified yet"), RETRY_MS))?;
    }
    let only = restricted.map(|axum::Extension(Restricted(party))| party);
    let find = move |shared: &Shared| -> Result<_, Problem> {
        history::check_held(shared, height)?;
        let (block, _) = history::certified_block(shared, height, 0)?;
        let turns = CertifiedTurn::all_in(&block, |turn| only.is_none_or(|it| it == turn.party));
        turns.into_iter().find(|turn| turn.head() == head).ok_or_else(missing)
    };
    Ok(caller.format.reply(&history::off_thread(&caller, find).await?))
}
