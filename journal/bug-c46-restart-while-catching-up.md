# C46: A validator that restarted while catching up asked for the batches of all its blocks at once

State: fixed

**How it showed.** On the simulated clock, one that was five minutes behind was restarted during its catch-up. It sent 1,708 requests for batches at one instant, where its window is 32 blocks.
Whatever was answered would have waited in memory. Since [K6](bug-k6-laggard.md) it may hold 2,048 blocks, of any size.

**Cause.** Fetched blocks come back from the disk without their QCs, and the view comes back as it was last synced. Until a peer was heard, all of them looked like proposals that awaited votes, which the window does not limit.

**Fix.** Beyond the window, a block without a QC has its batches sought only if it is within 32 views of ours.

**Test.** `a_restart_while_catching_up_does_not_ask_for_the_batches_of_all_blocks_at_once`. Before the fix the same steps gave 1,251 requests, and it allows 66.

**Cost.** None that we saw.
