# F12: the lab frees a hundred full disks one after another, and counts that time as recovery

State: open

**How it showed.** `disk-full --validators 100 --seed 1782152723` reported recoveries of 10,479 and 10,551 ms in two runs, where the limit is 5,000. In the first, the cores were about 70% busy while nothing committed.

**Cause.** The lab fills and frees each disk by running `mount`, for one validator after another ([`faults.rs`](../../crates/lab/src/run/faults.rs)). By the validators' logs, the first disk had room again 8.6 s before the last, and 5.5 s before a quorum's.
The recovery is counted from the end of the fault as it was planned. So over half of the figure passed while no quorum could vote, and the run does not show whether the product meets the limit. The rest is about 5 s, and a third of the disks were still full for three of them.

**What might mend it.** The lab could resize all disks at once. That has not been tried.

**Test.** None in CI. `disk-full --validators 100` shows it.
