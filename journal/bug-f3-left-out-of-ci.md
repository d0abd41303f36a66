# F3: CI was green although fault tests failed or were skipped

State: open, in part

**How it showed.** It ran none of the seeds that were known to fail, and skipped some checks in silence on a machine without
namespaces.

**Cause.** There was no way to mark a failure as expected.

**Fix.** Known failures now run, must fail for their own reason, and fail CI once they pass. The seeds that have ever failed are
in `.ci/seeds`. CI ends by listing what it could not run. **Still open:** it runs the scenarios only at their small size, without
their limits on time, and [the checks that were loosened](checks-that-can-fail.md) have not been gone through.

**Tests.** `tests/test_ci.py`.

**Cost.** About a minute of CI.

## Known issue

CI runs the fault scenarios only at their small size, and without their limits on time, since those need an idle machine. So a
green run does not show that the full ones pass. Run them with [the lab](../docs/lab.md). This is a gap in the tests, and has no
test of its own.
