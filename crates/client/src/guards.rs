//! Reads a series' head and a used id, and finds the turns that led to a head.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{
    Certified, CertifiedBlock, CertifiedGuard, CertifiedResult, CheckpointProof, Digest, Envelope,
    EnvelopeResult, GuardKey, Height, Notice, OnceId, PartyId, SeriesName, Turn, results_tree,
};

use crate::{Client, ReadError, UnparsedBlock, read::OPEN_QUESTIONS};

/// An envelope whose turn has run, with the proof of that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedTurn {
    pub envelope: Envelope,
    pub result: CertifiedResult,
}

impl CertifiedTurn {
    /// Those of a block that have run and are `wanted`, in order.
    pub fn all_in(block: &UnparsedBlock, wanted: impl Fn(&Turn) -> bool) -> Vec<Self> {
        let turns =
            block.executed().filter(|(envelope, result)| has_run(envelope, result, &wanted));
        let turns = Vec::from_iter(turns);
        if turns.is_empty() {
            return Vec::new();
        }
        let notices = Vec::from_iter(block.notices());
        Self::certify(turns, (&block.results(), &notices), block.proof())
    }

    /// The same for a block that is parsed already.
    pub fn all_in_parsed(block: &CertifiedBlock, wanted: impl Fn(&Turn) -> bool) -> Vec<Self> {
        let turns =
            block.executed().filter(|(envelope, result)| has_run(envelope, result, &wanted));
        let turns =
            Vec::from_iter(turns.map(|(envelope, result)| (envelope.clone(), result.clone())));
        if turns.is_empty() {
            return Vec::new();
        }
        Self::certify(turns, (&block.results, &block.notices), &block.proof)
    }

    fn certify(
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
}

fn has_run(envelope: &Envelope, result: &EnvelopeResult, wanted: impl Fn(&Turn) -> bool) -> bool {
    envelope.content().turn().is_some_and(wanted) && result.previous_turn().is_some()
}

impl Client {
    /// How far a series has got, as fresh as an [account](Self::account). It needs protocol version 3.
    pub async fn series(
        &self,
        party: PartyId,
        name: &SeriesName,
        within: Duration,
    ) -> Result<CertifiedGuard, ReadError> {
        self.guard_from(GuardKey::of_series(party, name), Height(0), within).await
    }

    /// What became of the group that used an id, or proof that the ledger has no such id. After its date
    /// the ledger forgets an id, so then its absence does not show that it was never used.
    pub async fn used_id(
        &self,
        party: PartyId,
        id: &OnceId,
        within: Duration,
    ) -> Result<CertifiedGuard, ReadError> {
        self.guard_from(GuardKey::of_id(party, id), Height(0), within).await
    }

    /// Either of those, and also at or above a height that has not been verified.
    pub async fn guard_from(
        &self,
        key: GuardKey,
        min_height: Height,
        within: Duration,
    ) -> Result<CertifiedGuard, ReadError> {
        let ask = |validator, min_height| async move {
            self.if_fresh(self.ask_guard(validator, key, min_height).await?)
        };
        self.read_state(min_height, OPEN_QUESTIONS, within, ask).await
    }

    /// The turns of a series that ran in one block, in order.
    ///
    /// To walk back from the head, begin at the series' height. The first turn of each block names the
    /// height of the [turn before](EnvelopeResult::previous_turn).
    pub async fn turns_at(
        &self,
        party: PartyId,
        name: &SeriesName,
        height: Height,
        within: Duration,
    ) -> Result<Vec<CertifiedTurn>, ReadError> {
        let block = self.block(height, within).await?;
        Ok(CertifiedTurn::all_in(&block, |turn| turn.party == party && turn.name == *name))
    }
}
