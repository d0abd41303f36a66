# K15: A client that was shown a false end first made no progress until it was restarted

State: fixed

**How it showed.** The README admitted it, and that a deceived command line had to have its files deleted by hand.

**Cause.** Nothing could replace an end that had been verified.

**Fix.** `trust`, or `tallyrun epoch --trust`, [replaces a memory that does not lead through its checkpoint](../readers-memory.md#the-options-for-trust), in a running client too.
The error names that remedy. No client can recover by itself: two ends that a quorum of one epoch's keys has signed look alike, and a rule that
prefers the later one hands every honest reader to the thief.

**Tests.** `a_client_recovers_from_a_false_end_without_a_restart`, `test_a_python_client_recovers_from_a_false_end_without_a_restart` and
`test_trusting_a_checkpoint_replaces_all_that_retired_keys_made_a_reader_remember`.

**Cost.** It takes a checkpoint from somebody that the user trusts, and a restart no longer helps.

**Review.** By reading: an answer that is being verified while `trust` replaces the memory cannot bring the false end or its height back, since a merge checks every end and takes no height from an earlier epoch.
