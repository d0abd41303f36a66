# R46: f+1 retired keys could still have a settled payment called expired, just after their epoch or offline

State: fixed

**How it showed.** A review of [R8](r8-two-retired-keys.md) confirmed two cases, each with two keys of four and a reader that has not heard of the epoch's end.
Within `max_age` of that end, the keys stated the expiry of an envelope that had settled, and repeated a certificate of a block after its expiry. The client said `Expired`.
And `tallyrun verify` accepted their statements at any time. Both take more misused keys than [assumption A6](../../docs/start/promises.md) allows.

**Cause.** Only f+1 keys signed anything about the envelope. A certificate shows that the epoch lasted until its block, and no longer.

**Fix.** A proof of expiry takes a quorum's statements, in every client and offline. It is now as hard to forge as a certificate, so the certificate that R8 had added is gone.

**Tests.** `test_two_keys_that_have_just_retired_prove_no_expiry_by_a_true_certificate` and `test_two_retired_keys_prove_no_expiry_offline`, which were the expected failures;
`an_expiry_takes_the_statements_of_a_quorum`, and the shared transcript `expiry.txt`.

**Cost.** An expiry is proven only while a quorum answers and holds the envelope's window. With f validators silent, that is every other one. One that has jumped to a snapshot
signs once it has [filled its gap](../backfill.md) from its peers, but one that has pruned the window never does: the time in which an expiry can be proven now ends when f+1 have pruned,
and no longer when all but f have. A client with fewer addresses than a quorum proves none. With 100 validators a proof has 67 statements in place of 34, and saved proofs must be renewed.
In [the check from outside](../outside-check.md), whose validators keep only 3 MiB of history, 2,639 envelopes had f+1 statements but no quorum's, so their fate stayed unknown.
In return an expiry needs no round trip for a certificate, and does not depend on the client's clock or `max_age`.

**What lost.** A validator that lacks the window could sign on seeing f+1 statements of its own epoch. But one that lags in an ended epoch would then sign for the retired keys,
which is this bug again. Its state cannot help either, since that forgets an id at its expiry.

**Review.** With one of five validators paused, Python proved expiries within 1.1 s: before a vote that removed another, straight after it, and in the new epoch, also of an envelope that had expired in the old one.
No path takes f+1 any more. Rust's `verify_expired` decides for the client, and so for Java, the bulk payer and the lab, and for `tallyrun verify`; `are_enough` decides for Python. The export proves no expiries.
A list of addresses that has fallen behind the changes of validators runs short of a quorum sooner than it did of f+1, and the fate then stays unknown.
The changed tests are as strict or stricter. `expiry.txt` has lost only its cases of the certificate. The deleted Rust test had two signers of four, and `an_expiry_takes_the_statements_of_a_quorum` now refuses
two whatever comes with them; its two forged certificates are still in Python's `test_fewer_retired_keys_than_a_quorum_prove_no_expiry`. The tests in which retired keys speak to a reader that knows of
their end forge three or four statements, or check that a single one is rejected, so none passes merely for want of a quorum.
