# E7 = O6: validators refused an envelope for good, and took it a second later

State: fixed

**How it showed.** A member replaced its key and paid with the new one through a validator that was a block behind. It got `unknown_signer` with no time to retry. Wrong clocks did
the same with `expired` and `expiry_too_far`. It was also reported as O6.

**Cause.** Admission judged by its own latest state and its own clock, and called the result final.

**Fix.** `review` in `node/src/api/envelopes.rs` alone decides what is for good: a wrong network, a bad signature, and an expiry that a certified block has passed. All else has a time to retry.
Before it holds an unknown key or a suspension against a sender, a validator waits up to 1.5 s to execute the blocks that it has seen proposed, so the usual case is not refused at all.
The Rust and Python clients now tell by the code that such a refusal concerns one envelope. Otherwise one wrong key would have closed their windows to all others, and would have been reported late.

**Tests.** `a_validator_that_has_yet_to_learn_of_a_key_waits_for_it_and_does_not_refuse_it_for_good` and `no_clock_but_only_a_certified_block_makes_a_refusal_for_the_date_last`, which failed before; and the
last case of the clients' shared `refusals.txt`.

**Cost.** A key that really is unknown or suspended is reported two or three blocks later. A used-up quota is not waited for, since it meets many envelopes at once. Five codes have gained a `retry_after_ms`.

**Review.** The first test fails without the wait, and the second if a refusal for the date lasts without a certified block. No other attack was run.

**The first reproduction** no longer fits the formats. A copy in which any verdict but a certified one counts as the bug was run
at aca8d14, and the bug did not show.
