# CL6: In an overload, a client can skip a valid second side until it expires

State: open in part

**Who found it.** The tester of the clients.

**How it showed.** A trade's second side, valid for a day, was sent after the date in its id by a client with a line. It expired after 31 s, while 1,299 other envelopes were certified.

**Cause.** The client took that date for the time at which any side goes stale, although it binds only the first. A date in the past gave the shortest period.

**Fix.** A date that has passed does not count, since only a second side is worth sending then.

**A date that is near still counts.** The client cannot know which side it sends. If it went by `valid_until` alone, a line that is longer than the time to the date would let only stale first sides in, which is
[the collapse](../matched-overload.md) that periods prevent. So a second side that is sent in the two minutes before the date can still be skipped. Once the date has passed, a new envelope with it is not.

**Where else.** It was in the Rust client, and so in Python, Java and the command line too.

**Test.** `a_second_side_that_is_valid_for_long_is_not_skipped_for_a_date_that_has_passed`. For what remains, `nor_is_it_skipped_for_a_date_that_is_near` is expected to fail.

**Cost.** A first side that is sent too late keeps its place in line, only to fail.
