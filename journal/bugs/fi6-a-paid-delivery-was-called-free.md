# FI6: A statement called a paid delivery free

State: fixed

**How it showed.** The tester of the connectors found it. A sale against USDC was `APMT` in its sese.025, and `FREE` in the semt.017.

**Cause.** Cash was known only by its symbol.

**Fix.** A posting in its obligation's currency is that delivery's cash too.

**Tests.** In `tests/test_funding_and_postings.py`, `test_a_statement_names_the_cash_of_a_currency_without_a_code`.

**Cost.** One lookup for each posting of an obligation.
