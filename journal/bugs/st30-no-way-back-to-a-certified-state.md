# ST30: A damaged snapshot is not replaced in a stall that is far beyond the last certificate

State: open

**Who found it.** The developer who mended the rest of [ST6](st6-damaged-delta-is-offered.md), by reading.

**How it shows.** The chain has stalled, the quorum needs a validator that cannot replay, and the only snapshot of its only source is damaged. That source has committed over 64 blocks or 8 MiB since its last
certificate, or has begun a regular snapshot since. It then offers nothing until a later block is certified. No block or result is lost.

**Cause.** A new snapshot must be of a certified state. Execution keeps what it takes to undo only that many blocks, and drops it when a snapshot begins.

| Option, on paper | Why not |
|---|---|
| Keep all that it takes to undo | Empty blocks go on committing without a certificate, so memory would grow without a bound |
| Stop executing at the limit | No receipt would come beyond it, in every such stall |
| Save the certified state just before the way back is dropped | A busy chain is often 8 MiB beyond its certificate, so it would write snapshots all the time. And that one can be damaged too |
| Begin every snapshot at the last certified block | Each would undo and repeat some blocks, at the busiest times too |
| Execute again from the genesis | That needs all blocks, and with those the peer could replay by itself |

**Why it stays.** It takes a stall, a sole source and the damage of its only snapshot together, and loses nothing. Each remedy costs something on ordinary days. None changes a format or a rule, so any later release can take one.

**Test.** `the_last_certified_state_can_be_saved_however_many_blocks_have_committed_since`, which is expected to fail. The stall in the test of ST6 shows it on whole validators if it is given 66 uncertified blocks, which takes 19 s.
