# S9: The reason for a fail differs between a member's export and the whole, and overlooks holds

State: open

**Who found it.** The tester of suspected faults. No fix has been tried; what follows is that report.

**Cause.** `outgoing/trades.rs` does not know asset 0 for cash, and `views.sql` does not subtract holds.

**Test.** [`s9_reasons_differ.py`](../../tests/known-bugs/s9_reasons_differ.py), which is expected to fail.
