# OP34: The clock's runbook had no way on when too few figures came

State: fixed

**Who found it.** The tester of the fixes to backups and clocks.

**How it showed.** Block time was 2,993 s ahead, all clocks were right, and the desk reached two of four validators. The runbook left `AHEAD` empty, and said to put the clocks right. It also gave no figure with one validator down and one clock still fast.

**Cause.** [OP31](op31-first-row-decides-the-offset.md)'s fix wants figures from a quorum, and took a wrong clock for the only reason to have fewer.

**Fix.** The command still gives no figure then, since one of so few may be wrong. The runbook tells the two cases apart, and says how to get the figure by hand from machines whose clocks have been checked.

**Test.** None for the prose. `test_one_wrong_clock_does_not_decide_how_far_block_time_is_ahead` covers the command.
