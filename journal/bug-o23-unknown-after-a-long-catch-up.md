# O23: a validator that took over 1.5 s to catch up said unknown of an envelope whose result it had given

State: fixed

**How it showed.** In `standbys --churn --closed` of [the check from outside](outside-check.md), with the seed 1046167449. A
validator gave an envelope's certified result, was paused, and woke three epochs behind. The same envelope, sent again, got
`unknown` 0.2 s before it had caught up.

**Cause.** The fix of [O19](bug-o19-unknown-of-what-it-executed.md) waited only for `timeout_ms`, or for 1.5 s.

**Fix.** The limit is gone. The request is held until the validator has caught up, as is one that it takes just after a start. It
gets `unknown` only if the chain turns out to be false.

**Tests.** `what_a_validator_took_and_executed_as_it_fell_behind_gets_its_result_once_it_has_caught_up` now keeps the validator
behind for 2 s, beside a request with a `timeout_ms` of 0. That failed before the fix.

**Cost.** Such a request can outlast its `timeout_ms` for as long as the validator is behind, and unhealthy. The SDKs give up on
it by their own clocks, and ask another.

**Review.** 200 such requests were held at a validator that was kept behind. Their sockets were freed once their senders had closed them, and with five still held it stopped in 8 ms. By reading, they count against their
address's limits like any that wait, and the loop is as dear as the one that a long `timeout_ms` could always get. Nothing was found.
