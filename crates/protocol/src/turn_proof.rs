//! A turn that has run, and the proof of that.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Certified, CertifiedBlock, CertifiedResult, Checkpoint, CheckpointProof, Digest, Envelope,
    EnvelopeResult, Notice, Turn, results_tree,
};

/// An envelope whose turn has run, with the proof of that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CertifiedTurn {
    pub envelope: Envelope,
    pub result: CertifiedResult,
}

impl CertifiedTurn {
    /// Those of a block that have run and are `wanted`, in order.
    pub fn all_in(block: &CertifiedBlock, wanted: impl Fn(&Turn) -> bool) -> Vec<Self> {
        let turns =
            block.executed().filter(|(envelope, result)| Self::has_run(envelope, result, &wanted));
        let turns =
            Vec::from_iter(turns.map(|(envelope, result)| (envelope.clone(), result.clone())));
        if turns.is_empty() {
            return Vec::new();
        }
        Self::certify(turns, (&block.results, &block.notices), &block.proof)
    }

    /// From some of a block's turns, and all of its results.
    pub fn certify(
        turns: Vec<(Envelope, EnvelopeResult)>,
        (results, notices): (&[EnvelopeResult], &[Notice]),
        proof: &CheckpointProof,
    ) -> Vec<Self> {
        let tree = results_tree(results, notices);
        let certify = |(envelope, result): (_, EnvelopeResult)| {
            let leaf = results.partition_point(|other| other.first_index < result.first_index);
            let (path, proof) = (tree.path(leaf), proof.clone());
            Self { envelope, result: CertifiedResult { result, path, proof } }
        };
        turns.into_iter().map(certify).collect()
    }

    /// That of its series, once it had run.
    pub fn head(&self) -> Digest {
        Turn::head_after(&self.envelope.content().entries)
    }

    pub fn has_run(
        envelope: &Envelope,
        result: &EnvelopeResult,
        wanted: impl Fn(&Turn) -> bool,
    ) -> bool {
        envelope.content().turn().is_some_and(wanted) && result.previous_turn().is_some()
    }
}

impl Certified for CertifiedTurn {
    fn proof(&self) -> &CheckpointProof {
        &self.result.proof
    }

    fn proof_mut(&mut self) -> &mut CheckpointProof {
        &mut self.result.proof
    }

    fn is_in(&self, checkpoint: &Checkpoint) -> bool {
        self.result.is_in(checkpoint)
            && self.result.result.envelope == self.envelope.id()
            && Self::has_run(&self.envelope, &self.result.result, |_| true)
    }
}
