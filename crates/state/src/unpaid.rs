//! The bytes of a block that no party paid for, by the lane that carried them.
//!
//! A party pays once for each envelope id. Everything else that a lane holds still fills every
//! validator's disk: junk, forgeries, repeats, expired envelopes, those of strangers, and those of a
//! party beyond its overdraft. Only the lane's author could have kept them out.

use tallyrun_protocol::{Batch, BatchBody, Envelope};

use crate::Executed;

impl Executed {
    /// The unpaid work of each of `lanes` lanes, given the block's batches and the envelopes with
    /// which it was executed. Every validator comes to the same figures. A batch's own overhead is
    /// unpaid only if nothing in the batch was paid for.
    pub fn unpaid_work(&self, lanes: usize, batches: &[Batch], given: &[Envelope]) -> Vec<u64> {
        let mut paid = self.kept.iter().map(|&position| given[position].bytes()).peekable();
        let mut unpaid = vec![0; lanes];
        for batch in batches {
            // Of copies that are the same to the last byte, it is the first that was kept.
            let paid_here = batch.envelopes.iter().filter_map(|bytes| paid.next_if_eq(&bytes));
            unpaid[batch.lane.index()] += match paid_here.map(BatchBody::envelope_work).sum::<u64>()
            {
                0 => batch.work(),
                work => batch.work() - BatchBody::BASE_WORK - work,
            };
        }
        unpaid
    }
}
