# F9: CI ran out of disk

State: fixed

**Who found it.** CI.

**How it showed.** With 21 GB free at its start, two tests of the runbooks and two runs of the check from outside failed with `No space left on device`.

**Cause.** The builds took 16 GB, of which 5.4 were caches for incremental builds that a clean checkout never uses. Each of Python's tests also kept its networks' folders until the run's end.

**Fix.** `.ci/run` builds without those caches, and a test's folder goes as soon as it has passed.

**Test.** None. Sampled every five seconds, the checkout now reached 11.4 GB, and the folders of Python's tests 1.5.
