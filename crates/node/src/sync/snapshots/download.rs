//! Fetching one certified snapshot from several peers at once. It does no I/O.
//!
//! Every chunk is checked against the state root, a long one as it arrives, so a source can only
//! waste time. One that sends a bad chunk or falls silent is dropped, and the last chunks are asked of
//! all that remain, so a slow one holds up nothing.
//!
//! A source is asked for a new piece as each one comes, so it sets the pace itself, by its budget.
//!
//! No state is built. The chunks are handed on in order, as they came, to be written to a file.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use bytes::Bytes;
use tallyrun_protocol::{Checkpoint, Genesis, ValidatorId};
use tallyrun_state::{Rebuild, Vetting};

use crate::frames::snapshots::{PIECE_BYTES, Piece, PieceId};

/// How many pieces are asked of one source at a time.
const WINDOW: usize = 16;
/// Most pieces are far from full, and across continents a few sources would then send only a third of their
/// budgets. So as long as all sources together are asked for no more than `ALL_WINDOWS_BYTES`, a window can
/// have this many.
pub(super) const MAX_WINDOW: usize = 48;
const ALL_WINDOWS_BYTES: u64 = 28 << 20;
/// How many of a source's chunks may go beyond their first piece at a time. The end of each is not
/// proven yet, so this bounds what a liar can make us hold.
const LONG_CHUNKS: usize = 2;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// The size of an ordinary snapshot of 25 million accounts.
const USUAL_BYTES: f64 = 300e6;
/// Chunks wait in memory for all before them. While this much waits, only the gaps are asked for.
const MAX_WAITING_BYTES: usize = 128 << 20;

pub(crate) struct Download<'a> {
    genesis: &'a Genesis,
    checkpoint: Checkpoint,
    /// Absent until chunk 0 has come.
    rebuild: Option<Rebuild>,
    /// How many of the first chunks have been handed on.
    delivered: u32,
    /// Later ones that have been checked, and their size.
    waiting: BTreeMap<u32, Vec<u8>>,
    waiting_bytes: usize,
    sources: BTreeMap<ValidatorId, Source>,
    /// A source that has sent nothing for this long is dropped.
    max_silence: Duration,
    /// What has come of chunks that did not end with it.
    unusual_bytes: u64,
    /// Of all chunks that have been checked.
    true_bytes: u64,
}

struct Source {
    /// In the order asked, which is the order of its answers.
    asked: VecDeque<PieceId>,
    /// The chunks that it has been asked for, in that order.
    begun: Vec<Partial>,
    heard_at: Instant,
    asked_at: Instant,
    /// It has not offered this snapshot, and has sent nothing of it.
    is_a_guess: bool,
}

/// What one source has sent of one chunk.
#[derive(Default)]
struct Partial {
    chunk: u32,
    /// How many pieces the source says that there are.
    pieces: u32,
    /// The first pieces, and how many those are.
    start: Vec<u8>,
    joined: u32,
    /// Those that came after one which was lost.
    early: BTreeMap<u32, Bytes>,
    vetting: Vetting,
}

impl<'a> Download<'a> {
    /// The checkpoint must be certified.
    pub(crate) fn new(
        genesis: &'a Genesis,
        checkpoint: Checkpoint,
        sources: &[ValidatorId],
        max_silence: Duration,
        now: Instant,
    ) -> Self {
        Self {
            genesis,
            checkpoint,
            rebuild: None,
            delivered: 0,
            waiting: BTreeMap::new(),
            waiting_bytes: 0,
            sources: sources.iter().map(|&peer| (peer, Source::new(now))).collect(),
            max_silence,
            unusual_bytes: 0,
            true_bytes: 0,
        }
    }

    /// Also asks peers that may or may not have the snapshot, until there are `wanted` sources.
    pub(crate) fn widen(
        &mut self,
        wanted: usize,
        peers: &mut impl Iterator<Item = ValidatorId>,
        now: Instant,
    ) {
        for peer in peers.take(wanted.saturating_sub(self.sources.len())) {
            self.sources.insert(peer, Source { is_a_guess: true, ..Source::new(now) });
        }
    }

