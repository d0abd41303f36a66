# Overload

**The problem.** With every uplink cut to less than the load needs, nothing committed for 16 to 19 s, although nobody was hostile. Liars could cause
the same with large forks of their lanes. And admission had grown to eleven limiters, six of which shared something among parties, each by a formula of its own.

**The answer.** A leader orders on trust only about what a lane has lately carried, and on full lines only what one quorum holds. A validator under overload admits
only as fast as it gets results. One rule shares every scarce thing. [The protocol](../crates/consensus/README.md#3-what-one-lane-can-cost-the-others-is-bounded) and
[the architecture](../crates/admission/README.md#capacity) have the rules.

**Since then,** [the window for lines follows their queue, and a giant floods only once](full-lines.md). That page has newer figures, and [`experiments/overload`](../experiments/overload) most of the rules that lost.

## The stall

With ten uplinks at 8 Mbit/s, about 85% of the batch bytes that arrived had arrived before. Four things fed each other.

1. A failed view taught nothing, since a lane was marked late only when its whole block had arrived.
2. A quorum held each lane, but no quorum held the block, since each lane was late for another third.
3. Work was thrown away. Links dropped batches after 1.5 s, and what was fetched for a failed block was forgotten.
4. Nothing bounded what was ordered on trust.

A prototype mended these, with fitted constants and two openings for liars. What follows is where the product differs from it.

## Who may declare a congestion

| Sign | Verdict |
|---|---|
| A view fails although it had a block (the prototype) | It is quick, and all see it. But any liar can give it, and it cost everybody about 200 ms for 30 s. |
| **More than f lanes are late** | Taken. One of them must be honest. |
| **Our own line is full** | Taken. The links know within a second, and it lasts as long as the cause. |

My first guess was that a wait of Δ/2 in the links' queues would do for the last. But the window empties those queues, so the congestion lapsed, and the flood came back. The links'
word that they are slowed was not enough either: they test now and then whether the line has grown, and call it free for up to five seconds. One validator took 640 KB more in such a
second, which was half a minute of its line. So a line that was full also counts as full while the window is.

## Whom a block does without

The prototype left out the f voters that lacked most bytes. Liars who claim to lack only one honest lane then stay in the quorum, and hold that lane up. Now it leaves out those
who lack the *oldest* batches, so a claim holds a lane no longer than some honest voter is behind.

No such order is proof against liars who also withhold. Let f lying lanes each be missing at another f honest voters, and let the f liars claim to lack an honest lane. The leader sees f+1 lanes
that look alike, and of which no two fit into one quorum. So it must in the end order what no one quorum holds, and it does that after 5 s.

## What the simulator found

- **Acknowledgements are not in order.** At first the last one counted. The adversary delayed a busy honest lane by 3.2Δ within a hundred seeds. Now a leader takes the best of a voter's
  last eight, and a voter says apart which lanes it still vouches for, so that an old word about those can do no harm.
- **After an outage lanes are late too,** but what is missing is lost, and not on its way. Asking for one hole at a time, and only every 8Δ, made about one seed in 400 miss the 5 s of recovery. That patience is now only for a validator whose own line is full, and it asks for all holes at once.

The adversary's bounds are wider in every fifth search, in which the validators are told that their lines are full: 5 s more for a batch, and 8Δ in place of 2Δ between requests. The other four in five keep the old bounds.

Voters no longer acknowledge the lanes of silent authors. Without it the forecast for a killed third was 1,770 and 1,873 ms, against 1,773 and 1,875.

## How much trust

I first gave idle lanes an eighth of a block together, which is 64 KiB each among 16, so that a start or a burst would never wait. Then I made `large-forker` begin its forks with batches that fit. Five
such forks make a leader send 3 MB at once, which overflows a line of 150 Mbit/s, and its links then slow down for seconds. The worst member waited 15 to 20 s, on a busy machine. With 8 KiB it is 0.4 MB.

## The limiters

| Before | Now | Why |
|---|---|---|
| A limit for each address | The same | Strangers have no party. |
| The daily quota | The same | It is the ledger's, and bounds the disks. |
| The queue at the ingress | The same | It is a queue's bound, and no policy. |
| The backlog | The same | A window cannot hold back what other lanes order, and memory must be bounded. |
| Room in the lane | A term of the room | Peers keep only so much of a lane. |
| Strain, with a measured speed of execution | The window | Results tell the speed. |
| The uplink's 200 ms | The window | The line's rate only caps it, since the results from before a line shrank promise too much. |
| A party's share of the lane | The one rule | |
| A payer's credit, with three parts and a refill | The one rule, on the lane's real credit | Two parties' parts were more than the whole. |
| A party's half of the rescues | The one rule | The budget stays, since a starved client makes everything look overdue. |
| A party's transactions a second | Gone | It refused while there was room, and under overload the rule refuses the heaviest anyway. |

The window counts time and not blocks. Under a burst the blocks are first huge and then empty, so a window of eight blocks would swing with them. Its 8Δ are twice a healthy result.

## One rule for sharing

| Rule | What k parties leave | Verdict |
|---|---|---|
| Each may hold four times what is left (before) | 5^-k | Two leave a 25th, and 33 nothing. |
| A fixed part for each | Much | With 100 parties no part holds a large envelope. |
| **Leave as much as you and your like hold** | 1/(k+1) | Taken. |

The proof is short. Sort the holdings, h₁ ≥ h₂ ≥ …, and let Gⱼ be the whole less the j largest. When the last of those j took its last, it left at least j·hⱼ, so Gⱼ ≥ j·hⱼ. Then
Gⱼ₋₁ = Gⱼ + hⱼ ≤ Gⱼ·(j+1)/j, and the product of these is k+1.

A lone party gets only half, so a lane's first credit is now at least two of the largest envelopes: 525 KB among 100 validators, where it was 335. The limit in the test of junk lanes rose with it, from 420 to 650 KB.

Execution is shared by transactions, and all else by work, for the reason on [an earlier page](admission.md#when-execution-really-cannot-keep-up). I first counted work everywhere, and `overload` failed.
That was not the whole cause.

## A giant keeps what it has seized

`overload` still failed, and we suspected the client, whose window closes with each refusal. So we logged each refusal with its party and reason, and each validator's window ten times a second.
The client needed no change. The window had three faults.

1. **A window of a lane's own results preserves any split.** The giant's home took 600 KB before anything lagged, and then kept a window of 230 to 640 KB, while other lanes fell to 30.
   Only the 4 KiB evened them out, which would take minutes. And a wait over 8Δ shrank all lanes alike, so the small members were refused up to 1,900 times a second.
   Now each lane is assured an equal part of what the whole chain has executed. That is only a floor, so a busy member alone still gets all.
2. **The window was in work, though the parties shared it in transactions.** The giant has little work for each transaction, so the more it had pending, the more transactions the same window held.
   That fed the swings. Now results are counted in transactions too.
3. **A window that works switches itself off.** In one run nothing lagged for 5 s, so the overload ended, and the giant's home took 700 KB at once. The lag reached 3.7 s, and everybody was refused.
   Now a refusal keeps the window on. It does so only if the party has as much pending as it asks for, or an envelope that is too large for the window would shut itself out for ever.
   Anybody can send such an envelope in a busy party's name, and so keep a window on. That costs little, since a window grows while nothing queues.

The span for execution is 6Δ. Lighter parties may fill the window to twice its span, and by default the backlog refuses everybody at a wait of about 12Δ.

Each figure is one run of `overload` with a fresh seed, without LTO or loss, on twelve cores of a shared machine. `gathering` was 16 or 17 ms in all. The limit is 4,000 ms.

| Variant | Small members' p99 beside the giant, ms |
|---|---|
| As it was | over 1% refused |
| An equal part of 8Δ, or three quarters of the own work in 8Δ | 4,736 |
| An equal part of 6Δ, or half of the own work in 8Δ | over 1% refused, by the third fault |
| An equal part of 6Δ, or three quarters of the own work in 8Δ | 2,992; 4,288 |
| 6Δ for both, and refusals keep the window on | 4,704 |
| **And the own results in transactions** | 3,568; 2,752; 3,600; **4,800** |

So **one run in four still misses** (seed 988769610), and adf62e6 did better, with 2,336 ms when it was last recorded. The giant's home still keeps about four equal parts, and its window swings between 2,000 and 22,000 transactions, and the lag with it, up to 1.4 s.
We suspect that the limit on a block's heavy lanes lets that lane through in lumps. The next thing to try is a shorter span for what a lane has beyond its equal part.

`backlog` passes in two runs of two, with a p99 afterwards of 1,024 to 1,048 ms. On these cores it passed before the change too, with 1,272 and 1,552, so its earlier miss was probably the busy machine's.

## Figures

Each is one run at 06cc9a1 or just before, without LTO, with 0.1% lost. All shared their machine with other runs. Where the lab's own `gathering` was over 20 ms it is given, and the figure is worse than it should be.

The curve is that of `scenarios/narrow-curve.toml`, with each of its four faults run apart. Goodput counts results by when they came. "Before" is adf62e6, on its old links.

| Load | Half the line carries, tx/s | Goodput before | Now | Longest gap before, ms | Now | `gathering`, ms |
|---|---|---|---|---|---|---|
| 1x | 18,800 | 13,669 | 12,118 | 5,305 | 1,626 | 129 |
| 2x | 9,400 | 5,044 | 7,639 | 5,176 | 2,323 | 89 |
| 4x | 4,700 | 1,348 | 3,162 | 10,658 | 1,863 | |
| 9x | 2,300 | 0 | 1,436 | 23,616 | 5,497 | 91 |

The aims were two thirds of half the line, and at 9x no gap over 5 s. The first and last rows miss them. With earlier forms of the rules, 4x gave 1,849 and 1,932 tx/s, and 2,429 without the one quorum.
So on the new links **no run has yet shown that the one quorum pays.** The case for it is the prototype's, in which it cut the longest gap from 4.1 s to 1.6.

| Scenario | Result |
|---|---|
| `narrow-uplink` | **Fails.** 5,028 tx/s of 6,000, a gap of 3,502 ms, 119 expired, 0.10 of the rival's share, and a p99 of 2,896 ms afterwards. Before, the gap was 19 s. |
| `narrow-one-uplink` | Passed once, and once left the rival 0.17 of its share, where 0.25 is asked. |
| `overload` | **Failed,** in two runs of two, and [still does in one of four](#a-giant-keeps-what-it-has-seized). Over 1% of what the small members sent beside the giant was refused, and the p99 after the burst was 2,960 and 2,320 ms. |
| `backlog` | Its bounds on lag held. The p99 afterwards missed, at 2,080 and 4,288 ms, with a `gathering` of 109. It has since passed on quiet cores. |
| `regional`, `burst`, `mass-expiry` | Pass. |
| `mayhem --matched` | Passes, but one recovery took 5.8 s. |
| `large-forker`, 16 validators, 150 Mbit/s | **Misses 2.5 s.** No view fails any more, but the worst member waited 3,296 ms with a `gathering` of 79, and 11,200 with one of 181. |
| Forecast, 100 healthy validators | A worst member's p99 of 1,000 ms, against 1,004 without these rules. |
| Two members who send each envelope to two validators | A third got 30 results of 30 within 5 s. Before, it got none. |

## What is left

- Liars can give a large batch to f+1 honest validators and acknowledge it themselves, or first raise their trust with work that a member pays for. Only signed acknowledgements, on which one may vote without
  the data, would end that, and they change the rule for voting. No liar of the lab does this yet.
- On a lane that has never been used, 33 parties that waste all they can leave a 34th room for about 400 bytes at first.
- The simulator has no bandwidth and no window. The adversary searches the rules for ordering, and only real runs try admission.
- Prefix votes, as in Raptr, need a new proof of safety. Relaying by erasure codes helps one heavy lane, and adds bytes when all lines are full. Neither was built.
