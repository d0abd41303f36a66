# C3: restarts during a jump of all clocks stop payments for as long as the jump was

State: open, in part

**How it showed.** All four clocks were a day fast for 5 s, and two validators restarted meanwhile. Block time was then a day
ahead, no payment settled, and all called themselves healthy.

**Cause.** A validator that started believed its system clock, and more than f votes for a block converted the others.

**Fix.** Only a QC converts a validator. It notes the offset of its time from the machine's clock since boot in the file `CLOCK`,
so a restart of its process is no more evidence than a pause. While block time is ahead of the clock, health fails and envelopes
are refused with `clock`. **Still open:** a quorum whose machines boot during the jump, or that follows one which lasts ten
minutes, has nothing to tell it from a true correction. There is then no way back. Block time cannot simply be lowered, since an
envelope that has been proven expired could then commit. What is left to try is an offset, decided by the governors, that every
validator and client adds to its clock.

**Tests.** `votes_that_are_no_quorum_are_no_evidence_for_a_jump` replaces the transcript that demanded the opposite.
`payments_settle_although_half_restarted_while_all_clocks_were_fast`,
`block_time_is_right_although_all_restarted_while_all_clocks_were_fast` and
`a_validator_says_so_while_block_time_is_ahead_of_its_clock` are in `crates/node/tests/clocks`. All four failed before their
fixes.

**Cost.** To confirm a true correction of more than ten minutes, a quorum must restart without its `CLOCK` files. A restart begins
the ten minutes anew.

**Review.** The replaced transcript demanded the bug itself, and its successor plays the same messages. By reading, and not run: a
block that a liar dates at the edge of the skew can make a validator whose clock is slower than the voters' believe a jump, since
it would otherwise refuse the chain.

## Known issue

If all clocks jump ahead and the machines of a quorum boot meanwhile, or the jump lasts ten minutes, block time stays ahead and no
payment settles until real time has caught up. Health fails, and envelopes are refused with `clock`. Do not boot validators'
machines while their clocks are fast. Test: `block_time_is_right_although_all_machines_booted_while_all_clocks_were_fast`.
