# FI112: A folder's note had a settled trade instructed again

State: fixed

**Who found it.** The tester of the fix of [FI95](fi95-rejected-file-sent-as-new.md).

**How it showed.** Of two identical trades the first had failed, and the second had settled. After pruning and a lost journal, the note held the first back, and the second took its number and was live again.

**Cause.** Only the first one's taking its number had kept the second on its own, which the ledger calls a duplicate. It is [FI91](fi91-settled-twin-sent-into-a-gap.md), with no file removed.

**Fix.** With pruned notices the note holds no instruction back, as before there was one. That gives up the fix of FI95 there. To keep the number of a file that is held back would be finer, but was too much to add untested, and leaves [FI114](fi114-old-note-rejects-a-settled-trade.md).

**Test.** `the_note_opens_no_gap_for_a_settled_twin` in `tests/test_pruned_journals.py`. It fails without the fix.
