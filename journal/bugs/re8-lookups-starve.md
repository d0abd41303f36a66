# RE8: Lookups of envelopes that never left starve those of settled ones

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** 600 ids that were never sent and 20 that had settled were looked up at once, on an idle network. After two calls of 30 s, 18 to 20 of the settled were still `Unknown`.

**Cause.** A round held one of 64 permits while each validator waited 2 s for the absent envelope. That made 16 lookups a second.

**Fix.** Each validator has 32 turns for questions that it may keep open. When those are taken, it is asked to answer at once, on 32 other turns. A lookup asks f+1 validators first, and the rest within a second.

**Why turns for each validator.** Asking with `wait=none` under the common permits was the obvious fix. But one silent validator would still hold each permit for 2 s, which makes 32 lookups a second.

**Where else.** It was in the Rust client, and so in Python and Java too.

**Test.** `lookups_of_envelopes_that_never_left_do_not_starve_that_of_a_settled_one`, also beside a silent validator.

**Cost.** With over 32 lookups of envelopes that are yet to settle, the others poll, every 1 to 4 s.
