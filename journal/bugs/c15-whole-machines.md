# C15: founders whose whole machines went back to an earlier epoch started a second chain, if nobody told them in time

State: fixed

**How it showed.** This is what [C1's fix](c1-second-chain.md) left. Data, config and the proofs beside the key all came from an old backup, and the machines were a quorum of that time.
If no node that knew better reached them within a second of their start, they certified payments on a second chain, and a client that had not seen the later epochs believed them. With three founders of ten
restored and cut off for 10 s, the check from outside found 15 broken rules at 9f4fade. Among them were 1,353 answers that placed a result where the chain does not have it, and 32 false statements of expiry.

**Cause.** Restored validators answered each other's starts. We had held that no rule could mend it, since nothing that they hold or hear tells this from a restart on the day of the backup. But the date does, and so does a file's time of birth.

**Fix.** [Rule 12](../../docs/internals/reconfiguration.md#old-disks-across-epochs): a disk in doubt speaks for nobody. [The decision](../disks-in-doubt.md) has the options, the figures and what is left.

**Tests.** `three_founders_of_ten_certify_nothing_from_copies_however_young` and `three_founders_of_ten_certify_nothing_from_old_images` fail without the rule, and so does the former expected failure,
`a_founder_whose_whole_machine_goes_back_while_nobody_can_tell_it_certifies_nothing`. That one would not be enough: it has one founder and an *empty* folder, so it passes with no date at all.
There are also the `rule_12` transcripts, the simulator's `--whole-machines`, the model checker's `--in-doubt`, and the schedule `founders_alone` of the check from outside.
Three tests of what happens to a second chain now need a false `tallyrun confirm` to begin one.

**Cost.** If fewer than f+1 validators stay up or return within the hour, operators must confirm until there are f+1. A sole validator needs that after any stop of over an hour, and after the loss of its disk, when it used to start again at height 0 in silence.

**What is left.** A second chain that begins from images less than an hour old, or from a false word, behaves as before. It stops when it hears of the true end, but for the cases under [C38](c38-second-chain-past-its-end.md),
and after a snapshot it can [repeat its answers for a while](c14-false-history-under-a-snapshot.md).

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#c15-and-c49-rule-12).
