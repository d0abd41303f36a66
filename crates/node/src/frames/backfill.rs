//! What validators say to each other about skipped history, and how a request is answered.

use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{
    Batch, Block, BlockResults, Checkpoint, CheckpointProof, CommittedBlock, Digest,
    EnvelopeResult, Epochs, Height, Notice, Qc, codec,
};
use tallyrun_store::{Error, Heights, Reader};

/// A page ends with the height that takes it past either of these.
pub const PAGE_BYTES: usize = 2 << 20;
pub const PAGE_HEIGHTS: usize = 256;
/// An answer ends with the reply that takes it past this, even inside a height, and the rest of the page
/// is asked for next. So the queues on its way need not hold the largest block.
pub const ANSWER_BYTES: usize = 8 << 20;
/// A reply ends with the part that takes it past this, so it fits in a frame.
pub const REPLY_BYTES: usize = 256 << 10;
const _: () = assert!(
    REPLY_BYTES + (tallyrun_protocol::BatchBody::MAX_WORK as usize)
        < tallyrun_consensus::Message::max_bytes(1)
);

/// So many fit in one reply.
const PAGE_CHECKPOINTS: usize = 900;
/// A checkpoint or a proof may have to be read with large results, so a search ends after this long.
const SEARCH_TIME: Duration = Duration::from_millis(20);
/// The first few heights that are tried are given any time, so that a slow disk finds a foothold too.
const FOOTHOLD_TRIES: usize = 16;

/// Asks about the heights from `top` down to `bottom`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Tells the replies from those to an earlier request.
    pub nonce: u64,
    pub top: Height,
    pub bottom: Height,
    /// How many of the page's parts the asker already has.
    pub skip: u64,
    pub wanted: Wanted,
}

/// What the replies are to hold. Nothing, if the peer has none of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wanted {
    /// The [`Part`]s of some heights, from `top` down.
    Page,
    /// Only [`Checkpoint`]s, one after another from `top` down, in one reply.
    Checkpoints,
    /// The [`CheckpointProof`] of the highest of these heights at which the peer could begin a page.
    /// With it the asker can go on below a height that nobody holds.
    Foothold,
    /// A page without blocks and batches.
    Results,
    /// The block at `top` that has this id, and its QC if that is known, in one reply. It may be stranded.
    Block(Digest),
    /// The batches of that block, as a page of one height.
    Batches(Digest),
}

/// A page comes as several replies, in order. It is empty if the peer does not hold `top`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    pub nonce: u64,
    /// How many of the page's parts come before these. So a reply that was lost on the way is noticed,
    /// and its sender is not taken for a liar.
    pub position: u64,
    /// [`Part`]s, one after another. They are decoded by the thread that wants them.
    pub parts: Bytes,
    pub then: Then,
}

/// What follows a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Then {
    AnotherReply,
    AskForTheRest,
    EndOfPage,
}

