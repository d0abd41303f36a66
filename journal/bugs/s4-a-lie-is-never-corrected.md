# S4: one false list kept a funded trade from settling

State: fixed

**Found by** the tester who followed up the earlier testers' leads.

**How it showed.** The home once listed a trade as stopped. It was still due after 60 s.

**Cause.** A later list only added to the first, and never corrected it.

**Fix.** That of [S1](s1-one-liar-frees-a-gain.md).

**Test.** `test_one_validators_false_list_neither_frees_a_gain_nor_holds_up_a_sale` in `tests/test_clearing_settler.py`.

**Cost.** That of S1.
