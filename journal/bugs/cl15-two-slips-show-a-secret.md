# CL15: two slips still show a secret

State: fixed

**Found by** the tester of the clients' fixes.

**How it showed.** The error for `sslmode=require;pwd=SECRET` quoted it. `keys new 'PKCS11:...?pin-value=PIN'` made a software key in a file whose name had the PIN.

**Cause.** The fix of [SU13](su13-secrets-in-messages.md) knew only `password=`, and `keys new` only the exact scheme.

**Fix.** An unknown `sslmode` is not quoted. `pwd=`, `pass=` and `passwd=` count as a password too, since `user=desk;pwd=SECRET` went to the server and came back in its refusal. `keys new` refuses a name that has `pkcs11:` anywhere, in any case.

**Tests.** `test_no_key_file_is_named_after_a_uri_with_a_slip`, and 16 more cases in `test_no_secret_reaches_an_output_an_error_or_a_log`, of which 12 showed the mark without the fix.

**Cost.** The error for a misspelt `sslmode` says less.
