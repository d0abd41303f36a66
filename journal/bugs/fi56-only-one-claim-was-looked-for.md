# FI56: A dividend was looked for by its first claim alone

State: fixed

**Who found it.** The tester of the back office's files.

**How it showed.** Only the second of two claims had been sent. Another machine worked the dividend out under another name, and that claim was paid twice.

**Cause.** The export was searched for the payments and for one claim.

**Fix.** One query looks for all claims.

**Test.** `test_the_export_shows_a_dividend_by_its_last_claim_alone`.

**Cost.** One look-up for each claim.
