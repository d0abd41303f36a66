# Why flooders slowed the chain

**The problem.** With 33 `flooder`s among 100 validators on 50 machines, the chain made 2.2 blocks a second, and the
worst member's p99 was 5,024 ms. Ten times a second each flooder sent a burst to one common victim and to one other
honest validator. It held a junk batch of 48 KB, a junk proposal, signatures for the far future, and requests for all
blocks and all batches since the genesis.

**The answer.** The harm came from answering those requests. We stopped sending a peer the history that its own votes
showed it to hold, which brought the chain back to over 4 blocks a second.

**Since then,** that rule is gone, in 81242f7. It answered this one script, and [the last section](#what-was-left) shows
that a liar only had to stop voting. All queries now share one budget, with a queue for each peer
([liveness](liveness.md#what-was-deleted)). The budget is a setting, and validators that share a machine share it too.
*Shunning*, which dropped everything from a peer that had sent something invalid, is gone as well.

The figures below are from one machine of 32 cores that other work kept between half and fully busy, so
they are noisy. Each is one run of

    tallyrun-lab run scenarios/liars.toml --validators 100 --liars flooder --seed S --seconds N

## The cause

`forecast --cases flooder`, in which processors cost nothing, gave 4.9 blocks a second, so the cause was not the protocol.
In a real run the busiest thread of an honest validator was the one that answers peers' queries, ahead of ordering.

An answer is up to 8 MiB of batches and 128 blocks. Each peer had a budget, but that was charged after the
answer, and a flooder came back to the same validator only every seven seconds, by when its debt was
paid. So every honest validator read, hashed and encrypted five such answers a second without any budget being exceeded.
And the flooders, whose votes the others counted on, were busy decoding them.

## Options

**A smaller budget** would slow those who really catch up, most of all when a third return together. We
did not build it.

**Send nobody what it has shown that it holds.** A validator voted only when it had the block's ancestors and their
batches. So we trimmed a voter's request for blocks to what was not committed when it voted, and ignored its requests
for committed batches. A validator that is catching up does not vote. The only question was how long to believe a vote,
since its sender may lose its disk. A validator that starts sends a *probe*, to ask how far the chain has got.

| A vote is believed | Length of the run, s | Queries, cores | Blocks/s | Worst member's p99, ms |
|---|---|---|---|---|
| Never (as before), on a full machine | 25 | 0.080; 0.068 | 1.7; 1.5 | 20,864; 21,248 |
| For 2 s | 25 | 0.001 | 4.4 | 2,496 |
| The same | 60 | 0.001 | 3.8; 3.9 | 2,448; 3,376 |
| For 2 s, or until a probe, which is believed once in 10 s | 25 | 0.066 | 3.9 | 3,536 |
| Until its sender counts as silent, after about 0.7 s | 60 | 0.001; 0.002; 0.004 | 3.9; 4.2; 4.2 | **4,960**; 2,352; 2,112 |
| The same, also for votes for blocks that we lack (chosen) | 60 | 0.000; 0.000 | 4.2; 4.3 | 2,496; 2,480 |

Consensus and the client also changed between these runs. Two seconds keeps a validator waiting that
comes straight back with an empty disk. Believing its probe cures that, but a flooder can probe too. The last
row closes a gap that showed as bursts of dropped queries. We put those down to the common victim: it shunned the whole
gang, so it often lacked their blocks, and votes for such blocks did not count.

The 4,960 ms is a miss, and all of it comes from that run's last ten seconds, in which the queries took no more than
before. A compiler and another network were running then, and the machine was 11% idle. We think that was the reason,
but did not prove it. The 3,376 ms is from a machine that was 1% idle.

Catching up stayed as fast as it was. In `empty-disk`, with old and new side by side, the five wiped validators answered
again after 2,464-3,639 ms and 2,748-3,574 ms, and with the chosen rule after 2,337-3,638 ms. In `rejoin --accounts
5000000 --seconds 90` the empty one answered after 4,778 ms before, and after 5,106 ms with the first rule.

## Found on the way

These came from reading the code. They got tests, but no run shows what they gained. Each peer then had a share of the
ordering thread's time, and the frames of one that was far over it were dropped.

- The sender of the vote that completed a quorum was charged for checking the sum, and for the search if a signature was
  bad. When the thread is busy a peer's share is under 1% of it, so 4 ms got an honest peer's frames dropped. We made a
  signature cost its sender no more than filing it does.
- A peer over its share was still read and decrypted, at no charge. We made bytes count, and paused its link,
  so that an honest peer lost nothing unless it was far over.
- A search of the history that found nothing was charged as 16 KiB. We charged its time instead.
- Unfinished frames could hold 48 MiB for each liar. The links now take no frame longer than an honest
  message, which made it 6.4 MiB at this size.

## Wrong guesses

We expected the victim's ordering thread to drown in junk. Where we looked, after the fix, no frame was
dropped in any validator. And a forecast of 16 s made the protocol look untouched, while one of 60 s does not.

## What was left

The chain still fell from 5 to 4 blocks a second within a minute, and the aim of 2 s was missed. That was
the protocol's part. The table shows `forecast --cases flooder --seconds 60 --seed 2` with parts of the liar turned off,
before the later changes to leaders and shunning.

| The flooder sends | Blocks/s | p99, ms |
|---|---|---|
| everything | 3.7 | 2,809 |
| no junk batches | 3.9 | 2,281 |
| nothing that gets it shunned | 4.4 | 2,016 |
| neither | 4.5 | 1,468 |

A flooder that never votes cannot be told from a validator that is catching up, and was served up to the
budget of 64 MiB/s and half a core. On one machine 67 validators cannot all afford that. With the flooder's
votes left out, and the machine full, the chain made 0.7 blocks a second and the p99 was 25,344 ms. We did
not try it on separate machines. A voter that asked only for uncommitted batches was served up to the budget too.

## With the shipped budget

When the rule above was deleted, 23f5cf2 also made the lab cut `serve_mib_per_second` on a shared machine: from 32 to 4 for four
validators on two cores, and to 2 for a hundred on 32. Every figure with flooders since then was taken with a setting that we do not
ship. That cut is gone, and a report now lists every setting that differs.

With the shipped budget, one flooder among four validators doubled the wait on a small line. Each figure is the worst member's p99
in ms, for seeds 1 to 3 of

    tallyrun-lab run scenarios/liars.toml --liars flooder --validators 4 --accounts 10000 --rate 1000 --seconds 25 --uplink 100

on the links of 20b4ae8. The machine had three to five runnable threads for each core, so differences of a fifth mean nothing.
Two rounds in which even the last row took 2.8 and 21 s are left out, since the validators got no processor.

| Answers | p99 | Packets dropped at full uplinks |
|---|---|---|
| As they were | 2,688; 3,024; 3,328 | 17,000-23,000 |
| Only the first frame of each is live | 1,824; 1,472; 4,320 | 10,000-22,000 |
| A sixteenth of the budget is live | 2,160; 1,816; 2,160, and again 2,032; 2,208; 1,968 | 12,000-21,000 |
| **The same, and a line that was full gets a sixteenth** | 1,480; 1,680; 1,768, and as committed, with live answers exempt, 1,656; 1,648; 1,816 | 8,000-13,000 |
| With a budget of 1 MiB/s, for comparison | 1,672; 1,568; 1,488 | 0 |

There were two causes. A request that names one uncommitted batch was answered wholly as live traffic, with up to 8 MiB of
history, and that stood in line with the validator's own batches. And 32 MiB/s is more than the line carries, so the links kept
finding its limit. On a line of 1 Gbit/s only the first applies: 1,880 and 2,240 became 1,440 and 1,912, against 1,512 and 1,360 with the tiny budget.

**What lost.** Sending only an answer's first frame live does as well against this script, but a flooder would just ask for one frame at a time.
A smaller default would slow every validator that catches up from three peers. An allowance of one history for each peer would pass any short run,
and a real history would take a flooder hours to use up. Our first attempt sent answers a frame at a time, at a pace that halved whenever most
links showed a queue (`experiments/run paced-answers/flooder`). On the older links it gave 2,400 to 3,600 where they gave 2,144 to 2,944. Its signal is also true of a route that has merely
become longer, and it slowed the urgent answers to honest voters along with the flooder's.

**What it costs.** A validator that catches up from peers with small lines gets about 2 MiB/s from each, and a burst every ten seconds, where it could have had
their whole lines. An honest voter that needs more than its share of 2 MiB/s gets the rest as bulk, on which a lost packet costs a round trip. Each of those bursts still
overflows the line. We have not run this with 33 flooders on real processes.

## A budget that falls with the size of the network

With 13 flooders among 40 real validators on one machine the worst member waited 11.6 s, because every honest validator sent its whole
32 MiB/s. That is 270 Mbit/s each, which would also fill a small real line. We had rejected a smaller default for the sake of a validator that
catches up from three peers. But only a network of four has so few. So the default is now 128 MiB/s divided by the number of validators, from 32 down to 4.
The live part stays at 2 MiB/s. A download of a snapshot no longer paces itself: it asks for a piece as each one comes, so the source's budget sets the pace.
A source that flooders keep busy can be silent for longer than the 7 s that we allowed, so that limit now grows with each attempt that fails.

We first assumed that a snapshot could be drawn from 32 peers. It cannot: only one cohort holds the same snapshot, which is four peers among 40 and seven among 100.

The table has the time in ms until the last validator answered again. Each figure is one run with `--loss 0.1` and a seed of its own, on twelve cores of a busy machine.

| Scenario | Budget, MiB/s | Before | After |
|---|---|---|---|
| `rejoin`, the empty disk | 32, as before | 14,668 | 12,956 |
| `empty-disk` | 8 | 3,839 | 4,200 |
| `snapshots` | 8 | 3,665 | 4,550 |
| `backfill` at 40,000 tx/s, with the fault at 55 s of 75 | 8 | 9,096 | 15,614 |

The last is over that scenario's limit of 15 s, which was set for an eighth of the load, and its worst member's p99 went from 3.8 to 7.6 s.
The first three to be back were filling in history by then, out of the same budgets as the last two.
`snapshots` also failed once, with envelopes unanswered at its end, on cores with a load average of 170, where links went down 1,445 times. No
peer waited over 240 ms for a budget there, so we put it down to the machine. The row above is the same seed on cores of its own.

**What it costs, by arithmetic.** A snapshot of 25 million accounts takes about 19 s among 40 validators, where it could take 5. While a third flood, it takes
four to six minutes, and blocks come at about three times the live rate of 40,000 tx/s. On a chain several times as busy, a validator that is behind
would then not catch up until the operators raise the setting. We have run neither.
