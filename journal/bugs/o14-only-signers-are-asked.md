# O14: validators that come back from old copies can wait for ever for a block that one of them has

State: fixed

**How it showed.** The control `sabotage` of [the check from outside](../outside-check.md) copies four data folders a second apart, and later starts all four from the copies.
With the seed 910118742 nothing committed in the 280 s that the run lasted. The same copies stalled in both further starts of all four, and each choice of three recovered within seconds.
More than f disks were old, so no promise covers this, and no answer was wrong for it.

**Cause.** This is from the code and from those starts; we did not trace the messages. The newest copy has a block and its QC, which the other three signed after their
copies were made. `ask_for_blocks` asks at most f+1 peers, or two, and always the QC's signers first. So the three ask only each other. While at most f have forgotten, f+1 signers include one that has the block.

**Fix.** After eight requests in vain, for blocks or for batches, every other request goes to whoever is next in line.

**Tests.** `a_block_that_its_signers_have_lost_is_asked_of_the_others_too`, which was expected to fail, and
`what_the_signers_of_its_qc_do_not_supply_is_in_the_end_asked_of_everybody`, among the consensus transcripts, which fails without the fix. The same four copies now commit again within 15 s.

**Cost.** In a long search, half of the requests may go to peers that lack the answer.

**Review.** A reading of the fix found nothing.
