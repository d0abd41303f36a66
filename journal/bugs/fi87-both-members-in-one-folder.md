# FI87: After a lost journal, the two sides in one folder never match

State: fixed

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** The second member's side got the number 1, and both waited.

**Cause.** A foreign side used its number up for both members.

**Fix.** It does so only for its own.

**Test.** `test_a_foreign_side_does_not_use_up_its_counterpartys_number` in `tests/test_lost_journals.py`. It fails without the fix.
