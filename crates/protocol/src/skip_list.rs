//! The short way from a checkpoint down to any earlier one.
//!
//! Each checkpoint names the one before it, so a trusted checkpoint vouches for all below. But an epoch
//! can have a million. So each also names one further down, chosen as in Myers's skew-binary lists
//! ("An applicative random-access stack", 1983). Any height is then reached in a number of steps that
//! grows with the logarithm of the chain's length.

use serde::{Deserialize, Serialize};

use crate::{Checkpoint, Digest, Height};

/// No [`path`] is longer. It takes at most two steps for each bit of a height to reach its longest
/// skip, and then one or two for each bit to come down.
pub(crate) const MAX_LINKS: usize = 4 * u64::BITS as usize;

/// The height that the checkpoint at `height` names as its `skip`. Write `height` as a sum of numbers
/// of the form 2^k - 1, taking the largest that fits each time, and leave out the last of them.
pub fn skip_height(Height(height): Height) -> Height {
    let mut rest = height;
    while rest & rest.wrapping_add(1) != 0 {
        rest -= (1 << rest.ilog2()) - 1;
    }
    Height(height - rest)
}

/// The heights of the links that lead from `top` down to `bottom`, the highest first. They include
/// `bottom` but not `top`, and none lies below `bottom`.
pub fn path(top: Height, bottom: Height) -> impl Iterator<Item = Height> {
    let step = move |&height: &Height| {
        let skip = skip_height(height);
        (height > bottom).then(|| if skip >= bottom { skip } else { Height(height.0 - 1) })
    };
    std::iter::successors(Some(top), step).skip(1)
}

/// The checkpoints that are reached from some checkpoint by `skip` alone, the lowest first. No later
/// checkpoint skips to any other below it, so this is all that a state must remember of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ancestry(Vec<Checkpoint>);

impl Ancestry {
    /// That of the checkpoint after `checkpoint`, whose ancestry this is.
    pub fn after(&self, checkpoint: &Checkpoint) -> Self {
        let skip = skip_height(checkpoint.height + 1);
        let known = self.0.iter().chain([checkpoint]);
        Self(known.take_while(|ancestor| ancestor.height <= skip).copied().collect())
    }

    /// The `skip` of the checkpoint whose ancestry this is.
    pub fn skip(&self) -> Digest {
        self.0.last().map_or(Digest::ZERO, Checkpoint::id)
    }

    /// Whether that checkpoint vouches for all of it.
    pub fn is_of(&self, checkpoint: &Checkpoint) -> bool {
        let named = self.0.iter().chain([checkpoint]).map(|naming| naming.skip);
        named.eq([Digest::ZERO].into_iter().chain(self.0.iter().map(Checkpoint::id)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_heights_skip_as_the_wire_format_says() {
        let skips = Vec::from_iter((0..16).map(|height| skip_height(Height(height)).0));
        assert_eq!(skips, [0, 0, 1, 0, 3, 4, 3, 0, 7, 8, 7, 10, 11, 10, 7, 0]);
    }

    #[test]
    fn a_path_ends_at_its_height_within_the_bound() {
        let longest = |top: u64, bottoms: &mut dyn Iterator<Item = u64>| {
            let length = |bottom| {
                let links = Vec::from_iter(path(Height(top), Height(bottom)));
                assert_eq!(links.last(), Some(&Height(bottom)));
                links.len()
            };
            bottoms.map(length).max().unwrap()
        };
        for top in 1..600_u64 {
            assert!(longest(top, &mut (0..top)) <= 4 * (top.ilog2() as usize + 1));
        }
        for top in (u64::MAX - 100..=u64::MAX).chain([u64::MAX / 3]) {
            assert!(longest(top, &mut (0..100).chain([top / 2, top / 3])) <= MAX_LINKS);
        }
        assert_eq!(path(Height(7), Height(7)).next(), None);
    }

    #[test]
    fn an_ancestry_gives_each_skip_and_fits_no_other_checkpoint() {
        let (mut chain, mut ancestry) = (vec![Checkpoint::default()], Ancestry::default());
        for height in (1..300).map(Height) {
            let previous = chain[chain.len() - 1];
            ancestry = ancestry.after(&previous);
            let checkpoint = Checkpoint { height, skip: ancestry.skip(), ..previous };
            assert_eq!(checkpoint.skip, chain[skip_height(height).0 as usize].id());
            assert!(ancestry.is_of(&checkpoint) && !ancestry.is_of(&previous));
            assert!(!Ancestry(ancestry.0[1..].to_vec()).is_of(&checkpoint));
            chain.push(checkpoint);
        }
    }
}
