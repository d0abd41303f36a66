# ST25: Plain pruning makes sound validators fail their health

State: fixed

**Who found it.** The tester of disks.

**How it showed.** With a small budget and seeks of 10 ms, 71 of 2,004 polls got `cannot fill in history`. No release had this.

**Cause.** To see whether the budget has room, the filler reads the opening of the oldest segment. If retention took that segment at the same moment, `Pruned` counted as a failed read.

**Fix.** A segment that is gone has nothing older than it. Likewise, a merge of a stretch's index does not fail because retention has taken the stretch; that was found by reading, and has no test.

**Test.** `history_can_be_measured_from_a_height_that_is_just_being_pruned`.

**Cost.** None.
