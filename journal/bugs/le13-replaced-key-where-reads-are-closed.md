# LE13: where reads are closed, a settler whose first key was replaced settled for nobody

State: fixed

**Who found it.** The tester of the ledger and the settler.

**How it showed.** Another member's funded trade stayed due, and every validator refused the pass.

**Cause.** The first key signed the passes for good.

**Fix.** After such a refusal the command reads on with its next key.

**Test.** `test_where_reads_are_closed_a_settler_reads_on_with_its_next_key`.
