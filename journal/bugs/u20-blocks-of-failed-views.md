# U20: memory and disk grow with each failed view, until the next commit

State: open

**Who found it.** The developer of [the measured delay](../measured-delay.md).

**How it shows.** While liars hold the quorum, and sign timeouts but no votes, each view leaves a block: about 5 KB among 100 validators. At a view a second that is 430 MB a day. The next commit frees the memory.
Without a quorum no view ends, so an ordinary outage costs nothing.

**Cause.** Liars may have made a QC for any of those blocks, and concealed it. If they show it later, the chain must go on from that block, and only its honest voters are sure to have it.

| Option | Why not |
|---|---|
| Keep only the last few (on paper) | A concealed QC for an older one would then stop the chain for good |
| Keep them on disk alone (on paper) | It bounds the memory only, and the core would have to read the disk |
| Let timers grow without a limit | That is what the measured delay replaced, since recovery then took as long as the timer |

**Test.** `the_blocks_of_failed_views_do_not_pile_up_while_nothing_commits`, which is expected to fail.
