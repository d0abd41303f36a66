# ST41: a restart could delete the spare snapshot below a damaged height

State: fixed

**Who found it.** The tester of the later fixes of the validator, by reading.

**How it showed.** In a test of the store of snapshots, a start let go of a spare before any height above it had been read. If one was damaged and no peer had it, its results were lost.

**Cause.** Damage is known only in memory, so after a start every height counts as whole until it is read again.

**Fix.** A spare stays until the pass that follows each start has read the heights above it.

**Test.** `after_a_restart_a_spare_stays_until_the_heights_above_it_have_been_read`.

**What is left.** The older of the two regular snapshots becomes a spare only for damage that is known when the next is begun. The pass reads those heights first.
