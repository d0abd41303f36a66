# FI30: A file lifted its own stop

State: fixed

**How it showed.** The tester of the fixes for files found it. A row stopped an obligation, a row in the next envelope waived it, and it settled.

**Cause.** Waivers were compared only with the ledger as it was before the first row.

**Fix.** They are also compared with the file's earlier rows.

**Tests.** In `tests/test_premises.py`, `test_a_file_lifts_no_stop_of_its_own`.

**Cost.** None. A stop from elsewhere that commits while the file is being sent is still lifted.
