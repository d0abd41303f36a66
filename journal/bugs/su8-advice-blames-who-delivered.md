# SU8: An advice can blame the counterparty for a trade that has just settled

State: fixed

**Who found it.** The tester of suspected faults.

**How it showed.** A funded trade settled between `export --once` and `iso advices`. The seller was told `CMON`, and the buyer `CLAC`.

**Cause.** Present balances were set against the export's debts. `obligations --due` did the same between its own two reads.

**Fix.** Both use `Client::fails`, which reads the obligations after the balances. What is due only shrinks, so whoever is called short was short when its balance was read. `obligations` also names the first and the last height of its reads, where it used to give only the last page's.

**Tests.** In `tests/test_iso20022_answers.py`, `test_nobody_is_blamed_for_a_trade_that_has_settled_since_the_export`. It fails without the fix.

**Cost.** `obligations` reads the pages of those that are due twice.
