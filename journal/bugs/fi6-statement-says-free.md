# FI6: semt.017 calls a delivery against a second currency free of payment

State: open

**Who found it.** The tester of files. No fix has been tried; what follows is that report.

- **Class:** wrong answer. **Promise:** cash whose currency does not fit "is given in words, in … `TxAddtlDtls`" (iso20022.md).
- **Trigger and seen:** a sale against 9,000.00 USDC is `APMT` in its sese.025, and `FREE` with no cash in the statement. **Control:** EUR.
- **Cause:** iso20022/src/outgoing/statements.rs:243 finds the cash by its symbol. **Fix:** go by the obligation's currency.

**Test.** [`fi6_statement_says_free.py`](../../tests/known-bugs/fi6_statement_says_free.py), which is expected to fail.
