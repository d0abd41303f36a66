# C52: on a fast network, a validator that starts just before its turn is benched

State: open

**How it showed.** With [deputies](../deputies.md), the test below failed with delays of 2 ms, though not with 80.

**Cause.** A start is heard at once, by its probe, but declines its turns only with its first beat, 120 ms later. Its turn can come in between. The lists of the absent used to excuse that in a network's first 16 blocks.

**What has been tried.** Declining at once left 6 of the 64 cases, in which all four were still declining and so none was excused. Excusing up to half, those who started last, then mended all 64.
But that changes who leads after a restart of all. Seven transcripts failed, and two seeds of `.ci/seeds` missed the 5 s. They have not been traced, so it was not taken.

## Known issue

If messages take only a few milliseconds, a validator that starts just before its turn can miss it, and then leads no view until a pardon, which takes minutes. It costs one view. The validator votes and serves its
members meanwhile, so nothing needs doing. Test: `a_validator_that_starts_late_is_not_benched_in_a_new_network`.
