# OP30: A restart during a glitch of the clocks brought OP22 back

State: fixed

**Who found it.** The tester of backups and clocks.

**How it showed.** All clocks were 30 minutes fast, the governors added 200 s, and two of four validators restarted. The first payment came 169 s after the clocks were right.

**Cause.** [OP22](op22-offset-in-a-glitch.md)'s fix kept the change only in memory, so after a restart it counted as a jump.

**Fix.** While a change waits, `CLOCK` has a third word: the governors' offset that the kept time includes. It is not the change itself, which would count twice if a start went through the epoch's end again.

**Cost.** Release 0.4.0 reads the usual file as before. It ignores one with a third word, and then starts as after a boot. A kill between storing the new epoch and writing `CLOCK` still forgets the change.

**Test.** `an_offset_that_changes_during_a_glitch_is_followed_after_restarts_too`, `a_change_of_the_governors_offset_alone_is_written` and `the_usual_file_is_that_of_earlier_releases`.
