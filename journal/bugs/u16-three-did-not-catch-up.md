# U16: in `national`, three validators did not catch up

State: open

**Who found it.** The authors, with the lab on 100 machines.

**How it showed.** The [run of release 0.4.0](../separate-machines.md#the-releases-figures), with the seed 1799452201, ended with three validators behind. In [that of 0.5.0](../separate-machines.md#one-hundred-machines-of-8-cores), with the seed 1799593508, it was one.

**Cause.** Not traced: the records of eleven machines are missing. [U18](u18-liars-share-the-budget-for-history.md)'s budget for history is one candidate, and [a snapshot that waits behind batches](../recovery-at-speed.md#two-minutes-away) is another. Both have been fixed since.
The one of 0.5.0 had lost half of its processor time to its host. Its socket dropped 420,000 packets, and it kept losing its links, as in [U25](u25-three-hundred-on-two-cores.md). Such a validator has [since stopped dialling all of its peers](../starved-links.md), but `national` has not been run with that.

**Test.** None. It has shown only on 100 machines.
