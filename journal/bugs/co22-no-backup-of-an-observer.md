# CO22: no copy of a running observer passed `audit --backup`

State: fixed

**Who found it.** The tester of the later fixes of the validator and the settler.

**How it showed.** Each copy was refused, however often it was taken again.

**Cause.** That of [CO21](co21-follower-writes-nothing.md): a node that signs nothing asked for no sync, so its chain stayed in memory while its results reached the disk. Since [CO11](co11-results-beyond-the-chain.md) such a copy is refused.

**Fix.** The driver syncs each second if a block has committed since the last sync.

**What is left.** A copy that falls between a result and the next sync is still refused, rightly. Stop an observer to copy it.

**Test.** `test_a_node_that_signs_nothing_has_its_commits_on_disk_all_the_same` shows that the commits reach the disk. None copies a running observer.
