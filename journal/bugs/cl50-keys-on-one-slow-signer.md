# CL50: a Java outbox floods one signer that holds many keys

State: open

**Who found it.** The tester of the later fixes of files, clients and the export.

**How it showed.** Of 450 payments under 20 keys, at ten signatures a second, 155 failed after 30 s.

**Cause.** Since CL31's fix a signature gives up its turn after 500 ms, and only each list of keys has a bound.

**Why it is open.** No fix has been tried.

**Test.** [`cl50_keys_on_one_slow_signer.py`](../../tests/known-bugs/cl50_keys_on_one_slow_signer.py), which is expected to fail.
