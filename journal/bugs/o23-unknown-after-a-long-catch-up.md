# O23: a validator that took over 1.5 s to catch up said unknown of an envelope whose result it had given

State: fixed

**How it showed.** In `standbys --churn --closed` of [the check from outside](../outside-check.md), with the seed 1046167449. A
validator gave an envelope's certified result, was paused, and woke three epochs behind. The same envelope, sent again, got
`unknown` 0.2 s before it had caught up.

**Cause.** The fix of [O19](o19-unknown-of-what-it-executed.md) waited for a while, and then gave the old answer. It could not
tell a request that had got the envelope ordered, which may not be refused, from a later one.

**Fix.** A request that comes after the execution waits for its `timeout_ms`, and then gets `catching_up`, like any other question
about the ledger at that time. Only one that came before can still get `unknown`, and no result had been given when it came.

**Tests.** `what_a_validator_took_and_executed_as_it_fell_behind_gets_its_result_once_it_has_caught_up` now also sends a request
with a `timeout_ms` of 0 while the validator is behind. Before the fix that got `unknown`.

**Cost.** Such a request no longer waits 1.5 s at the least, so more senders must ask again.

**What failed.** A first fix held the request until the validator had caught up. The run that had shown the bug then found two
requests without an answer after 3 s.

**Review.** The first fix was attacked with 200 held requests, and freed them all.
The second was only read, and nothing was found. A request that finds the envelope's place on arrival never admits it, also as a
standby, so it cannot be what got it ordered. The Rust and Python clients do not take `catching_up` to mean that an envelope is new.

**Review** of the second fix, by running. The envelope was sent again with each `wait`, with and without `hold`, and with a `timeout_ms` of 0, 30 and 1,700. All 18 got `catching_up` within about 20 ms of their time, and none `unknown`.
