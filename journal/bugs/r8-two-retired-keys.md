# R8: f+1 retired keys could make a new client call a settled payment expired

State: fixed

**How it showed.** With two old keys of four, and two honest validators in its list, a client that had not seen the change often gave `Expired`.

**Cause.** f+1 statements of the latest epoch that the client knew were enough, and nothing showed that this epoch still lasted.

**Fix.** The client also reads a certificate, from a validator that has given a statement. It must be of the statements' epoch, of a block later than
the expiry, and within `max_age`. The rule is `policy/inquest.rs`, and `Inquest` in Python.

**Tests.** `statements_of_expiry_count_only_beside_a_recent_certificate_of_their_epoch`, `test_fewer_retired_keys_than_a_quorum_prove_no_expiry`, and the
shared transcript `expiry.txt`. The first two fail without the fix.

**Cost.** One more round trip for each expiry. None is proven while the chain has been stalled for longer than `max_age`, or the client's clock is that far
ahead.

**What is left.** Within `max_age` of an epoch's end, f+1 of its keys can still repeat a true certificate of it, for an envelope that both settled and
expired before that end. That is outside assumption A6, and [the guide](../../docs/connect/trust.md) says so. Demanding a block later than the
question would close it, but a clock that is 30 s ahead would then never see an expiry. `tallyrun verify` is offline, and takes f+1 statements as before.

**Review.** Both cases that are left were reproduced, and are [R46](r46-just-retired-keys.md). Reading the rule in Rust and Python found no other way past it.

**Since then.** R46's fix, a quorum of statements, has replaced the certificate. The first test above went with it, and `an_expiry_takes_the_statements_of_a_quorum` stands in its place.
