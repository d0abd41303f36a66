# K7: what was held below a gap could not be proven once its epoch had ended

State: fixed

A proof in an epoch that has ended leads down from its closing checkpoint, through checkpoints that had been pruned with their results. So a saved proof could not be renewed either, although a validator held its height.

Retention now copies each checkpoint to the file `checkpoints` before it drops the results. A validator fetches the checkpoints of every gap that it cannot or may not fill, whatever its budget, and verifies each
by the one above. The last few heights below a gap are proven the same way. The promise about both sides of a gap has lost its exception.

Keeping only the checkpoints on the path across one's own gap would be far less, but the peers cannot know where an absent validator's history ends, so somebody must keep them all.

Tests, which both failed on the old code: `what_is_held_below_a_gap_is_still_served_when_its_epoch_has_ended` and `retention_keeps_the_checkpoints_of_all_that_it_drops`.

Cost: 272 bytes a height for good, outside the retention budget, and a new field in the request for history. A saved proof is still renewed only by a validator that holds its height's results.

**Review.** Read, and the small `backfill` and `snapshots` scenarios pass. The manual, the config and the changelog all give the 272 bytes.
