# LE4: two settlers each paid the same part of a gain

State: fixed

**Found by** the tester of the ledger.

**How it showed.** Members had a gain of 2,000.00 and an unfunded loss of 1,000.00. With two settlers between continents, 14 to 20 of 20 got all 2,000.00.

**Cause.** Each settler kept a balance of what a member may still be paid, and counted only its own envelopes against it. A leg says how much to move, and not from what remainder, so a block later the rival's part was valid again.
[LE1](le1-price-forgotten.md), [LE5](le5-failed-sale-frees-a-gain.md) and [S1](s1-one-liar-frees-a-gain.md) broke the same rule, so we replaced it.

**Fix.** [The cover](../../docs/connect/clearing.md#gains-and-losses), in `cover.rs`. Each set pays for what it takes, so nothing is left for two settlers to count.
The options were first tried in a small model in Python, with two settlers, restarts, repeats, a liar and pruning:

| Rule | Seeds of the model that break it |
|---|---|
| That of 0.4.0 | 441 of 2,000 |
| The same with true lists and prices | 45 of 2,000 |
| Those, and a protocol 3 in which each leg names its remainder, as the report proposed | 16 of 2,000: two settlers choose different gains |
| Those, and a protocol 3 that checks the whole pair | 0 of 2,000, but it needs new state, and leaves protocol 2 unsafe |
| **The cover** | 0 of 40,000 |

**Test.** `test_two_settlers_pay_nobody_more_than_it_is_owed_on_balance` in `tests/test_clearing_settler.py`. The finder's script also demanded that a part is paid at once. The test demands instead that all settles once the loss is funded.
`no_restart_rival_stale_plan_or_lying_list_lets_a_debt_arise` in `crates/settler` runs the real view, planner and count of votes, with stops and dates that span blocks too, and judges each block. It leaves out the network and the search of the history.

| The planner | Seeds that break it |
|---|---|
| **As it is** | 0 of 40,000 |
| That of 0.4.0, with one validator's list | 1,015 of 2,000 |
| A surplus is free to any part | 36 of 2,000 |
| A tied leg says "all that remains" | 6 |
| One validator's list | 40 |
| An unknown value counts as no price | 447 |
| A sale without a price is the buyer's loss | 307 |
| A date counts as complete after one block | 175 |
| The cover begins with the oldest date | 0, though the model breaks. `a_dates_own_gains_cover_its_losses_so_that_an_older_gain_stays_free` pins the order |

**Cost.** A gain of 2,000 beside an unfunded loss of 1,000 now pays nothing until that is funded. Of [the large day](../settler.md#what-settles) the cover holds back **about 0.01% of the value.** These are of the planner without a network, one run each:

| | Scarce funds | Its legs for each net, and passes | After a default | Exact needs |
|---|---|---|---|---|
| No rule on gains | 98.473% | 1.33, 29 | 97.941% | all |
| **The cover, with a pair's tied nets in one envelope** | 98.459% | 1.40, 39 | 97.930% | all |
| With them together only in passes that are stuck | 98.434% | 1.36, 70 | 97.905% | all |
| With them together only in every third of those | 98.428% | 1.34, 131 | 97.901% | all |

We tried the last two because we took the cover for the reason why `tests/test_clearing_day.py` came near its limit of 1.5 legs. It was not: on the same four busy cores 0.4.0 took 1.46 and 1.47, and settled 98.45% and 98.46%.
With the cover it took 1.42 and 1.43, and settled 98.46% and 98.47%, and 97.93% after the default.
