# D21: lost results were not computed again if the first attempt ran out of space

State: fixed

A review of [D12](d12-results-not-recomputed.md)'s fix found it. An attempt can take days, so it is not repeated for the same heights. That also held for one that had only paused for
want of space, and the results then stayed missing until a restart. Such an attempt is now made again once there is room.

Test: `lost_results_that_found_no_space_are_computed_again_once_there_is_some`, which failed before the fix.

Cost: the next attempt begins at the snapshot or the genesis again. After any other failure, which is logged, it still takes a restart.

**Review.** A reading of the fix found nothing.
