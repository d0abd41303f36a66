# Windows by time

**The problem.** The network stopped at 1.1M transactions a second with idle cores. A result takes 0.8 s, and two limits allowed 16 MiB on its way.

**The answer.** Three limits changed. None is a rule of the protocol.

| Limit | Was | Is |
|---|---|---|
| Work that awaits a certificate | 16 MiB | What this validator [executes in `max_lag_ms`](../crates/admission/src/speed.rs), between 16 and 64 MiB |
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

## In real time

With slowed clocks, disks and cores are six times too fast. On 32 EPYC cores and with 25M accounts, **2M a second are carried for about ten seconds, and not for the minute that is the aim.**
Each figure is the worst member's p99 in ms. Only the second and third rows took turns on one host, and hosts differ by half.

| Commit | With | Seconds | p99 | Blocks a second |
|---|---|---|---|---|
| 5852b83 | | 20 | 13,632 | 4.8 |
| 13992dd | | 12 | 7,296; 2,032; 2,064 | 5.1; 6.1; 6.0 |
| | heavy lanes logged ahead, and batches parsed on all threads | 12 | 2,064; 2,368; 1,968 | 6.2; 6.1; 6.2 |
| 8d6a58b | the same | 60 | 9,088 | 5.9 |
| c53a65d | and rounds, and a list for snapshots | 60 | 22,528 | |

**A vote waited for 8 MB to be written.** So full blocks came more slowly, and at 4.8 a second they hold just this load. A lane with large batches is now logged as it arrives, as far as its trust and credit.
At first that tripled the standbys' copies, since a batch could be looked through before its hold began.

**Then execution is the limit,** at 4.2 cores of eight threads. We blamed the snapshots, since the first long run fell behind during two of them. The second fell behind steadily.
Two causes are likely. Accounts gather securities, and portfolios take a quarter of the time after 2.5 trades for each account. And 5% of the work is on one thread, which is 30% of a block's time on eight.

| Change | Its own gain, by `exec --workload market --accounts 25000000` on busy cores |
|---|---|
| A digest's place is fetched while it is hashed | 8% on one thread, in three runs each. Fetching into the second level of the cache lost half of that |
| A block runs in rounds of 5,000 for each thread | With `--block 300000`, four threads execute 2.3 and 2.75 times as fast as one in a single round. With 10,000 it is 3.3 and 3.2, with 5,000 3.0 and 2.4, and with 2,000 2.9 and 3.6 |
| A snapshot preserves accounts in a list, and not a map | Not measured by itself |
| Fat LTO with one unit of code, which we left | None: 0.215, 0.259 and 0.256 cores against 0.264, 0.243 and 0.251, in `quayline-local --validators 64`. It builds four times as long |

[Executing two million a second](long-blocks.md) has the later changes and runs.

## What liars can cost

- **Their lanes:** nothing more. Credit, `max_lane_work` and [the limit on heavy lanes](heavy-lanes.md) are unchanged, and the f fullest lanes still count for no window.
- **Slow work** lowers the measured speed, but not below the old 16 MiB.
- **Quick work, and then the slowest,** through honest validators, can now have 64 MiB admitted where it had 16. That needs a quota for it, and must be sent
  within about a second, since three such blocks bring the window down again.

## What is next

2M trades a second are 35 to 40 MB of work, and six full blocks a second hold 50. More needs a larger `MAX_BLOCK_WORK`, on which every follower's memory rests.
