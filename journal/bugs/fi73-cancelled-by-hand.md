# FI73: the correction of a side that was cancelled by hand is refused

State: open

**Who found it.** The tester of the later fixes of files, clients and the export.

**How it showed.** The run waits 30 s and advises `--again`, which does the same.

**Cause.** `end_of` waits for the end of an obligation that never was.

**Why it is open.** No fix has been tried.

**Test.** [`fi73_cancelled_by_hand.py`](../../tests/known-bugs/fi73_cancelled_by_hand.py), which is expected to fail.
