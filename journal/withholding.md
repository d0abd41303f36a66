# Liars who hold data back

[Optimistic tips](lane-tips.md) rest on noticing when authors withhold, and members rest on
[leaving](client-failover.md) a validator that sits on their envelopes. Both passed short simulations
and failed longer or real runs. The aim is a worst member's p99 under 4 s with a third lying. **On real
machines four kinds of liar, and a mix of all, still miss it.**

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

## What is left

Against withholders the chain is well: no timeout, and a longest gap of 0.5 s. We take the tail to be
the liars' own members moving away, which across a real network also pays for asking a witness and for
new connections, at up to 400 ms a round trip. Keeping connections to a few standby validators open is
the next thing to try.

Against bad signers and flooders the chain itself runs at 2.8 and 2.2 blocks a second at this size,
and we have not found out why. Honest validators spend 0.2 of a core answering the flooders' queries.

## What the one memory cost

It counted each block that had to wait. When 33 of 100 real validators died with batches half sent, four
or five blocks waited, and leaders stayed cautious for 14 s: a p99 of 2,144 from 10 s after the crash.
It now counts once a second at most. That gave 1,880, and `forecast --cases withholder --seconds 24`
still gives 1,692 and 3,005 for seeds 0 and 1. The real runs against liars above are from before it.
