# A third copy while every vote is needed

**The problem.** With a third silent, 100 machines took [2,752 ms](where-the-time-goes.md). In `forecast`, a loss of 0.1% adds 0.3 s to that case, so the idea was to send votes twice.

**The answer.** They already were: a link sends each short urgent frame twice, 10 ms apart. The forecast's loss is of writes that no link repairs. What gets past the second copy is a burst, so while f validators
are unreachable **a third copy follows 40 ms later.** Endorsements are then urgent too, since among the batches they would get none. It adds half to the urgent bytes, which then go to a third fewer peers.

## Where the time goes

`tallyrun-lab forecast --members --cases killed --seconds 20 --seed 5`, among 100, gives the worst member these p99s in the second half:

| Free processors | With `--processors` | With `--loss 0.1`, never repaired |
|---|---|---|
| 1,368 | 1,396 | 1,612 |

These are real packets, before the change. The command was `tallyrun-lab run scenarios/silent-third.toml --validators 40 --seconds 32`, on 32 EPYC cores, with seeds 8100 to 8102. A loss of 0.3% among 40 hits a round about as often as 0.12% does among 100.

| Loss | Worst member's p99 from 10 s after, ms | Median of the whole run | Blocks a second |
|---|---|---|---|
| None | 1,384, 1,376, 1,392 | 988, 1,048, 992 | 4.4, 4.2, 4.5 |
| 0.3%, one by one | 1,624, 1,672, 1,440 | 1,008, 1,004, 1,000 | 4.2, 4.3, 4.4 |
| 0.3%, in bursts of 20 ms | 1,696, 1,576, 1,912 | 1,088, 1,096, 1,120 | 4.0, 4.0, 3.9 |

The emulator fell behind in the second run without loss, and in the third with bursts.

Scattered loss moves neither the median nor the blocks, so the links repair it. It does move the worst member. We take that for TCP, since a member whose home is silent goes to a far validator, but we did not trace it.
Bursts slow the chain itself: after a first copy is lost in one, the second is lost three times in five, and a copy at 50 ms once in twelve.

**So loss does not explain 2,752 ms.** In that run the hosts held back up to half of some machines' cores, and a bare quorum waits for its slowest. No change to the links helps there.

## What the third copy gains

`silent-third --rate 1000 --accounts 10000 --seconds 36 --loss 1 --loss-burst 20` ran with 16 validators on four cores of a busy machine, old and new in turn, with seeds 11 to 13. The new build also had later changes to the client.

| | Worst member's p99 from 10 s after, ms | The seconds' median then | Blocks a second |
|---|---|---|---|
| Two copies | **2,112,** 1,744, 1,832 | 1,240, 1,140, 1,205 | 3.7, 3.9, 3.7 |
| Three | 1,856, 1,648, 1,824 | 1,112, 1,058, 1,170 | 3.9, 4.2, 3.8 |

The emulator fell behind in the first of the old runs. In the links' own simulation, a burst of 40 ms delays a vote by at most 52 ms, where it cost a round trip.

The core could have repeated its messages instead. But each repeat would then be decoded and looked up, where a link drops a copy for nothing. A link counts as down after 3 s, so the third copy begins only then.
