# R77: A receipt that could not be written exited with 0

State: fixed

**How it showed.** `transfer --json > receipt.json` on a full disk said nothing, saved no proof, and exited with 0. So did every other command.

**Cause.** All errors of the standard output were ignored, so that `head` could close it.

**Fix.** Only a closed pipe is forgiven. Any other failure is kept, and reported when the command ends. Commands that send or give a verdict then exit with 6, and the others with 1. The envelope stays on disk, so that `tallyrun result` can give the whole receipt again.

**Tests.** `test_a_proof_that_could_not_be_written_is_no_success` and `a_receipt_that_was_lost_is_no_success_and_can_be_had_again`. Both fail with release 0.3.0.

**Cost.** None.

**Options.** If printing returned an error, any `?` after a payment would turn it into 1, which says that nothing was sent. So one place decides.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#exit-statuses-shared-results-linked-groups-and-a-lower-f).
