# SU10: a ring did not settle beside many fails in its security

State: fixed

**Found by** the tester who followed up the earlier testers' leads.

**How it showed.** Beside 20,000 fails of others, a ring of four was still due after 90 s.

**Cause.** A security's obligations were cut into envelopes at random, so the ring's legs hardly ever met.

**Fix.** The search of [LE2](le2-ring-beside-an-older-fail.md) runs over all that is due, before the grouping, and each ring that can settle stays in one envelope.

**Test.** `a_ring_settles_beside_many_fails_in_its_security_even_of_its_own_members` and `cash_goes_round_a_ring_of_several_securities_beside_many_fails` in `crates/settler`.

**Cost.** That of LE2.
