# LE11: a settler that was behind paid a gain long after the loss had fallen due

State: fixed

**Who found it.** The tester of the ledger and the settler.

**How it showed.** It was paused for 30 s, and then paid a gain with cash that the house had got after the member's unfunded loss.

**Cause.** It caught up only to the last page that it had fetched, but read the accounts at the present height.

**Fix.** Before a round it asks for the present height, unless it has within the last second, and follows the chain up to there. If that and the accounts have taken over two seconds it asks again, with twice the patience each time.

**Cost.** One more read a second while anything is planned.

**Test.** `test_a_settler_that_was_paused_pays_no_gain_by_the_blocks_of_before`.
