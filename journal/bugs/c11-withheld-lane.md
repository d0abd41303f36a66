# C11: one withheld lane made an honest validator unhealthy for good

State: fixed

**How it showed.** A liar sent its batches to all but one validator. That one said "not voting yet after its start" from then on,
and after a restart it never voted.

**Cause.** It called itself voting only while at most one block behind. And rule 6 ended only at a moment when the newest block
was whole, which never came.

**Fix.** It may be as far behind as for running its timers, which is eight blocks. Rule 6 needs only the data of the blocks up to
the last view that it may have forgotten, since it cannot have voted for a later one.

**Tests.** The two tests `one_withheld_lane_...` in `crates/node/tests/cluster`. Both failed before the fix.

**Cost.** None.

**Review.** By reading, a validator still holds all the data that it could have voted for. With real validators, the victim was healthy in 200 checks of 200, and 0.6 s after a restart.
