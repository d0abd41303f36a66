# OP14: a glitch left waiting validators in doubt for good

State: fixed

**Who found it.** The tester of the fixes for old disks and clocks.

**How it showed.** Two of four had waited for the rest for longer than T when their clocks were a day fast for 3 s. With all up and all clocks right, nothing committed.

**Cause.** The fix of [SU1](su1-image-with-its-boot.md) judged the folder again by the block that it had at the start, which by then was old by the right clock too. That date also replaced a `confirm`.

**Fix.** The date that is noted is the last moment without doubt. A doubt that a jump caused ends when the jump does, however long it lasted.

**Test.** `a_glitch_during_a_long_wait_leaves_no_doubt`.

**Cost.** None known.
