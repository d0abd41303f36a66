# D16: a validator with damaged history said that it missed nothing, and never mended it

State: fixed

A failed read was only logged. Nothing told the status, the gauge or the filler.

Each log now remembers the heights that it could not give, by damage or EIO, and they count as a gap everywhere: clients get `pruned`, no expiry is stated across them, and they are filled in. A read tries
every copy. Execution that meets a damaged block waits for it or for a snapshot, and no longer stops. So that damage is found without a client, the `backfill` thread reads all history after each start
and then daily, and `tallyrun_unchecked_heights` says how far it has got.

Tests, which failed on the old code: `old_damage_is_found_without_a_reader_and_mended_from_the_peers`, `a_start_that_must_execute_a_damaged_block_fetches_it` and
`damage_that_no_peer_can_mend_is_a_gap_and_what_lies_below_it_is_passed_on`. They replace a test that expected `internal` and a stop.
In four runs by hand under load, 64 restarts followed a wipe, or random flips, zeroed pages, cuts and deletions in all but the index and the end of the chain. Each ended with all history served, and every audit agreed.

Cost: up to a tenth of a core and 32 MiB/s of reads during a pass, which for a long history never ends. Its effect on latency was not measured. The findings are in memory, so after a restart the gauge of
missing heights is complete only when the pass is.

**Review.** Searches were made straight after a start, before any read had found the damage again, and none gave a false absence. [D19](d19-history-below-a-gap.md) and
[D20](d20-stretch-without-a-beginning.md) were found. The new tests keep each assertion of the old one that the fix has not made wrong. The daily pass does not read the index: its damage stays an error for the searches that meet it.
