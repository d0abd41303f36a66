# LI8: validators that hold a gap between them cannot fill it

State: open

**Who found it.** The second reader of the fix of [LI2](li2-snapshot-erases-a-block.md). It has been shown on two stores, not on running validators, and no liar has been built that brings it about.

**How it shows.** After a liar's snapshot, one honest validator has stranded some heights of a gap, and another the rest. Every block is on an honest disk, but nobody serves the gap's blocks or results.

**Cause.** The filler needs the top of the gap and every block below it on its own disk. Peers are given only whole heights, with results, and so never a stranded block.

**Fix.** None has been tried. Let peers ask for stranded blocks by id, from the block above the gap downwards, and then execute them. That takes a new message.

**Test.** `of_validators_that_hold_a_gap_between_them_one_serves_its_top`, which is expected to fail. Its stores have no link, so a fix must add their exchange to it.
