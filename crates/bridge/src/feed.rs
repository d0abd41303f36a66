//! A follower's blocks or notices on their way to the host.
//!
//! As JSON or as Java's objects, a block takes tens of times the room of its bytes. So Java takes it over
//! in pieces of canonical bytes, and has one piece at a time unpacked.

use std::{iter, mem, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tallyrun_client::{Follower, NoticeFollower, UnparsedBlock};
use tallyrun_protocol::{
    CertifiedBlock, Checkpoint, Digest, Ending, Entry, Event, Height, Outcome, PartyId, Timestamp,
    api::PAGE_SIZE, codec,
};

use crate::{error::Error, views};

/// Unpacked, a piece of so many takes a few megabytes.
const PER_PIECE: usize = 1_024;

pub(crate) enum Source {
    Blocks(Follower),
    Notices(NoticeFollower),
}

/// It keeps the last item until Java asks for the next, because Java may run out of memory with it.
pub(crate) struct Feed {
    source: Source,
    fetched: u64,
    last: Value,
    /// Those of the last item, by their places in `bytes`. One long buffer goes back to the system when
    /// it is freed, where the allocator would keep many short ones.
    pieces: Vec<Range<usize>>,
    bytes: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
enum Piece {
    Transactions(Vec<Executed>),
    Endings(Height, Timestamp, Vec<Ending>),
    Events(Height, Timestamp, Vec<(PartyId, Event)>),
}

#[derive(Serialize, Deserialize)]
struct Executed {
    index: u32,
    envelope: Digest,
    entry: Entry,
    outcome: Outcome,
}

impl Feed {
    pub(crate) fn new(source: Source) -> Self {
        Self { source, fetched: 0, last: Value::Null, pieces: Vec::new(), bytes: Vec::new() }
    }

    /// `nth` counts from 0, and is that of the last item or of the next.
    pub(crate) async fn item(&mut self, nth: u64, within: Duration) -> Result<Value, Error> {
        if nth == self.fetched {
            (self.pieces, self.bytes) = (Vec::new(), Vec::new());
            self.last = match &mut self.source {
                Source::Notices(follower) => views::notice(&follower.next(within).await?),
                Source::Blocks(follower) => {
                    let block = follower.next_unparsed(within).await?;
                    self.pack(&block)
                }
            };
            self.fetched += 1;
        }
        Ok(self.last.clone())
    }

    /// The canonical bytes of a list of the next one or more items.
    pub(crate) async fn page(&mut self, within: Duration) -> Result<Vec<u8>, Error> {
        let follower = match &mut self.source {
            Source::Notices(follower) => {
                return Ok(codec::encode(&[follower.next(within).await?][..]));
            }
            Source::Blocks(follower) => follower,
        };
        let mut blocks = vec![follower.next_unparsed(within).await?];
        let length = |blocks: &[_]| blocks.iter().map(UnparsedBlock::bytes).sum::<usize>();
        // An honest page ends here, but a liar can send more, all of it true.
        while length(&blocks) < PAGE_SIZE
            && let Some(block) = follower.next_at_hand()
        {
            blocks.push(block);
        }
        let mut page = codec::encode(&blocks.len());
        page.reserve_exact(length(&blocks));
        Ok(blocks.iter().fold(page, |page, block| block.encode_into(page)))
    }

    pub(crate) fn piece(&self, nth: usize) -> Option<&[u8]> {
        self.pieces.get(nth).map(|place| &self.bytes[place.clone()])
    }

    fn pack(&mut self, block: &UnparsedBlock) -> Value {
        // What is never written takes no memory.
        self.bytes.reserve_exact(CertifiedBlock::MAX_BYTES);
        let Checkpoint { height, time, .. } = *block.checkpoint();
        let transactions = block.executed().flat_map(|(envelope, result)| {
            let entries = envelope.content().entries.clone().into_iter().zip(result.outcomes);
            entries.zip(result.first_index..).map(move |((entry, outcome), index)| Executed {
                index,
                envelope: result.envelope,
                entry,
                outcome,
            })
        });
        let endings = block.notices().flat_map(|notice| notice.endings);
        let events =
            block.notices().flat_map(|notice| iter::repeat(notice.member).zip(notice.events));
        json!({
            "height": height,
            "time": time,
            "transactions": self.pack_list(transactions, Piece::Transactions),
            "endings": self.pack_list(endings, |some| Piece::Endings(height, time, some)),
            "events": self.pack_list(events, |some| Piece::Events(height, time, some)),
        })
    }

    /// Returns what Java's `PackedList` needs to find the pieces.
    fn pack_list<T>(
        &mut self,
        elements: impl Iterator<Item = T>,
        piece: impl Fn(Vec<T>) -> Piece,
    ) -> Value {
        let (mut elements, mut size, first) = (elements.peekable(), 0, self.pieces.len());
        while elements.peek().is_some() {
            let some = Vec::from_iter(elements.by_ref().take(PER_PIECE));
            size += some.len();
            let start = self.bytes.len();
            self.bytes = codec::encode_into(mem::take(&mut self.bytes), &piece(some));
            self.pieces.push(start..self.bytes.len());
        }
        let pieces = Vec::from_iter(first..self.pieces.len());
        json!({ "size": size, "per_piece": PER_PIECE, "pieces": pieces })
    }
}

/// The JSON of a list, from a piece that a follower has given.
pub fn unpack(piece: &[u8]) -> Vec<u8> {
    let json = match codec::decode(piece).expect("the host keeps a piece as it came") {
        Piece::Transactions(transactions) => serde_json::to_vec(&transactions),
        Piece::Endings(height, time, endings) => {
            let views = endings.iter().map(|ending| views::ending(ending, height, time));
            serde_json::to_vec(&Vec::from_iter(views))
        }
        Piece::Events(height, time, events) => {
            let views = events.iter().map(|(member, it)| views::event(*member, it, height, time));
            serde_json::to_vec(&Vec::from_iter(views))
        }
    };
    json.expect("a view is JSON")
}
