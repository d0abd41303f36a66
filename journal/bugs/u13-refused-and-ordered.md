# U13: After a restart, or once it has its vote back, a validator can order an envelope that it has refused

State: open

**Who found it.** The tester of suspected faults. No fix has been tried; what follows is that report.

- **Class:** other broken promise, small: both refusals say to try again. **Promise:** "One that it refused, it does not order" (P5).
- **Trigger and seen:** it takes the envelope as it is cut off. After a restart it says `catching_up`, and then orders it. Without its vote it says `not_a_validator`, and orders it once the vote is back (`u13-regained-vote.py`). **Control:** no restart; no vote back.
- **Cause:** node/src/ordering/driver.rs:535 drops the tickets while the lane keeps the envelopes, and a start has no tickets. **Fix:** drop them with the vote, and answer `unknown` for those of the stored lane.

**Test.** [`u13_refused_and_ordered.py`](../../tests/known-bugs/u13_refused_and_ordered.py), which is expected to fail.
