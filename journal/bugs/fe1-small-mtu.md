# FE1: On a path whose packets are too small, a validator sticks and says `no quorum`

State: open

**Who found it.** The tester of operators' ordinary situations. No fix has been tried; what follows is that report.

**Cause.** `send` in `net/src/hub.rs` drops the error.

**Test.** [`fe1_small_mtu.py`](../../tests/known-bugs/fe1_small_mtu.py), which is expected to fail.
