# LE12: a due loss held nothing back until all of its date had fallen due

State: fixed

**Who found it.** The tester of the ledger and the settler.

**How it showed.** While 200,000 nets fell due, an older gain was paid after the member's loss had its `due` event.

**Cause.** The cover left out nets that were not ready.

**Fix.** A pair with such a net settles none that may be lopsided until the date is complete.

**Test.** `an_older_gain_waits_while_the_date_of_a_due_loss_is_incomplete`.
