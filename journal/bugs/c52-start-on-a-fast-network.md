# C52: on a fast network, a validator that starts just before its turn is benched

State: fixed

**How it showed.** With [deputies](../deputies.md), the test below failed with delays of 2 ms, though not with 80.

**Cause.** A start is heard at once, by its probe, but declines its turns only with its first beat, 120 ms later. Its turn can come in between. The lists of the absent used to excuse that in a network's first 16 blocks.

And if more than f had declined a view, none was excused, so that a restart of all would have a leader. In a new network all four have.

**Fix.** A start declines at once. The count is gone: a validator is passed over exactly where rule 6 forbids it to propose, which everybody can work out from its beat and the parent block.
After a failed view that ends two views sooner, so a restart of all needs no exception.

**What failed.** Declining at once alone left 6 of the 64 cases. Excusing up to half, those who started last, mended all 64. But any count of beats differs from one validator to the next while the beats
travel. Seven transcripts failed, and two seeds of `.ci/seeds` missed the 5 s.

**Tests.** `a_validator_that_starts_late_is_not_benched_in_a_new_network` failed before. The transcripts are `a_start_is_passed_over_however_many_others_decline_too` and
`after_a_failed_view_a_start_is_passed_over_only_in_the_views_that_are_closed_to_it`.

**Cost.** One beat more in each view while a start catches up.
