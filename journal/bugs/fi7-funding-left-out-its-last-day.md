# FI7: `--funding --until DATE` left out most of that day

State: fixed

**How it showed.** The tester of the connectors found it. A purchase that was due at 16:00 showed no need.

**Cause.** A bare date meant the network's time of settlement.

**Fix.** It means the day's end, as the default does.

**Tests.** In `tests/test_funding_and_postings.py`, `test_funding_until_a_date_has_all_of_that_day`.

**Cost.** None.
