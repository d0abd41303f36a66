# SR5: One forged group stops a validator's submissions for seconds

State: fixed

**Who found it.** The tester of overload.

**How it showed.** One group of 256 forged envelopes with 128 signatures each made another address's payment take 1.6 to 2.0 s in place of 10 ms. 6 of 6.

**Cause.** A debt stops only an address's next step, and a whole group was one step. The ingress bounded a check by envelopes, not by signatures. Parsing the group's 32,000 new keys was one step too.

**Fix.** A group is parsed in lots of 256 KiB, and handed over in lots of 256 signatures. Each lot is a step, so the address pays in between, and others get their turn. Envelopes that leave their convoy together, as overdue holds and repeats do, share the same bound. The ingress gathers by signatures.

**Test.** `test_a_forged_group_is_checked_at_the_pace_of_its_address`, for submissions and for holds.

**Cost.** A group of over 256 signatures takes several turns at the ingress.
