//! Which lane carried the bytes that parties paid for.
//!
//! A party pays once for each envelope id. Only that copy raises its lane's limit.

use tallyrun_protocol::{Batch, BatchBody, Envelope};

/// The paid work of each of `lanes` lanes, given a block's batches and the envelopes that it kept, in
/// order. A batch's own overhead counts as paid if anything in the batch was.
pub fn work_by_lane<'a>(
    lanes: usize,
    batches: &[Batch],
    kept: impl Iterator<Item = &'a Envelope>,
) -> Vec<u64> {
    let (mut kept, mut paid) = (kept.map(Envelope::bytes).peekable(), vec![0; lanes]);
    for batch in batches {
        // Of copies that are the same to the last byte, the first counts.
        let kept_here = batch.envelopes.iter().filter_map(|bytes| kept.next_if_eq(&bytes));
        let work: u64 = kept_here.map(BatchBody::envelope_work).sum();
        if work > 0 {
            paid[batch.lane.index()] += BatchBody::BASE_WORK + work;
        }
    }
    paid
}
