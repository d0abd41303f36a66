# ST30: A damaged snapshot is not replaced in a stall that is far beyond the last certificate

State: open

**Who found it.** The developer who mended the rest of [ST6](st6-damaged-delta-is-offered.md), by reading.

**How it shows.** The chain has stalled, the quorum needs a validator that cannot replay, and the only snapshot of its only source is damaged. That source has committed over 64 blocks or 8 MiB since its last
certificate, or has begun a regular snapshot since. It then offers nothing until a later block is certified. No block or result is lost.

**Cause.** A new snapshot must be of a certified state. Execution keeps what it takes to undo only that many blocks, and drops it when a snapshot begins.

**What was considered.** Keeping all of it would let memory grow with the uncertified blocks, and beginning a snapshot needs a state with nothing to undo. Executing again from the genesis needs all blocks, and
with those the peer could replay by itself. Neither was built.

**Test.** `the_last_certified_state_can_be_saved_however_many_blocks_have_committed_since`, which is expected to fail. The stall in the test of ST6 shows it on whole validators if it is given 66 uncertified blocks, which takes 19 s.
