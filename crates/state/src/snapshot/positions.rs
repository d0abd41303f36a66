//! Proves accounts from a saved snapshot, a segment at a time, without loading its state.

use std::collections::BTreeSet;

use tallyrun_protocol::merkle::ARITY;
use tallyrun_protocol::positions::{AccountSet, AssetPage, Holder};
use tallyrun_protocol::record::{PER_LEAF, Record};
use tallyrun_protocol::{
    AccountId, CertifiedPositions, CheckpointProof, Digest, Listing, Note, PositionsPage,
};

use super::parts::accounts::Reader;
use super::{ChunkError, Manifest, SnapshotError, SnapshotFile};
use crate::accounts::{accounts_in, segments_for};
use crate::segment::{ACCOUNTS, HEIGHT, LEAVES, Segment};

/// A page ends after so many segments, which take some 50 ms to read and to check.
const PAGE_SEGMENTS: usize = 64;
/// Or once it has so many accounts and holdings together, which take at most some 30 MB with their proof.
const PAGE_ITEMS: usize = 40_000;

impl SnapshotFile {
    /// The holder's accounts from `from` on. `next` is the proof of the block after the snapshot's.
    pub fn positions(
        &self,
        of: Holder,
        from: AccountId,
        next: CheckpointProof,
    ) -> Result<PositionsPage, SnapshotError> {
        let checkpoint = self.checkpoint();
        let damaged = |index| self.file.source.damaged(ChunkError(index));
        let manifest =
            Manifest::check(&checkpoint, &self.file.chunk(0)?).ok_or_else(|| damaged(0))?;
        let count = manifest.accounts.count;
        let wanted = match of {
            Holder::Account(id) => id.0..count.min(id.0.saturating_add(1)),
            Holder::Member(_) => from.0..count,
        };
        let reader = Reader::new(&manifest.accounts, manifest.registry.listings().len());
        let mut gathered = Gathered::default();
        let mut place = wanted.start;
        let segments = (wanted.start / ACCOUNTS as u64) as usize..segments_for(count);
        for nth in segments.take(PAGE_SEGMENTS) {
            if place >= wanted.end || gathered.items >= PAGE_ITEMS {
                break;
            }
            let end = wanted.end.min((nth * ACCOUNTS + accounts_in(nth, count)) as u64);
            let gather = |segment: &Segment| gathered.add(segment, of, place..end);
            // The accounts' chunks follow the manifest.
            let chunk = self.file.chunk(1 + nth)?;
            place = reader.inspect(nth, &chunk, gather).ok_or_else(|| damaged(1 + nth))?;
        }

        let is_first = from == AccountId(0);
        let listings = Vec::from_iter(manifest.registry.listings().cloned());
        let page_of = |listings: &[Listing]| match is_first {
            true => AssetPage::Shown(listings.into()),
            false => AssetPage::Hidden(Listing::digest_of_page(listings)),
        };
        let has_parties = is_first && matches!(of, Holder::Member(_));
        let positions = CertifiedPositions {
            of,
            sets: Vec::from_iter(gathered.finish(&manifest)),
            assets: listings.chunks(Listing::PAGE_LEN).map(page_of).collect(),
            parties: has_parties.then(|| Note(manifest.registry.content())),
            registry: manifest.registry.outline(),
            summary: manifest.summary(),
            checkpoint,
            proof: next,
        };
        Ok(PositionsPage { positions, next: (place < wanted.end).then_some(AccountId(place)) })
    }
}

#[derive(Default)]
struct Gathered {
    /// Its siblings reach only to the segments' roots.
    set: AccountSet,
    segments: BTreeSet<usize>,
    items: usize,
}

impl Gathered {
    /// Takes the holder's among these accounts of one segment, and returns where it has stopped.
    fn add(&mut self, segment: &Segment, of: Holder, ids: std::ops::Range<u64>) -> u64 {
        let nth = (ids.start / ACCOUNTS as u64) as usize;
        let mut known = BTreeSet::new();
        let mut end = ids.end;
        for id in ids {
            if self.items >= PAGE_ITEMS {
                end = id;
                break;
            }
            let offset = (id % ACCOUNTS as u64) as u16;
            if of == Holder::Account(AccountId(id))
                || of == Holder::Member(segment.standing(offset).member)
            {
                let account = segment.image(offset).account();
                self.items += 1 + account.holdings.len() + account.held.len();
                self.set.accounts.push((AccountId(id), account));
                known.insert(usize::from(offset));
            }
        }
        self.segments.extend(known.first().map(|_| nth));
        let record = |offset| Record(*segment.record(offset as u16));
        self.set.neighbours.extend(climb(&mut known, PER_LEAF).into_iter().map(record));
        self.set.siblings.resize(HEIGHT, Vec::new());
        for (level, siblings) in self.set.siblings.iter_mut().enumerate() {
            debug_assert!(known.iter().all(|&place| place < LEAVES >> (2 * level)));
            let digest = |place: usize| {
                Digest(segment.children(level + 1, place / ARITY).as_chunks().0[place % ARITY])
            };
            siblings.extend(climb(&mut known, ARITY).into_iter().map(digest));
        }
        end
    }

    fn finish(mut self, manifest: &Manifest) -> Option<AccountSet> {
        self.segments.first()?;
        for level in manifest.accounts.top_tree().levels_below_root() {
            let digest = |place: usize| level.get(place).copied().unwrap_or(Digest::ZERO);
            self.set
                .siblings
                .push(climb(&mut self.segments, ARITY).into_iter().map(digest).collect());
        }
        Some(self.set)
    }
}

/// Replaces these places by those of their parents, and returns the parents' other children.
fn climb(known: &mut BTreeSet<usize>, width: usize) -> Vec<usize> {
    let parents = BTreeSet::from_iter(known.iter().map(|place| place / width));
    let children = parents.iter().flat_map(|parent| parent * width..(parent + 1) * width);
    let others = children.filter(|child| !known.contains(child)).collect();
    *known = parents;
    others
}
