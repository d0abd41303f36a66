//! Getting across heights that no peer can supply, by their checkpoints alone.
//!
//! A height below a gap is proven through checkpoints in the gap, so those are fetched whatever else is.
//! And a gap is filled from a checkpoint that is trusted, so below a hole it takes a peer's proof of one.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rand::seq::IndexedRandom;
use tallyrun_protocol::{Checkpoint, CheckpointProof, Digest, Epochs, Height, ValidatorId, codec};
use tallyrun_store::Heights;

use crate::{
    frames::backfill::{Reply, Request, Wanted},
    sync::replies::{Receiver, Stopped},
};

/// For an answer, which is one small reply.
const PATIENCE: Duration = Duration::from_secs(2);

/// The heights of gaps whose checkpoints have been seen to be held.
#[derive(Default)]
pub(super) struct Linked {
    pub heights: Heights,
    with_results: Heights,
}

impl Linked {
    /// A checkpoint may have been held only with its results, so it is in doubt once those are damaged or pruned.
    pub(super) fn forget_lost(&mut self, with_results: Heights) {
        self.heights = self.heights.without(&self.with_results.without(&with_results));
        self.with_results = with_results;
    }
}

pub(super) struct Links<'a> {
    pub ask: &'a dyn Fn(ValidatorId, Request),
    pub replies: &'a Receiver<Reply>,
    /// Those who are still worth asking.
    pub peers: Vec<ValidatorId>,
}

impl Links<'_> {
    /// Consecutive checkpoints from `top` down, the first of which has the id `expected`. There are
    /// none only if no peer gives any.
    pub(super) fn checkpoints(
        &mut self,
        (bottom, top): (Height, Height),
        expected: Digest,
    ) -> Result<Vec<Checkpoint>, Stopped> {
        while let Some(&peer) = self.peers.choose(&mut rand::rng()) {
            let answers = self.ask_each(&[peer], (bottom, top), Wanted::Checkpoints)?;
            let chain =
                answers.first().map_or(Vec::new(), |(_, bytes)| chain(bytes, expected, bottom));
            if !chain.is_empty() {
                return Ok(chain);
            }
            self.peers.retain(|&other| other != peer);
        }
        Ok(Vec::new())
    }

    /// True proofs of heights in this range that peers claim to hold, each with its peer, the highest last.
    pub(super) fn footholds(
        &self,
        (bottom, top): (Height, Height),
        epochs: &Epochs,
    ) -> Result<Vec<(ValidatorId, CheckpointProof)>, Stopped> {
        let answers = self.ask_each(&self.peers, (bottom, top), Wanted::Foothold)?;
        let proofs =
            answers.iter().filter_map(|(peer, bytes)| Some((*peer, codec::decode(bytes).ok()?)));
        let is_true = |(_, proof): &(_, CheckpointProof)| {
            (bottom..=top).contains(&proof.checkpoint().height) && epochs.prove(proof).is_ok()
        };
        let mut proofs = Vec::from_iter(proofs.filter(is_true));
        proofs.sort_by_key(|(_, proof)| proof.checkpoint().height);
        proofs.dedup_by_key(|(_, proof)| proof.checkpoint().height);
        Ok(proofs)
    }

    fn ask_each(
        &self,
        peers: &[ValidatorId],
        heights: (Height, Height),
        wanted: Wanted,
    ) -> Result<Vec<(ValidatorId, Bytes)>, Stopped> {
        let mut answers = Vec::new();
        self.ask_until(peers, heights, wanted, |peer, answer| {
            answers.push((peer, answer));
            None::<()>
        })?;
        Ok(answers)
    }

    /// Asks all of these peers, and returns the first thing that `accept` makes of an answer.
    pub(super) fn ask_until<T>(
        &self,
        peers: &[ValidatorId],
        (bottom, top): (Height, Height),
        wanted: Wanted,
        mut accept: impl FnMut(ValidatorId, Bytes) -> Option<T>,
    ) -> Result<Option<T>, Stopped> {
        let request = Request { nonce: rand::random(), top, bottom, skip: 0, wanted };
        self.replies.expect(peers);
        peers.iter().for_each(|&peer| (self.ask)(peer, request));
        let (mut awaited, deadline) = (BTreeSet::from_iter(peers), Instant::now() + PATIENCE);
        while !awaited.is_empty()
            && let Some((from, reply)) = self.replies.receive(deadline)?
        {
            if reply.nonce == request.nonce
                && awaited.remove(&from)
                && let Some(accepted) = accept(from, reply.parts)
            {
                return Ok(Some(accepted));
            }
        }
        Ok(None)
    }
}

/// As many as are true.
fn chain(mut bytes: &[u8], mut expected: Digest, bottom: Height) -> Vec<Checkpoint> {
    let mut chain = Vec::new();
    while let Ok((checkpoint, rest)) = postcard::take_from_bytes::<Checkpoint>(bytes)
        && checkpoint.id() == expected
        && checkpoint.height >= bottom
    {
        (bytes, expected) = (rest, checkpoint.previous);
        chain.push(checkpoint);
    }
    chain
}
