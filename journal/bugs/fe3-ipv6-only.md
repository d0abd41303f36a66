# FE3: The configs of a ceremony with IPv6 addresses alone do not start

State: open

**Who found it.** The tester of operators' ordinary situations. No fix has been tried; what follows is that report.

**Cause.** `tallyrun config` writes `0.0.0.0`.

**Test.** [`fe3_ipv6_only.py`](../../tests/known-bugs/fe3_ipv6_only.py), which is expected to fail.
