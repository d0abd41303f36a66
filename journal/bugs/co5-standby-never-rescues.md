# CO5: a standby that had crossed an epoch's end stopped rescuing

State: fixed

**Who found it.** The tester of the core.

**How it showed.** After it had caught up by a snapshot, each hold ended with `hold_ended`, 2 runs of 2.

**Cause.** Its list of own unordered batches was cleared only at a closing block, which the snapshot skipped. Nothing counts as overdue while an older own batch waits.

**Fix.** Any record of a later epoch clears the lists, and a batch that replaces another drops those after it.

**Test.** `own_batches_of_an_epoch_whose_end_a_snapshot_has_skipped_postpone_nothing`, and the test after it.
