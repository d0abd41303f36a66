# RC4: a stall kept admission narrow after the lines were free

State: fixed

**Who found it.** The tester of recovery, by tracing [K17](k17-bad-lines.md).

**How it showed.** In `pause-address` no uplink was ever slowed, yet validators said that the lines were full for up to 7.5 s after the healing.

**Cause.** In a congestion a lane could hold twice its results of the last 5 s. A stall makes lanes late, which counts as a congestion, and leaves few results.

**Fix.** That bound is there for results that stay away. So it applies only while some of the lane's work has waited for over 8Δ. [The options and their numbers](../recovery-from-bad-lines.md).

**Test.** `a_stall_narrows_the_window_only_until_the_work_that_it_held_up_has_its_results`, which fails without the fix, and the scenario `pause-address`.
