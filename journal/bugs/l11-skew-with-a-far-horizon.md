# L11: with a far horizon, a skew that the ledger called sound could still expire every envelope

State: fixed

**How it showed.** A review of [L4](l4-wide-skew.md) found that with a horizon of an hour, a `max_skew_ms` of five minutes was sound. Clients give an envelope a minute
whatever the horizon, so one fast clock would expire them all, as in L4. We ran the rule, and no network.

**Cause.** The bound on the skew was only a share of the horizon.

**Fix.** The skew may also be at most 10 s, which is what the default horizon allowed already.

**Tests.** `the_skew_cannot_be_more_than_ten_seconds_with_a_far_horizon`, which failed before the fix.

**Cost.** A rule of the ledger has changed, for a genesis with a horizon over two minutes.

**Review.** We read the rule and its uses. No scenario, example or deployment has a skew over 10 s, and we found nothing.
The test fails with the 10 s taken out.
