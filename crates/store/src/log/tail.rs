//! The end of a log, in memory: what is appended but not yet written.

use std::{collections::VecDeque, mem, sync::Arc};

use tallyrun_protocol::Height;

use super::{
    frame::{self, Place, Position},
    mark::Beginning,
    segment::Opening,
};

/// Whole frames of one segment.
#[derive(Debug)]
pub(crate) struct Chunk {
    pub start: Position,
    pub bytes: Vec<u8>,
}

impl Chunk {
    pub(crate) fn end(&self) -> Position {
        self.start.after(self.bytes.len())
    }

    fn get(&self, place: Place) -> Option<&[u8]> {
        let inside = self.start <= place.start && place.start < self.end();
        inside.then(|| {
            &self.bytes[(place.start.offset - self.start.offset) as usize..][..place.len as usize]
        })
    }
}

#[derive(Debug)]
pub(crate) struct Tail {
    pub beginning: Beginning,
    /// Waiting for the disk or on their way to it, oldest first.
    sealed: VecDeque<Arc<Chunk>>,
    growing: Chunk,
    /// Every height in an earlier segment is below this.
    pub first_height: Height,
    bytes_before: u64,
    /// How many records the last segment's opening lists as alive.
    pub carried: usize,
    /// Where each height of the last segment is, in rising order.
    pub contents: Vec<(Height, Place)>,
}

impl Tail {
    pub(crate) fn new(beginning: Beginning, opening: &Opening, end: Position) -> Self {
        let Opening { first_height, bytes_before, .. } = *opening;
        let growing = Chunk { start: end, bytes: Vec::new() };
        Self {
            beginning,
            sealed: VecDeque::new(),
            growing,
            first_height,
            bytes_before,
            carried: opening.alive.len(),
            contents: Vec::new(),
        }
    }

    pub(crate) fn end(&self) -> Position {
        self.growing.end()
    }

    pub(crate) fn log_bytes(&self) -> u64 {
        self.bytes_before + u64::from(self.end().offset) - self.beginning.bytes_before
    }

    pub(crate) fn next_height(&self) -> Height {
        self.contents.last().map_or(self.first_height, |&(height, _)| height + 1)
    }

    pub(crate) fn push(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Place {
        let start = self.end();
        frame::push(&mut self.growing.bytes, start, write)
    }

    pub(crate) fn roll(&mut self, alive: Vec<Place>, labels: Vec<Vec<u8>>) {
        self.seal();
        self.bytes_before += u64::from(self.end().offset);
        self.growing.start = Position::start_of(self.growing.start.segment + 1);
        (self.first_height, self.carried) = (self.next_height(), alive.len());
        let previous = mem::take(&mut self.contents);
        let Self { first_height, bytes_before, .. } = *self;
        let opening = Opening { first_height, bytes_before, previous, alive, labels };
        match opening.labels.is_empty() {
            true => self.push(frame::encoding(&opening)),
            false => self.push(frame::encoding(&(&opening, &opening.labels))),
        };
    }

    /// All that is unwritten. Readers find each chunk here until it is reported [`Self::written`].
    pub(crate) fn unwritten(&mut self) -> Vec<Arc<Chunk>> {
        self.seal();
        self.sealed.iter().cloned().collect()
    }

    fn seal(&mut self) {
        if !self.growing.bytes.is_empty() {
            let next = Chunk { start: self.end(), bytes: Vec::new() };
            self.sealed.push_back(Arc::new(mem::replace(&mut self.growing, next)));
        }
    }

    pub(crate) fn written(&mut self) {
        self.sealed.pop_front();
    }

    pub(crate) fn unwritten_bytes(&self) -> usize {
        self.chunks().map(|chunk| chunk.bytes.len()).sum()
    }

    pub(crate) fn get(&self, place: Place) -> Option<&[u8]> {
        self.chunks().find_map(|chunk| chunk.get(place))
    }

    /// The frame of a segment's opening, if that is not written yet.
    pub(crate) fn opening(&self, segment: u32) -> Option<Place> {
        let start = Position::start_of(segment);
        let chunk = self.chunks().find(|chunk| chunk.start == start)?;
        Some(Place { start, len: frame::claimed_len(chunk.bytes.first_chunk()?) })
    }

    fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.sealed.iter().map(|chunk| &**chunk).chain([&self.growing])
    }
}
