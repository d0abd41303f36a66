# CN12: The console said "No quorum" while payments were certified

State: fixed

**Who found it.** The tester of the console's fixes.

**How it showed.** One validator of four was stopped, and another was a suspect that still voted.

**Cause.** The fix of CN6 counted every suspect as missing from the quorum.

**Fix.** A suspect that is connected and active counts towards it.

**Test.** `test_a_suspect_that_still_votes_counts_towards_the_quorum`.