/// A height is sent as its heading, its batches, its results, its notices and an end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Part {
    Heading(Box<Heading>),
    /// The batches come in the reverse of their order, because each vouches for the one before it.
    Batch(Batch),
    Result(EnvelopeResult),
    Notice(Notice),
    End,
    /// In place of the heading, where only results are wanted. The second is the checkpoint before, whose
    /// work bounds their size. Height 1 has none.
    Checkpoints(Box<(Checkpoint, Option<Checkpoint>)>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heading {
    pub checkpoint: Checkpoint,
    pub block: Block,
    pub qc: Option<Qc>,
    /// Its cut says where this block's batches begin. The block at height 1 has none.
    pub parent: Option<Block>,
}

impl Request {
    pub fn answer(self, history: &Reader, epochs: &Epochs) -> Vec<Reply> {
        let parts = match self.wanted {
            Wanted::Page => return self.replies(self.page(|it| parts_of(it, history))),
            Wanted::Results => return self.replies(self.page(|it| results_of(it, history))),
            Wanted::Batches(id) => return self.replies(self.batches(id, history)),
            Wanted::Block(id) => {
                self.block(id, history).map_or(Vec::new(), |it| codec::encode(&it))
            }
            Wanted::Checkpoints => self.checkpoints(history),
            Wanted::Foothold => {
                self.foothold(history, epochs).map_or(Vec::new(), |it| codec::encode(&it))
            }
        };
        vec![Reply { nonce: self.nonce, position: 0, parts: parts.into(), then: Then::EndOfPage }]
    }

    fn checkpoints(self, history: &Reader) -> Vec<u8> {
        let (started, mut bytes) = (Instant::now(), Vec::new());
        for height in (self.bottom.0.max(1)..=self.top.0).rev().take(PAGE_CHECKPOINTS) {
            let Ok(Some(checkpoint)) = history.checkpoint(Height(height)) else { break };
            bytes = codec::encode_into(bytes, &checkpoint);
            if started.elapsed() > SEARCH_TIME {
                break;
            }
        }
        bytes
    }

    fn foothold(self, history: &Reader, epochs: &Epochs) -> Option<CheckpointProof> {
        let prove = |height: Height| {
            history.block(Height(height.0 - 1)).ok()?;
            let checkpoint = history.checkpoint(height).ok()??;
            let end = epochs.end_of(checkpoint.epoch).cloned();
            history.proof(&checkpoint, end.or_else(|| history.certificate(height).ok()?)?).ok()?
        };
        let asked = Heights::from_iter([self.bottom.max(Height(1))..=self.top]);
        let (held, started) = (history.whole_heights().intersection(&asked), Instant::now());
        let heights = held.ranges().rev().flat_map(|range| (range.start().0..=range.end().0).rev());
        (heights.enumerate())
            .take_while(|&(tries, _)| tries < FOOTHOLD_TRIES || started.elapsed() < SEARCH_TIME)
            .find_map(|(_, height)| prove(Height(height)))
    }

    fn block(self, id: Digest, history: &Reader) -> Option<(Block, Option<Qc>)> {
        let committed = history.block(self.top).ok().flatten();
        (committed.filter(|(block, _)| self.bottom <= self.top && block.id() == id))
            .or_else(|| self.stranded(id, history).map(|it| (it.block, it.qc)))
    }

    fn batches(self, id: Digest, history: &Reader) -> Vec<Part> {
        let committed = history.committed(self.top).ok().flatten();
        let committed = committed.filter(|it| self.bottom <= self.top && it.block.id() == id);
        let Some(held) = committed.or_else(|| self.stranded(id, history)) else {
            return Vec::new();
        };
        held.batches.into_iter().rev().map(Part::Batch).chain([Part::End]).collect()
    }

    fn stranded(self, id: Digest, history: &Reader) -> Option<CommittedBlock> {
        history.stranded_around(self.top).ok()?.into_iter().find(|it| it.block.id() == id)
    }

    fn replies(self, page: Vec<Part>) -> Vec<Reply> {
        let reply = |position, parts: Vec<u8>, then| Reply {
            nonce: self.nonce,
            position,
            parts: parts.into(),
            then,
        };
        let (mut replies, mut pending, mut position, mut sent) =
            (Vec::new(), Vec::new(), self.skip, 0);
        for (count, part) in (1..).zip(page).filter(|&(count, _)| count > self.skip) {
            pending = codec::encode_into(pending, &part);
            if pending.len() >= REPLY_BYTES {
                sent += pending.len();
                if sent >= ANSWER_BYTES {
                    replies.push(reply(position, pending, Then::AskForTheRest));
                    return replies;
                }
                replies.push(reply(position, std::mem::take(&mut pending), Then::AnotherReply));
                position = count;
            }
        }
        replies.push(reply(position, pending, Then::EndOfPage));
        replies
    }

    fn page(self, parts_of: impl Fn(Height) -> Result<Option<Vec<Part>>, Error>) -> Vec<Part> {
        let (mut page, mut bytes) = (Vec::new(), 0);
        for height in (self.bottom.0.max(1)..=self.top.0).rev().take(PAGE_HEIGHTS) {
            let parts = match parts_of(Height(height)) {
                Ok(Some(parts)) => parts,
                Ok(None) | Err(Error::Pruned | Error::Damaged { .. }) => break,
                Err(error) => {
                    tracing::error!("cannot give a peer history: {error}");
                    break;
                }
            };
            bytes += parts.iter().map(codec::encoded_len).sum::<usize>();
            page.extend(parts);
            if bytes >= PAGE_BYTES {
                break;
            }
        }
        page
    }
}

fn parts_of(height: Height, history: &Reader) -> Result<Option<Vec<Part>>, Error> {
    let Some((checkpoint, results)) = history.results(height)? else { return Ok(None) };
    let Some(committed) = history.committed(height)? else { return Ok(None) };
    let parent = history.block(Height(height.0 - 1))?.map(|(parent, _)| parent);
    let heading = Heading { checkpoint, block: committed.block, qc: committed.qc, parent };
    let mut parts = vec![Part::Heading(heading.into())];
    parts.extend(committed.batches.into_iter().rev().map(Part::Batch));
    parts.extend(last_parts(results));
    Ok(Some(parts))
}

fn results_of(height: Height, history: &Reader) -> Result<Option<Vec<Part>>, Error> {
    let Some((checkpoint, results)) = history.results(height)? else { return Ok(None) };
    let previous = if height.0 > 1 { history.checkpoint(Height(height.0 - 1))? } else { None };
    let first = Part::Checkpoints((checkpoint, previous).into());
    Ok(Some([first].into_iter().chain(last_parts(results)).collect()))
}

fn last_parts(BlockResults { envelopes, notices }: BlockResults) -> impl Iterator<Item = Part> {
    let notices = notices.into_iter().map(Part::Notice);
    envelopes.into_iter().map(Part::Result).chain(notices).chain([Part::End])
}
