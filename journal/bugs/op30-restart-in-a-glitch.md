# OP30: A restart during a glitch of the clocks brought OP22 back

State: fixed

**Who found it.** The tester of backups and clocks.

**How it showed.** All clocks were 30 minutes fast, the governors added 200 s, and two of four validators restarted. The first payment came 169 s after the clocks were right.

**Cause.** [OP22](op22-offset-in-a-glitch.md)'s fix kept the change only in memory, so after a restart it counted as a jump.

**Fix.** While a change waits, the file `CLOCK-FOLLOWED` holds the governors' offset that the kept time includes. It is not the change itself, which would count twice if a start went through the epoch's end again.

**Cost.** A kill between storing the new epoch and writing that file, or between the writes of `CLOCK` and of that file, still forgets the change. So does going back to 0.4.0, or a disk too full for a new file. The first fix put the figure into `CLOCK` itself, which caused [OP33](op33-going-back-in-a-glitch.md).

**Test.** `an_offset_that_changes_during_a_glitch_is_followed_after_restarts_too` and `a_change_of_the_governors_offset_alone_is_written`.

Release 0.4.0 keeps no such offset either. An upgrade from it during a glitch, after `set-clock`, held payments up for 165 s.
