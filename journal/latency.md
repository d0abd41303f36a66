# Where the healthy p99 comes from, and what shortens it

**The problem.** With 100 validators and the `continents` delays, the worst validator's p99 was about 1,255 ms in
message delays alone. We looked for a small change that would cut it, while leaving the safety rules as they were and
executing blocks only after their commit.

**The answer.** The slowest envelopes are those that just miss a far leader's block, and no timing of batches or
proposals helped them much. At first we found nothing. [A second look](#a-second-look) took 60 ms off, by keeping the
farthest validators from leading and by sending batches sooner on a fast network. [Earlier proposals](block-rate.md)
took off some more.

**Since then,** the farthest validators [lead again](liveness.md#what-was-deleted). The large gain came from giving up
the premise: blocks are now [executed ahead of their commit](executing-ahead.md).

All figures are from `tallyrun-lab forecast --cases healthy --seed S`, and slashes separate seeds 0, 1 and 2. They
were taken at 4f496e7 and 6efd0c9, whose healthy figures are identical. Names in capitals are variables
of the patch in [`experiments/latency`](../experiments/latency).

## The tail

The profile has five regions. This table pools three runs of 30 s by the region of the validator that took the envelope
(`DUMP`).

| Region | Delay to a quorum, ms | p50, ms | p99, ms |
|---|---|---|---|
| 0 | 125 | 931 | 1,123 |
| 1 | 150 | 977 | 1,194 |
| 2 | 150 | 973 | 1,159 |
| 3 | 175 | 1,002 | 1,219 |
| 4 | 200 | 1,034 | 1,238 |

An envelope of region 4 waits 277 ms on average for a leader to order it, and 759 ms from there to its
certificate. For the slowest hundredth these are 465 and 793 ms, so the tail is nearly all in the wait for
a block. It has one shape. Every one of those envelopes had missed the block of a leader in region 1 or
3, which are 200 ms away, and 89% were then ordered by a leader back in region 4. So the wait is the
longest link three times over: the batch goes out and just misses a block, that block comes back, and the next
goes out to the voters. Three rounds followed, two of votes and one of endorsements.

## What we tried

A validator seals a batch every `batch_period_ms`, and sends it at once to the current leader and the next three. For
the other validators the batch is *lazy*: it waits up to `lazy_ms` to share a write with a vote. Writes are packets from
each validator, and a figure without slashes is the median of the seeds.

| Variant | p50, ms | p99, ms | Blocks/s | Writes/s |
|---|---|---|---|---|
| **As shipped** | **1,042** | **1,251 / 1,265 / 1,250** | **5.1** | **1,755** |
| `--batch-period-ms 100` (50 as shipped) | 1,069 | 1,297 / 1,296 / 1,312 | 5.1 | 1,590 |
| `--batch-period-ms 25` | 1,026 | 1,248 / 1,241 / 1,237 | 5.1 | 1,890 |
| `--batch-period-ms 5` | 1,017 | 1,225 / 1,225 / 1,230 | 5.1 | 1,906 |
| `--lazy-ms 0`: every batch at once to all (80 as shipped) | 1,040 | 1,267 / 1,259 / 1,272 | 5.2 | 3,073 |
| `--lazy-ms 120` | 1,052 | 1,268 / 1,265 / 1,254 | 5.1 | 1,529 |
| `--lazy-ms 160` | 1,070 | 1,274 / 1,282 / 1,267 | 5.0 | 1,297 |
| `TAKE=3`: not at once to the third leader ahead | 1,057 | 1,332 / 1,336 / 1,325 | 5.1 | 1,744 |
| `SKIP=1 MARKS=0`: nor to the current one; marks only when accusing | 1,044 | 1,261 / 1,259 / 1,257 | 5.1 | 1,721 |
| `DELAY=40 DELAY_REGIONS=1`: central leaders propose later | 1,040 | 1,252 / 1,266 / 1,259 | 5.1 | 1,751 |
| `AHEAD=60`: leaders propose before their own vote | 1,041 | 1,257 / 1,262 / 1,263 | 5.2 | 1,761 |
| `AHEAD=50`: sooner | 1,034 | 1,266 / 1,258 / 1,258 | 5.4 | 1,794 |
| `AHEAD=34`: sooner still | 1,049 | 1,280 / 1,292 / 1,274 | 5.5 | 1,804 |
| `AHEAD=50 AHEAD_REGIONS=16`: only those of region 4 | 1,039 | 1,253 / 1,264 / 1,256 | 5.2 | 1,767 |
| `LEADER_REGIONS=15`: no leaders from region 4 | 1,041 | 1,222 / 1,222 / 1,210 | 5.5 | 1,794 |
| `LEADER_REGIONS=7`: nor from region 3 | 1,013 | 1,166 / 1,160 / 1,155 | 5.8 | 1,815 |
| `LEADER_REGIONS=1`: only from region 0 | 1,022 | 1,124 / 1,123 / 1,121 | 5.9 | 1,853 |

**When batches are sealed.** At 5 ms every envelope of this load is sealed as it comes. So 30 ms is all that any timing
of batches could gain, even one aimed at each leader's turn. It also doubles the batches that every validator
handles, whose cost the simulator does not count. Validators with CPU to spare can set
`batch_period_ms`.

**Who gets a batch at once.** The third leader ahead is worth 75 ms. Sending to everybody at once gains nothing more.
*Marks* are the acknowledgements by which voters told leaders how far they held each lane. Sending them only while a
voter complained of a withheld batch saves under 2% of the writes. It would also have needed a new signal, because a
leader that had heard complaints wanted marks from everybody.

**Fewer writes.** `lazy_ms = 120` saves 13% of the writes for 10 ms of p50. At 20 µs a write that is
0.005 of a core, which was too little to move the default.

**When to propose.** This was our wrong guess. Far leaders hold up their views, and we expected to gain 100 ms by
letting them propose as soon as they have the parent. Blocks did come faster, and the p99 stayed. An earlier block is
also missed by more batches, and in the case that makes the tail, the parent itself arrives too late to gain anything.
The rule for starting (rule 6) would have had to cover one more view, too. Proposing later helps only central leaders,
whose blocks are not in the tail.

**Who leads** is the one thing that moves the p99. These rows are upper bounds, since the choice of leaders is simply
told the regions. Leaving out a fifth of the validators gains under 40 ms. To gain 95 ms it must leave out 40
validators, which is more than the third that may be skipped. And 33 liars in the central regions would then have 55% of
the turns, just by being fast. We would not pay that.

## A second look

A forecast takes a minute, so we wrote a model of the delays alone in 70 lines (`experiments/latency/model.py`),
which tries a design in a tenth of a second. Its figures are some 50 ms below the simulator's.

| Design | p99, ms | Blocks/s | Remark |
|---|---|---|---|
| Everybody leads alike | 1,193 | 5.5 | |
| Proposals 60 ms before the own vote | 1,184 | 5.9 | More blocks, and no shorter wait |
| A separate vote to commit | 1,178 | 5.5 | Half as many signatures again |
| Leaders in the best tour of the regions | 1,145 | 5.4 | The chain would have to know the map |
| **Without the farthest 20 as leaders** | **1,163** | **5.8** | [Built](leaders.md) |
| Without the farthest 33 | 1,132 | 6.0 | Liars could lead half the views |
| Commit at once on all 100 votes | 1,071 | 5.5 | See below |

The last row gains most, but gains nothing as soon as one validator of a hundred is down, which is the usual state of
such a network. It would also change the safety rules: a timeout would have to carry the last vote, and rule 2 would
have to allow parents without a QC. Executing before the commit would hide the round of endorsements, but at that time
only committed blocks were executed.

**Lazy batches held up votes.** At half delays the simulator made 10.2 blocks a second, and 11.0 with `--lazy-ms 0`. A
batch that waits for its author's vote makes every voter wait for that vote, so a round lasts as long as the slowest
author takes, and not the quorum. The 80 ms had been chosen at full delays. The table is for seed 0, without the
farthest fifth as leaders.

| A batch waits for a vote at most, ms | p99 at half delays, ms | Blocks/s at half delays | Writes/s at half delays | p99 at full delays, ms | Writes/s at full delays |
|---|---|---|---|---|---|
| 80 | 654 | 10.2 | 2,404 | 1,206 | 1,817 |
| 50 | 633 | 10.8 | 3,027 | 1,187 | 2,213 |
| 0 | 629 | 11.0 | 4,220 | 1,187 | 3,137 |
| 120, and at once to those not in our last QC (`far-peers.patch`) | 644 | 10.6 | 2,883 | 1,204 | 2,101 |
| **120, and at once to all after half a round of silence** | **635** | **10.9** | **3,108** | **1,190** | **1,786** |

We had expected the far peers to be the ones who wait, and the fourth row to win. The last row follows the
length of a round, so it spends writes only on a network that is fast enough to gain from them.

**Real processes gain less.** With 100 of them on 32 cores we logged, for every vote, what it had waited
for. The table has the means of one run of 15 s for each row, at `--rate 10000 --delays continents-half`.

| Batches go to all after | Wait for the proposal, ms | Wait for batches, ms | From the QC until the vote leaves, ms | Blocks/s | p99, ms |
|---|---|---|---|---|---|
| half a round | 4.3 | 7.2 | 10.9 | 8.9 | 768 |
| **a third** | 7.6 | 1.4 | 8.6 | 9.5 | 728 |
| no wait | 4.2 | 0.0 | 10.3 | 9.7 | 712 |

A pairing, a signature and a sync take about 4 ms. The rest of the time from the QC to the vote is waiting for a core, as
a whole region verifies, executes and writes at the same instant. For the same reason nothing that costs
CPU pays on that machine at 40,000 tx/s and full delays. There the three rows gave 1,304, 1,312 and 1,328 ms, and
`batch_period_ms = 25` gave 1,336, although it saves 18 ms in the lane. So the period stays at 50 ms.

The log also showed two plain wastes. A leader checked the signatures of a hundred lanes' last batches while everybody
waited, and it now does that in the view before. And in about half the runs a leader that was still starting got blamed
for missing its turn. By [the rules of that time](simulator.md#the-first-core-was-safe-and-slow-to-heal), three turns in
four then went to the authors of the first blocks, far ones included.

## Lane forkers

At 4f496e7, 33 liars who show different batches to different validators gave a p99 of 3,771 / 2,717 / 2,918 ms (`--cases
lane-forker`). A voter kept its complaints lane by lane, and each lapsed within seconds. [One memory for all
lanes](withholding.md#three-mistakes) (ea5399e) brought that to 1,831 / 1,663 / 2,130 ms.

A voter that holds a rival of the batch that a block names need not wait for the fetch before it
complains. On top of that commit this gave 1,636 / 1,609 / 1,658 ms (`FORK=1`). We left it out of the product. The
figure was well inside its limit of 4 s without it, and withholders, whom it does not touch, already did
[as much harm or more](lane-tips.md).
