# K25: a result still waits behind expiries that more than f validators state, but no quorum

State: fixed

**How it showed.** A review of [K23](k23-result-behind-a-backlog.md)'s fix found it, on a simulated clock, in Rust and in Python. Of four validators a client could reach its home, which lied, and one honest validator.
Both stated the expiry of twenty envelopes, each after half a second. A lookup of one more, whose result the honest one had, ended as not known after 20 s. No answer was wrong.

**Cause.** With f+1 statements a round does not count as stalled, so those in line ask only the home. Yet it proves nothing, and lasts until the questions to the others have timed out.

**Attempts.** None. To count every round without a verdict as stalled would make [K24](k24-overload-passes-for-a-stall.md) more frequent.

**The last fix.** [Inquiries in groups](../groups.md#expired-envelopes) have replaced the turns, the glance and the canvass. `a_result_does_not_wait_behind_expiries_that_too_few_can_state`, which was expected to fail, passes.
