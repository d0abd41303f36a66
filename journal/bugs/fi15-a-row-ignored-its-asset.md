# FI15: A `settle` row's asset was not compared with its obligation's

State: fixed

**How it showed.** The tester of the connectors found it. A row for `100.00 USD` moved 10,000 shares.

**Cause.** The ledger gets a bare number, and the row's asset gave only its decimals.

**Fix.** Before a `settle` or a `waive` row is signed, its assets are compared with the obligation on which f+1 validators agree. A new file is refused, one that has begun stops, and `--again` leaves the row out.

**Tests.** In `tests/test_premises.py`, `test_a_rows_assets_must_be_those_of_its_obligation`. It fails on 0.4.0.

**Cost.** A read from f+1 validators for each such row. A new file with a part of an obligation that has ended is refused as a whole.
