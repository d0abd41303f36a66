# R76: `tallyrun sign` exited with 0 while the other side had not signed

State: fixed

**How it showed.** The guide tells a draft's writer to ask with `sign`, and says that 0 means certified. A script booked a trade that never settled.

**Cause.** `sign` and `--draft` shared one report, and its status.

**Fix.** `sign` exits with 6 whenever it leaves the draft unfinished, since another copy may yet be sent. Writing a draft with `--draft` still exits with 0.

**Tests.** `test_a_draft_that_has_not_settled_does_not_exit_as_one_that_has` and `a_signature_that_leaves_a_draft_unfinished_is_saved_and_is_no_success`. Both fail with release 0.3.0.

**Cost.** A script that reads a draft, or is not its last signer, must expect 6.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#exit-statuses-shared-results-linked-groups-and-a-lower-f).
