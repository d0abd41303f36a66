# C20: no validator could catch up past 384 uncommitted blocks if its peers had restarted

State: fixed

**How it showed.** A review of [C5](c5-long-uncommitted-chain.md) played its case again, and restarted the two honest validators before the
absent one came back. Nothing committed in a simulated hour.

**Cause.** A page of blocks counted only with a QC on its last, and a restart keeps only the highest QC. So every page was dropped.

**Fix.** After a full page without a QC, the validator follows that peer's pages up to the next QC, and keeps only where each ends. That QC vouches for them
by hash, and they are fetched again (`consensus/src/steps/trails.rs`). Each peer has its own trail, so a liar's holds nothing up.

**Tests.** `a_validator_catches_up_from_peers_that_have_restarted_with_many_uncommitted_blocks`, in `crates/node/tests/cluster`, which failed before the fix. The two
transcripts of `crates/consensus/tests/transcripts/trails.rs` offer forged pages, and lose answers.

**Cost.** Such pages are fetched twice. No format has changed.

**What we did not do.** The store could keep the old records of safety, which hold the QCs. But it copies records forward and believes the last, so an old one could undo a promise.

**Review.** A reading found no unvouched block, no unbounded memory and no stall. A liar could prove one new block at a time, and
so keep requests from widening. Only a long page now counts as an answer. That has no test of its own.
