# FI91: After a lost journal and pruning, a settled trade is instructed again

State: fixed under protocol 3

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** Of two identical trades the first had failed as `frozen`, and the second had settled. Its file then took the first one's number, and was accepted.

**Cause.** Only a used number shows a settled trade whose notices are pruned, and the numbers had a gap.

**Why it stayed open in 0.4.1.** No fix has been tried. Sending each twin only after the one before it is accepted would leave no gaps, but costs a round trip for each, and closes none that exist.

**Fix in 0.5.0.** [Folders send turns](../folders-on-turns.md), and a journal that lacks one stops until it is recovered. The settled trade is in the series. `a_settled_twin_is_not_sent_into_a_gap` in `tests/test_pruned_journals.py` shows it.
