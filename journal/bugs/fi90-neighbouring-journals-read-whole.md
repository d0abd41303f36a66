# FI90: A new bulk file reads all of the journals of instructions beside it

State: open

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** One payment took 4.8 s in place of 0.03 beside 100 journals of 50,000 dated instructions.

**Cause.** The check for a repeated file seeks each journal's first row that the ledger would take twice, and these have none.

**Why it is open.** To stop early would miss a repeat whose payments follow its instructions. A journal's first line could record those rows, which has not been tried.

**Test.** `test_a_new_file_does_not_read_all_of_the_journals_beside_it` in `tests/test_repeated_files.py`, which is expected to fail.
