# FI85: A folder's run fails if pruning overtakes its survey

State: fixed

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** Under load and a budget of 8 MiB, 4 of 30 runs exited with 6. Without a budget, one file took 3.9 s in place of 0.1 beside 57,000 trades from an SDK.

**Cause.** Each run reads all notices since the day before the trade date, from the oldest, which is the next to be pruned.

**Fix.** If its notices are refused as pruned, the survey searches again for the oldest, up to eight times. It keeps what it has found, and goes on as for any member whose notices are pruned.

**What it still costs.** The seconds for a busy member, which [the manual](../../docs/connect/iso20022.md#limits) names. A journal could record how far it has read, but then also all that it had learnt there.

**Test.** `test_a_survey_that_pruning_overtakes_goes_on_and_misses_no_open_trade` in `tests/test_folder_surveys.py`, whose relays prune a notice once the search has found it. It fails without the fix.
