# D15: a start relied on a `MARK` that was not synced, and a full disk counted as a failed sync

State: fixed

A review found both by reading. A start deleted the segments below the beginning in `MARK` without syncing it, so a power cut could leave it naming deleted ones. And a write to `MARK`
that found no space, as it can where a file system copies on write, stopped the validator.

A start now syncs the mark first. That write now gives `Full`, and the next sync tries it again.

Tests: `a_start_syncs_the_mark_before_it_relies_on_it` and `a_mark_that_finds_no_space_is_written_by_a_later_sync`, which fail with the mends taken out. No real power was cut. Cost: one more sync for each log at a start.

**Review.** Read, and the small `power-loss`, `empty-disk` and `old-disk` scenarios pass. The chain's log is never salvaged, so none of this can forget a vote.
