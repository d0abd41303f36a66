# L4: a skew that the ledger called sound let one clock expire every envelope

State: fixed

**How it showed.** The governors set `max_skew_ms` to 100,000. One clock then ran 100 s ahead, block time followed, and every
envelope with the usual life of 60 s was dropped, the governors' own too.

**Cause.** `Parameters::is_sound` asked only that the horizon exceed the skew.

**Fix.** The skew may be a twelfth of the horizon, which is 10 s by default. More gets `unsound_parameters`, and a genesis with
more is refused.

**Tests.** `the_skew_cannot_be_more_than_a_twelfth_of_the_horizon`, which failed before the fix.

**Cost.** A rule of the ledger has changed.

**Review.** The bound followed the horizon, and a genesis can set that to an hour. That was [L11](l11-skew-with-a-far-horizon.md).
