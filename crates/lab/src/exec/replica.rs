//! A state that is fed blocks as bytes, with no consensus in front of it.

use anyhow::Result;
use bytes::Bytes;
use tallyrun_executor::Engine;
use tallyrun_protocol::{Block, BlockBody, Envelope, Epoch, Genesis, Schedule, ValidatorId, View};
use tallyrun_state::{Executed, State};

pub(crate) const BLOCK_INTERVAL_MS: u64 = 200;
/// About what a transaction comes to in an envelope of ten.
const BYTES_PER_TRANSACTION: usize = 36;

pub(crate) struct Replica {
    pub state: State,
}

impl Replica {
    pub(crate) fn new(genesis: &Genesis) -> Result<Self> {
        Ok(Self { state: State::genesis(genesis, None)? })
    }

    pub(crate) fn execute(&mut self, envelopes: &[Bytes], engine: &impl Engine) -> Executed {
        let executed = self.attempt(envelopes, BLOCK_INTERVAL_MS, engine);
        self.state.confirm();
        executed
    }

    /// Executes a block that is made `after_ms` after the last, and leaves it tentative.
    pub(crate) fn attempt(
        &mut self,
        envelopes: &[Bytes],
        after_ms: u64,
        engine: &impl Engine,
    ) -> Executed {
        let last = self.state.checkpoint();
        let bytes: usize = envelopes.iter().map(Bytes::len).sum();
        let block = Block::new(BlockBody {
            epoch: Epoch(0),
            height: last.height + 1,
            view: View(last.height.0 + 1),
            author: ValidatorId(0),
            parent: last.block,
            time: last.time + after_ms,
            cut: Vec::new(),
            work: last.work + bytes as u64,
            schedule: Schedule::default(),
            certificate: None,
        });
        let team = engine.team(bytes.div_ceil(BYTES_PER_TRANSACTION));
        let parsed = team.map(team.split(envelopes.len(), 8), |piece| {
            envelopes[piece]
                .iter()
                .flat_map(|bytes| Envelope::parse(bytes.clone()))
                .collect::<Vec<_>>()
        });
        let executed = self.state.execute_tentatively(&block, &[], parsed.iter().flatten(), engine);
        team.map(parsed, drop);
        executed
    }
}
