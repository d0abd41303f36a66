# LE7: a settler with one replaced key settled for nobody

State: fixed

**Found by** the tester of the ledger.

**How it showed.** It had two members' keys, and one member rotated its own. The other's funded trade was still due after 70 s.

**Cause.** It signed with all its keys, and validators refuse an envelope with an unknown signer.

**Fix.** It signs only with the keys of parties that are not suspended, as validators agree. The first of those pays, and the log names each key that it drops.

**Test.** `test_a_settler_goes_on_without_a_key_that_is_replaced` in `tests/test_clearing_settler.py`.

**Cost.** If the first key is dropped, the second's party pays the work.
