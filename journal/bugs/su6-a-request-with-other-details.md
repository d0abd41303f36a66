# SU6: A sese.020 cancelled a trade that its details contradicted

State: fixed

**How it showed.** The tester of the suspected bugs showed it. A request with a wrong `TxId`, for 5 of one security, cancelled a sale of 1,000 of another.

**Cause.** `TxDtls` were skipped as a remark.

**Fix.** Their security, quantity, amount, dates and counterparty must be the instruction's, or the request is refused with `NRGM`.

**Tests.** In `tests/test_folder.py`, `test_a_request_whose_details_are_of_another_trade_cancels_nothing`. It fails on 0.4.0.

**Cost.** A request that gives what remains after a part, and not the instructed quantity, is refused.
