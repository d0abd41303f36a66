# L19: each statement of expiry read a whole block's results

**How it showed.** `peak --matched --rate 760000` gave 740,000 results a second for 34 s, and then about 450,000. We found this bug while looking for the cause, of which it is only a part.

**Cause.** Envelopes live for 30 s there. From then on about 2,000 a second expire in the members' lines, and each is asked about at every validator. To state an expiry, a validator needs the time of the last
block that it has searched, and after pruning that of the first too. It read their checkpoints from the log, where each shares a record and a checksum with its block's results. So every statement copied and
summed megabytes, and the larger the overload, the more there were of both. We had suspected the clients' polling, followers of notices that had fallen behind, and a snapshot.

**Fix.** Searches take checkpoints from the cache that proofs use. A block is read once for all who ask.

**Test.** `many_searches_for_absent_envelopes_read_a_blocks_results_once_at_most` in the store counts the bytes that 100 searches read. They were 200 MiB, and are 2.

**Cost.** None that we found. While envelopes expire, a validator's API takes 1.2 cores where it took 1.5, and 0.5 before they do. So [the fall remains](../matched-overload.md#on-32-quiet-cores).
