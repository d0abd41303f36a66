# LI3: A liar's false round trips leave waits of 30 s after a healing

State: open

**Who found it.** The tester of lying validators. No fix has been tried; what follows is that report.

- **Class.** Other broken promise (time).
- **Promise.** Liars can lengthen Δ only while an honest validator is missing, "and its first message ends that, since running timers follow the present Δ" (docs/liveness.md#timers). P4's "timers that an outage does not lengthen". CO6 is a stale Δ; here it is the deadlines that were made from it.
- **Trigger.** The link between honest v0 and v2 is cut for 35 s, and for the last 3 s also that between v0 and v1. The liar delays its own packets to v0 by 0.7 s, gives it no history, and answers each probe with the first one's nonce. Then all links heal, and the liar falls silent.
- **Seen.** v0's `delay_seconds` reaches 15. After the healing blocks commit, but v0 executes none, so the first certified result takes over 30 s: 5 of 5 runs.
- **Control.** The same with true answers to probes: about a second, 3 of 3.
- **Cause.** A request's repeat is stored as an absolute time, now + 2Δ (`consensus/src/steps/availability.rs:258`). `note_echo` (`steps/round_trips.rs:41`) takes any nonce of the series, again and again.
- **Fix.** Store when a request left, and compare that with the present Δ, as the view's timers do. The same is at `availability.rs:73,189,321`, `stretches.rs:92`, `catch_up.rs:125` and `fetching/blocks.rs:104`. The last can stop commits too.

**Test.** `a_request_made_under_false_round_trips_is_repeated_soon_after_they_end`, which is expected to fail.
