# SU9: A settlement time with an offset is advised as the day before

State: fixed

**Who found it.** The tester of suspected faults.

**How it showed.** `08:00+09:00` was advised as the day before, with no zone.

**Cause.** The date was cut from the time in UTC. The ledger does not keep the offset.

**Fix.** sese.024 and sese.025 give a date only for the network's time of day, and otherwise `DtTm`.

**Tests.** In `tests/test_iso20022_answers.py`, `test_a_settlement_time_is_advised_as_that_time_and_a_date_as_that_date`. It fails without the fix.

**Cost.** A reader of such trades' advices must take `DtTm`.
