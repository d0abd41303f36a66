# ST42: lost results were never computed again if the snapshot below them was damaged

State: fixed

**Who found it.** The tester of the later fixes of the validator, by reading.

**How it showed.** A lone validator with all its blocks, a damaged result and a damaged older snapshot kept that gap for good.

**Cause.** The attempt always began from the nearest snapshot, and its failure counted as final.

**Fix.** A snapshot that is found damaged there, or while stranded blocks are filled in, is moved aside and replaced, as when it is found in serving a peer. The next attempt begins further down.

**Test.** `results_are_computed_from_an_earlier_state_if_the_snapshot_below_them_is_damaged`.
