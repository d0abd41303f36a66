# CO12: a forked validator signed again after a restart

State: fixed

**Who found it.** The tester of the fixes of the core and the settler.

**How it showed.** Three with their notes in place committed 30 to 42 blocks in ten seconds, in views that they had closed. Nothing was certified.

**Cause.** The core was not told of the note.

**Fix.** The driver tells it, however the rival was found.

**Test.** `one_that_remembers_a_rival_takes_no_part_after_a_restart`.
