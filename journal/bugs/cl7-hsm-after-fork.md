# CL7: A forked process cannot open a hardware module

State: open

**Who found it.** The tester of the clients. No fix has been tried; what follows is that report.

- **Class:** other broken promise.
- **Promise:** "A process that forks opens its own afterwards" (`pkcs11.py:19`), with any PKCS#11 token (hsm.md, N103).
- **Trigger:** a module that wants a new `C_Initialize` in a child, as the standard says. SoftHSM does with `library.reset_on_fork = true`. The parent has opened and closed a signer.
- **Seen:** `cl7-hsm-after-fork.py`: 4 of 4 workers get `CKR_CRYPTOKI_NOT_INITIALIZED`. **Control:** the parent opens none, and 4 of 4 sign.
- **Cause:** `pkcs11/src/device.rs:171` returns the module that the parent initialised.
- **Fix:** call `initialize` in every `log_in`. "Already initialised" is forgiven there anyway. That also mends a module that another part of the process has finalised.

**Test.** [`cl7_hsm_after_fork.py`](../../tests/known-bugs/cl7_hsm_after_fork.py), which is expected to fail.
