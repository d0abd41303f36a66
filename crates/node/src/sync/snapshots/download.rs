//! Fetching one certified snapshot from several peers at once. It does no I/O.
//!
//! Every chunk is checked against the state root, so a source can only waste time. One that sends
//! a bad chunk or falls silent is dropped, and the last chunks are asked of all that remain, so a
//! slow one holds up nothing.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use tallyrun_protocol::{Checkpoint, Genesis, ValidatorId};
use tallyrun_state::{Rebuild, State};

use super::message::{PIECE_BYTES, Piece, PieceId};

/// How many pieces are asked of one source at a time.
const WINDOW: usize = 16;
/// Half of what a peer will give, which leaves the rest for blocks.
const BYTES_PER_SECOND_PER_SOURCE: f64 = (16 << 20) as f64;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);
const DROP_AFTER: Duration = Duration::from_secs(7);
/// A chunk cannot be checked until it ends. This bounds what a source makes us hold meanwhile.
const MAX_UNCHECKED_BYTES: usize = 128 << 20;

pub struct Download<'a> {
    genesis: &'a Genesis,
    checkpoint: Checkpoint,
    /// Absent until chunk 0 has come.
    rebuild: Option<Rebuild>,
    sources: BTreeMap<ValidatorId, Source>,
}

struct Source {
    /// In the order asked, which is the order of its answers, each with the chunk so far.
    asked: VecDeque<(PieceId, Vec<u8>)>,
    /// Chunks that go on, whose next piece is yet to be asked for.
    unfinished: Vec<(PieceId, Vec<u8>)>,
    heard_at: Instant,
    asked_at: Instant,
    rests_until: Instant,
}

impl<'a> Download<'a> {
    /// The checkpoint must be certified.
    pub fn new(
        genesis: &'a Genesis,
        checkpoint: Checkpoint,
        sources: &[ValidatorId],
        now: Instant,
    ) -> Self {
        let source = || Source {
            asked: VecDeque::new(),
            unfinished: Vec::new(),
            heard_at: now,
            asked_at: now,
            rests_until: now,
        };
        let sources = sources.iter().map(|&peer| (peer, source())).collect();
        Self { genesis, checkpoint, rebuild: None, sources }
    }

    /// What to ask now, and of whom.
    pub fn poll(&mut self, now: Instant) -> Vec<(ValidatorId, PieceId)> {
        self.sources.retain(|_, source| now < source.heard_at + DROP_AFTER);
        for source in self.sources.values_mut() {
            if now >= source.heard_at.max(source.asked_at) + ASK_AGAIN_AFTER {
                source.asked.clear();
            }
        }
        let missing = self.missing();
        let mut taken: BTreeSet<u32> = self.sources.values().flat_map(Source::chunks).collect();
        let mut requests = Vec::new();
        for (&peer, source) in self.sources.iter_mut().filter(|(_, it)| now >= it.rests_until) {
            while source.asked.len() < WINDOW {
                let begin = || {
                    let untaken = missing.iter().find(|chunk| !taken.contains(chunk));
                    let new_to_it = |chunk: &&u32| source.chunks().all(|own| own != **chunk);
                    let chunk = *untaken.or_else(|| missing.iter().find(new_to_it))?;
                    Some((
                        PieceId { snapshot: self.checkpoint.height, chunk, piece: 0 },
                        Vec::new(),
                    ))
                };
                let next =
                    if source.unfinished.is_empty() { begin() } else { source.unfinished.pop() };
                let Some((id, so_far)) = next else { break };
                taken.insert(id.chunk);
                source.asked.push_back((id, so_far));
                source.asked_at = now;
                requests.push((peer, id));
            }
        }
        requests
    }

    pub fn receive(&mut self, from: ValidatorId, Piece { id, bytes }: Piece, now: Instant) {
        let Some(source) = self.sources.get_mut(&from) else { return };
        let Some(at) = source.asked.iter().position(|(asked, _)| *asked == id) else { return };
        // Whatever was asked before it has been lost, and is free to be asked again.
        let (_, mut chunk) = source.asked.drain(..=at).next_back().expect("the range is not empty");
        let rest = Duration::from_secs_f64(bytes.len() as f64 / BYTES_PER_SECOND_PER_SOURCE);
        (source.heard_at, source.rests_until) = (now, source.rests_until.max(now) + rest);
        chunk.extend(&bytes);
        let honest = if bytes.len() == PIECE_BYTES {
            source.unfinished.push((PieceId { piece: id.piece + 1, ..id }, chunk));
            source.held().map(|(_, so_far)| so_far.len()).sum::<usize>() <= MAX_UNCHECKED_BYTES
        } else {
            self.add(id.chunk as usize, &chunk)
        };
        if !honest {
            tracing::warn!(
                peer = from.0,
                chunk = id.chunk,
                "a peer sent a false part of a snapshot"
            );
            self.sources.remove(&from);
        }
    }

