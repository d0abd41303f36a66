# R64: A bulk file's journal lacked an end of an epoch that was learnt just before a kill

State: fixed

**How it showed.** `tallyrun submit` learnt of an end while it waited for a result, and was killed. The next run had another home folder, believed the retired keys' statements of expiry,
and signed and sent a paid row again.

**Cause.** [R60](r60-bulk-file-forgets-ends.md) wrote the end into the journal only between envelopes, and when a run ended.

**Fix.** The journal gets each end as soon as it is verified, and before the home folder does. If that write fails, the command exits with 6.

**Test.** `test_a_bulk_file_keeps_an_end_that_was_learnt_just_before_a_kill`, which failed before with a second envelope.

**Cost.** A sync of the journal for each end that is learnt.

**Review.** We read the order of the two writes, ran the test again, and found no way to lose an end. But a journal that was finished was never compared ([R68](r68-deceived-run-called-done.md)).
