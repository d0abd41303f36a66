# FI71: a new journal whose first run fails sends a correction beside its original

State: fixed

**Who found it.** The tester of the later fixes of files, clients and the export.

**How it showed.** The first run had the wrong key, or lacked `--names`. A later correction then delivered 200 shares for 100.

**Cause.** `may_replace_a_lost_one` is false once any row is signed, and a refused original is not looked for.

**Fix.** [The rule for lost journals](../folder-rule.md#lost-and-old-journals). Every run asks the ledger, whatever earlier ones have signed.

**Test.** `test_doubt_outlasts_a_first_run_that_fails_otherwise` in `tests/test_lost_journals.py`. It fails without the fix.
