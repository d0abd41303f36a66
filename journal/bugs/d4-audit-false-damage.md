# D4: `tallyrun audit` called the chain of a sound, pruning validator damaged

State: fixed

An inspected log kept the beginning that it had read at first, so a segment that retention took meanwhile counted as damage. The audit also said nothing of the heights below its snapshot.

A missing segment now makes the inspector read `MARK` again, and a stretch that has gone is pruned too. The audit says that retention has overtaken it, and that this is no fault.
It also reads every held height below its snapshot, compares block and results with the checkpoint's hashes, and says how many it only read and how many are not held (`only_read` in its JSON).

Tests, which both failed on the old code: `what_is_pruned_during_an_inspection_is_not_called_damaged` and `an_audit_that_begins_at_a_snapshot_still_reads_the_heights_below_it`.

Cost: an audit reads more. One that is overtaken still cannot finish, and must be run on a stopped validator or a copy.

**Review.** Only read. The audit counted the heights of [D19](d19-history-below-a-gap.md) as not held; nothing else was found.
