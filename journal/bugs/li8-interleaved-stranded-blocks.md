# LI8: validators that hold a gap between them cannot fill it

State: fixed

**Who found it.** The second reader of the fix of [LI2](li2-snapshot-erases-a-block.md).

**How it showed.** After a liar's snapshot, one honest validator had stranded some heights of a gap, and another the rest. Every block was on an honest disk, but nobody served the gap's blocks or results.
It was shown on two stores. No liar has been built that brings it about.

**Cause.** The filler needed the top of the gap and every block below it on its own disk. Peers were given only whole heights, with results, and so never a stranded block.

**Fix.** Two new requests ask for a block and for its batches by id. A peer answers from its chain or from its stranded blocks. The filler finds the blocks from the top down, then their batches from the bottom up, and executes them.
It never stops trying, since a holder may be down. Release 0.4.0 drops a request that it does not know without blaming its sender, and is not asked.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Send whole files of stranded blocks | Most of their blocks may have failed, and nothing bounds what a liar sends |
| One request for a block with its batches | Where a block's batches begin is in its parent, which the holder may lack. A liar could cut them short, and only execution would show it |
| Blocks first, then batches | Chosen. Each byte is verified as it comes |

**Tests.** `validators_that_hold_a_gap_between_them_each_serve_all_of_it`, beside a peer that falsifies its answers, and on running validators
`a_block_that_a_peer_has_stranded_is_served_many_snapshots_later_by_one_that_has_pruned_its_start`.

**Cost.** For a gap that nobody can fill, a small request to each peer every 16 s.

**What is left.** The blocks wait in memory for their results, so a run of over 16,384 of them, or of over 1 GiB, is not filled in this way.
