# O46: the check from outside timed clients that could not yet confirm the epoch

State: fixed

**Who found it.** The check itself, in `epoch_absence` with the seed 492793457, in three runs of three.

**How it showed.** About 90 calls took up to 15 s, though their envelopes committed within 0.7 s.

**Cause.** The members' clients list ten addresses, six of them unused spares, so four must confirm the epoch. The schedule paused one of the four validators before those clients had asked anything, and they rightly withheld their results.

**Fix.** Each client reads once before the schedule begins. The record now has each call's `last_failure`, which named this cause.

**Test.** That schedule and seed, which are now clean.
