# SU1: machines that were reverted without a boot were not in doubt

State: fixed

**Who found it.** The tester of suspected losses, with folders that stood for snapshots. No hypervisor was used.

**How it showed.** Two of four machines went back by two days, with their memory, and their validators started under right clocks. A certified payment was dropped. Three began a second chain.

**Cause.** A folder's age went by the kept time alone. That rests on the clock since boot, which goes back with such a machine. [We had chosen that](../disks-in-doubt.md#wrong-guesses) so that restarts during a false jump need not wait.
But both cases have the same files and the same clocks, so either both wait or neither does.

**Fix.** A folder is in doubt if it is old by either clock. It is judged again if the system clock jumps by over the hour before a quorum has answered, since such a machine's clock may be put right late.

**Tests.** `folders_that_are_old_by_the_system_clock_alone_are_in_doubt` and `a_folder_that_turns_out_to_be_old_before_a_quorum_has_answered_is_in_doubt` fail without the fix.
`block_time_is_right_although_all_restarted_while_all_clocks_were_fast` demanded the bug: commits after a restart a day later. The first test now has that jump, and demands the right block time afterwards. The old one has nine and fifty minutes.

**Cost.** If nearly all restart during a false jump of over an hour, the network waits until the clocks are right.
