# CO21: a node that signed nothing did not write its chain

State: fixed

**Who found it.** The tester of the later fixes of the validator and the settler.

**How it showed.** As [CO10](co10-blocks-beyond-the-stored-qc.md), but the survivor was killed. A payment 94 to 290 blocks below its last commit was lost. No copy of a running observer passed `audit --backup` either, which is [CO22](co22-no-backup-of-an-observer.md).

**Cause.** The core asks for a sync only to sign, so the records stayed in memory. The simulator's driver syncs after each commit, and so could not show it.

**Fix.** The driver syncs each second if a block has committed since the last sync. Since 0.5.0 the core decides that, half a second after the commit, and the simulator has no rule of its own.

**Cost.** At most one more sync a second, which was not measured.

**Test.** `test_a_node_that_signs_nothing_has_its_commits_on_disk_all_the_same`.
