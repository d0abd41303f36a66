# Liars who hold data back

[Optimistic tips](lane-tips.md) rest on noticing when authors withhold, and members rest on
[leaving](client-failover.md) a validator that sits on their envelopes. Both passed short simulations
and failed longer or real runs. The aim is a worst member's p99 under 4 s with a third lying.

## Three mistakes

**A memory for each lane.** Sixteen simulated seconds hid it; `forecast --cases withholder --seconds 40`
gave 5,523 ms. An accusation lapsed in 2 s, and each of 33 liars had a first offence to spend. One
memory for all lanes, doubling to 128 s, gave 1,704. It costs an honest network about 200 ms for some
seconds after a crash or a partition.

**Blaming only what came second-hand.** In real processes, bad signers slowed 22 validators to 2.8
blocks a second with hardly a timeout. We first suspected the new limit on each peer's CPU time, but it
had dropped nothing. Our reading was that an author that forks its lane and then answers requests
itself beats the leader's reply, so that nobody accuses it. A voter now also accuses when data holds up
its vote for 100 ms, and the rate went to 4.1.

**Patience that a liar could teach.** With the chain healthy, the p99 on 100 real validators was still
8.6 s: a member waited for its mean plus four deviations, which an uneven liar pushed to the cap of
5 s. Patience now follows the quick answers, and an overdue envelope goes to two others at once.

## Figures

`tallyrun-lab run scenarios/liars.toml --validators 22 --liars KIND --seconds 45 --rate 3000`, seeds 1
and 2, worst member's p99 in ms. Eight runs shared the machine in the first three rows and four in the
last, which flatters it.

| | withholder | lane-forker | bad-signer |
|---|---|---|---|
| one memory | 5,216; 6,016 | 6,912; 5,088 | |
| and patience | 4,672; 4,416 | 6,560; 5,472 | |
| and two at once | 4,224; 4,224 | 6,048; 4,960 | 6,176; 6,464 |
| and blame for holding up | 3,760 | 3,824 | 5,088 |

At 100 validators on 50 machines, three such networks at once, one run each:

| | withholder | lane-forker | bad-signer | flooder |
|---|---|---|---|---|
| one memory | 8,640 | 8,896 | 12,544 | 5,952 |
| all of the above | 7,040 | 7,168 | 7,360 | 5,024 |

## What the one memory cost

It counted each block that had to wait. When 33 of 100 real validators died with batches half sent, four
or five blocks waited, and leaders stayed cautious for 14 s: a p99 of 2,144 from 10 s after the crash.
It now counts once a second at most. That gave 1,880, and `forecast --cases withholder --seconds 24`
still gives 1,692 and 3,005 for seeds 0 and 1. The real runs against liars above are from before it.

## A fourth mistake: f+1 accusers

Bad signers still slowed the chain, with hardly a timeout, and we suspected the CPU: the search for bad
signatures, or long lanes that never commit. Both cost something, and neither was the cause. The simulator,
whose CPUs are free, showed 3.6 blocks a second too.

We had asked for f+1 accusers so that liars alone could not force caution. But bad signers are shunned, so
a QC needs every one of the 67 honest votes. One voter that must fetch holds up the view, and it took 34
to make leaders careful. The right question is the reverse: **is there a quorum that does not complain?**
Liars alone still cannot force caution, unless an honest validator is down too.

The other half was that a voter complained only after it had been hurt, and under caution nobody is, so
the complaints lapsed. A gap or a fork in a lane now counts as well. It shows before any block names the
lane, and goes on showing under caution.

`tallyrun-lab forecast --cases KIND`, p99 in ms at the worst honest validator, and blocks a second:

| | withholder | lane-forker | bad-signer | flooder | mixed |
|---|---|---|---|---|---|
| before, seed 0 | 1,717; 5.0 | 2,580; 4.6 | 2,537; 3.6 | | 3,079; 4.2 |
| **now**, seed 0 | 1,443; 5.7 | 1,473; 5.4 | 1,976; 4.1 | 1,518; 5.2 | 2,320; 5.1 |
| seed 1 | 1,441; 5.6 | 1,580; 5.2 | 1,933; 4.4 | 1,529; 5.2 | 2,309; 4.4 |
| waiting only for accusers, seed 0 | 2,236; 5.1 | 1,678; 5.1 | 1,976; 4.1 | 1,576; 5.2 | 2,180; 4.8 |
| seed 1 | 1,341; 5.7 | 2,094; 4.8 | 1,933; 4.4 | 1,480; 5.2 | 2,598; 4.4 |

"Now" includes the [new schedule](leaders.md). The last rows ([`experiments/caution`](../experiments/caution))
count whoever does not complain as holding everything. That is less code and has a better median, but
liars can then hurt each voter for the first time, and the tail is what counts. Sending batches to all at
once under caution gained nothing (1,799 against 1,794) for 46% more writes.

Caution for all lanes costs honest members 250 ms, so we tried once more to hold a gap against its own
lane alone (`by-lane.patch`). Bad signers fell to 1,729 and 1,392, and flooders to 1,248, but withholders
rose to 2,267 and 2,123: the leader that they favour sees no gap. We kept the part that has no such price.
A shunned author's lane is always ordered by the marks, and its gaps slow nobody else. On 100 real
validators with 33 bad signers the median went from 1,680 to 1,336.

Three smaller things came out of reading slow seeds:

- A leader that sits on the batches of its own block cost two round trips. Voters now give up after one.
- Any useful batch bought its sender another round trip of patience, so a liar could dribble. A censor that
  half answered slowed a catch-up to 30 blocks a second. Only a full or a final message counts now.
- A validator timed out on every leader that it shunned. When each shuns a different few, that only loses
  votes. Voting for a good block took flooders from 1,846 and 1,954 to 1,592 and 1,621 (30 s).

What the liars' own members pay is in [the client's journal](client-failover.md), and the runs on real
processes are in [Testing](../docs/testing.md#real-processes).
