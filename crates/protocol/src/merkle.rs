//! Merkle trees with four children to a node. A missing child counts as [`Digest::ZERO`].

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Digest, json::Count};

pub const ARITY: usize = 4;

/// Keying the hash keeps a node from passing for a leaf, at no cost.
pub const NODE_KEY: &[u8; 32] = b"tallyrun/merkle-node............";

pub fn node(children: &[Digest]) -> Digest {
    let mut bytes = [[0; 32]; ARITY];
    for (slot, child) in bytes.iter_mut().zip(children) {
        *slot = child.0;
    }
    Digest(blake3::keyed_hash(NODE_KEY, bytes.as_flattened()).into())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Path {
    /// The leaf's place in the tree.
    #[serde(with = "Count")]
    pub index: u64,
    /// The other children at each level, from the leaf up.
    pub siblings: Vec<[Digest; ARITY - 1]>,
}

impl Path {
    /// The root of a tree that has `leaf` at this place, unless the path is too short to have it.
    pub fn root(&self, leaf: Digest) -> Option<Digest> {
        let (mut hash, mut index) = (leaf, self.index);
        for siblings in &self.siblings {
            let mut children = siblings.to_vec();
            children.insert((index % ARITY as u64) as usize, hash);
            (hash, index) = (node(&children), index / ARITY as u64);
        }
        (index == 0).then_some(hash)
    }
}

/// A tree over leaves that do not change.
#[derive(Clone, Debug)]
pub struct Tree {
    levels: Vec<Vec<Digest>>,
}

impl Tree {
    pub fn new(leaves: Vec<Digest>) -> Self {
        Self::with_hasher(leaves, |level| level.chunks(ARITY).map(node).collect())
    }

    /// The same tree, by a faster way to take [`node`] of each four digests of a level.
    pub fn with_hasher(leaves: Vec<Digest>, parents: impl Fn(&[Digest]) -> Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(parents(level));
        }
        Self { levels }
    }

    pub fn root(&self) -> Digest {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or(Digest::ZERO)
    }

    /// From the leaves up.
    pub fn levels_below_root(&self) -> &[Vec<Digest>] {
        &self.levels[..self.levels.len() - 1]
    }

    pub fn path(&self, index: usize) -> Path {
        let siblings = self.levels_below_root().iter().zip(0..).map(|(level, depth)| {
            let at = index / ARITY.pow(depth);
            std::array::from_fn(|nth| {
                let sibling = at - at % ARITY + nth + usize::from(nth >= at % ARITY);
                level.get(sibling).copied().unwrap_or(Digest::ZERO)
            })
        });
        Path { index: index as u64, siblings: siblings.collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_proves_its_own_leaf_at_its_own_place_only() {
        for count in 1..70 {
            let leaves: Vec<_> = (0..count).map(|n| Digest::of("leaf", &n)).collect();
            let tree = Tree::new(leaves.clone());
            for (index, &leaf) in leaves.iter().enumerate() {
                let path = tree.path(index);
                assert_eq!(path.root(leaf), Some(tree.root()));
                assert_ne!(path.root(Digest::ZERO), Some(tree.root()));
                assert_ne!(Path { index: path.index + 1, ..path }.root(leaf), Some(tree.root()));
            }
        }
    }
}
