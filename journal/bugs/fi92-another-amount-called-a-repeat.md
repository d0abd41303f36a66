# FI92: After a lost journal, another amount passes for a repeat

State: fixed

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** A file with the same `TxId` and `CmonId`, and 9,000 in place of 90, was a `duplicate_instruction`, and was not advised as rejected.

**Cause.** Any amount was taken for the counterparty's.

**Fix.** Only one within `--tolerance` is, so give the same tolerance as before the loss.

**Test.** `test_another_amount_is_a_repeat_only_within_the_tolerance` in `tests/test_lost_journals.py`. It fails without the fix.
