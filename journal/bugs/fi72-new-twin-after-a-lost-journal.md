# FI72: after a lost journal, a new identical trade takes the old one's number

State: open

**Who found it.** The tester of the later fixes of files, clients and the export.

**How it showed.** T9 was accepted a second time, T10 was called the duplicate, and its correction went beside it.

**Cause.** Identical trades are numbered by their files' names, and nothing starts a search.

**Why it is open.** No fix has been tried.

**Test.** [`fi72_new_twin_after_a_lost_journal.py`](../../tests/known-bugs/fi72_new_twin_after_a_lost_journal.py), which is expected to fail.
