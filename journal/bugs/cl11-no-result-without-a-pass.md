# CL11: Where reads are closed, a client without a pass gets `Unknown` without a reason

State: fixed

**Who found it.** The tester of the clients.

**How it showed.** With `readers = "parties"`, a client without a `reader` submitted a settled envelope after its expiry. It got `Unknown` with no reason, although a plain `POST` got the result.

**Cause.** Nothing was sent after the expiry, and the inquiry is a read. `submit` also left out the inquiry's last failure.

**Fix.** Where an inquiry is `forbidden`, `submit` posts the envelope, which brings its result, but [no statement of expiry](cl32-no-expiry-without-a-pass.md). `lookup` still sends nothing. Both name the last failure.

**Where else.** It was in the Rust client, and so in Python, Java and the command line too.

**Test.** `where_reads_are_closed_an_envelope_that_is_submitted_after_its_expiry_has_its_result` and `an_expired_envelope_that_stays_unknown_has_the_reason_of_its_inquiry`.

**Cost.** Such a client uploads each expired envelope to each validator, one at a time.
