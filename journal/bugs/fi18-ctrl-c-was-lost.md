# FI18: A folder was signed and sent after Ctrl-C

State: fixed

**How it showed.** The tester of the connectors found it. 16 of 36 runs went on that were interrupted while they waited for a slow network.

**Cause.** Listening takes the signal over for good, and nobody listened between a run's steps.

**Fix.** One listener lasts for the whole run, of a file too, and gets its turn before each envelope is recorded.

**Tests.** In `tests/test_folder.py`, `test_nothing_is_signed_after_ctrl_c`. It fails on 0.4.0.

**Cost.** None.
