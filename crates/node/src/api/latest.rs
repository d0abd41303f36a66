//! The list of the latest transactions. Those from before execution's first state are read from
//! history, once, at the expense of whoever asks first.

use tallyrun_protocol::{
    Height,
    api::{Code, Problem},
};
use tokio::time::timeout_at;

use super::{
    accounts::Params,
    extract::{Caller, Query},
    history,
    lists::{late, stating},
    reply::Reply,
    shared::Shared,
};
use crate::clients::problem::{RETRY_MS, retry};

pub(crate) async fn list(caller: Caller, Query(params): Query<Params>) -> Reply {
    let Caller { shared, format, .. } = &caller;
    shared.answering()?;
    let whole = async {
        shared.certification.wait_for(|it| it.executed >= params.min_height).await;
        loop {
            shared.answering()?;
            // The list is that of every state since its newest item. A client can prove a certified one.
            let least = shared.certification.progress().certified.max(params.min_height);
            let unread = {
                let latest = shared.latest.lock();
                match latest.list() {
                    Ok(items) => {
                        return Ok(stating(least.max(latest.height()), format.reply(items)));
                    }
                    Err(unread) => unread,
                }
            };
            history::off_thread(&caller, move |shared| recall(shared, unread)).await?;
        }
    };
    timeout_at(params.timeout_ms.deadline(), whole).await.map_err(|_| late())?
}

/// Reads the last block up to `unread` that is not empty. The running total of work finds it among any
/// number of empty ones.
fn recall(shared: &Shared, unread: Height) -> Result<(), Problem> {
    let lacking = || {
        let message = "this validator lacks the blocks of the latest transactions; ask another";
        retry(Code::Pruned, message, RETRY_MS)
    };
    let work_at = |height| Some(shared.history.checkpoint(Height(height)).ok()??.work);
    let work = work_at(unread.0).ok_or_else(lacking)?;
    if work == 0 {
        shared.latest.lock().recall((Height(0), unread), &[], &[]);
        return Ok(());
    }
    let (mut before, mut first) = (0, unread.0);
    while before + 1 < first {
        let middle = u64::midpoint(before, first);
        if work_at(middle) == Some(work) { first = middle } else { before = middle }
    }
    let (block, _) = history::certified_block(shared, Height(first), 0)
        .map_err(|problem| if problem.code == Code::Pruned { lacking() } else { problem })?;
    shared.latest.lock().recall((Height(first), unread), &block.results, &block.envelopes);
    Ok(())
}
