# K2: a validator that lost its vote dropped an envelope and still called it pending

State: fixed

**How it showed.** A validator was paused while the governors removed it. On waking it took an envelope, which it could no longer order, and said `pending` until the expiry.

**Cause.** No validator can know in time that it has been removed, and nothing ended its marks once it did.

**Fix.** When the latest proven epoch gives it no vote, or it lacks that seat's keys, all marks end, and whoever waits is told `unknown`. A new submission gets `not_a_validator`.

**Test.** `a_validator_that_loses_its_vote_calls_nothing_pending`, which failed before.

**Cost.** None. The consensus core may still have such an envelope in memory, and orders it if the vote comes back before the expiry.

**Review.** The test fails if the marks are not ended. By reading, and not run: an envelope that is admitted just as the vote is lost has its mark ended when it reaches ordering, which checks again.
