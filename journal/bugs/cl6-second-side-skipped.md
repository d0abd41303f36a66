# CL6: In an overload, a client can skip a valid second side until it expires

State: open

**Who found it.** The tester of the clients. No fix has been tried; what follows is that report.

- **Class:** other broken promise.
- **Promise:** only envelopes with short-lived instructions are skipped, "and never for over two minutes" (integrating.md#when-a-validator-fails, N68).
- **Trigger:** a client that has a line, and a trade's second side that is sent after the date in its id, or near it. That date binds only the first side.
- **Seen:** `cl6-second-side-skipped.py`, 2 of 2 (a line of only 4 s did not show it): it expired after 31 s, while 1,299 other envelopes were certified and none waited over 10.5 s. Without the load it settles.
- **Control:** with the date an hour ahead it settles in its turn, after 9.9 s.
- **Cause:** `client/src/policy/period.rs:39` takes `remembered_until()`, the id's date, for the time at which any side goes stale. A date in the past gives the shortest period, 3 s.
- **Fix:** ignore a date that has passed, since only a second side is worth sending then. For a date that is near, go by `valid_until` or say otherwise in the guide.

**Test.** [`cl6_second_side_skipped.py`](../../tests/known-bugs/cl6_second_side_skipped.py), which is expected to fail.
