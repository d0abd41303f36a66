# FI23: `--again` sent a version that its member had abandoned

State: fixed

**How it showed.** The tester of the fixes for files found it. A rejected instruction was changed and rejected again. Its first terms were then accepted under a new `TxId`, and `--again` sent the second version too.

**Cause.** The resend of a rejected instruction was taken to correct nothing, not even that instruction's other versions.

**Fix.** Such a resend now refuses the retries of the trade that has had its terms.

**Tests.** In `tests/test_folder.py`, `test_again_does_not_send_a_version_whose_earlier_one_was_sent_anew`.

**Cost.** None known.
