# ST1: One bad sector stops pruning and mending

State: fixed

**Who found it.** The tester of storage.

**How it showed.** Reads of the first sector of one old segment of `chain/` gave EIO. A quarter of all heights went missing and stayed so, clients got `internal`, and the chain grew to 106 MiB on a budget of 32. Health stayed good.

**Cause.** The log reported EIO as an error of I/O, and each caller that carries on after damage excused only `Damaged`. So the search over openings failed, and with it pruning and the filler's measure of its room.

**Fix.** Once a log is open, its one way to the disk turns EIO into damage. An unreadable slot of `checkpoints` counts as empty. Health fails for as long as pruning or filling does.

**Tests.** `a_segment_that_cannot_be_read_stops_neither_mending_nor_pruning` and `health_fails_while_pruning_or_mending_does`.

**Cost.** An EIO that would have passed has its heights fetched again.
