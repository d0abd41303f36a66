# LI24: a liar that alone holds recent results can keep the filling of gaps to itself

State: fixed

**Who found it.** The tester of liars, by reading. A test of validators then showed it.

**How it shows.** The liar gives one height at a time, and may take 30 s for each. Meanwhile no other gap is filled, and nothing of this one is written. The honest peers must all have pruned those results, which by default they keep.

**Cause.** `results_of` has no limit on a turn.

**Attempt, undone.** 1427cd4b wrote what had come after 10 s, and did a round before it went on. But each turn forgot which peers were slow, and each write opened a log that stayed open.
So one slow liar of four, or three silent ones of ten, kept results from coming from honest peers, and files grew without a bound. That was worse. A fix must keep the fetcher between turns, and add to one log.

**Fix.** Recent results are one task of [the one schedule](../backfill.md#one-schedule), so the liar has only its share of the time, and its account outlasts the turn. They are fetched upwards in lots, which go into one log.
A lot that takes over 8 s is written as far as it has come. That time doubles with each round that it cuts short, so a drip makes only a few logs.

**Test.** `a_liar_that_drips_recent_results_does_not_keep_the_thread_to_itself`, and `a_liar_that_drips_any_number_of_gaps_has_only_its_share_of_the_time`.
