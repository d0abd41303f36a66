# RE15: one restart during a long stall makes the network wait for an operator

State: open

**Who found it.** The tester of the clients' record.

**How it showed.** Two of four were down for over `max_absence_ms`. One of the others was restarted, and back within a second. When the two returned, three were in doubt, although P4 asks only that f+1 stay up or return within the hour.

**Cause.** Rule 12 goes by the date of the last block. Nothing notes that the validator was running, free of doubt, until a second ago.

**What was tried, and undone.** In a stall, a validator that was not in doubt wrote its time into a file each second, which counted as a block's date until the next boot.
The tester of that fix wrote old backups over three folders in place. The fresh file stayed beside the old chain, nobody was in doubt, and a certified payment was dropped, in 2 of 2 runs.
The argument had supposed that the file goes back with the disk. A next attempt must tie it to the last block's id, and give the model checker such a file.

**Test.** [`re15_restart_in_a_long_stall.py`](../../tests/known-bugs/re15_restart_in_a_long_stall.py), which is expected to fail.