    /// The sources that are known to hold the snapshot.
    pub(crate) fn holders(&self) -> impl Iterator<Item = ValidatorId> {
        self.sources.iter().filter(|(_, source)| !source.is_a_guess).map(|(&peer, _)| peer)
    }

    pub(crate) fn sources(&self) -> Vec<ValidatorId> {
        self.sources.keys().copied().collect()
    }

    /// What to ask now, and of whom.
    pub(crate) fn poll(&mut self, now: Instant) -> Vec<(ValidatorId, PieceId)> {
        self.sources.retain(|_, source| now < source.heard_at + self.max_silence);
        let (window, missing) = (self.window(), self.missing());
        let begun = self.sources.values().flat_map(|source| &source.begun);
        let mut taken: BTreeSet<u32> = begun.map(|partial| partial.chunk).collect();
        let mut requests = Vec::new();
        for (&peer, source) in &mut self.sources {
            if now >= source.heard_at.max(source.asked_at) + ASK_AGAIN_AFTER {
                source.asked.clear();
            }
            while source.asked.len() < window {
                let next =
                    source.next_piece().or_else(|| source.begin(window, &missing, &mut taken));
                let Some((chunk, piece)) = next else { break };
                let id = PieceId { snapshot: self.checkpoint.height, chunk, piece };
                source.asked.push_back(id);
                source.asked_at = now;
                requests.push((peer, id));
            }
        }
        requests
    }

    pub(crate) fn receive(&mut self, from: ValidatorId, piece: Piece, now: Instant) {
        let Some(source) = self.sources.get_mut(&from) else { return };
        let Some(at) = source.asked.iter().position(|&asked| asked == piece.id) else { return };
        // Whatever was asked before it has been lost, and is free to be asked again.
        source.asked.drain(..=at);
        source.heard_at = now;
        source.is_a_guess = false;
        let chunk = piece.id.chunk;
        if !self.take(from, piece) {
            tracing::warn!(peer = from.0, chunk, "a peer sent a false part of a snapshot");
            self.sources.remove(&from);
        }
    }

    /// Returns false if the piece shows its source to be lying.
    fn take(&mut self, from: ValidatorId, piece: Piece) -> bool {
        let chunk = piece.id.chunk;
        let mut begun = self.sources.get_mut(&from).into_iter().flat_map(|it| &mut it.begun);
        // Another source may have been quicker.
        let Some(partial) = begun.find(|partial| partial.chunk == chunk) else { return true };
        if !partial.add(piece) {
            return false;
        }
        if partial.joined < partial.pieces {
            self.unusual_bytes += PIECE_BYTES as u64;
            return match &self.rebuild {
                Some(rebuild) => rebuild.vet(chunk as usize, &mut partial.vetting, &partial.start),
                None => Rebuild::vet_manifest(&self.checkpoint, &partial.start),
            };
        }
        let is_true = match &self.rebuild {
            Some(rebuild) => rebuild.check(chunk as usize, &partial.start).is_ok(),
            None => {
                self.rebuild = Rebuild::new(self.genesis, self.checkpoint, &partial.start).ok();
                self.rebuild.is_some()
            }
        };
        if is_true {
            self.true_bytes += partial.start.len() as u64;
            self.waiting_bytes += partial.start.len();
            self.waiting.insert(chunk, std::mem::take(&mut partial.start));
            for source in self.sources.values_mut() {
                source.begun.retain(|partial| partial.chunk != chunk);
            }
        }
        is_true
    }

    /// The next chunk in order, if it has come.
    pub(crate) fn next_chunk(&mut self) -> Option<Vec<u8>> {
        let chunk = self.waiting.remove(&self.delivered)?;
        self.delivered += 1;
        self.waiting_bytes -= chunk.len();
        Some(chunk)
    }

    /// As far as that is known.
    fn chunk_count(&self) -> u32 {
        self.rebuild.as_ref().map_or(1, Rebuild::chunk_count) as u32
    }

    /// The share of the chunks that has come.
    pub(crate) fn progress(&self) -> f64 {
        f64::from(self.delivered + self.waiting.len() as u32) / f64::from(self.chunk_count())
    }

