# RE10: A follower of notices that is behind gets none, if its timeout is under 5 s

State: open

**Who found it.** The tester of the clients' record. No fix has been tried; what follows is that report.

- **Class:** hang. Plain use.
- **Promise:** P10, old 44 and 45 (a follower misses none). `NoticeFollower::next`: after an error "it can simply be called again, and timing out is normal".
- **Trigger:** 70 s of history at 40,000 instructions a second, an address with the default allowance of time (any but loopback), and a timeout below 5 s.
- **Seen:** `notices 20 --follow --timeout 1s` prints nothing for 30 s, not even a warning, on a healthy, idle network with 1,385 notices for it. The same validator gives 264 of them in 0.5 s if asked with `timeout_ms=500`. **Control:** `--timeout 30s`.
- **Cause:** `node/src/api/instructions.rs`, `fill`, goes on loading old blocks until the page has 1 MiB or `timeout_ms` is up (3.4 s here). The client always asks for 5,000 ms (`exchange.rs`, `ask_notices`), and drops the question at its own timeout, so each call starts afresh, and costs the validators the same again.
- **Fix:** send a page that is not empty after some 200 ms, or keep the question open across calls.

**Test.** [`re10_notices_never_arrive.py`](../../tests/known-bugs/re10_notices_never_arrive.py), which is expected to fail.
