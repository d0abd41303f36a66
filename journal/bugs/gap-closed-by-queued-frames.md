# A test of gaps failed by chance, because its validator had no gap

State: fixed

**Who found it.** A run of the README's `cargo test --workspace`.

**How it showed.** In `an_envelope_that_committed_in_a_gap_is_not_called_pending_while_execution_is_slow` the validator gave the true certified result, where the test expects `catching_up`.
That happened in 3 of 45 runs with three or four side by side on four cores, and in none of 64 with eight.

**Cause.** The test was wrong. Links keep 1.5 s of frames for a peer that is away, and a quick run made its 33 blocks in that time. The empty disk so got every block unasked, and its log said
`computing lost results again heights=3 to 33`. The retention budget, which was the first guess, was never passed over.

**Fix.** The peers restart before the validator does, which empties their queues. The test now also asserts that the gap is there. Its other assertions are the same.

**Test.** It then passed 40 times of 40.

**Cost.** About a second of the test's time.
