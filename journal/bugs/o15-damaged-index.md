# O15: a damaged index of ids was not rebuilt until an operator deleted it

State: fixed

**How it showed.** In `rot_index` of [the check from outside](../outside-check.md), with the seed 910118694, one validator's
`results/ids/*.run` were cut short, zeroed or had a bit flipped. It called itself healthy, and answered 1,565 submissions and 183
reads with `internal`. Eleven of them were settled envelopes that were sent again. No answer was false.

**Cause.** A start indexed again what no run covered, but kept a run that was damaged inside, and so did a running validator. It
also gave up merging for good.

**Fix.** A run remembers that a read has met damage, a bad sector included. The store's thread then indexes its heights again, in
pieces that fit into memory, and joins them into a file that replaces it. That holds for the indexes of filled-in and of
recomputed history too. The old run stays until then, so a search fails rather than misses. It waits up to 0.8 s for the new one,
and then gets `catching_up`. Health fails meanwhile.

**Tests.** `a_damaged_run_of_the_index_is_rebuilt_without_an_operator`, which now allows no restart,
`a_run_that_is_rebuilt_around_damaged_results_claims_no_absence_there`, `a_damaged_index_of_filled_in_history_is_rebuilt` and
`a_validator_whose_index_is_damaged_finds_its_results_again_and_blames_nothing_internal`. All four failed before the fix.

**Cost.** A rebuild reads all results of the run's heights, and needs twice the run's size on disk. The store's thread wakes ten
times a second.

**Review.** A run that was partly pruned was never rebuilt, which is [D22](d22-pruned-run-not-rebuilt.md). By reading, no search can miss without an error, and no crash can leave a run that
vouches for too much: each piece is whole before it gets its name, and a search counts only the heights that were held both before and after it.
