# FI110: the search for claims that were sent took quadratic time

State: fixed

**Who found it.** The tester of the clients. It came with the fix of FI56.

**How it showed.** Once the claims had been sent, `entitlements` took 6.6 s for 10,000, 34 s for 20,000 and over 90 s for 40,000.

**Cause.** For each claim PostgreSQL also went through the whole index of heights, to apply the view's bound.

**Fix.** The query reads the table, with a bound that no index serves.

**What it costs.** A database user with few rights needs `SELECT` on `written_transactions`, beside the five tables that the command read already.

**Test.** `test_the_search_for_claims_that_were_sent_reads_no_index_once_for_each` counts the entries that are read. It fails without the fix.

**Cost.** The command's role must be able to read `written_transactions`, as it must `written_obligations`.
