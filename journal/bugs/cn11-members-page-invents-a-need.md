# CN11: The member's page can invent a funding need while trades settle

State: fixed

**Found by** the tester of the second fixes of files and the console.

**How it showed.** A seller with exactly its 6,000 shares was shown "1 position to fund" while its sales settled.

**Cause.** The page read the balances after the list of obligations, so a trade that settled in between counted twice. In the same way, a fail that had just settled got the reason "we lack securities".

**Fix.** After any accounts, the page reads the notices that have come since it began. It sums what each account owed at the height of its balance, as the command does. A fail that has changed meanwhile shows that in place of a reason.

**Test.** `test_a_trade_that_settles_while_the_page_reads_shows_no_lack` in `tests/test_console_answers.py`, which settles the trade between the two requests.

**Cost.** One more request for each reading, and the new notices.
