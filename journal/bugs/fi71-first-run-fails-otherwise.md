# FI71: a new journal whose first run fails sends a correction beside its original

State: open

**Who found it.** The tester of the later fixes of files, clients and the export.

**How it showed.** The first run had the wrong key, or lacked `--names`. A later correction then delivered 200 shares for 100.

**Cause.** `may_replace_a_lost_one` is false once any row is signed, and a refused original is not looked for.

**Why it is open.** No fix has been tried.

**Test.** [`fi71_first_run_fails_otherwise.py`](../../tests/known-bugs/fi71_first_run_fails_otherwise.py), which is expected to fail.
