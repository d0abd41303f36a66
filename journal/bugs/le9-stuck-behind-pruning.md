# LE9: while a validator was down, a settler whose next block was pruned settled nothing more

State: fixed

**Who found it.** The tester of the ledger and the settler.

**How it showed.** A funded trade stayed due for 150 s, until the settler was restarted.

**Cause.** It began anew only if every address refused. With one down, the read ends in a timeout.

**Fix.** One function finds the refusal in either error, for the follower and for the history.

**Test.** `test_a_settler_whose_next_block_is_pruned_begins_anew_while_a_validator_is_down`.
