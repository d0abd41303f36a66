# A heavy member

**The problem.** A validator sends its lane to all others. In `closing-burst` one member sends 210,000 transactions in a second, which is eight seconds of its home's uplink.
It waited 7.3 s, and so did the small members.

**The answer.** Its client spreads the burst over all validators, their lines send it gently, and meanwhile leaders order only what has been acknowledged.

**Since then,** it spreads [by the chain's rate](one-lead.md#a-heavy-member).

## Spreading or relaying

[A model](../experiments/heavy-member/model.py) gives the seconds of the busiest uplink for one second of the load.

| | The home alone | Spread by the client | Coded pieces, relayed |
|---|---|---|---|
| closing-burst | 8.59 | 0.89 | 1.12 |
| national | 3.31 | 0.15 | 0.16 |
| 2M a second, 70% from one | 21.78 | 0.32 | 0.43 |

Relaying saves a hop of 120 ms, and keeps the member's order. But its pieces must survive f relays that drop them, which is half as many bytes again. And all would still be in one lane, which is held
to 2 MiB, to its credit and to [512 KiB a block](heavy-lanes.md). Each of those is a defence against liars, and spreading leaves them alone. It was also half there: a client spilled over beyond a fifth of 1 Gbit/s.

**Order.** Envelopes in flight together were never promised one. Up to 12,000 transactions a second they all go to the home, and keep the order in which they reach it.

## Each step

The worst member's p99 and the worst small member's, in ms. The scenario was cut to 9 to 16 s, and ran on four busy cores with all clocks slowed two or three times. Each row has those above it, and each figure is one run.

| Step | Worst | Small | Packets dropped at uplinks |
|---|---|---|---|
| Before | 7,584 | 7,424 | 205,000 |
| The client spreads what is beyond 250 KB in flight | 6,432 | 5,792 | 99,000 |
| A line begins a burst at 5 MB/s, and doubles that every 150 ms; every 450 ms | 5,344; 4,608 | 3,712; 3,360 | 107,000; 36,000 |
| The client goes by [the queue that it causes](../crates/client/src/policy/burden.rs), and a burst's standbys come after 1.5 s | 4,256; 3,360 | 3,776; 3,056 | 32,000; 42,000 |
| The same without the gentle start | 6,016 | 3,616 | 77,000 |
| Voters vouch for no lane during a burst | 3,888; 3,616 | 3,248; 2,720 | 26,000; 23,000 |
| The line's rate [follows its queue](../crates/net/src/ramp.rs), and does not double | **2,944; 2,880** | **1,920; 2,512** | **0; 817** |

## Wrong guesses

- **That spreading was the whole job.** One envelope of 42 KB for 15 peers is more than a line of 60 Mbit/s queues. The loss slowed the line to a fifth, a leader ordered on trust what had not arrived, and two views failed.
  With `uplink_mbit` set, spreading alone met the limits in one run of two. That showed where to look.
- **That a rate should double.** It overshoots just when the burst is almost out.
- **That standbys are free.** Three copies of a burst, on cold TCP connections, made it late, and were then admitted because it was. Making the standbys wait longer for large envelopes left the uploads as they were (5,600 ms).

## What it costs

A large envelope on an idle, fast line leaves up to 0.4 s later than it could. A large envelope of a burst whose lead sits on it is rescued 1.5 s later.

## In real time

At c9fbff8, on 32 virtual EPYC cores, the whole of `closing-burst` met its limits in one run: 2,608 ms, and 2,368 for the small members (seed 1403415629).
