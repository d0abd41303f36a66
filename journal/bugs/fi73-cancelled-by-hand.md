# FI73: the correction of a side that was cancelled by hand is refused

State: fixed

**Who found it.** The tester of the later fixes of files, clients and the export.

**How it showed.** The run waits 30 s and advises `--again`, which does the same.

**Cause.** `end_of` waits for the end of an obligation that never was.

**Fix.** Each run now reads the member's notices first. A side that they show as cancelled or expired holds no correction back, with or without a sese.020.

**Test.** `test_a_side_that_was_cancelled_by_hand_can_be_corrected`. It fails without the fix.

**Cost.** None. If that notice is pruned, the correction is refused as before, and needs a new `TxId` and no link.
