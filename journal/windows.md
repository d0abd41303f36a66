# Windows by time

**The problem.** The network stopped at 1.1M transactions a second with idle cores. A result takes 0.8 s, and two limits allowed 16 MiB on its way.

**The answer.** Three limits changed. None is a rule of the protocol.

| Limit | Was | Is |
|---|---|---|
| Work that awaits a certificate | 16 MiB | What this validator [executes in `max_lag_ms`](../crates/node/src/admission/speed.rs), between 16 and 64 MiB |
| Work that waits in all lanes | Two full blocks | Five, which is a second's. We had forgotten that work stays in its lane until it commits |
| What a lane takes | `max_lane_work`, of which heavy parties got half | Twice that. What it seals is bounded as before |

The speed is work over busy time, so a validator that carries little knows that it could carry more. A window that grew with the *results*, as TCP's does,
would lose a second for each doubling at the start of a burst.

## The first seconds

They are the hard part, since a new network's lanes have only their first credit. These are the worst member's p99 in the first 4 to 7 s of
`peak --rate 2000000 --accounts 1000000`, one run each, on four cores with all clocks slowed six times.

| With | p99, ms | Why |
|---|---|---|
| The first two limits | 3,184 | Clients [spread](heavy-member.md) all beyond 250 KB a second to other continents, and lines began gently |
| A client's first rate in proportion to the network, and no gentle start | 2,192 | Refusals for credit in the first second, and then for the lane |
| The third limit, and a gentle start that holds any burst for 400 ms | 6,496 | Its own queue made the line look full, which closed the window for lines |
| The same, but no gentle start beyond 250 KB for each peer | **1,808** | The fourth second took 916 |

We did not raise the first credit. It is part of the state, and it is what lanes of junk get for nothing. A lane that has carried ordinary traffic has
saved up twice `max_lane_work`, so a real burst begins with credit.

## What liars can cost

- **Their lanes:** nothing more. Credit, `max_lane_work` and [the limit on heavy lanes](heavy-lanes.md) are unchanged, and the f fullest lanes still count for no window.
- **Slow work** lowers the measured speed, but not below the old 16 MiB.
- **Quick work, and then the slowest,** through honest validators, can now have 64 MiB admitted where it had 16. That needs a quota for it, and must be sent
  within about a second, since three such blocks bring the window down again.

## What is next

2M trades a second are 35 MB of work, and six full blocks a second hold 50. More needs a larger `MAX_BLOCK_WORK`, on which every follower's memory rests.
