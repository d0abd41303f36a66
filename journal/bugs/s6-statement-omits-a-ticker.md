# S6: Statements that are marked complete lack a security whose symbol is a currency's code

State: open

**Who found it.** The tester of suspected faults. No fix has been tried; what follows is that report.

**Cause.** `outgoing/directory.rs` takes such a symbol for a currency.

**Test.** [`s6_statement_omits_a_ticker.py`](../../tests/known-bugs/s6_statement_omits_a_ticker.py), which is expected to fail.
