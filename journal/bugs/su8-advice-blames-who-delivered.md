# SU8: An advice can blame the counterparty for a trade that has just settled

State: open

**Who found it.** The tester of suspected faults. No fix has been tried; what follows is that report.

- **Class:** wrong answer; plain use. **Promise:** a run tells "each instruction's present status" (iso20022.md), though reasons are hints.
- **Trigger and seen:** a funded trade settles between `export --once` and `iso advices`. The seller is told `CMON`, and the buyer `CLAC`. Neither was ever short. **Control:** it settles later.
- **Cause:** iso20022/src/outgoing/trades.rs:102 sets present balances against the export's debts. **Fix:** read the obligation after the balance, and give no reason if it has changed.

**Test.** [`su8_advice_blames_who_delivered.py`](../../tests/known-bugs/su8_advice_blames_who_delivered.py), which is expected to fail.
