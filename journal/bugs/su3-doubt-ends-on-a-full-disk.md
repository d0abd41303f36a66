# SU3: a doubt that ended on a full disk came back at the next start

State: fixed

**Who found it.** The tester of suspected losses.

**How it showed.** Two validators had once restarted on full disks, and were long healthy again. After a short stop of all, both called their folders copies, and nothing committed.

**Cause.** The end of a doubt was written to `ORIGIN` once, and never again if that failed.

**Fix.** It is tried every second until it is written, each time after a sync of the chain.

**Test.** `the_end_of_a_doubt_is_noted_as_soon_as_it_can_be` fails without the fix.

**Cost.** One sync a second on the ordering thread, for as long as the note cannot be written.
