//! The made-up protocol version of rehearsals, which no release has: a batch names its network once.
//!
//! Every envelope begins with the same 32 bytes, the network's id. In an epoch of that version, an author
//! leaves them out when it sends a new batch to its peers, and they put them back. Software that lacks
//! the version cannot read such a frame, so none may be sent before the network has been raised.

use std::sync::Once;

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Batch, BatchBody, Committee, Digest, RELEASED_PROTOCOL};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompactBatch {
    network: Digest,
    /// Each of its envelopes lacks the network's id.
    rest: BatchBody,
}

impl CompactBatch {
    /// Absent if the committee's epoch is of an older version, or the batch holds something else.
    pub fn of(batch: &Batch, committee: &Committee) -> Option<Self> {
        let network = committee.network();
        let fits = committee.record().protocol > RELEASED_PROTOCOL
            && batch.envelopes.iter().all(|envelope| envelope.starts_with(&network.0));
        fits.then(|| {
            let envelopes = batch.envelopes.iter().map(|it| it.slice(network.0.len()..)).collect();
            Self { network, rest: BatchBody { envelopes, ..**batch } }
        })
    }

    /// Absent if the batch would be longer than any may be.
    pub(crate) fn expand(self) -> Option<Batch> {
        static FIRST: Once = Once::new();
        FIRST.call_once(|| tracing::info!("receiving compact batches"));
        let Self { network, rest } = self;
        let added = (rest.envelopes.len() * network.0.len()) as u64;
        if added > BatchBody::MAX_WORK {
            return None;
        }
        let envelopes = rest.envelopes.iter().map(|it| [&network.0[..], it].concat().into());
        Some(Batch::new(BatchBody { envelopes: envelopes.collect(), ..rest }))
    }
}
