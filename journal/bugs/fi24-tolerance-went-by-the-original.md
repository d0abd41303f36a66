# FI24: `--tolerance` went by the refused original

State: fixed

**How it showed.** The tester of the fixes for files found it. A correction within the tolerance got `mismatch_cash` while its original was in the folder.

**Cause.** One side was kept for each `CmonId`, that of the first file.

**Fix.** All are kept.

**Tests.** In `tests/test_folder.py`, `test_a_correction_takes_the_pending_amount_beside_its_original`.

**Cost.** None.
