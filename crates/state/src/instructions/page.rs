//! A fixed run of slots for instructions. It is also a chunk of a snapshot.
//!
//! Its lines are hashed where they lie. The terms of all its pending instructions share one array, so
//! an instruction needs no allocation, and takes no more room than its texts do.

use tallyrun_ledger::{Keeping, Kept, StoredSide};
use tallyrun_protocol::{api::PendingSide, codec};

use super::line::{Line, Lines, PENDING_AT, Queue, queue_in};
use crate::hashing::Leaf;
use crate::memory::prefetch;
use crate::page_tree::{LINE_BYTES, LINES};

/// The array of terms grows by at least this much.
const LEAST_GROWTH: usize = 8 << 10;

#[derive(Clone)]
#[repr(C, align(64))]
pub(crate) struct Page {
    hashed: [[u8; LINE_BYTES]; LINES],
    /// Where the terms of each pending instruction are.
    spans: [Span; LINES],
    /// With gaps where instructions have ended.
    terms: Vec<u8>,
    /// How many of those bytes are in use.
    live_bytes: usize,
}

/// A start in the upper 22 bits, and a length in the lower ten.
#[derive(Clone, Copy, Default)]
struct Span(u32);

impl Span {
    fn new(start: usize, len: usize) -> Self {
        assert!(start < 1 << 22 && len < 1 << 10);
        Self((start << 10 | len) as u32)
    }

    #[inline]
    fn start(self) -> usize {
        self.0 as usize >> 10
    }

    #[inline]
    fn of(self, terms: &[u8]) -> &[u8] {
        &terms[self.start()..][..self.0 as usize % (1 << 10)]
    }
}

impl Default for Page {
    fn default() -> Self {
        Self { hashed: [[0; _]; _], spans: [Span(0); _], terms: Vec::new(), live_bytes: 0 }
    }
}

impl Page {
    /// From the canonical bytes of its lines. Only a page that has a certified root should be used.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (count, mut read) = codec::decode_start::<usize>(bytes).ok()?;
        let (mut numbers, mut all_kept) = (Vec::new(), Vec::new());
        for number in 0..LINES {
            let (kept, len) = codec::decode_start::<Option<Kept>>(&bytes[read..]).ok()?;
            read += len;
            numbers.extend(kept.is_some().then_some(number));
            all_kept.extend(kept);
        }
        let [lines] = Lines::of(&Vec::from_iter(all_kept.iter().map(Keeping::from)), |_| 0);
        let mut page = Self::default();
        numbers.into_iter().zip(lines.iter()).for_each(|(number, line)| page.set(number, line));
        page.terms.shrink_to_fit();
        (count == LINES && read == bytes.len()).then_some(page)
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        (0..LINES).fold(codec::encode(&LINES), |bytes, number| self.line(number).encode(bytes))
    }

    #[inline]
    pub(crate) fn leaves(&self) -> &[Leaf] {
        self.hashed.as_flattened().as_chunks().0
    }

    /// Unlike [`Page::line`], this reads one line of the cache.
    #[inline]
    pub(super) fn hashed(&self, number: usize) -> &[u8; LINE_BYTES] {
        &self.hashed[number]
    }

    #[inline]
    pub(super) fn line(&self, number: usize) -> Line<'_> {
        let hashed = &self.hashed[number];
        let is_pending = queue_in(hashed) == Some(Queue::Pending);
        Line { hashed, terms: if is_pending { self.spans[number].of(&self.terms) } else { &[] } }
    }

    /// Only of a line that is pending. Its texts are read faster with the bytes that follow its terms.
    #[inline]
    pub(super) fn read_pending(&self, number: usize, side: &mut PendingSide) {
        StoredSide::read(&self.terms[self.spans[number].start() + PENDING_AT..], side);
    }

    /// Brings into the cache what [`Page::line`] reads.
    #[inline]
    pub(super) fn prefetch(&self, number: usize) {
        prefetch(&self.hashed[number]);
        prefetch(&self.spans[number]);
        prefetch(&self.terms);
    }

    #[inline]
    pub(super) fn set(&mut self, number: usize, line: Line<'_>) {
        let freed = self.line(number).terms.len();
        self.hashed[number] = *line.hashed;
        if freed == 0 && line.terms.is_empty() {
            return;
        }
        self.spans[number] = Span(0);
        self.live_bytes = self.live_bytes - freed + line.terms.len();
        let needed = self.terms.len() + line.terms.len();
        let room = self.live_bytes + LEAST_GROWTH.max(self.live_bytes / 4);
        if needed > self.terms.capacity() && needed == self.live_bytes {
            self.terms.reserve_exact(room - self.terms.len());
        } else if !(needed..=3 * self.live_bytes / 2 + 2 * LEAST_GROWTH)
            .contains(&self.terms.capacity())
        {
            self.repack(room);
        }
        if !line.terms.is_empty() {
            self.spans[number] = Span::new(self.terms.len(), line.terms.len());
            self.terms.extend_from_slice(line.terms);
            // Slots are filled from the lowest, so no more are likely to come. A copy has no room to spare.
            if number == LINES - 1 && freed == 0 {
                self.terms = self.terms.clone();
            }
        }
    }

    /// Closes the gaps.
    fn repack(&mut self, room: usize) {
        let mut packed = Vec::with_capacity(room);
        for span in self.spans.iter_mut().filter(|span| span.0 != 0) {
            let terms = span.of(&self.terms);
            *span = Span::new(packed.len(), terms.len());
            packed.extend(terms);
        }
        self.terms = packed;
    }
}
