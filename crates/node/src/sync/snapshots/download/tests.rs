use tallyrun_executor::Executor;
use tallyrun_protocol::{
    AccountId, AssetId, Block, BlockBody, Committee, Entry, Envelope, Outcome, Quotas, Timestamp,
    Transaction,
    development::{self, ISSUER},
    validity::genesis_block,
};
use tallyrun_state::{SnapshotFile, State};

use super::*;

/// Turns the true answer to a source's n-th request into the one that it gives.
type Conduct = fn(u32, Piece) -> Option<Piece>;

const HONEST: Conduct = |_, piece| Some(piece);
const LOSSY: Conduct = |n, piece| (n % 3 != 0).then_some(piece);
const MUTE: Conduct = |_, _| None;
const DYING: Conduct = |n, piece| (n < 3).then_some(piece);
const FALSE_MANIFEST: Conduct = |_, piece| Some(Piece { bytes: piece.bytes.slice(1..), ..piece });
const FALSE_CHUNKS: Conduct =
    |n, piece| if n == 0 { Some(piece) } else { FALSE_MANIFEST(n, piece) };
/// Every chunk begins as it should, and then goes on for ever.
const ENDLESS: Conduct = |_, piece| {
    let mut bytes = piece.bytes.to_vec();
    bytes.resize(PIECE_BYTES, 0);
    Some(Piece { pieces: u32::MAX, bytes: bytes.into(), ..piece })
};
const ENDLESS_CHUNKS: Conduct =
    |n, piece| if piece.id.chunk == 0 { Some(piece) } else { ENDLESS(n, piece) };
/// A long chunk is true for its first two pieces, which hold the digests of its leaves.
const ENDLESS_ACCOUNTS: Conduct = |n, piece| match piece.id {
    PieceId { chunk: 0, .. } => Some(piece),
    PieceId { piece: 0 | 1, .. } => ENDLESS(n, piece),
    _ => ENDLESS(n, Piece { bytes: vec![1; PIECE_BYTES].into(), ..piece }),
};

struct Truth {
    genesis: Genesis,
    state: State,
    file: SnapshotFile,
}

impl Truth {
    fn new(genesis: Genesis, mut state: State) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("snapshot");
        state.snapshot().unwrap().save(&path).unwrap();
        Self { genesis, state, file: SnapshotFile::open(&path).unwrap() }
    }

    fn ordinary() -> Self {
        let genesis = development::genesis(4, 400_000, Timestamp(0));
        let truth = Self::new(genesis.clone(), State::genesis(&genesis, None).unwrap());
        assert!(truth.file.chunk_count() > WINDOW);
        truth
    }

    /// So many accounts of the first segment hold a large amount of each of 1,000 securities.
    fn fat(accounts: u64) -> Self {
        let quotas = Quotas { holdings: u64::MAX, work_per_day: u64::MAX, ..Quotas::STANDARD };
        let genesis = Genesis { quotas, ..development::genesis(4, 20_000, Timestamp(0)) };
        let mut state = State::genesis(&genesis, None).unwrap();
        let mut block = genesis_block(&genesis, &Committee::new(&genesis).unwrap());
        for to in (0..accounts).map(AccountId) {
            let issue = |asset| Transaction::Issue { to, asset: AssetId(asset), quantity: 1 << 45 };
            let entry = |asset| Entry::new(issue(asset));
            let (entries, key) = ((1..=1000).map(entry).collect(), development::party_key(ISSUER));
            let expiry = block.time + 1_000;
            let envelope = Envelope::sign(genesis.network(), expiry, 0, entries, &[&key]).unwrap();
            let (height, time) = (block.height + 1, block.time + 1_000);
            block = Block::new(BlockBody { height, time, ..BlockBody::clone(&block) });
            let executed = state.execute(&block, &[], [&envelope], &Executor::serial());
            assert_eq!(executed.results[0].outcomes[999], Outcome::Settled);
        }
        Self::new(genesis, state)
    }

    /// Whether a download from such sources gives all chunks, and the most bytes that it held of
    /// unfinished chunks. It must end either way.
    fn download(&self, sources: &[Conduct]) -> (bool, usize) {
        let (mut now, mut counts, mut most) = (Instant::now(), vec![0; sources.len()], 0);
        let peers = Vec::from_iter((0..sources.len() as u16).map(ValidatorId));
        let mut download = Download::new(
            &self.genesis,
            self.state.checkpoint(),
            &peers,
            Duration::from_secs(7),
            now,
        );
        let mut chunks = 0..self.file.chunk_count();
        while !download.has_ended() {
            for (peer, id) in download.poll(now) {
                let true_piece = Piece::read(&self.file, id).unwrap().expect("the chunk exists");
                if let Some(piece) = sources[peer.index()](counts[peer.index()], true_piece) {
                    download.receive(peer, piece, now);
                }
                counts[peer.index()] += 1;
                let partials = download.sources.values().flat_map(|source| &source.begun);
                most = most
                    .max(partials.map(|it| it.start.len() + it.early.len() * PIECE_BYTES).sum());
            }
            while let Some(chunk) = download.next_chunk() {
                let stored = self.file.chunk_part(chunks.next().unwrap(), 0, u64::MAX).unwrap();
                assert!(Some(chunk) == stored);
            }
            now += Duration::from_millis(100);
        }
        assert_eq!(download.is_complete(), chunks.is_empty());
        (download.is_complete(), most)
    }
}

#[test]
fn one_honest_source_is_enough_even_on_a_lossy_link() {
    let truth = Truth::ordinary();
    assert!(truth.download(&[HONEST]).0);
    assert!(truth.download(&[FALSE_MANIFEST, ENDLESS, FALSE_CHUNKS, DYING, MUTE, LOSSY]).0);
}

#[test]
fn without_one_it_ends_with_nothing_and_has_held_little() {
    let truth = Truth::ordinary();
    for conduct in [MUTE, DYING, FALSE_MANIFEST, FALSE_CHUNKS, ENDLESS, ENDLESS_CHUNKS] {
        let (succeeded, held) = truth.download(&[conduct]);
        assert!(!succeeded && held < 34 << 20, "{held}");
    }
}

#[test]
fn a_segment_of_any_size_arrives_and_a_false_one_is_cut_off_early() {
    let truth = Truth::fat(16_384);
    assert!(truth.file.chunk_len(1).unwrap() > 128 << 20);
    assert!(truth.download(&[ENDLESS_ACCOUNTS, LOSSY]).0);
    let (succeeded, held) = truth.download(&[ENDLESS_ACCOUNTS]);
    assert!(!succeeded && held < 10 << 20, "{held}");
}

#[test]
fn a_peer_that_made_no_such_offer_counts_as_a_holder_only_once_it_has_answered() {
    let (truth, now) = (Truth::ordinary(), Instant::now());
    let (checkpoint, silence) = (truth.state.checkpoint(), Duration::from_secs(7));
    let mut download = Download::new(&truth.genesis, checkpoint, &[ValidatorId(0)], silence, now);
    download.widen(3, &mut (1..9).map(ValidatorId), now);
    let asked = download.poll(now);
    assert_eq!((asked.len(), download.holders().count()), (3, 1));
    let (peer, id) = asked[2];
    download.receive(peer, Piece::read(&truth.file, id).unwrap().unwrap(), now);
    assert_eq!(download.holders().count(), 2);
}
