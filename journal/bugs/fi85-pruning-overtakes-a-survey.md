# FI85: A folder's run fails if pruning overtakes its survey

State: open

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** Under load and a budget of 8 MiB, 4 of 30 runs exited with 6. Without a budget, one file took 3.9 s in place of 0.1 beside 57,000 trades from an SDK.

**Cause.** Each run reads all notices since the day before the trade date, from the oldest, which is the next to be pruned.

**Why it is open.** No fix has been tried. The survey could search again for the oldest notice, and the journal could record how far it has read. Such a run signs nothing new, and can be repeated.

**Test.** None, since it needs a race.
