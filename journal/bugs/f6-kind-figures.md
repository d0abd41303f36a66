# F6: three of the lab's checks were kinder than their names

State: fixed

**How it showed.** `recovery_ms` ended with the first member to get through, although others might wait for ever.
`longest_commit_gap_ms` was 5.7 s in a run of [K5](k5-slow-clocks.md) in which no payment settled for 40 s, since empty blocks
went on. And a validator that exited on a full disk was started again, and that was no violation.

**Cause.** Each measured what was easy to see. The documents admitted all three.

**Fix.** A recovery now lasts until the slowest member has a commit, counted from its own first envelope, and is never shorter
than it was. A gap ends only with a block in which something was executed. Every exit of a validator is a violation. No limit has
been changed.

**Tests.** `a_recovery_lasts_until_the_slowest_member_has_a_commit` and
`a_gap_ends_when_any_machine_sees_a_new_block_with_transactions_or_the_load_ends`. Both use new functions, so they cannot run on the old code.
With the old measures put back into those functions, both fail. The scenario `disk-full` shows that the validators need no excuse, and no test plants such an exit.

**Cost.** These figures cannot be compared with those of earlier reports, and a scenario that met its limit may now miss it.
Findings that an earlier lab has written cannot be merged.

**Review.** The gap still flattered in one way. The checker reads the chain only as far as the clients' record points, and a block beyond that counted as
one with transactions. So empty blocks could end a gap just when no member got an answer. Now only a block that was read and had some does. This was found by reading, and
the test cannot be run against the old form. It also shows that a late first payment, or none, is counted. A block of nothing but liars' failing transactions still ends a gap.
No way was found to shorten a recovery, or to exit unnoticed other than within the 250 ms before a planned kill.

`.ci/all-scenarios` succeeded if its pattern matched nothing, which `test_a_pattern_that_matches_no_scenario_is_no_success` now forbids. It also lacked the eight
runs with `--matched` or `--loss 1` that CI makes at the small size, and has them now. The review did not run it to its end.
