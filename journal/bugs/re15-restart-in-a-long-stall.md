# RE15: one restart during a long stall made the network wait for an operator

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** Two of four were down for over `max_absence_ms`. One of the others was restarted, and back within a second. When the two returned, three were in doubt, although P4 asks only that f+1 stay up or return within the hour.

**Cause.** Rule 12 went by the date of the last block. Nothing noted that the validator was running, free of doubt, until a second ago.

**Fix.** While its disk stands still, a validator that is not in doubt writes the time into `RUNNING` each second, with a digest of its *position*: its last block, its safety record and its latest epoch.
At a start, that time counts as a block's date if the disk is at that position. The file is deleted with the first record that moves the position.

| Option | Why not |
|---|---|
| The time alone | It was built, and undone. Old backups were written over three folders in place, the fresh file stayed beside them, and a certified payment was dropped in 2 of 2 runs |
| The time and the last block's id (on paper) | A backup can have the same last block, and lack a vote or a QC that came after it |
| A record in the log (on paper) | It would go back with the disk by itself, but release 0.4.1 could no longer open the folder |
| Only until the next boot (on paper) | P4 allows a boot as it allows a restart |
| **The time and the position** | Chosen |

**Why it is safe.** [The proof](../../docs/internals/reconfiguration.md#old-disks-across-epochs) rests on what a witness answers, which is the certificates of its safety record, and on whether it knows of an epoch's end. Let a start go by a note of the time t.
Its disk then has the safety record, the root and the epoch that the running validator had at t, whatever has been written over it. So it answers as an image taken at t would, and t is less than T ago.
Those images are false witnesses already, and P6 leaves them out. A copy, an empty folder and a noted doubt are judged as before. The time is the earliest of the system clock, the kept time, and the kept time before a jump that has not been judged yet.

The model checker has no time, and is told who is in doubt. A disk that has lost a proof or a vote is at another position, so its cases are as they were.
The simulator has the note: it is written at the very end of each process, and no backup takes it away.

**Cost.** An image from a long stall that is put back within the hour used to be in doubt, by luck. It now counts like any other image of that age.

**Tests.** `one_that_is_restarted_in_a_long_stall_still_counts_as_having_stayed_up`, `the_note_of_a_stall_does_not_vouch_for_an_old_backup_beside_it`, those in `stall_note.rs`, and `sim --epochs --growth --whole-machines`.

**What the note does not cover.** A validator that is stopped within two seconds of a vote or a timeout has none, and goes by its last block.
