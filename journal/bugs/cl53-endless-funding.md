# CL53: a liar could feed `obligations --funding` endless pages

State: fixed

**Who found it.** The tester of the clients.

**How it showed.** The home invented full pages. With `--timeout 5s` the command had read 7,109 of them after 40 s, held 3.1 GiB, and went on.

**Cause.** It had a loop of its own, which the fix of [CL51](cl51-endless-fails.md) did not reach.

**Fix.** That of [CL54](cl54-true-obligations-buy-false-pages.md). Both now read through `Client::page_through_obligations`.

**Test.** `test_a_liar_cannot_feed_the_sum_of_what_is_owed_endless_pages`.
