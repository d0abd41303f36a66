# RE16: a forked validator joined the other chain, so choosing its chain went on with the rejected one

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** As in [RE14](re14-chosen-chain-never-goes-on.md), but the second chain had ended an epoch. The survivor said `FORKED`, and then fetched that chain's snapshot. After the runbook all were healthy, and the certified payment was gone.

**Cause.** A snapshot was allowed once the fork's epoch had a known end, so that the end could refute the fork. Here the end was the evidence.

**Fix.** No snapshot is taken then, and such evidence replaces that of a rival. The runbook says that this chain cannot be chosen: rule 9 lets nobody give up a known end. Operators who choose it all the same, as the tester's case does, now get a network that waits.

**Test.** `one_whose_epoch_the_other_chain_has_ended_takes_no_snapshot_of_that`.
