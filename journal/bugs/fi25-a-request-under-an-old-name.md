# FI25: A request under an old name was neither sent nor answered

State: fixed

**How it showed.** The tester of the fixes for files found it. A sese.020 was refused and removed. The same file came again for the mended instruction, and the trade settled.

**Cause.** A request was known by its name and bytes for good.

**Fix.** The journal records that a run has found the file gone, and what comes after that is new. [The rule](../folder-rule.md#when-a-request-is-new) has the options.

**Tests.** In `tests/test_folder.py`, `test_a_request_under_the_name_of_a_refused_one_is_sent_or_answered`.

**Cost.** Release 0.4.0 cannot read a journal with such a line.
