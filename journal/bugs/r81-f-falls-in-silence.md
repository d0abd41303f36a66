# R81: A change of validators lowered f without a word

State: fixed

**How it showed.** The guide to upgrading advises taking slow validators' votes, and warns that this can fork the chain. The command said nothing, even when four validators became three, which tolerate no fault.

**Cause.** Nothing compared the committee before and after.

**Fix.** `govern change-validators`, `govern expel`, and `sign` on a draft with either, print the old and the new f if it falls, and need `--allow-lower-f`. They first make a proven read, since a remembered epoch may have more validators than the present one. If that read fails, they need the flag too.

**Tests.** `a_change_that_lowers_f_says_so_and_needs_a_flag`, which fails with release 0.3.0.

**Cost.** Each governor gives the flag. Four tests that go from four validators to three now give it.

**What is left.** Two removals that pass within the same second are each compared with the epoch that they end. The ledger lets at most f go at once.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#exit-statuses-shared-results-linked-groups-and-a-lower-f).
