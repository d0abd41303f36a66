//! The sections that a state has, in the order of their numbers.

use tallyrun_protocol::{Digest, Sections};

/// The root of each section, or `None` while it is absent. Both the state and a snapshot's manifest fill this in.
pub(crate) struct Roots {
    pub obligations: Option<Digest>,
    pub appointments: Option<Digest>,
    pub guards: Option<Digest>,
    pub cover: Option<Digest>,
}

impl Roots {
    /// With the digest of the instructions alone.
    pub(crate) fn beside(self, instructions: Digest) -> Sections {
        let Self { obligations, appointments, guards, cover } = self;
        // A section's place in this list is hashed, so a new one goes last.
        Sections::new(instructions, &[obligations, appointments, guards, cover])
    }
}
