# FI114: An old note had a settled trade advised as rejected

State: fixed

**Who found it.** The tester of the fix of [FI95](fi95-rejected-file-sent-as-new.md).

**How it showed.** A rejected file was sent with `--again` by a run that did not update this note. It settled, and was pruned. After a lost journal it was advised as rejected.

**Cause.** The note can be old too, and with pruned notices nothing contradicts it.

**Fix.** That of [FI112](fi112-note-opens-a-gap.md). The file is sent, and the ledger calls it a duplicate.

**Test.** `an_old_note_rejects_no_settled_trade` in `tests/test_pruned_journals.py`. It fails without the fix.