    /// How much has been done, where an ordinary snapshot is 1. A larger one counts by its bytes, and long
    /// chunks count on top.
    pub(crate) fn achievement(&self) -> f64 {
        let whole_chunks = self.progress().max(self.true_bytes as f64 / USUAL_BYTES);
        whole_chunks + self.unusual_bytes as f64 / USUAL_BYTES
    }

    /// Whether all chunks have been handed on.
    pub(crate) fn is_complete(&self) -> bool {
        self.delivered == self.chunk_count()
    }

    /// Whether it is complete, or has nobody left who is known to hold the snapshot.
    pub(crate) fn has_ended(&self) -> bool {
        self.is_complete() || self.holders().next().is_none()
    }

    fn window(&self) -> usize {
        let chunks = u64::from(self.delivered) + self.waiting.len() as u64;
        if chunks < WINDOW as u64 {
            return WINDOW;
        }
        let fitting = ALL_WINDOWS_BYTES * chunks / self.true_bytes;
        (fitting as usize / self.sources.len().max(1)).clamp(WINDOW, MAX_WINDOW)
    }

    /// The first missing chunks: enough for every source to have its own.
    fn missing(&self) -> Vec<u32> {
        let last =
            self.waiting.last_key_value().filter(|_| self.waiting_bytes >= MAX_WAITING_BYTES);
        let end = last.map_or(self.chunk_count(), |(&last, _)| last);
        let missing = (self.delivered..end).filter(|chunk| !self.waiting.contains_key(chunk));
        missing.take(2 * self.window() * self.sources.len()).collect()
    }
}

impl Source {
    fn new(now: Instant) -> Self {
        let (asked, begun) = Default::default();
        Self { asked, begun, heard_at: now, asked_at: now, is_a_guess: false }
    }

    /// A chunk that it has begun, and a piece of it that has neither come nor been asked for.
    fn next_piece(&self) -> Option<(u32, u32)> {
        let unheard = self.begun.iter().filter(|partial| partial.joined == 0);
        let long = self.begun.iter().filter(|partial| partial.joined > 0);
        // Those that are under way keep their turn.
        let (under_way, waiting): (Vec<_>, Vec<_>) =
            long.partition(|partial| partial.joined > 1 || !partial.early.is_empty());
        let long = under_way.into_iter().chain(waiting).take(LONG_CHUNKS);
        let mut wanted = long.chain(unheard).flat_map(|partial| {
            let pieces = (partial.joined..partial.pieces).take(WINDOW);
            pieces.filter(|piece| !partial.early.contains_key(piece)).map(|it| (partial.chunk, it))
        });
        wanted.find(|&wanted| self.asked.iter().all(|id| (id.chunk, id.piece) != wanted))
    }

    /// Takes on a chunk that no source has begun, or else one that is new to this source.
    fn begin(
        &mut self,
        window: usize,
        missing: &[u32],
        taken: &mut BTreeSet<u32>,
    ) -> Option<(u32, u32)> {
        if self.begun.len() >= window {
            return None;
        }
        let untaken = missing.iter().find(|chunk| !taken.contains(chunk));
        let new_to_it = |chunk: &&u32| self.begun.iter().all(|own| own.chunk != **chunk);
        let chunk = *untaken.or_else(|| missing.iter().find(new_to_it))?;
        taken.insert(chunk);
        self.begun.push(Partial { chunk, pieces: 1, ..Partial::default() });
        Some((chunk, 0))
    }
}

impl Partial {
    /// Returns false if the piece does not fit with those before it.
    fn add(&mut self, Piece { id, pieces, bytes }: Piece) -> bool {
        if id.piece == 0 {
            self.pieces = pieces;
        }
        let least = if id.piece + 1 == self.pieces { 1 } else { PIECE_BYTES };
        if id.piece >= self.pieces || !(least..=PIECE_BYTES).contains(&bytes.len()) {
            return false;
        }
        self.early.insert(id.piece, bytes);
        while let Some(next) = self.early.remove(&self.joined) {
            self.start.extend_from_slice(&next);
            self.joined += 1;
        }
        true
    }
}

#[cfg(test)]
mod tests;
