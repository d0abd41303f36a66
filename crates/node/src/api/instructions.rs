//! What a member asks about its instructions: which are pending, and how they ended.

use std::sync::Arc;

use axum::response::IntoResponse;
use serde::Deserialize;
use tallyrun_columns::notices::{is_worth_packing, pack};
use tallyrun_protocol::{
    CertifiedNotice, Digest, Height, Notice, Obligation, PartyId,
    api::{
        Code, NOTICES_PAGE_BYTES, PACKED_NOTICES_PAGE_BYTES, PendingInstruction, PendingSide,
        Problem, Whose,
    },
    codec,
};
use tokio::time::timeout_at;

use super::{
    accounts,
    extract::{Caller, Path, Query, TimeoutMs},
    filling::Filling,
    history, lists,
    reply::{Format, Reply},
};
use crate::{certification::ExecutedBlock, clients::problem::refuse};

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(default)]
pub(crate) struct Params {
    from: u64,
    member: Option<PartyId>,
    whose: Whose,
    dated: bool,
    packed: bool,
    height: Height,
    index: u32,
    min_height: Height,
    timeout_ms: TimeoutMs,
}

/// This validator's word, but only ever on a committed state.
pub(crate) async fn pending(
    caller: Caller,
    Path(member): Path<PartyId>,
    Query(Params { whose, dated, height, index, min_height, timeout_ms, .. }): Query<Params>,
) -> Reply {
    let list = move |state: &tallyrun_state::State| {
        let list =
            state.pending_for(member, (whose, dated), (height, index), PendingInstruction::PAGE);
        let bytes = size_of_val(&list[..]);
        (list, bytes)
    };
    let params = accounts::Params { min_height, timeout_ms };
    let reply = |list: Vec<PendingSide>, _| match dated {
        true => caller.format.reply(&list),
        false => caller.format.reply(&Vec::from_iter(list.iter().map(|side| side.split().0))),
    };
    lists::read(&caller, params, list, reply).await
}

/// There is none if the instruction or the obligation does not end in time.
pub(crate) async fn ending(
    caller: Caller,
    Path(id): Path<Digest>,
    Query(Params { member, timeout_ms, .. }): Query<Params>,
) -> Reply {
    caller.shared.answering()?;
    let id = member.map_or(id, |member| Obligation::id_of_end(id, member));
    let ended = timeout_at(timeout_ms.deadline(), ended(&caller, id)).await;
    caller.shared.answering()?;
    Ok(caller.format.reply(&ended.ok().transpose()?))
}

/// Searches history once, and then each new block.
async fn ended(caller: &Caller, id: Digest) -> Result<CertifiedNotice, Problem> {
    let certification = &caller.shared.certification;
    loop {
        let mut searched = certification.progress().executed;
        let look = |block: &ExecutedBlock| block.ending(id);
        if let Some((block, position)) = history::search_notices(caller, id, look).await? {
            return certified(caller, &block, position).await;
        }
        loop {
            searched = searched + 1;
            certification.wait_for(|progress| progress.executed >= searched).await;
            // While catching up, blocks leave memory faster than this looks at them.
            let Some(block) = certification.block(searched) else { break };
            if let Some(position) = look(&block) {
                return certified(caller, &block, position).await;
            }
        }
    }
}

/// The page is empty if the first notice is not certified in time.
pub(crate) async fn notices(
    caller: Caller,
    Path(member): Path<PartyId>,
    Query(Params { from, packed, timeout_ms, .. }): Query<Params>,
) -> Reply {
    caller.shared.answering()?;
    let Caller { shared, address, .. } = &caller;
    let (mut bytes, mut held) = (0, Vec::new());
    let mut page = Filling::until(timeout_ms.deadline());
    let most_bytes = if packed { PACKED_NOTICES_PAGE_BYTES } else { NOTICES_PAGE_BYTES };
    while bytes < most_bytes {
        let later = page.items.len() as u64;
        let next = async {
            let Some(found) = notice(&caller, member, from + later, later == 0).await? else {
                return Ok(None);
            };
            let Notice { endings, events, .. } = &found.notice;
            held.push(address.hold(size_of_val(&endings[..]) + size_of_val(&events[..]))?);
            bytes += codec::encoded_len(&found);
            Ok(Some(found))
        };
        if !page.add(next).await? {
            break;
        }
    }
    shared.answering()?;
    let page = Arc::new(page.items);
    // Packing takes ten times as long as encoding, and must not use up the time for the member's trades.
    if packed && caller.format == Format::Binary && is_worth_packing(&page) {
        let page = page.clone();
        if let Some(packed) = address.if_time_is_spare(move || pack(&page)).await {
            return Ok(packed.into_response());
        }
    }
    Ok(caller.format.reply(&*page))
}

/// Only the first notice of a page is waited for. A later one is none unless it is certified already.
async fn notice(
    caller: &Caller,
    member: PartyId,
    number: u64,
    is_first: bool,
) -> Result<Option<CertifiedNotice>, Problem> {
    let shared = &caller.shared;
    let exists = || number < shared.registry.lock().notices(member);
    if !is_first && !exists() {
        return Ok(None);
    }
    shared.certification.wait_for(|_| exists()).await;
    let look = |block: &ExecutedBlock| block.notice(member, number);
    let recent = shared.certification.find_recent(|it| Some((it.clone(), look(it)?)));
    let found = match recent {
        None => history::search_notices(caller, Notice::id(member, number), look).await?,
        recent => recent,
    };
    let lacking = || refuse(Code::Pruned, format!("this validator lacks notice {number}"));
    let (block, position) = found.ok_or_else(lacking)?;
    if !is_first && !block.is_certified() {
        return Ok(None);
    }
    certified(caller, &block, position).await.map(Some)
}

async fn certified(
    caller: &Caller,
    block: &ExecutedBlock,
    position: usize,
) -> Result<CertifiedNotice, Problem> {
    Ok(block.certified_notice(position, history::proof(caller, block).await?))
}
