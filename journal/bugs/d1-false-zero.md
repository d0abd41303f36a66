# D1: `tallyrun_missing_heights` was 0 just after a rebuild, so replacing disks by the runbook erased history

State: fixed

The filler set the gauge from its own loop, first after a second's rest. The runbook said to wait until it stopped falling, which it also does at every pause.

The gauge is now computed when it is read, as the executed heights less those held whole, and is at least 1 until the validator has caught up. The runbooks wait for 0,
and say what to do if that never comes. The alert `TallyrunHistoryMissing` is new, with the gauge `tallyrun_prunes` that it needs.

Tests, which both failed on the old code: `a_validator_that_lacks_history_never_says_that_it_misses_none` and `every_disk_is_replaced_as_the_runbook_says_while_payments_go_on`.
The script that first showed it now ends with all history at all four validators.

Cost: replacing the disks in turn takes as long as filling them.

**Review.** Read for a moment at which the gauge is 0 too early; none was found. A stretch could hide lost heights from it ([D20](d20-stretch-without-a-beginning.md)).
