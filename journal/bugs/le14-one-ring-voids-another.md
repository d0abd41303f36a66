# LE14: a ring that the ledger refused voided another again and again

State: fixed

**Who found it.** The tester of the ledger and the settler.

**How it showed.** One ring broke a quota of holdings. A sound ring of other members stayed due.

**Cause.** Nothing explained the refusal, so all legs went alone, where no ring can settle, and then returned to one set together.

**Fix.** Each ring among such legs gets a set of its own.

**Test.** `rings_whose_set_was_refused_each_get_a_set_of_their_own`.
