# CO5: A standby that has crossed an epoch's end can stop rescuing

State: open

**Who found it.** The tester of the core. No fix has been tried; what follows is that report.

- **Class.** Other broken promise.
- **Promise.** A standby admits an envelope when that is overdue (architecture.md:275). N67 rests on it.
- **Trigger.** A validator is cut off with 20 unordered batches. An epoch ends, its peers prune, and it catches up by a snapshot.
- **Seen.** From 8 s after it is healthy again, three holds in a row each end with `hold_ended` after 5 s, while validator 0 rescues at once: 2 of 2 runs.
- **Control.** The same without the change of epoch rescues: 1 of 1.
- **Cause.** `Table::reach` (`node/src/admission/holds.rs:202`) clears `sealed` only at a closing block, which a snapshot skips. The new epoch seals those envelopes into one batch. The other 19 sequences stay as `own_left_out` (lines 224, 243), so nothing is overtaken until the own lane has passed them. For an idle lane that is never.
- **Fix.** Clear whenever the block's epoch differs from the last. `scanned` and `unproposed` go stale in the same way. `sealed` should also drop later sequences when a batch replaces an earlier one, as after `switch_to`.

**Test.** [`co5_standby_never_rescues.py`](../../tests/known-bugs/co5_standby_never_rescues.py), which is expected to fail.
