# EX9: `obligations.reason` overlooks funds that are on hold

State: fixed

**Who found it.** The tester of the export.

**How it showed.** The buyer's cash was held for another instruction. `settle` got `insufficient_cash`, and the view had neither `reason` nor `short_account`.

**Cause.** The view compared a debt with all that the account owns.

**Fix.** It subtracts the holds of pending instructions.

**Tests.** `tests/test_reasons.py` has one table of 14 cases for the command line, the advices from a part and from the whole, the view and the console. The view fails it without the fix.

**Cost.** An index on the pending instructions that hold something.
