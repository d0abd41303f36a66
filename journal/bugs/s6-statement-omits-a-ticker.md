# S6: Statements that are marked complete lack a security whose symbol is a currency's code

State: fixed

**Who found it.** The tester of suspected faults.

**How it showed.** Statements marked `COMP` lacked 500 shares of `AMD`, which is also the code of the Armenian dram.

**Cause.** The ledger does not say what an asset is, and the symbol alone decided.

**Fix.** A currency must also have that currency's decimals. All else is listed, and the table of names can say either. Listing all but asset 0 would put euros into every statement.
Going by whether the member has ever paid in an asset would change a statement from day to day.

**Tests.** In `tests/test_iso20022_answers.py`, `test_statements_have_a_security_whose_ticker_is_a_currencys_code`. It fails without the fix.

**The rest.** A security with both the code and the decimals of a currency was still left out. The command now refuses until the table of names says which such an asset is.

**Cost.** Each currency but asset 0 needs a row `currency` among the names.
