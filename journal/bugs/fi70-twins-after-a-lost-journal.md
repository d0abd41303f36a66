# FI70: after a lost journal, identical trades are not compared

State: open

**Who found it.** The tester of the later fixes of files, clients and the export.

**How it showed.** The two members cancelled different ones of two identical trades. Neither was refused, and both trades settled.

**Cause.** A new journal looks only for the trade that a request names.

**Why it is open.** No fix has been tried.

**Test.** [`fi70_twins_after_a_lost_journal.py`](../../tests/known-bugs/fi70_twins_after_a_lost_journal.py), which is expected to fail.
