# RE15: one restart during a long stall made the network wait for an operator

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** Two of four were down for over `max_absence_ms`. One of the others was restarted, and back within a second. When the two returned, three were in doubt, although P4 asks only that f+1 stay up or return within the hour.

**Cause.** Rule 12 went by the date of the last block. Nothing noted that the validator was running, free of doubt, until a second ago.

**Fix.** While its last block is over ten seconds old, a validator that is not in doubt writes its time into the file `RUNNING` each second. Until the machine's next boot, that counts as a block of that date would.

| Option | Why not |
|---|---|
| A note that outlasts a boot (on paper) | The image of a validator that was cut off for days would count as young on any machine |
| The time at which `CLOCK` was last changed (on paper) | Files that are written over the old ones in place get a new one |
| **A date that counts only in the same boot** | Chosen |

**Why it is safe.** [The proof](../../docs/reconfiguration.md#old-disks-across-epochs) counts one that has missed an end and has run ever since as a false witness. Only such a process writes the note, so a start that goes by it adds none, unless the validator caught up
in between and was then taken back. That takes an image which is under an hour old, and is put back without a boot, and P6 leaves out images of that age. A copy, an empty folder and a noted doubt count as before, and a jump of the clock is judged before it is noted.
Neither the model checker nor the simulator has this note.

**Tests.** `one_that_is_restarted_in_a_long_stall_still_counts_as_having_stayed_up`, `having_run_through_a_stall_counts_as_a_block_does_and_ages_like_one` and `having_run_speaks_for_no_copy_no_empty_folder_and_no_jump_of_the_clock`.

**What is left.** A machine that boots during such a stall is still in doubt, since it cannot be told from an image.
