# FI72: after a lost journal, a new identical trade takes the old one's number

State: fixed

**Who found it.** The tester of the later fixes of files, clients and the export.

**How it showed.** T9 was accepted a second time, T10 was called the duplicate, and its correction went beside it.

**Cause.** Identical trades are numbered by their files' names, and nothing starts a search.

**Fix.** [The rule for lost journals](../folder-rule.md#lost-and-old-journals). T9 repeats its own side, and fails. T10 is refused, since it may be an old file. With `--again --uncorrected` it gets the next free number.

**Test.** `test_a_new_identical_trade_is_not_taken_for_an_old_one` in `tests/test_lost_journals.py`. It fails without the fix.
