//! The members' envelopes, by their numbers. A long run retires those that have ended.

use std::{
    collections::VecDeque,
    ops::{Index, IndexMut},
};

use super::Envelope;

#[derive(Default)]
pub(super) struct Envelopes {
    retired: usize,
    kept: VecDeque<Envelope>,
}

impl Envelopes {
    pub(super) fn first_number(&self) -> usize {
        self.retired
    }

    pub(super) fn next_number(&self) -> usize {
        self.retired + self.kept.len()
    }

    pub(super) fn push(&mut self, envelope: Envelope) {
        self.kept.push_back(envelope);
    }

    pub(super) fn get(&self, number: usize) -> Option<&Envelope> {
        self.kept.get(number.checked_sub(self.retired)?)
    }

    pub(super) fn get_mut(&mut self, number: usize) -> Option<&mut Envelope> {
        self.kept.get_mut(number.checked_sub(self.retired)?)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Envelope> {
        self.kept.iter()
    }

    /// Takes the oldest, if it has ended and was sent before that time.
    pub(super) fn retire(&mut self, before_ms: u64) -> Option<Envelope> {
        let oldest = self.kept.pop_front_if(|it| it.end.is_some() && it.sent < before_ms)?;
        self.retired += 1;
        Some(oldest)
    }
}

impl Index<usize> for Envelopes {
    type Output = Envelope;

    fn index(&self, number: usize) -> &Envelope {
        &self.kept[number - self.retired]
    }
}

impl IndexMut<usize> for Envelopes {
    fn index_mut(&mut self, number: usize) -> &mut Envelope {
        &mut self.kept[number - self.retired]
    }
}
