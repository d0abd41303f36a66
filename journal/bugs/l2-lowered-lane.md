# L2 = C6: lowering `max_lane_work` under load stopped lanes for good

State: fixed

**How it showed.** With 4 MB waiting in a lane and the limit lowered from 4 MiB to 512 KiB, 3,003,520 of work still waited ten
minutes later. If that hit every lane, the governors could not go back either.

**Cause.** An author sealed all that it had carried over into the new epoch, bounded by its credit alone. The others hold only
twice the new limit, and fetch a gap from its upper end, so what they held never reached the committed tip.

**Fix.** An author seals no more than `max_lane_work` beyond its committed tip. The rest waits unsealed.

**Tests.** `a_full_lane_goes_on_after_the_governors_have_lowered_max_lane_work`, in `crates/node/tests/cluster`, which failed
before the fix.

**Cost.** None.

**Review.** We read every use of `max_lane_work`, and found no other way to a stuck lane. Signatures are checked ahead only up to the genesis' value, which after a rise costs speed alone.
`full_lanes_go_on_after_the_governors_have_taken_all_limits_to_either_end` fills every lane with the largest envelopes, takes the three limits on work to their ends, and restarts a validator in the new epoch.
It passes, and both tests fail with the rule taken out.
