//! Where the state that protocol 1 lacks hangs under the state root.
//!
//! Saved proofs have a [`StateSummary`](crate::StateSummary), so that can get no field. Later *sections* of
//! the state are folded into its digest `instructions` instead. A section that is absent adds nothing, so
//! old blocks keep their roots.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Digest;

/// What a summary's `instructions` is the hash of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Sections {
    /// The digest of the instructions alone.
    pub instructions: Digest,
    /// Each section that is present, after its number.
    pub roots: Vec<(u32, Digest)>,
}

impl Sections {
    /// Series and used ids. From protocol 3 on it is present even while it is empty, so a proof that
    /// something is missing from any section never has to open the instructions' own digest.
    pub const GUARDS: u32 = 2;
    /// Lines, prices and pledges.
    pub const COVER: u32 = 3;

    /// From each section's root in the order of their numbers, or `None` for one that is absent.
    pub fn new(instructions: Digest, roots: &[Option<Digest>]) -> Self {
        let numbered = (0..).zip(roots);
        let roots = numbered.filter_map(|(number, &root)| Some((number, root?))).collect();
        Self { instructions, roots }
    }

    pub fn root(&self, number: u32) -> Option<Digest> {
        self.roots.iter().find(|&&(other, _)| other == number).map(|&(_, root)| root)
    }

    pub fn digest(&self) -> Digest {
        if self.roots.is_empty() { self.instructions } else { Digest::of("sections", self) }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const INSTRUCTIONS: Digest = Digest([1; 32]);
    const ROOT: Option<Digest> = Some(Digest([2; 32]));
    const OTHER: Option<Digest> = Some(Digest([3; 32]));

    fn fold(instructions: Digest, roots: &[Option<Digest>]) -> Digest {
        Sections::new(instructions, roots).digest()
    }

    #[test]
    fn a_section_that_is_absent_changes_no_root() {
        assert_eq!(fold(INSTRUCTIONS, &[None, None]), INSTRUCTIONS);
        assert_eq!(fold(INSTRUCTIONS, &[ROOT, None]), fold(INSTRUCTIONS, &[ROOT]));
    }

    #[test]
    fn the_root_covers_the_instructions_and_each_section_in_its_place() {
        let roots = [
            INSTRUCTIONS,
            fold(INSTRUCTIONS, &[ROOT, None]),
            fold(Digest::ZERO, &[ROOT, None]),
            fold(INSTRUCTIONS, &[OTHER, None]),
            fold(INSTRUCTIONS, &[None, ROOT]),
            fold(INSTRUCTIONS, &[ROOT, OTHER]),
            fold(INSTRUCTIONS, &[OTHER, ROOT]),
        ];
        assert_eq!(BTreeSet::from(roots).len(), roots.len());
    }
}
