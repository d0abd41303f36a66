# U21: at a very high rate, a data folder outgrows a small retention budget

State: open, in part

**Who found it.** The developer of [the scenario of a whole day](../whole-day.md#at-200000-a-second).

**How it shows.** At 200,000 transactions a second, a folder took 9 to 13 GB on a budget of 2,000 MiB.

**Cause.** A restart must be able to replay from the older of two snapshots, and their schedule goes by time and not by the budget. One of 512 MiB lasts for two minutes, so four minutes of blocks stay: 2,929 MiB at 64 bytes a transaction.
The results of two horizons take 1.9 GB more, and the snapshots are outside the budget.

**Fix.** The budget now covers two snapshots, the deltas and a merge of the index, and a sixteenth of it stays free. A snapshot is due for each quarter of the budget that the chain grows, and
whenever pruning can free no more. None begins while another is being written, nor before the chain has grown by a snapshot's size, so a large state cannot keep the disk busy for nothing.
[The journal](../recovery-at-speed.md#a-day-without-growth) has the figures.

| Option | Why not |
|---|---|
| Keep one snapshot when over the budget, as on a full disk (on paper) | It halves the blocks, but one flipped bit then loses this disk's state |
| Drop recent results | That was [D40](d40-retention-took-the-proofs.md) |

**What is left.** In a scaled run on overloaded cores a folder still reached 1.02 of its budget once. `steady-day` has [kept both bounds](../separate-machines.md#one-machine-of-32-cores) at its full rate, though memory still rose by 4% in its second half. Nothing was done about the memory of `whole-day --rate 200000`, which reached 1.15 of the lab's limit.
No schedule can keep to a budget that the recent results alone fill, as they fill this one. The manual says what a budget must hold.

**Tests.** `snapshots_are_near_enough_for_the_blocks_since_the_older_one_to_fit_the_budget`, `over_its_budget_a_folder_gets_snapshots_early_but_none_that_writes_more_than_it_frees`, and the scenario `steady-day`.
