# C46: A validator that restarted while catching up asked for the batches of all its blocks at once

State: fixed

**How it showed.** On the simulated clock, one that was five minutes behind was restarted during its catch-up. It sent 1,708 requests for batches at one instant, where its window is 32 blocks.
Whatever was answered would have waited in memory. Since [K6](k6-laggard.md) it may hold 2,048 blocks, of any size.

**Cause.** Fetched blocks come back from the disk without their QCs, and the view comes back as it was last synced. Until a peer was heard, all of them looked like proposals that awaited votes, which the window does not limit.

**Fix.** Beyond the window, a block without a QC has its batches sought only if it is within 32 views of ours.

**Test.** `a_restart_while_catching_up_does_not_ask_for_the_batches_of_all_blocks_at_once`. Before the fix the same steps gave 1,251 requests, and it allows 66.

**Cost.** On the simulated clock, commits resume up to 200 ms later after such a restart.

**Review.** With the fix undone, the test fails with 1,251 requests. On the simulated clock a laggard that the quorum needed was restarted at six moments of its catch-up: alone, with the two others,
twice in a row, and followed by 10 s in which it heard nobody. Commits always resumed within 3.4 s, with at most 123 requests for batches. Six restarts with 150 uncommitted blocks took the same time with and without the fix.
By reading, rule 6 demands only the batches on the way to the highest QC, and the fix holds back none of those. Real validators were not tried.
