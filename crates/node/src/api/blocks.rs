//! The certified chain from any height and index onward, as pages and as a stream.

use std::{iter, sync::Arc};

use axum::{Extension, body::Body, http::header, response::IntoResponse};
use futures::{TryStreamExt, stream};
use serde::Deserialize;
use tallyrun_protocol::{
    CertifiedBlock, Height,
    api::{BINARY, Code, PAGE_SIZE, Problem},
    codec,
};
use tokio::time::timeout_at;

use super::{
    connections::Connection,
    extract::{Caller, Query, TimeoutMs},
    history,
    json_blocks::JsonBlocks,
    reply::{Format, Reply},
    shared::Shared,
};
use crate::clients::problem::refuse;

const MAX_LIMIT: u64 = 1_024;

#[derive(Clone, Copy, Deserialize)]
#[serde(default)]
pub(crate) struct Params {
    height: Height,
    index: u32,
    /// In blocks.
    limit: u64,
    timeout_ms: TimeoutMs,
}

impl Default for Params {
    fn default() -> Self {
        Self { height: Height(1), index: 0, limit: 64, timeout_ms: TimeoutMs::default() }
    }
}

/// The page is empty if the first block is not certified in time.
pub(crate) async fn page(caller: Caller, Query(params): Query<Params>) -> Reply {
    check(&caller.shared, &params)?;
    let _ =
        timeout_at(params.timeout_ms.deadline(), certified(&caller.shared, params.height)).await;
    let (payer, format) = (caller.address.clone(), caller.format);
    let page = move |shared: &Shared| {
        let blocks = read(shared, params)?;
        if format == Format::Binary {
            return Ok(format.reply(&blocks));
        }
        let chunks = stream::iter(JsonBlocks::array(&blocks, &payer)?.map(Ok::<_, Problem>));
        Ok(([(header::CONTENT_TYPE, "application/json")], Body::from_stream(chunks))
            .into_response())
    };
    Ok(history::off_thread(&caller, page).await?)
}

/// The stream breaks off rather than skip a block.
pub(crate) async fn stream(
    caller: Caller,
    Extension(connection): Extension<Arc<Connection>>,
    Query(params): Query<Params>,
) -> Reply {
    check(&caller.shared, &params)?;
    let format = caller.format;
    let pages = stream::try_unfold(params, move |params| {
        let (caller, connection) = (caller.clone(), connection.clone());
        async move {
            // Whoever waits for a later block than the next is idle, since that may never come.
            certified(&caller.shared, Height(params.height.0 - 1)).await;
            let _following = connection.follow();
            certified(&caller.shared, params.height).await;
            let _owed = connection.owe();
            let payer = caller.address.clone();
            let next = move |shared: &Shared| {
                let blocks = read(shared, params)?;
                let rest =
                    Params { height: params.height + blocks.len() as u64, index: 0, ..params };
                let chunks: Box<dyn Iterator<Item = Vec<u8>> + Send> = match format {
                    Format::Json => Box::new(JsonBlocks::lines(&blocks, &payer)?),
                    Format::Binary => Box::new(iter::once(blocks.iter().fold(Vec::new(), append))),
                };
                Ok(Some((stream::iter(chunks.map(Ok::<_, Problem>)), rest)))
            };
            history::off_thread(&caller, next).await
        }
    });
    let content_type = if format == Format::Binary { BINARY } else { "application/x-ndjson" };
    let body = Body::from_stream(pages.try_flatten());
    Ok(([(header::CONTENT_TYPE, content_type)], body).into_response())
}

fn check(shared: &Shared, params: &Params) -> Result<(), Problem> {
    if params.height == Height(0) || params.limit == 0 {
        return Err(refuse(Code::BadRequest, "`height` and `limit` start at 1"));
    }
    shared.answering()?;
    history::check_held(shared, params.height)
}

async fn certified(shared: &Shared, height: Height) {
    shared.certification.wait_for(|now| now.certified >= height || now.diverged).await;
}

fn read(shared: &Shared, params: Params) -> Result<Vec<CertifiedBlock>, Problem> {
    shared.answering()?;
    let heights = params.height.0..=shared.certification.progress().certified.0;
    let (mut blocks, mut size) = (Vec::new(), 0);
    for height in heights.take(params.limit.min(MAX_LIMIT) as usize).map(Height) {
        let index = if height == params.height { params.index } else { 0 };
        let (block, waste) = match history::certified_block(shared, height, index) {
            // The page ends where a gap in history begins, or a block has no proof yet.
            Err(Problem { code: Code::Pruned | Code::CatchingUp, .. }) if !blocks.is_empty() => {
                break;
            }
            block => block?,
        };
        size += block.size() + waste.size();
        blocks.push(block);
        if size >= PAGE_SIZE {
            break;
        }
    }
    Ok(blocks)
}

fn append(mut out: Vec<u8>, block: &CertifiedBlock) -> Vec<u8> {
    out.extend((codec::encoded_len(block) as u32).to_le_bytes());
    codec::encode_into(out, block)
}
