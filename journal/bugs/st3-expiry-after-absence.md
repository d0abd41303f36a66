# ST3: Under retention, a rolling restart can leave an envelope without a verdict

State: fixed

**Who found it.** The tester of storage.

**How it showed.** All four validators had a budget for less than two horizons of blocks. Two were away in turn, and came back by snapshots. Of an envelope that had just expired, the four said
`expired, expired, unknown, unknown` for good. A proof takes three.

**Cause.** [D40](d40-retention-took-the-proofs.md) spared recent results from pruning, but nothing fetched them. Filling stopped at the budget, and peers gave no results whose blocks they had pruned.

**Fix.** A new kind of page holds checkpoints and results alone. The filler fetches those of the last `min_results_ms` of every gap, whatever the budget. The daily reading now covers results without blocks, so those are mended too.

A log of results grows upwards, and a page is verified downwards. Since a gap's checkpoints are fetched first, any height can begin a page, and the pieces are taken from the lowest up into one log.

**Tests.** `recent_results_are_fetched_whatever_the_budget_so_that_each_envelope_gets_its_verdict` and `no_flipped_bit_gets_into_results_that_come_without_their_blocks`.

**Cost.** After a snapshot, up to two horizons of results are fetched. Only peers of release 0.4.1 or later supply them.
