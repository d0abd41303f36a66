# F2: a failed run of CI did not say what had failed

State: fixed

**How it showed.** Its last lines were those of a stage that had passed, and the words "failed: scenarios".

**Cause.** The stages were printed in their order, and nothing summed them up.

**Fix.** `.ci/summary` ends the run with each failed test or scenario, its reason, and the command that repeats it, with the seed.

**Tests.** `tests/test_ci.py` plants a failure of each kind, and an expected failure that passes.

**Cost.** None.
