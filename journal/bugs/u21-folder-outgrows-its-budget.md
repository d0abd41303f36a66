# U21: at a very high rate, a data folder outgrows a small retention budget

State: open

**Who found it.** The developer of [the scenario of a whole day](../whole-day.md#at-200000-a-second).

**How it shows.** At 200,000 transactions a second, a folder took 9 to 13 GB on a budget of 2,000 MiB.

**Cause.** A restart must be able to replay from the older of two snapshots, and their schedule goes by time and not by the budget. One of 512 MiB lasts for two minutes, so four minutes of blocks stay: 2,929 MiB at 64 bytes a transaction.
The results of two horizons take 1.9 GB more, and the snapshots are outside the budget.

| Option | Why not |
|---|---|
| A snapshot for each third of the budget (on paper) | A new one replaces one that is being written, so with a large state none might be finished, and nothing pruned |
| Keep one snapshot when over the budget, as on a full disk (on paper) | It halves the blocks, but one flipped bit then loses this disk's state |
| Drop recent results | That was [D40](d40-retention-took-the-proofs.md) |

The results alone nearly fill that budget, so no schedule can meet it.

**Test.** `snapshots_are_near_enough_for_the_blocks_since_the_older_one_to_fit_the_budget`, which is expected to fail. It shows the schedule's part.
