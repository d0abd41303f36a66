# Where the healthy p99 comes from, and what shortens it

With 100 validators on `continents`, the worst validator's p99 is about 1,255 ms in message delays
alone. We looked for a small change that would cut it, with execution after the commit and the safety
rules as they are. At first we found none. [A second look](#a-second-look) took 60 ms off, and [earlier proposals](block-rate.md) some more.

All figures are from `tallyrun-lab forecast --cases healthy --seed S`, in ms, for seeds 0 / 1 / 2. They
were taken at 4f496e7 and 6efd0c9, whose healthy figures are identical. Names in capitals are variables
of the patch in [`experiments/latency`](../experiments/latency).

## The tail

Pooling three runs of 30 s by the author's region (`DUMP`):

| Region | 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| Delay to a quorum | 125 | 150 | 150 | 175 | 200 |
| p50 | 931 | 977 | 973 | 1,002 | 1,034 |
| p99 | 1,123 | 1,194 | 1,159 | 1,219 | 1,238 |

An envelope of region 4 waits 277 ms on average for a leader to order it, and 759 from there to its
certificate. For the slowest hundredth these are 465 and 793, so the tail is nearly all in the wait for
a block. It has one shape. Every one of those envelopes had missed the block of a leader in region 1 or
3, which are 200 ms away, and 89% were then ordered by a leader back in region 4. So the wait is the
longest link three times over: the batch goes out and just misses, that block comes back, and the next
goes out to the voters. Three rounds follow: two of votes and one of endorsements.

## What we tried

Writes are packets a second from each validator. Without slashes, a figure is the median of the seeds.

| Variant | p50 | p99 | Blocks/s | Writes |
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

**Batches.** At 5 ms every envelope of this load is sealed as it comes, so 30 ms is all that any timing
of batches could gain, also one aimed at each leader's turn. It doubles the batches that every validator
handles, whose cost the simulator does not count. Validators with CPU to spare can set
`batch_period_ms`.

**Who gets a batch at once.** The third leader ahead is worth 75 ms. Sending to everybody at once gains
nothing more. Marks only when needed save under 2% of the writes, and would need a new signal, because a
cautious leader wants marks also from those who accuse nobody.

**Fewer writes.** `lazy_ms = 120` saves 13% of the writes for 10 ms of p50. At 20 us a write that is
0.005 of a core, which is too little to move the default.

**When to propose.** This was our wrong guess. Far leaders hold up their views, and we expected 100 ms
from letting them propose as soon as they have the parent. Blocks did come faster, and the p99 stayed.
An earlier cut is also missed by more batches, and in the case that makes the tail the parent itself
arrives too late to gain anything. Rule 6 would have had to cover one more view, too. Proposing later
helps only central leaders, whose blocks are not in the tail.

**Who leads** is the one thing that moves it. These rows are upper bounds, since the schedule is simply
told the regions. Leaving out a fifth of the validators gains under 40 ms. To gain 95 it must leave out
40, which is more than the bench holds, and 33 liars in the central regions would then have 55% of the
turns by being fast. We would not pay that.

## A second look

A forecast takes a minute, so we wrote the delays alone into 70 lines (`experiments/latency/model.py`),
which tries a design in a tenth of a second. It runs some 50 ms below the simulator.

| Design | p99 | Blocks/s | |
|---|---|---|---|
| Everybody leads alike | 1,193 | 5.5 | |
| Proposals 60 ms before the own vote | 1,184 | 5.9 | More blocks, and no shorter wait |
| A separate vote to commit | 1,178 | 5.5 | Half as many signatures again |
| Leaders in the best tour of the regions | 1,145 | 5.4 | The chain would have to know the map |
| **Without the farthest 20 as leaders** | **1,163** | **5.8** | [Built](leaders.md) |
| Without the farthest 33 | 1,132 | 6.0 | Liars could lead half the views |
| Commit at once on all 100 votes | 1,071 | 5.5 | See below |

The fast path gains most, and nothing as soon as one validator of a hundred is down, which is the usual
state of such a network. It would also put last votes into timeouts, and uncertified parents into rule 2.
Executing before the commit would hide the round of endorsements, but only committed blocks are executed.

**Lazy batches held up votes.** At half delays the simulator made 10.2 blocks a second, and 11.0 with
`--lazy-ms 0`. A batch that rides with its author's vote makes everybody wait for that vote, so a round
lasts as long as the slowest author and not the quorum. The 80 ms had been chosen at full delays.

| With a fifth excused, seed 0 | Half: p99 | Blocks/s | Writes | Full: p99 | Writes |
|---|---|---|---|---|---|
| `lazy_ms` 80 | 654 | 10.2 | 2,404 | 1,206 | 1,817 |
| 50 | 633 | 10.8 | 3,027 | 1,187 | 2,213 |
| 0 | 629 | 11.0 | 4,220 | 1,187 | 3,137 |
| 120, and at once to those not in our last QC (`far-peers.patch`) | 644 | 10.6 | 2,883 | 1,204 | 2,101 |
| **120, and at once to all after half a round of silence** | **635** | **10.9** | **3,108** | **1,190** | **1,786** |

We had expected the far peers to be the ones who wait, and that variant to win. The last row follows the
length of a round, so it spends writes only on a network that is fast enough to gain from them.

**Real processes gain less.** With 100 of them on 32 cores we logged, for every vote, what it had waited
for. Means in ms, from one run of 15 s each at `--rate 10000 --delays continents-half`:

| Batches go to all after | For the proposal | For batches | From the QC until the vote leaves | Blocks/s | p99 |
|---|---|---|---|---|---|
| half a round | 4.3 | 7.2 | 10.9 | 8.9 | 768 |
| **a third** | 7.6 | 1.4 | 8.6 | 9.5 | 728 |
| no wait | 4.2 | 0.0 | 10.3 | 9.7 | 712 |

A pairing, a signature and a sync take about 4 ms. The rest of the third column is waiting for a core, as
a whole region verifies, executes and writes at the same instant. For the same reason nothing that costs
CPU pays at 40,000 tx/s and full delays there: the three rows gave 1,304, 1,312 and 1,328, and
`batch_period_ms = 25` gave 1,336, although it saves 18 ms in the lane. So the period stays at 50.

The log also showed two plain wastes. A leader checked a hundred tips' signatures while everybody waited,
and now does that in the view before. And in about half the runs a leader that was still starting got
blamed for its turn, after which three turns in four went to the first authors, far ones included.

## Lane forkers

At 4f496e7, 33 lane forkers gave a p99 of 3,771 / 2,717 / 2,918 (`--cases lane-forker`). A voter kept its
accusations lane by lane, and each lapsed within seconds. One memory for all lanes (ea5399e) brought
that to 1,831 / 1,663 / 2,130.

A voter that holds a rival of the batch that a block names need not wait for the fetch before it
accuses. On top of that commit this gives 1,636 / 1,609 / 1,658 (`FORK=1`). It is not in the product: the
figure is well inside its limit of 4 s without it, and withholders, whom it does not touch, already do
[as much harm or more](lane-tips.md).
