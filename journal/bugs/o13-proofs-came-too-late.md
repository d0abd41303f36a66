# O13: founders whose whole machines were rolled back forked the chain before the newcomers told them

State: fixed

**How it showed.** In `founders_machines` of [the check from outside](../outside-check.md), at 58a49c8, three founders of a network of ten came back with the data, the key's folder
and the config of epoch 0. Six newcomers were running and in reach. The three voted 1.1 s after their start, and certified 300 blocks of a second chain.

**Cause.** Proofs were handed only to seats whose link was down, and a link counts as up for 3 s after a kill. The exchange also closed half of its connection, which the check's relay
did not pass on. With only the relay mended, one more run did not fork, so we have not seen the first cause do it alone.

**Fix, tests and cost.** They are on [C1's page](c1-second-chain.md), under the attempt that failed. The schedule has been clean since. That is a race which the proofs now win, and
[what is left](../../docs/internals/reconfiguration.md#old-disks-across-epochs) still holds.

**Review.** The test of the silent link fails with that rule taken out. But with the offers to silent seats switched off altogether, both tests with real validators that hand over proofs still passed, since the
slower round of all addresses does so too. `a_silent_seat_is_offered_the_proofs_more_often_than_its_turn_comes` now fails for that. The race itself was not played again. By a reading, silence,
the next offer and the exchange can take over a second across continents, so a machine that is back within a moment can still lose it, which is [C15](c15-whole-machines.md).
