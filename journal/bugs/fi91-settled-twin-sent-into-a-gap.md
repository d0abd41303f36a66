# FI91: After a lost journal and pruning, a settled trade is instructed again

State: open

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** Of two identical trades the first had failed as `frozen`, and the second had settled. Its file then took the first one's number, and was accepted.

**Cause.** Only a used number shows a settled trade whose notices are pruned, and the numbers had a gap.

**Why it is open.** No fix has been tried. Sending each twin only after the one before it is accepted would leave no gaps, but costs a round trip for each, and closes none that exist.

**Test.** `a_settled_twin_is_not_sent_into_a_gap` in `tests/test_pruned_journals.py`, which is expected to fail.
