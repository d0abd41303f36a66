# FI95: After a lost journal, a rejected file is sent as new

State: open

**Who found it.** The developer of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** An instruction that was advised as rejected, and whose file was left in the folder, became live without `--again`.

**Cause.** A message that the ledger never accepted leaves no trace there.

**Why it is open.** A folder with only such a file and no journal is the same as a new one, so no rule can hold the file back.

**Test.** `test_a_rejected_file_is_not_sent_because_the_journal_is_lost` in `tests/test_lost_journals.py`, which is expected to fail.