    /// The share of the chunks that has come.
    pub fn progress(&self) -> f64 {
        let lacking = |it: &Rebuild| it.missing().count() as f64 / it.chunk_count() as f64;
        1.0 - self.rebuild.as_ref().map_or(1.0, lacking)
    }

    /// Whether it has all chunks, or nobody left to ask.
    pub fn has_ended(&self) -> bool {
        self.sources.is_empty() || self.missing().is_empty()
    }

    pub fn finish(self) -> Option<State> {
        self.rebuild?.finish().ok()
    }

    /// The first missing chunks: enough for every source to have its own.
    fn missing(&self) -> Vec<u32> {
        let Some(rebuild) = &self.rebuild else { return vec![0] };
        let enough = 2 * WINDOW * self.sources.len();
        rebuild.missing().take(enough).map(|chunk| chunk as u32).collect()
    }

    fn add(&mut self, index: usize, chunk: &[u8]) -> bool {
        match &self.rebuild {
            Some(rebuild) => rebuild.add(index, chunk).is_ok(),
            None => {
                self.rebuild = Rebuild::new(self.genesis, self.checkpoint, chunk).ok();
                self.rebuild.is_some()
            }
        }
    }
}

impl Source {
    fn held(&self) -> impl Iterator<Item = &(PieceId, Vec<u8>)> {
        self.asked.iter().chain(&self.unfinished)
    }

    fn chunks(&self) -> impl Iterator<Item = u32> {
        self.held().map(|(id, _)| id.chunk)
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{Timestamp, development};
    use tallyrun_state::SnapshotFile;

    use super::*;

    /// Turns the true answer to a source's n-th request into the one that it gives.
    type Conduct = fn(u32, Piece) -> Option<Piece>;

    const HONEST: Conduct = |_, piece| Some(piece);
    const LOSSY: Conduct = |n, piece| (n % 3 != 0).then_some(piece);
    const MUTE: Conduct = |_, _| None;
    const DYING: Conduct = |n, piece| (n < 3).then_some(piece);
    const FALSE_MANIFEST: Conduct =
        |_, piece| Some(Piece { bytes: piece.bytes.slice(1..), ..piece });
    const FALSE_CHUNKS: Conduct =
        |n, piece| if n == 0 { Some(piece) } else { FALSE_MANIFEST(n, piece) };
    const ENDLESS: Conduct = |_, piece| Some(Piece { bytes: vec![0; PIECE_BYTES].into(), ..piece });

    /// Whether a download from such sources gives the state. It must end either way.
    fn succeeds(sources: &[Conduct]) -> bool {
        let genesis = development::genesis(4, 400_000, Timestamp(0));
        let (folder, mut state) =
            (tempfile::tempdir().unwrap(), State::genesis(&genesis, None).unwrap());
        let path = folder.path().join("snapshot");
        state.snapshot().unwrap().save(&path).unwrap();
        let file = SnapshotFile::open(&path).unwrap();
        assert!(file.chunk_count() > WINDOW);

        let (mut now, mut counts) = (Instant::now(), vec![0; sources.len()]);
        let peers = Vec::from_iter((0..sources.len() as u16).map(ValidatorId));
        let mut download = Download::new(&genesis, state.checkpoint(), &peers, now);
        while !download.has_ended() {
            for (peer, id) in download.poll(now) {
                let true_piece = Piece::read(&file, id).unwrap().expect("the chunk exists");
                if let Some(piece) = sources[peer.index()](counts[peer.index()], true_piece) {
                    download.receive(peer, piece, now);
                }
                counts[peer.index()] += 1;
            }
            now += Duration::from_millis(100);
        }
        download.finish().is_some_and(|rebuilt| rebuilt.summary() == state.summary())
    }

    #[test]
    fn one_honest_source_is_enough_even_on_a_lossy_link() {
        assert!(succeeds(&[HONEST]));
        assert!(succeeds(&[FALSE_MANIFEST, ENDLESS, FALSE_CHUNKS, DYING, MUTE, LOSSY]));
    }

    #[test]
    fn without_one_it_ends_with_nothing() {
        for conduct in [MUTE, DYING, FALSE_MANIFEST, FALSE_CHUNKS, ENDLESS] {
            assert!(!succeeds(&[conduct]));
        }
    }
}
