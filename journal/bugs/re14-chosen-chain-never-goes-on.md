# RE14: after the runbook for a second chain, the chosen chain never went on

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** Three restored validators were falsely confirmed, and the survivor said `FORKED`. The operators chose its chain. All four then waited for a block of the other.

**Cause.** The survivor had stored the other chain's QC as its highest before it found the fork, and handed it to all who started.

**Fix.** On finding a rival it stores its own chain's highest QC, and signs nothing more in that epoch. Not to store a QC before its block would not do, since a starting validator's timeouts name it.

**What was left.** A validator that was stopped between storing that QC and finding the fork had lost its own highest QC, until [CO20](co20-runbook-discards-the-chosen-chain.md) was mended.

**Test.** `its_disk_keeps_no_certificate_of_the_rival_and_it_signs_nothing_more`.
