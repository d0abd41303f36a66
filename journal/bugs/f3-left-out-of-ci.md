# F3: CI was green although fault tests failed or were skipped

State: open, in part

**How it showed.** It ran none of the seeds that were known to fail, and skipped some checks in silence on a machine without
namespaces. Some forty checks had been loosened.

**Cause.** There was no way to mark a failure as expected.

**Fix.** Known failures now run, must fail for their own reason, and fail CI once they pass. The seeds that have ever failed are
in `.ci/seeds`. `.ci/all-scenarios` runs the fault scenarios with their limits, and CI ends by listing that and all else that it has not run.
[Every loosened check](../checks-that-can-fail.md#checks-that-had-become-weaker-since) is strict again, rightly replaced, or an expected failure.
**Still open:** four rows of that table, which are what CI leaves out.

**Why it stays.** The scenarios alone take over two hours, and CI has 90 minutes. Their limits on time also need idle cores, and CI runs three stages side by side. `.ci/all-scenarios` now has a mixed gang with `costly` and `link-abuser`, as `costly-gang`.

**Tests.** `tests/test_ci.py`. Its `test_ci_leaves_out_no_check_on_a_machine_that_can_run_it` is expected to fail.

**Cost.** About a minute of CI.

**Review.** `test_ci_leaves_out_no_check_on_a_machine_that_can_run_it` fails for its reason, and names both things that CI always leaves out. It only reads the scripts, so it cannot fail by chance.
It would also pass if those two lines were merely deleted or indented.

## Known issue

CI runs the fault scenarios only at their small size, without their limits on time or on what expires for impatient members, so a green run does not
show that the full ones pass. Run `.ci/all-scenarios` on an idle machine. Nor does CI run the fuzzers in `fuzz/`, the weakened rules, `tests/worst_party.py`, or
the liars `costly` and `link-abuser` in a mixed gang. This is a gap in the tests, which `test_ci_leaves_out_no_check_on_a_machine_that_can_run_it` shows.
