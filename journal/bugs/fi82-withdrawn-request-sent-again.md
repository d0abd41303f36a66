# FI82: An old journal sends a withdrawn request again, and ends a wanted trade

State: fixed

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** The request was the second for its trade, followed a refused one, or had been sent over the member's stop.

**Cause.** Only a trade's first request was doubted, and only waivers were counted.

**Fix.** The survey notes the height of each waiver and stop. One that is later than the journal's last accepted request gets the requests that are there refused. The refusal records that height, so a later file goes. [FI84](fi84-open-trades-with-pruned-notices.md) and [FI96](fi96-request-without-a-trace.md) remain.

**Cost.** After a stop by hand has been withdrawn, the next request is refused, and needs another file. Property 5 of the random test demanded that it go, and now allows just that refusal.

**Test.** `test_nor_does_it_repeat_a_later_request` in `tests/test_lost_journals.py`. It fails without the fix.
