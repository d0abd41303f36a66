# O14: validators that come back from old copies can wait for ever for a block that one of them has

State: open

**How it showed.** The control `sabotage` of [the check from outside](outside-check.md) copies four data folders a second apart, and later starts all four from the copies.
With the seed 910118742 nothing committed in the 280 s that the run lasted. The same copies stalled in both further starts of all four, and each choice of three recovered within seconds.
More than f disks were old, so no promise covers this, and no answer was wrong for it.

**Cause.** This is from the code and from those starts; we did not trace the messages. The newest copy has a block and its QC, which the other three signed after their
copies were made. `ask_for_blocks` asks at most f+1 peers, or two, and always the QC's signers first. So the three ask only each other. While at most f have forgotten, f+1 signers include one that has the block.

**Why it is open.** No fix has been tried. One would ask everybody in turn once several requests have gone unanswered.

**Test.** `a_block_that_its_signers_have_lost_is_asked_of_the_others_too`, which is expected to fail.

## Known issue

If more than f validators are restored from old copies at once, they can wait for ever for a block that only the newest copy has, and nothing commits.
Start [exactly a quorum](../docs/backups.md#more-than-f-disks-are-lost) first, which is enough among four; in a larger network you may also have to stop some of those that wait, and start others.
The test is `a_block_that_its_signers_have_lost_is_asked_of_the_others_too`.
