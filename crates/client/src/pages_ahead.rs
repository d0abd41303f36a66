//! The pages that a follower has asked for before it needs them.
//!
//! One page for each round trip is little more than a busy chain grows by. So a follower that is catching
//! up has the next few on their way, each from a validator that is asked again for as long as it delivers,
//! which keeps its connection up to speed. These pages only save time: in place of one that fails or is
//! late, the follower reads as it always does.

use std::collections::VecDeque;

use tallyrun_protocol::Height;
use tokio::task::JoinHandle;

use crate::{
    Client, Failure, UnparsedBlock,
    page::{Page, ShortPage},
    policy::Fault,
    reply::Reply,
};

/// Together they take at most 32 MiB.
const PAGES: usize = 8;

#[derive(Default)]
pub(crate) struct PagesAhead {
    /// The lowest first.
    asked: VecDeque<Asked>,
    /// Who sent all of the last page, unless it has been asked again since.
    delivered: Option<usize>,
}

struct Asked {
    first: Height,
    after_last: Height,
    validator: usize,
    at_ms: u64,
    answer: JoinHandle<Result<Vec<UnparsedBlock>, Failure>>,
}

impl Drop for Asked {
    fn drop(&mut self) {
        self.answer.abort();
    }
}

impl PagesAhead {
    /// How many blocks like these to ask for at a time. It leaves room for ones that are twice as large.
    pub(crate) fn blocks_like(page: &[UnparsedBlock]) -> usize {
        let bytes: usize = page.iter().map(UnparsedBlock::bytes).sum();
        (ShortPage::MAX_BYTES / 2 * page.len() / bytes.max(1)).min(Page::MAX_BLOCKS)
    }

    /// Sees to it that pages of so many `blocks` are on their way, from `next` on.
    pub(crate) fn ask(&mut self, client: &Client, next: Height, blocks: usize) {
        self.asked.retain(|asked| blocks > 0 && asked.after_last > next);
        while blocks > 0 && self.asked.len() < PAGES {
            let Some(validator) = self.delivered.take().or_else(|| client.source(true, |_| true))
            else {
                return;
            };
            let first = self.asked.back().map_or(next, |last| last.after_last);
            let (client, at_ms, after_last) =
                (client.clone(), client.0.ms(), first + blocks as u64);
            let answer =
                tokio::spawn(async move { client.ask_few_blocks(validator, first, blocks).await });
            self.asked.push_back(Asked { first, after_last, validator, at_ms, answer });
        }
    }

    /// The blocks from `next` on, if they were asked for and do come. It can be cancelled.
    pub(crate) async fn take(&mut self, next: Height) -> Option<Vec<UnparsedBlock>> {
        let asked = self.asked.front_mut().filter(|asked| asked.first <= next)?;
        let answer = (&mut asked.answer).await;
        let asked = self.asked.pop_front()?;
        let mut page = answer.ok()?.ok()?;
        let is_whole = asked.first + page.len() as u64 >= asked.after_last;
        self.delivered = is_whole.then_some(asked.validator);
        page.retain(|block| block.checkpoint().height >= next);
        (!page.is_empty()).then_some(page)
    }

    /// Another validator has sent the page at `next` sooner than the one that was asked ahead.
    pub(crate) fn overtaken(&mut self, client: &Client, next: Height) {
        if let Some(slow) = self.asked.pop_front_if(|asked| asked.first <= next) {
            client.0.directory.lock().blame(slow.validator, Fault::Slow, slow.at_ms, client.0.ms());
        }
    }
}
