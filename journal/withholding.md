# Liars who hold data back

**The problem.** A leader orders [every batch that it holds](lane-tips.md). A liar can show its batch to the leader
alone, so that all voters must stop and fetch it, and it can sit on its own members' envelopes. Our defences against
both passed short simulations, and failed longer or real runs. The aim was a worst member's p99 under 4 s with a third
lying.

**The answer.** A voter that had to wait for a batch *accused* its author. Unless a quorum accused nobody, leaders
became *cautious*, and ordered in every lane only what voters had acknowledged. It took four corrections to make that
work, and then the forecasts against liars were between 1.4 and 2.4 s.

**Since then,** caution is gone. Only [the lane that was late](../crates/consensus/README.md#3-what-one-lane-can-cost-the-others-is-bounded) waits
for acknowledgements, and [standbys](standbys.md) look after a liar's members. *Shunning*, which dropped all messages of
a peer that had sent something invalid, is gone too. [Liveness](liveness.md#what-was-deleted) says why.

The liars here are the `withholder`, which shows its batches only to some, the `lane-forker`, which shows different
batches to different validators, and the `bad-signer`, which sends bad signatures. [Testing](../crates/lab/SIMULATOR.md#liars)
lists them all.

## Three mistakes

**A memory for each lane.** A voter remembered its accusation against each lane for 2 s. So each of 33 liars had a first
offence to spend, again and again. Sixteen simulated seconds hid that, but `forecast --cases withholder --seconds 40`
gave 5,523 ms. With one memory for all lanes, whose time doubled up to 128 s, it gave 1,704 ms. That cost an honest
network about 200 ms for some seconds after a crash or a partition.

**Accusing only for a batch that came from somebody else.** In real processes, bad signers slowed 22 validators to 2.8
blocks a second with hardly a timeout. We first suspected the new limit on each peer's CPU time, but it
had dropped nothing. Our reading was that an author that forks its lane, and then answers the requests for it
itself, beats the leader's reply, so that nobody accuses it. We made a voter also accuse when a batch held up
its vote for 100 ms, and the rate went to 4.1 blocks a second.

**A liar could make its members wait longer.** With the chain healthy, the p99 on 100 real validators was still 8.6 s. A
[client](client-failover.md) gave its validator the mean of its past waits plus four deviations, which a liar with
uneven answers pushed to the cap of 5 s. We made that time follow the quick answers, and sent an overdue envelope to two
other validators at once.

## Figures

The table shows `tallyrun-lab run scenarios/liars.toml --validators 22 --liars KIND --seconds 45 --rate 3000`, with
seeds 1 and 2. Each row adds to the one above. Eight runs shared the machine in the first three rows, and four in the
last, which flatters it.

| Repair | Worst member's p99 with `withholder`, ms | With `lane-forker`, ms | With `bad-signer`, ms |
|---|---|---|---|
| One memory for all lanes | 5,216; 6,016 | 6,912; 5,088 | |
| and the client goes by quick answers | 4,672; 4,416 | 6,560; 5,472 | |
| and it sends to two others at once | 4,224; 4,224 | 6,048; 4,960 | 6,176; 6,464 |
| and a voter accuses whoever holds up its vote | 3,760 | 3,824 | 5,088 |

The next figures are single runs of 100 validators on 50 machines, with three such networks at once.

| Repair | Worst member's p99 with `withholder`, ms | With `lane-forker`, ms | With `bad-signer`, ms | With `flooder`, ms |
|---|---|---|---|---|
| One memory for all lanes | 8,640 | 8,896 | 12,544 | 5,952 |
| All of the above | 7,040 | 7,168 | 7,360 | 5,024 |

## What the one memory cost

Its time doubled with each block that had to wait. When 33 of 100 real validators died with batches half sent, four
or five blocks waited, and leaders stayed cautious for 14 s. That made the p99 2,144 ms from 10 s after the crash.
We let it double once a second at most, which gave 1,880 ms. `forecast --cases withholder --seconds 24`
still gave 1,692 and 3,005 ms for seeds 0 and 1. The real runs against liars above are from before that change.

## A fourth mistake: f+1 accusers

Bad signers still slowed the chain, with hardly a timeout. We suspected the CPU: either the search for bad
signatures, or long lanes that never commit. Both cost something, and neither was the cause. The simulator,
whose processors cost nothing, showed 3.6 blocks a second too.

We had asked for f+1 accusers so that liars alone could not force caution. But bad signers were shunned, so
a QC needed every one of the 67 honest votes. One voter that had to fetch held up the view, and yet it took 34
to make leaders cautious. The right question was the reverse: **is there a quorum that does not complain?**
Liars alone still could not force caution, unless an honest validator was down too.

The other half was that a voter accused only after it had been hurt. Under caution nobody is hurt, so
the accusations lapsed. So we made a gap or a fork in a lane count as well. It shows before any block names the
lane, and goes on showing under caution.

The table shows `tallyrun-lab forecast --cases KIND`, at the worst honest validator. "After" includes the [new choice of
leaders](leaders.md). The last variant ([`experiments/caution`](../experiments/caution)) waits only for the accusers'
acknowledgements, and counts whoever does not accuse as holding everything.

| Liars | Variant | p99 for seed 0, ms | For seed 1, ms | Blocks/s for seed 0 | For seed 1 |
|---|---|---|---|---|---|
| `withholder` | before | 1,717 | | 5.0 | |
| | **after** | 1,443 | 1,441 | 5.7 | 5.6 |
| | only accusers | 2,236 | 1,341 | 5.1 | 5.7 |
| `lane-forker` | before | 2,580 | | 4.6 | |
| | **after** | 1,473 | 1,580 | 5.4 | 5.2 |
| | only accusers | 1,678 | 2,094 | 5.1 | 4.8 |
| `bad-signer` | before | 2,537 | | 3.6 | |
| | **after** | 1,976 | 1,933 | 4.1 | 4.4 |
| | only accusers | 1,976 | 1,933 | 4.1 | 4.4 |
| `flooder` | **after** | 1,518 | 1,529 | 5.2 | 5.2 |
| | only accusers | 1,576 | 1,480 | 5.2 | 5.2 |
| all kinds, mixed | before | 3,079 | | 4.2 | |
| | **after** | 2,320 | 2,309 | 5.1 | 4.4 |
| | only accusers | 2,180 | 2,598 | 4.8 | 4.4 |

Waiting only for accusers is less code and has a better median. But
liars can then hurt each voter for the first time, and the tail is what counts. Sending batches to all at
once under caution gained nothing (1,799 ms against 1,794), for 46% more writes.

Caution for all lanes cost honest members 250 ms, so we tried once more to hold a gap against its own lane alone
(`by-lane.patch`). The p99 against bad signers fell to 1,729 and 1,392 ms, and against flooders to 1,248. But against
withholders it rose to 2,267 and 2,123 ms, because the leader that they favour sees no gap. We kept the part that has no
such price: a shunned author's lane always waited for acknowledgements, and its gaps slowed nobody else. On 100 real
validators with 33 bad signers, that took the median from 1,680 to 1,336 ms.

Three smaller things came out of reading slow seeds.

- A leader that sat on the batches of its own block cost two round trips. We made voters give up after one.
- Any useful batch bought its sender another round trip of waiting, so a liar could send them one by one. A censor that
  answered by halves slowed a catch-up to 30 blocks a second. Now only a full or a final message counts.
- A validator timed out on every leader that it shunned. When each shuns a different few, that only loses votes. Voting
  for any good block took the p99 against flooders from 1,846 and 1,954 ms to 1,592 and 1,621 (in runs of 30 s).

What the liars' own members paid is in [the client's page](client-failover.md), and the runs on real
processes are in [another page](past-test-runs.md#real-processes).
