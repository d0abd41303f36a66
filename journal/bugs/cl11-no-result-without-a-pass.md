# CL11: Where reads are closed, a client without a pass gets `Unknown` without a reason

State: open

**Who found it.** The tester of the clients. No fix has been tried; what follows is that report.

- **Class:** other broken promise.
- **Promise:** "Once its expiry has passed, a working network always gives one of the first two answers", and "envelopes without a pass are served as well" (integrating.md).
- **Trigger:** `readers = "parties"`, and a program without a `reader` that submits a saved envelope after its expiry, as after a crash. The guide does advise a `reader`.
- **Seen:** `cl11-no-result-without-a-pass.py`, 6 of 6: the settled envelope is `Unknown(last_failure=None, refusal=None)`, although a plain `POST` of it without a pass gets `certified`. **Control:** before the expiry, 3 of 3 are certified.
- **Cause:** `client/src/policy/delivery.rs:160` sends nothing after the expiry, and the inquiry is a read. `Courier::inconclusive` (`submit.rs:265`) leaves out the inquiry's last failure, so no expired envelope's `Unknown` names a refused read.
- **Fix:** if the inquiry is `forbidden`, post the envelope, which also brings statements of expiry. Report `inquiry.last_failure()`.

**Test.** [`cl11_no_result_without_a_pass.py`](../../tests/known-bugs/cl11_no_result_without_a_pass.py), which is expected to fail.
