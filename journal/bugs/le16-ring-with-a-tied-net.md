# LE16: a ring with a tied net did not settle beside many fails

State: fixed

**Who found it.** The tester of the ledger and the settler.

**How it showed.** A ring of three payments stayed due for 40 s beside 20,000 fails, because one member also owed 5.00 the other way.

**Cause.** The search dropped each ring with a tied leg.

**Fix.** It takes the ring together with the nets that are tied to it.

**Test.** `a_ring_with_a_tied_net_settles_beside_many_fails`.
