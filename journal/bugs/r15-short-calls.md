# R15: A caller whose reads were short never got past a dead home

State: fixed

**How it showed.** With the home paused or cut off, reads of 1 s in Java and of 2 s in Python got nothing in 20 s. Nine silent validators near the client defeated reads of 10 s.

**Cause.** Each call began with the same validators in the same order, and asked the second only after 1.2 s, or 2.5 s in Python.

**Fix.** A read waits for one validator for at most a quarter of its time. While one is silent, the next is drawn at random. After a read that came to
nothing, be it cancelled, the next asks two at once. We did not blame the silent at the deadline: a follower that polls would then shun its honest
home, also for envelopes, and a cancelled call never reaches its deadline.

**Tests.** `a_short_read_gets_past_a_home_that_never_answers`, `reads_that_are_cancelled_early_get_past_a_home_that_never_answers`,
`reads_get_past_nine_near_liars_that_never_answer`, `a_follower_of_notices_that_polls_asks_more_than_its_home` and
`test_short_reads_in_python_get_past_a_silent_home`.

**Cost.** A call of under 5 s, or 10 s in Python, that has nothing to report makes about five requests.

**Review.** By reading both SDKs: a read that is refuted and begins again still divides its time. Nothing was found.
