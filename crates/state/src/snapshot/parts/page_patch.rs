//! The patch of a page of slots: each line that was written, after its number and its length.
//!
//! It serves any part whose shards are lists of pages, and whose chunk is a page's `Vec<Option<T>>`.

use serde::de::DeserializeOwned;
use tallyrun_executor::Team;
use tallyrun_protocol::{Digest, codec};

use super::Patches;
use crate::free_slots::bits_of;
use crate::page_tree::{LINES, Slot, place_of, slot_at};

const FREE: &[u8] = &[0];

fn key(shard: usize, page: usize) -> u128 {
    (shard as u128) << 32 | page as u128
}

/// From each page's shard and root.
pub(super) fn keys(pages: &[(u8, Digest)]) -> Vec<u128> {
    let shards = pages.chunk_by(|one, next| one.0 == next.0);
    let numbered = shards.flat_map(|pages| pages.iter().enumerate());
    numbered.map(|(number, &(shard, _))| key(shard.into(), number)).collect()
}

/// From the slots that each block wrote in each shard. `line` appends the present bytes of a shard's slot.
///
/// All is encoded at once. Sharing the pages instead would make the next block copy each one that it touches.
pub(super) fn encode(
    blocks: &[&[Vec<Slot>]],
    team: Team<'_>,
    line: impl Fn(usize, Slot, Vec<u8>) -> Vec<u8> + Sync,
) -> Patches {
    let shards = team.map(0..blocks.first().map_or(0, |block| block.len()), |shard| {
        let mut written = Vec::<[u64; LINES / 64]>::new();
        for (page, number) in blocks.iter().flat_map(|block| &block[shard]).copied().map(place_of) {
            written.resize(written.len().max(page + 1), [0; _]);
            written[page][number / 64] |= 1 << (number % 64);
        }
        let (mut patches, mut patch) = (Vec::new(), Vec::new());
        for (page, words) in written.iter().enumerate() {
            for (first, &word) in (0..).step_by(64).zip(words) {
                for number in bits_of(word).map(|bit| first + bit) {
                    patch.extend([(number as u16).to_le_bytes(), [0; 2]].as_flattened());
                    let start = patch.len();
                    patch = line(shard, slot_at(page, number), patch);
                    let len = u16::try_from(patch.len() - start).expect("a line is short");
                    patch[start - 2..start].copy_from_slice(&len.to_le_bytes());
                }
            }
            patches.extend((!patch.is_empty()).then(|| (key(shard, page), patch.clone())));
            patch.clear();
        }
        patches
    });
    Box::new(shards.into_iter().flatten())
}

/// `chunk` is empty for a page that did not exist.
pub(super) fn apply<T: DeserializeOwned>(chunk: &[u8], patches: &[Vec<u8>]) -> Option<Vec<u8>> {
    let (mut lines, mut patched) = ([FREE; LINES], codec::encode(&LINES));
    if !chunk.is_empty() {
        let mut rest = chunk.strip_prefix(&patched[..])?;
        for line in &mut lines {
            let (_, after) = postcard::take_from_bytes::<Option<T>>(rest).ok()?;
            *line = rest.split_off(..rest.len() - after.len())?;
        }
    }
    for mut patch in patches.iter().map(Vec::as_slice) {
        while !patch.is_empty() {
            let heading: &[[u8; 2]] = patch.split_off(..4)?.as_chunks().0;
            let [number, len] = [0, 1].map(|at| usize::from(u16::from_le_bytes(heading[at])));
            *lines.get_mut(number)? = patch.split_off(..len)?;
        }
    }
    lines.into_iter().for_each(|line| patched.extend(line));
    Some(patched)
}
