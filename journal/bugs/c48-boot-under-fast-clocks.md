# C48: one bad time source could move block time ahead for good

State: fixed

**How it showed.** All machines booted under clocks that were a day fast. Block time followed at once, and every instruction that was due within that day expired. Running validators did the same once the jump had lasted ten minutes.
We had filed this as a limit, with a warning not to boot, and [a way out](../../docs/internals/blocks.md#the-way-out-of-a-jump) that brings nothing back that has expired.

**Cause.** After a boot a validator has only its system clock, and it did not compare that with its last block. And any jump that lasted was believed, whatever its size.

**Fix.** By [rule 12](../disks-in-doubt.md), validators whose last block is over an hour old by their clocks are in doubt. They go on when the clocks are right. One that is about to believe a jump of over an hour exits instead, and its next start is in doubt.

**Tests.** `block_time_is_right_although_all_booted_while_all_clocks_were_fast` and `validators_exit_instead_of_believing_a_large_jump_and_then_wait_for_the_right_time` fail without the fix.
`a_large_jump_that_the_operators_have_confirmed_is_believed` has the way on after a true correction, and the schedule `doubts` has the boot under load. The tests in which all believe a jump now need a false `tallyrun confirm`.

**Cost.** A true correction of all clocks by over an hour needs every operator's `tallyrun confirm`. Without it a validator exits every ten minutes.

**What is left.** Jumps of up to an hour, and the governors' offset, still move block time. So does a quorum that boots under fast clocks one by one, since the rest are witnesses for each.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#c15-and-c49-rule-12).
