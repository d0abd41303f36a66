# C7: an observer leaked 575 bytes for each block

State: fixed

**How it showed.** An observer's core held 1.9 MB after 3,300 blocks, and a validator's 15 KB.

**Cause.** The list of blocks that were executed ahead was pruned only when endorsing, which an observer never does.

**Fix.** It is pruned at each commit.

**Tests.** `an_observer_keeps_no_more_after_many_blocks_than_after_few`, which failed before the fix.

**Cost.** None.

**Review.** The test fails with the pruning taken out for observers. It has only empty blocks and no failed view, so an observer was also run under load, with 9% of all messages lost.
Its core held 59 KB after 500 blocks, and 58 KB after 5,000 blocks and 223 timeouts.
