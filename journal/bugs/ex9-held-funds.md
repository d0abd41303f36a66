# EX9: `obligations.reason` overlooks funds that are on hold

State: open

**Who found it.** The tester of the export. No fix has been tried; what follows is that report.

- **Class:** wrong answer. **Promise:** "Member 1's fails, with the likely reason".
- **Trigger and seen:** the buyer's cash is held for another instruction. `settle` gets `insufficient_cash`, and `obligations --due` says "we lack cash". The view has no `reason` and no `short_account`. 2 of 2. **Control** (paid away): `lacks_cash`.
- **Cause:** views.sql:254-256 compares with all that is owned. **Fix:** subtract the holds in `pending_instructions`.

**Test.** [`ex9_held_funds.py`](../../tests/known-bugs/ex9_held_funds.py), which is expected to fail.
