# FI58: A kill ended a new journal's search for good

State: fixed

**Who found it.** The tester of the back office's files.

**How it showed.** With 30,000 pending sides, a new journal's first run was killed after some envelopes. The next called live originals unsent, and sent 21 to 25 of 30 corrections.

**Cause.** One signed row made the journal count as complete.

**Fix.** A journal also searches if it has dropped a row or met a duplicate.

**Test.** `test_a_new_journal_goes_on_looking_after_it_has_repeated_some_trades`.

**Cost.** Such a journal reads the ledger in each run that holds an unsent instruction back.

**Since then.** [The rule for lost journals](../folder-rule.md#lost-and-old-journals) has replaced this fix.
