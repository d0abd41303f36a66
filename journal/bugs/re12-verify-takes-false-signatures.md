# RE12: `verify` passes a receipt with a false signature, or with a second, false `outcomes`

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** `verify` exited with 0 for a receipt whose envelope had a signature of zeros, and for one of `insufficient_cash` that began with `{"outcomes":["settled"],`. What it printed was true.

**Cause.** It compared only the envelope's id, which does not cover the signatures. And its parser kept the last of two equal keys, where a person reads the first.

**Fix.** It checks the envelope's signatures, beside a result or an expiry, and refuses a key that any object has twice.

**Where else.** Only the command line checks saved JSON. The SDKs verify answers in their canonical bytes, which have no keys.

**Test.** `test_verify_takes_no_false_signature_and_no_key_twice`.

**Cost.** None.
