//! The portfolios of a segment, by their accounts' offsets.

use bytes::BytesMut;

use super::ACCOUNTS;
use crate::memory::{Arena, prefetch};
use crate::portfolio::Portfolio;

/// A list and a table of positions in it, both of which can be fetched ahead, as a map's buckets cannot.
/// Only an account's record says whether it has a portfolio, so the caller must know that it does.
pub(super) struct Portfolios {
    /// Two bytes for each account.
    positions: BytesMut,
    list: Vec<Portfolio>,
    /// The offset of each one's account.
    owners: Vec<u16>,
}

impl Portfolios {
    pub(super) fn new(arena: &Arena) -> Self {
        let positions = arena.take(ACCOUNTS * size_of::<u16>());
        Self { positions, list: Vec::new(), owners: Vec::new() }
    }

    pub(super) fn clear(&mut self) {
        self.list.clear();
        self.owners.clear();
    }

    #[inline]
    pub(super) fn of(&self, offset: u16) -> &Portfolio {
        &self.list[self.position(offset)]
    }

    #[inline]
    pub(super) fn of_mut(&mut self, offset: u16) -> &mut Portfolio {
        let position = self.position(offset);
        &mut self.list[position]
    }

    /// The account must have none yet.
    pub(super) fn insert(&mut self, offset: u16, portfolio: Portfolio) {
        self.set_position(offset, self.list.len());
        self.list.push(portfolio);
        self.owners.push(offset);
    }

    pub(super) fn remove(&mut self, offset: u16) {
        let position = self.position(offset);
        self.list.swap_remove(position);
        self.owners.swap_remove(position);
        if let Some(&moved) = self.owners.get(position) {
            self.set_position(moved, position);
        }
    }

    /// This may be asked of any account.
    #[inline]
    pub(super) fn prefetch_position(&self, offset: u16) {
        prefetch(&self.positions.as_chunks::<2>().0[usize::from(offset)]);
    }

    #[inline]
    fn position(&self, offset: u16) -> usize {
        let position = u16::from_ne_bytes(self.positions.as_chunks().0[usize::from(offset)]).into();
        debug_assert_eq!(self.owners.get(position), Some(&offset));
        position
    }

    fn set_position(&mut self, offset: u16, position: usize) {
        self.positions.as_chunks_mut().0[usize::from(offset)] = (position as u16).to_ne_bytes();
    }
}
