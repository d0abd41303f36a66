# C5: no validator could catch up past 384 uncommitted blocks

State: fixed

**How it showed.** While one of four was away, a liar let 400 blocks get QCs and none commit. The absent one came back, stayed at
block 389 of 405, and the chain halted.

**Cause.** A validator always asked from its committed height, an answer has at most 384 blocks, and a page that it already held
was dropped.

**Fix.** It asks from a page below the latest block that it holds with a QC. That block may be on a dead fork, so while no answer
fits it tries the pages further down in turn.

**Tests.** `a_validator_catches_up_however_many_blocks_have_not_committed`, in `crates/node/tests/cluster`, which failed before
the fix. It was also run once with 800 blocks.

**Cost.** None.

**What failed.** We did not take the end of the last page that came as the place to go on from, since any liar can send an old
page.

**Review.** The halt remained if the peers had restarted, which is [C20](c20-pages-without-qcs.md).
