# FI90: A new bulk file reads all of the journals of instructions beside it

State: fixed

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** One payment took 4.8 s in place of 0.03 beside 100 journals of 50,000 dated instructions.

**Cause.** The check for a repeated file seeks each journal's first row that the ledger would take twice, and these have none.

**Fix.** A journal's first line records those rows, and one whose first differs is read no further. To stop early without that would miss a repeat whose payments follow its instructions. Journals of 0.4.0 lack the rows, and are still read until one is found.

**Test.** `test_a_new_file_does_not_read_all_of_the_journals_beside_it` in `tests/test_repeated_files.py`. Without the fix it reads 11.7 MB. The next test there shows that journals of both releases still hold a repeat back.
