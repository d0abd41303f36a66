# FI32: A large run of 0.4.0 counted as several

State: fixed

**How it showed.** The tester of the fixes for files found it. After an upgrade, `--again` refused 10,000 of 10,050 rejected trades as corrected by the last 50.

**Cause.** Each line of an old journal counted as a run, and a line has at most 10,000 messages.

**Fix.** A line that directly follows a full one continues its run.

**Tests.** In `tests/test_old_journals.py`, `test_a_run_that_took_several_lines_does_not_correct_itself`.

**Cost.** None.
