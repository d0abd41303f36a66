//! Which lane carried the work that parties paid for.
//!
//! A party pays once for each envelope id. Only that copy raises its lane's limit.

use tallyrun_protocol::{Batch, BatchBody, Envelope};

/// For each of a block's batches, the envelopes that were paid for there, given all that the block
/// kept, in order. Of copies that are the same to the last byte, the first counts.
pub fn envelopes_by_batch<'a>(
    batches: &'a [Batch],
    kept: impl Iterator<Item = &'a Envelope>,
) -> impl Iterator<Item = (&'a Batch, Vec<&'a Envelope>)> {
    let mut kept = kept.peekable();
    batches.iter().map(move |batch| {
        let paid = batch.envelopes.iter().filter_map(|bytes| {
            // An envelope mostly lies in its batch, and then megabytes need not be read again.
            kept.next_if(|next| {
                std::ptr::eq(&next.bytes()[..], &bytes[..]) || next.bytes() == bytes
            })
        });
        (batch, paid.collect())
    })
}

/// The paid work of each of `lanes` lanes. A batch's own overhead counts as paid if anything in the
/// batch was.
pub(crate) fn work_by_lane<'a>(
    lanes: usize,
    batches: &'a [Batch],
    kept: impl Iterator<Item = &'a Envelope>,
) -> Vec<u64> {
    let mut paid = vec![0; lanes];
    for (batch, envelopes) in envelopes_by_batch(batches, kept) {
        let work: u64 = envelopes.iter().map(|it| it.work()).sum();
        if work > 0 {
            paid[batch.lane.index()] += BatchBody::BASE_WORK + work;
        }
    }
    paid
}
