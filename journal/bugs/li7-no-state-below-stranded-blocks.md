# LI7: stranded blocks are not served once no state below them is left

State: fixed

**Who found it.** The second reader of the fix of [LI2](li2-snapshot-erases-a-block.md).

**How it showed.** A validator held the top of a gap as stranded blocks, and knew that they had committed. No peer supplied them. The gap stayed, and those heights were `pruned`.

**Cause.** A height is filled in only with its results. Computing those takes a snapshot or the genesis below the blocks, and every block since. But only two snapshots were kept, so the second one above the gap
deleted the last one below it.

**Fix.** A snapshot that is due for deletion stays as a spare if a height between it and the next is not whole. It goes once they are, or once retention has dropped the block after it. Retention does not wait for it.

**Options.** The first plan kept a snapshot for each file of stranded blocks. But ordering writes that file some time after the snapshot is taken, so a deletion could come between. And the validator with the state may
not be the one with the blocks ([LI8](li8-interleaved-stranded-blocks.md)), or may hold them committed and unexecuted. The gap itself has none of these faults.

**Tests.** `the_state_below_stranded_blocks_outlasts_later_snapshots_and_a_restart_until_they_are_served`, and on running validators
`a_block_that_a_peer_has_stranded_is_served_many_snapshots_later_by_one_that_has_pruned_its_start`.

**Cost.** One more snapshot on the disk for each open gap. A validator without a budget keeps it for good if all its peers have pruned that gap. A state that an earlier release has deleted does not come back.
