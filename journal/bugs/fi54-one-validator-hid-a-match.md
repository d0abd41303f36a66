# FI54: One validator could hide a matched trade from a new journal

State: fixed

**Who found it.** The tester of the back office's files.

**How it showed.** The home validator said that the member had no notices. A matched trade was answered as unsent, and its correction was owed beside it.

**Cause.** The search took the number of notices from one validator's list of parties.

**Fix.** f+1 validators agree on it. A busy member's count may differ in each answer, so they agree on bounds, from the highest bit down. Each bound is a yes or a no, so any 2f+1 answers decide it.

**Test.** `test_one_validator_cannot_hide_a_match_from_a_new_journal`.

**Cost.** About one agreement for each set bit of the count.
