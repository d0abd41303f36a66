# ST20: Recent results that are damaged after their blocks were pruned are not mended until a restart

State: fixed

**Who found it.** The tester of disks.

**How it showed.** A bit flipped in a result that retention had spared. The validator stayed healthy and said `unknown` of that envelope, and of every expired one whose window had that height. All its peers held the result.

**Cause.** The filler remembered for which heights of a gap it had seen a checkpoint, and never looked again. But a spared height's checkpoint is held only with its results. Once those were damaged it was
not fetched, and results are fetched only as far as checkpoints are held.

**Fix.** A height is looked at again whenever its results cease to be held.

**Test.** `a_recent_result_that_is_damaged_after_its_block_was_pruned_is_fetched_again`.

**Cost.** One more read of 272 bytes for each height whose results are pruned.
