# K4 = O7: fast clocks during an outage of four seconds stopped all payments for an hour

State: fixed

**How it showed.** All clocks were an hour fast for 10 s, and a partition of 4 s fell within that. Every later envelope expired,
and health stayed green.

**Cause.** After 3 s without a QC a validator believed its system clock, in case its disbelief was what stopped the chain. Block
time never goes back.

**Fix.** An outage is no evidence. Disbelief cannot stop the chain, since a block that is dated too early gets everybody's vote.
Health fails while block time and the clock differ.

**Tests.** `an_outage_is_no_evidence_for_a_jump`, in `crates/consensus/tests/transcripts/clock.rs`, which failed before the fix.
It replaces the test that demanded the opposite.

**Cost.** A true correction of all clocks by more than ten minutes now waits its ten minutes during an outage too, unless a quorum
is restarted.

**Review.** The replaced transcript demanded the bug itself. Its successor waits 60 s where it waited 3.
