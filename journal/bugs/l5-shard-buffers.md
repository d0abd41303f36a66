# L5: each shard kept the buffers of its largest block

State: fixed

**How it showed.** One member's failing groups left 46 MB in each shard that they touched, which is 3 GB for all 64.

**Cause.** The shard's buffers were emptied after a block, and never shrunk.

**Fix.** They are shrunk to 8,192 entries at the end of each block.

**Tests.** `a_full_block_leaves_no_memory_behind_in_its_shard`, which measured 46 MB before the fix and allows 1.

**Cost.** A block with more than 8,192 changes in one shard allocates again.

**Review.** By reading, the one buffer that is not shrunk is the list of what a block overwrote, which is as large as the last block's and so lasts one block. The slots and
tables of instructions keep their largest size, which [the quota bounds](l7-settled-instructions.md).
