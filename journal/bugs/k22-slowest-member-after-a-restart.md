# K22: after a second restart of all, the slowest member waits over 5 s for its first commit

State: fixed

**How it showed.** In `restart-all` with 16 validators, on 32 idle cores at 997a10b, with the seeds 3911019060, 1194076612 and
1658433081. After the first restart the slowest member had a commit within 2.8 s. After the second, 25 s later, it took 5,199,
6,066 and 5,203 ms. Nothing was lost and no answer was wrong.

**Cause.** It was in the validators. We traced every answer that the members got. For about three seconds after the validators had caught up, they
refused most leads with `backlog`, "execution lags", although they had little left to execute.

A validator takes execution to be short for 5 s after a committed block has waited 250 ms, and then lets its lane take only about twice what it
has lately had results for ([the room](../../crates/admission/README.md#capacity)). The blocks that it replays at a start counted too. So any replay of over 250 ms began
such a time, just when the lane had no recent results and the members had seconds of envelopes to send. Those go oldest first, so the new ones of the heaviest
members came last. The second restart has 35 s of blocks to replay, and the first only 10.

We had suspected the client's doubling penalties. They are not the cause: a client that avoids all validators still sends to the nearest that has room, and
in the trace the slowest member went on asking throughout. So no client has changed.

**Fix.** A block's wait counts towards that judgement only from the moment at which the validator has first caught up (`judge_lag` in `admission/rules.rs`).
The bounds of the backlog, `max_lag_work` and `max_lag_ms`, count the whole wait as before.

These are single runs of `restart-all` with the seed 3911019060, on six cores of a busy machine, and so at lower rates than the scenario's. The traced runs also paid for their trace.

| Validators | tx/s | Code | Recovery from the first restart, ms | From the second, ms |
|---|---|---|---|---|
| 7 | 600 | before, traced | 6,688 | 5,257 |
| 7 | 600 | before | 2,470 | 4,591 |
| 7 | 600 | after | 3,184 | 2,977 |
| 16 | 1,200 | before, traced | 5,579 | 8,084 |
| 16 | 1,200 | after | 4,017 | 4,798 |

In the last run the slowest validator took 4,751 ms to answer at all. That is the replay on full cores, which is [C21](c21-hundred-recover-late.md).
The scenario has not been run again at its default size on idle cores.

**Tests.** `the_replay_at_a_start_does_not_hold_back_what_members_have_waited_to_send` fails without the fix.
`execution_that_is_slow_after_the_replay_is_short_all_the_same` shows that the judgement then goes on as it did.

On 32 idle cores the scenario [then passed three times of three](../cost-of-the-fixes.md) at its default size, with fresh seeds and at most 3,104 ms.

**Cost.** If execution really is short after a restart, the window closes 250 ms after the first block that has to wait, and not at once. Until then the lane and the
backlog's bounds are the only limits, as when a partition heals. No format changes.

**Review.** Nothing was found by reading. A validator that has not caught up takes envelopes only while it has executed all that it knows to have committed, so one that never catches up cannot be overloaded unseen.
The moment of catching up is set once, on a clock that does not go back. The node's `cluster` and `clocks` tests pass. An overload right after a restart was not run on real processes.
