# C3: restarts during a jump of all clocks stop payments for as long as the jump was

State: open, in part

**How it showed.** All four clocks were a day fast for 5 s, and two validators restarted meanwhile. Block time was then a day
ahead, no payment settled, and all called themselves healthy.

**Cause.** A validator that starts believes its system clock, and more than f votes for a block converted the others.

**Fix.** Only a QC converts a validator, so fewer restarts than a quorum do no harm. While block time is ahead of the clock,
health fails and envelopes are refused with `clock`. **Still open:** if a quorum restarts during the jump, or follows one that
lasts, there is no way back. Two steps are left to try. A validator can keep its offset from the machine's boot clock on disk, so
that a restart is no evidence. And clients can date their envelopes by certified block time, which makes a jump harmless without
moving time back.

**Tests.** `votes_that_are_no_quorum_are_no_evidence_for_a_jump` replaces the transcript that demanded the opposite.
`payments_settle_although_half_restarted_while_all_clocks_were_fast` and
`a_validator_says_so_while_block_time_is_ahead_of_its_clock` are in `crates/node/tests/clocks`. All three failed before the fix.

**Cost.** To confirm a true correction of more than ten minutes takes the restart of a quorum, and not of f+1.

## Known issue

If all clocks jump ahead and a quorum of validators restarts meanwhile, or the jump lasts long enough to be believed, block time
stays ahead and no payment settles until real time has caught up. Health fails, and envelopes are refused with `clock`. Do not
restart validators while their clocks are fast. Test: `block_time_is_right_although_all_restarted_while_all_clocks_were_fast`.

**Review.** The replaced transcript demanded the bug itself, and its successor plays the same messages. By reading, and not run: a block that a liar dates at the edge of the skew can make a validator whose clock is slower than the voters' believe a jump, since it would otherwise refuse the chain.
