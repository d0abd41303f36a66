//! The securities of an account that has too many for its record.
//!
//! They are kept in the shape in which [`record`] hashes them, with each part's digest remembered.

use tallyrun_protocol::Digest;
use tallyrun_protocol::record::{self, BRANCHES, PAGE, Slot, amount_in, asset_in, branch_of};

pub(crate) struct Portfolio {
    len: u32,
    /// Nothing, if it has changed since it was last hashed.
    digest: Option<Digest>,
    parts: Parts,
}

enum Parts {
    /// By rising asset.
    Page(Vec<Slot>),
    Branches(Box<[Portfolio; BRANCHES]>),
}

impl Portfolio {
    /// The slots must be by rising asset.
    pub fn new(slots: Vec<Slot>) -> Self {
        Self::at_depth(slots, 0)
    }

    fn at_depth(slots: Vec<Slot>, depth: u32) -> Self {
        let len = slots.len() as u32;
        if slots.len() <= PAGE {
            return Self { len, digest: None, parts: Parts::Page(slots) };
        }
        let mut branches: [Vec<Slot>; BRANCHES] = Default::default();
        for slot in slots {
            branches[branch_of(asset_in(&slot), depth)].push(slot);
        }
        let branches = Box::new(branches.map(|slots| Self::at_depth(slots, depth + 1)));
        Self { len, digest: None, parts: Parts::Branches(branches) }
    }

    pub fn len(&self) -> usize {
        self.len as usize
    }

    pub fn get(&self, asset: u32) -> u64 {
        let (mut node, mut depth) = (self, 0);
        loop {
            match &node.parts {
                Parts::Page(slots) => return amount_among(slots, asset),
                Parts::Branches(branches) => node = &branches[branch_of(asset, depth)],
            }
            depth += 1;
        }
    }

    pub fn set(&mut self, asset: u32, amount: u64) {
        self.set_at_depth(asset, amount, 0);
    }

    fn set_at_depth(&mut self, asset: u32, amount: u64, depth: u32) {
        self.digest = None;
        let was_page = self.len() <= PAGE;
        match &mut self.parts {
            Parts::Page(slots) => {
                set_among(slots, asset, amount);
                self.len = slots.len() as u32;
            }
            Parts::Branches(branches) => {
                let branch = &mut branches[branch_of(asset, depth)];
                self.len -= branch.len;
                branch.set_at_depth(asset, amount, depth + 1);
                self.len += branch.len;
            }
        }
        if was_page != (self.len() <= PAGE) {
            *self = Self::at_depth(self.slots(), depth);
        }
    }

    /// By rising asset.
    pub fn slots(&self) -> Vec<Slot> {
        let mut slots = Vec::with_capacity(self.len());
        self.gather(&mut slots);
        slots.sort_unstable_by_key(asset_in);
        slots
    }

    fn gather(&self, into: &mut Vec<Slot>) {
        match &self.parts {
            Parts::Page(slots) => into.extend(slots),
            Parts::Branches(branches) => branches.iter().for_each(|branch| branch.gather(into)),
        }
    }

    pub fn digest(&mut self) -> Digest {
        *self.digest.get_or_insert_with(|| match &mut self.parts {
            Parts::Page(slots) => record::hash(slots.as_flattened()),
            Parts::Branches(branches) => {
                record::hash(branches.each_mut().map(|branch| branch.digest().0).as_flattened())
            }
        })
    }
}

#[inline]
pub(crate) fn amount_among(slots: &[Slot], asset: u32) -> u64 {
    slots.iter().find(|slot| asset_in(slot) == asset).map_or(0, amount_in)
}

/// Keeps the slots by rising asset, and without empty ones.
fn set_among(slots: &mut Vec<Slot>, asset: u32, amount: u64) {
    let at = slots.iter().take_while(|slot| asset_in(slot) < asset).count();
    match (slots.get(at).is_some_and(|slot| asset_in(slot) == asset), amount > 0) {
        (true, true) => slots[at] = record::slot(asset, amount),
        (true, false) => _ = slots.remove(at),
        (false, true) => slots.insert(at, record::slot(asset, amount)),
        (false, false) => {}
    }
}
