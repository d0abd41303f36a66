# CN30: A trade that matches during a reading feigns a need

State: fixed

**Found by** the tester of the export's fixes.

**How it showed.** Between the list and the balance, a purchase and a sale matched, and the sale settled. The member's page showed "needs 10 S5", which was true at no height.

**Cause.** The balance lacked what was sold, and the list what was bought.

**Fix.** The page also sums the obligations that it knows from notices alone, as `--funding` did. That was the first guess, and did not mend the case: an obligation makes no notice until it falls due. So the page and the command also read a new need again, until it is gone or the same, three times at most. That left [one case](cn31-trades-in-every-reading.md), whose fix has replaced those readings.

**Test.** `test_nor_does_one_that_has_matched_meanwhile_with_its_cover` in `tests/test_console_answers.py`, and for the command `test_trades_that_match_during_every_reading_feign_no_need`.
