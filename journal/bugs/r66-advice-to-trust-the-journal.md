# R66: `tallyrun submit` told its user to trust the checkpoint that a deceived run had left

State: fixed

**How it showed.** A journal named a false end of an epoch, signed by retired keys. A run that knew the true end stopped, as [R60](r60-bulk-file-forgets-ends.md) wants, and advised `tallyrun epoch --trust` with the false one.
That command replaces what the home folder knows, so with one holder of those keys to show the way it would have brought the deception back.

**Cause.** The advice assumed that the earlier run was right.

**Fix.** The advice is `tallyrun epoch`, which overrules nothing. [The guide](../../docs/connect/files.md) has the further steps. The last, a new file for the unpaid rows, now waits until the envelope in doubt has expired.

**Test.** `test_nobody_is_told_to_trust_the_end_that_a_deceived_run_left_in_a_journal`, which failed before.

**Cost.** None.

**Review.** A test now runs the guide's second step from a deceived home folder, and it lets a sound journal go on. The third could still pay twice, as an envelope may live far longer than a minute ([R67](r67-envelope-of-a-false-clock.md)).
The first step, and the search of the export, were not run.
