# FI13: A folder exited with 5 although most of its instructions were taken

State: fixed

**How it showed.** The tester of the connectors found it. `submit` was paused for a minute between two signatures. The first envelope expired, and the others committed.

**Cause.** The status looked at results, and not at the other envelopes in doubt.

**Fix.** It is 5 only if nothing is certified or in doubt.

**Tests.** In `tests/test_folder.py`, `test_a_run_is_not_called_expired_while_another_of_its_envelopes_is_in_doubt`. It fails on 0.4.0.

**Cost.** None.
