//! Where the state that protocol 1 lacks hangs under the state root.
//!
//! Clients verify with [`StateSummary`](tallyrun_protocol::StateSummary), so it can get no field. But they
//! never open its digest `instructions`, so later *sections* of the state are folded into that. A section
//! that is empty adds nothing. Old blocks thus keep their roots, raising the protocol converts nothing, and
//! a section can be added without a look at the version: only the transactions that fill it are gated.

use tallyrun_protocol::Digest;

/// The root of each section, or `None` while it is empty. Both the state and a snapshot's manifest fill this in.
#[derive(Default)]
pub(crate) struct Sections {
    pub obligations: Option<Digest>,
    pub appointments: Option<Digest>,
}

impl Sections {
    /// The summary's `instructions`, given the digest of the instructions alone.
    pub(crate) fn fold_into(self, instructions: Digest) -> Digest {
        let Self { obligations, appointments } = self;
        // A section's place in this list is hashed, so a new one goes last.
        fold(instructions, &[obligations, appointments])
    }
}

fn fold(instructions: Digest, roots: &[Option<Digest>]) -> Digest {
    let numbered = (0_u32..).zip(roots);
    let filled = Vec::from_iter(numbered.filter_map(|(number, &root)| Some((number, root?))));
    if filled.is_empty() { instructions } else { Digest::of("sections", &(instructions, filled)) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const INSTRUCTIONS: Digest = Digest([1; 32]);
    const ROOT: Option<Digest> = Some(Digest([2; 32]));
    const OTHER: Option<Digest> = Some(Digest([3; 32]));

    #[test]
    fn a_section_that_is_empty_changes_no_root() {
        assert_eq!(Sections::default().fold_into(INSTRUCTIONS), INSTRUCTIONS);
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
