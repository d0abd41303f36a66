# LI7: stranded blocks are not served once no state below them is left

State: open

**Who found it.** The second reader of the fix of [LI2](li2-snapshot-erases-a-block.md). It has been shown on a store and its filler, not on running validators.

**How it shows.** A validator holds the top of a gap as stranded blocks, and knows that they committed. No peer supplies them. The gap stays, and those heights are `pruned`. The blocks stay on the disk.

**Cause.** A height is filled in only with its results. Computing those takes a snapshot or the genesis below the blocks, and every block since. But only two snapshots are kept, so the second one above the gap,
fetched or own, deletes the last one below it. The genesis helps only a validator that has neither pruned nor an earlier gap.

**Fix.** None has been tried. Keep the newest snapshot below a file of stranded blocks until that file goes. That is a third snapshot on the disk, and retention, which prunes only below the oldest, must not wait for it.

**Test.** `committed_stranded_blocks_are_served_though_no_state_below_them_is_left`, which is expected to fail. It begins with the snapshot gone, and does not show its deletion.
