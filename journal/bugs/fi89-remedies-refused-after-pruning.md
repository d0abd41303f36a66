# FI89: With pruned notices, remedies are refused although the journal is whole

State: open

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** For trades that settle today, the correction of a rejected instruction was refused, and so was a new `TxId` after a used-up number. Release 0.4.0 sends both.

**Cause.** No journal can show that it is whole. An old copy's rejected instruction may have been retried, and have settled unseen.

**Why it is open.** No fix has been tried. The survey takes all time up to now for unseen, and could bound that by its oldest notice. Until then, send the correction without a link, or agree on a `CmonId`.

**Test.** `a_rejected_instruction_can_be_corrected` in `tests/test_pruned_journals.py`, which is expected to fail.
