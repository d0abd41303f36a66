# FI52: Identical trades on two accounts were cancelled crosswise

State: fixed

**Who found it.** The tester of the back office's files.

**How it showed.** A buyer took two identical trades into two accounts. The seller cancelled its second and the buyer its first. Both requests were taken, and both trades settled.

**Cause.** Twins were compared by all their terms, but a derived id has neither the account nor `whole`.

**Fix.** They are compared without those two.

**Test.** `test_identical_trades_on_two_accounts_are_not_cancelled_crosswise`.

**Cost.** None.
