# RE15: one restart during a long stall makes the network wait for an operator

State: open

**Who found it.** The tester of the clients' record.

**How it showed.** Two of four were down for over `max_absence_ms`. One of the others was restarted, and back within a second. When the two returned, three were in doubt, although P4 asks only that f+1 stay up or return within the hour.

**Cause.** Rule 12 goes by the date of the last block. Nothing notes that the validator was running, free of doubt, until a second ago.

**Why it is open.** Such a note changes a rule of safety: the image of a validator that has been cut off for days would then count as young. No fix has been tried. `tallyrun confirm` ends the wait.

**Test.** [`re15_restart_in_a_long_stall.py`](../../tests/known-bugs/re15_restart_in_a_long_stall.py), which is expected to fail.
