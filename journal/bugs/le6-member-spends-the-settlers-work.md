# LE6: one member could use up the settler's daily work

State: fixed

**Found by** the tester of the ledger.

**How it showed.** With 24% of its own quota a member booked nets between its own accounts until the settler had none left. Others' funded trades then stayed due.

**Cause.** A `book` is 64 units of work and its leg 256, and the settler served whoever came.

**Fix.** Two members are served only while they have had no more of the day's work than is left (`budget.rs`). One pair can so have half, and k pairs leave a share of 1/(k+1). Envelopes of a rival with the same payer count as they are seen in the chain.
We first meant to split half of the work among the members and pool the rest. But the house is in every leg, and two settlers with one key would each spend that pool.

**Test.** `test_one_member_cannot_use_up_the_settlers_work` in `tests/test_clearing_settler.py`. The finder's script waits for all of the member's nets to settle, which no fix can grant, so it now ends in a timeout.

**Cost.** One pair gets at most some 15 million legs a day of the standard quota. A restart forgets the shares, so the member can then have half of the rest.
