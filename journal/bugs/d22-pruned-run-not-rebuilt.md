# D22: a damaged run of the index was never rebuilt if some of its heights had been pruned

State: fixed

**How it showed.** A review of [O15](o15-damaged-index.md)'s fix found it. On a validator that prunes, the oldest run nearly always begins below the oldest
results. If that run was damaged, the searches that touched the damage failed for good, and so did health. No answer was false.

**Cause.** A rebuild began at the run's first height, and gave up because that was pruned. The merging and pruning of the index came after it, and so stopped as well.

**Fix.** A rebuild begins at the oldest height that is left, and the new run claims no more than that, so a [lost `MARK`](d18-floor-sinks.md) cannot make it vouch for
heights that it lacks. A run that is wholly pruned is dropped. Merging goes on even if a rebuild fails.

**Tests.** `a_damaged_run_that_is_partly_pruned_is_rebuilt_and_claims_only_the_rest`, which failed before the fix.

**Cost.** None.
