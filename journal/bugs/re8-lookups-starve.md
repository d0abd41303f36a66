# RE8: Lookups of envelopes that never left starve those of settled ones

State: open

**Who found it.** The tester of the clients' record. No fix has been tried; what follows is that report.

- **Class:** no verdict. Plain use on an idle network: the recovery after a crash of one's own.
- **Promise:** integrating.md: "Anybody can find a result by its id", and "`lookup_id` finds a result by id alone". Old 17 and 61.
- **Seen:** 600 ids that were never sent and then 20 that settled are looked up at once. In two runs, 20 and 18 of them were still `Unknown`, with no reason, after two calls of 30 s. **Control** (60 in place of 600): all found.
- **Cause:** `client/src/inquiry.rs`, `await_result`: a round holds one of 64 permits (`client.rs:29`) while it waits 2 s at each validator, so an absent id keeps it for 4 s. That is 16 lookups a second, first come first served, and a retry loses its place. Only about 500 fit a call of 30 s.
- **Fix:** ask with `wait=none` first, or hold no permit during a long poll.

**Test.** [`re8_lookups_starve.py`](../../tests/known-bugs/re8_lookups_starve.py), which is expected to fail.
