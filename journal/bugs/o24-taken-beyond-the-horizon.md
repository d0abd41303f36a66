# O24: an envelope whose expiry lay up to 5 s beyond the horizon of the next block was taken, and dropped

State: fixed

**How it showed.** In `clocks_put_right` of [the check from outside](../outside-check.md), with the seed 1046167463. Block time was 8
s behind, and the horizon was 40 s. A validator called an envelope pending whose expiry was 42 s after the last block. Execution
dropped it, the validator then said `unknown`, and it expired.

**Cause.** The rule of [K12](k12-dropped-and-pending.md) allowed 5 s for the age of the last block at both ends of an
envelope's life. At the far end, that allowance errs towards taking.

**Fix.** The expiry must lie within the horizon of the last committed block, since no later block has an earlier date. While
nothing commits, that date is moved on by the time that has passed, less twice the skew. Otherwise nothing with a long life could
be taken after an outage.

**Tests.** `nothing_is_taken_that_lies_just_beyond_the_horizon_of_the_latest_block`, which failed before the fix.

**Cost.** An envelope whose life is within two or three seconds of the whole horizon gets `expiry_too_far`, with a time to try
again. The default life is half the horizon. Before its first commit after a start, and if clocks go back during an outage, a
validator cannot know the next block's date. What it takes then can still be dropped, and its sender is told `unknown`.

**Review.** The SDKs, and an observer's declaration, use three quarters of the horizon at most, so the last block must be a quarter of it old before they meet this rule. A validator's own declaration could use all of it,
which is [L14](l14-declaration-beyond-the-horizon.md). Payments settle across changes of the governors' offset, and in the lab's `fast-clocks`. Wide skews were only read: a skew is at most a twelfth of the horizon.
