//! How lines and prices hang under the state root, and the proof of one line or one price list.
//!
//! Their section is the hash of a list with a digest for each member, and that digest covers a list with one
//! for each line. A proof has both lists whole, so it shows an absence as plainly as a presence.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Certified, Checkpoint, CheckpointProof, CreditorTerms, Digest, Height, Line, PartyId, Pledged,
    PriceList, Quote, Sections, StateSummary,
};

impl Pledged {
    pub fn digest_of_all(pledges: &[Self]) -> Digest {
        Digest::of("pledges", pledges)
    }
}

impl Quote {
    pub fn digest_of_all(quotes: &[Self]) -> Digest {
        Digest::of("quotes", quotes)
    }
}

impl Line {
    pub fn digest(&self) -> Digest {
        self.digest_with(Pledged::digest_of_all(&self.pledges))
    }

    /// The same for one who has the digest of the pledges, which are then not looked at.
    pub fn digest_with(&self, pledges: Digest) -> Digest {
        let Self { creditor, debtor, credit, pledged, worth, cover, survivor, pledges: _ } = self;
        Digest::of("line", &(creditor, debtor, credit, pledged, worth, cover, survivor, pledges))
    }
}

/// What one member's digest is the hash of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CoverOutline {
    pub terms: CreditorTerms,
    pub quotes: Digest,
    /// The digest of each line that it gives, after its debtor.
    pub lines: Vec<(PartyId, Digest)>,
    /// Of what its mandates have used, by the day on which that falls due.
    pub due: Digest,
}

impl CoverOutline {
    pub fn digest(&self) -> Digest {
        Digest::of("member-cover", self)
    }

    /// The section's root, from each member's digest. Nothing while there are none.
    pub fn root(members: &[(PartyId, Digest)]) -> Option<Digest> {
        (!members.is_empty()).then(|| Digest::of("cover", members))
    }
}

/// Ties one member's outline, or the absence of one, to a state root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CoverPath {
    pub outline: Option<CoverOutline>,
    /// The digest of each member that has an outline.
    pub members: Vec<(PartyId, Digest)>,
    pub sections: Sections,
    pub summary: StateSummary,
}

impl CoverPath {
    fn is_of(&self, member: PartyId, checkpoint: &Checkpoint) -> bool {
        self.summary.root() == checkpoint.state_root
            && self.sections.digest() == self.summary.instructions
            && self.sections.root(Sections::GUARDS).is_some()
            && self.sections.root(Sections::COVER) == CoverOutline::root(&self.members)
            && digest_for(member, &self.members) == self.outline.as_ref().map(CoverOutline::digest)
    }
}

fn digest_for(party: PartyId, digests: &[(PartyId, Digest)]) -> Option<Digest> {
    digests.iter().find(|&&(other, _)| other == party).map(|&(_, digest)| digest)
}

/// A line, or the proof that there is none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CertifiedLine {
    pub creditor: PartyId,
    pub debtor: PartyId,
    pub line: Option<Line>,
    pub path: CoverPath,
    pub proof: CheckpointProof,
}

impl CertifiedLine {
    pub fn height(&self) -> Height {
        self.proof.checkpoint().height
    }

    /// The creditor's, which are proven with the line.
    pub fn terms(&self) -> CreditorTerms {
        self.path.outline.as_ref().map(|outline| outline.terms).unwrap_or_default()
    }
}

impl Certified for CertifiedLine {
    fn proof(&self) -> &CheckpointProof {
        &self.proof
    }

    fn proof_mut(&mut self) -> &mut CheckpointProof {
        &mut self.proof
    }

    fn is_in(&self, checkpoint: &Checkpoint) -> bool {
        let lines = self.path.outline.as_ref().map_or(&[][..], |outline| &outline.lines);
        self.path.is_of(self.creditor, checkpoint)
            && digest_for(self.debtor, lines) == self.line.as_ref().map(Line::digest)
    }
}

/// A member's prices. The list of one that has sent nothing is empty, and has the number 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CertifiedPrices {
    pub prices: PriceList,
    pub path: CoverPath,
    pub proof: CheckpointProof,
}

impl CertifiedPrices {
    pub fn height(&self) -> Height {
        self.proof.checkpoint().height
    }
}

impl Certified for CertifiedPrices {
    fn proof(&self) -> &CheckpointProof {
        &self.proof
    }

    fn proof_mut(&mut self) -> &mut CheckpointProof {
        &mut self.proof
    }

    fn is_in(&self, checkpoint: &Checkpoint) -> bool {
        let PriceList { member, terms, quotes } = &self.prices;
        let fits = match &self.path.outline {
            Some(outline) => {
                outline.terms == *terms && outline.quotes == Quote::digest_of_all(quotes)
            }
            None => *terms == CreditorTerms::default() && quotes.is_empty(),
        };
        fits && self.path.is_of(*member, checkpoint)
    }
}
