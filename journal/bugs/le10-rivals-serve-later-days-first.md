# LE10: with two settlers, scarce cash went to later and smaller trades first

State: fixed

**Who found it.** The tester of the ledger and the settler.

**How it showed.** Of 2,400 shares that were paid for, 880 were of the day's small trades, while the last day's large ones failed.

**Cause.** The loser of a race sends its legs alone for a second, and the common set got the funds before any leg that went alone.

**Fix.** What such legs get by their rank is set aside before the common set is filled.

**Test.** `trades_that_go_alone_keep_their_rank`.
