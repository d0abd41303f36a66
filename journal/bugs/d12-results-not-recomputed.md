# D12: one damaged record gave up all results, and nothing computed them again

State: fixed

A start moved all of `results/` aside for one bad record, and the manual said to delete it. Execution began at the snapshot, so older results came only from peers, with a second copy of their blocks, or never.

- A start now gives up only what is damaged ([D3](d3-stretch-deleted.md)). An index that is rebuilt around a damaged record notes the height in its run. Otherwise a later start would trust the run, and call that height's envelopes absent.
- The filler computes lost results from held blocks, in a second state, from the genesis or a snapshot below them. It keeps a result only once a stored or certified checkpoint confirms it, in `recomputed/`.
  It does so first if they are at least half of what it must execute, and otherwise when the peers have failed.

Tests, which both failed on the old code: `lost_results_are_computed_again_from_the_blocks_which_no_peer_has` and `one_damaged_record_costs_one_height_even_if_the_index_is_rebuilt_around_it`.
Two older tests changed with the behaviour. In `a_flipped_bit_never_makes_an_envelope_absent` damage is now a gap and no longer an error, and an absence up to a height below the envelope's passes.
`a_lost_or_cut_run_is_rebuilt_or_an_error` cuts the run after the start, since a start now finds the cut and rebuilds it.

Cost: a second state in memory and one thread while it runs, which from the genesis takes as long as an audit. No other gap is filled meanwhile, and a restart begins it anew.

**Review.** Under random damage no envelope was called absent because of a damaged record. Both changed tests are as strict: an absence that ends below the envelope's height
is too early for a statement of expiry, and a cut run must now also be rebuilt. An attempt that ran out of space was never repeated ([D21](d21-results-given-up.md)).
