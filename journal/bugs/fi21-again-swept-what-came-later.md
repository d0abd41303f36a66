# FI21: `--again` repeated a sweep that a `settle` had overtaken

State: fixed

**How it showed.** The tester of the connectors found it. It swept 107 shares for 7.

**Cause.** A `settle` names no accounts, so it overtook no sweep. Nor did an instruction that settled at once.

**Fix.** Either now overtakes every failed sweep before it.

**Tests.** In `tests/test_premises.py`, `test_again_does_not_sweep_what_a_later_settle_has_brought`. It fails on 0.4.0.

**Cost.** A sweep of an unrelated account is left out too, and must go into a new file.
