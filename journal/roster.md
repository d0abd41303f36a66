# The roster

**The decision.** From protocol 3 and 16 validators on, five seats take turns, a majority's complaints evict a slow leader, and the seats then stand still. A lease bounds what liars can do if they hold all five.
[The rules and the proof](../docs/internals/liveness.md#the-roster) are in the manual.

## The problem

With a third lying, the worst member's p99 was 3 to 8 s for as long as the liars liked ([K20](bugs/k20-slow-results.md)). [Terms](terms.md) and [overlapping views](overlapping-views.md) had both lost. One bad turn makes 0.5 to 2.8 s of envelopes slow, and a p99
allows one in a hundred. So no rotation that gives liars a third of the turns can do, and nor can one that benches each liar after its first: 33 first turns fall into one rotation. Bad turns must come at a rate that does not depend on how many lie.

## What each part gains

A prototype in the core of 0.4.1 had a switch for each part. These are its figures: the worst member's p99 in seconds, by `forecast --members` among 31 over 120 s, as the range of three seeds.

| Liars | The rotation | Parts | All parts |
|---|---|---|---|
| `glutton` | 3.9-6.6 | Five seats without verdicts 4.2-6.5. Verdicts with 15 seats 1.9-3.9. Five seats with verdicts 1.4-2.1 | 1.4-2.1 |
| `withholder` | 2.5-3.6 | Lasting distrust alone 2.9-3.3. All but that 2.2-2.7 | 1.9-2.2 |
| `starver` | 1.7-1.8 | Lasting distrust alone 1.5-1.7. No push 1.7-1.9 | 1.5-1.8 |

Since lasting distrust gains nothing against withholders by itself, only epochs with a roster have it.

## What failed in the prototype

- **The first design let five lying seats halt the network.** They missed one turn for a standstill, and then wrote every block quickly and without honest lanes. Among 100 that chance comes about hourly. The lease is the remedy. A guest leader in every eleventh view was
  tried too, and let all ten concealers in.
- **Liars can censor while they order every lane.** By stopping the chain's clock they stopped every rescue, for 54 s despite the lease. So the time and the certificate can be overdue too.
- **Without relays,** liars kept their blocks from honest successors, got those evicted, and wrote 75 to 95% of the blocks.
- **A standstill of 1,024 blocks** left concealers a p99 of 2.2 to 2.6 s over ten minutes.
- **Strikes,** by which one author unseats a leader that leaves its lane out, gained 0.2 s against one attack, and honest validators struck each other under loss. They were not built.
- **A bench that releases nobody** would stay spoiled for hours after a minute's slowdown, which benches five or six honest leaders.
- **Among four validators** a recovery missed its 5 s in one seed of 300. Below 16, the seats are most of those who may lead, so those networks keep the rotation.

## What failed in the product, before its release

| The attack | What it did | The remedy |
|---|---|---|
| A liar declines its turn towards all but its deputy, and then leads slowly | All timed the view against the honest deputy. Among 16, that made 160 evictions of honest leaders in 120 s, and a p99 of 4.0 s | A view is charged to the leader whose turn it is, as a missed turn is |
| A liar fills its lane, at the seats alone, with batches that lead nowhere | The seats had no room for the true ones: four lapses in 120 s | A signed batch from another peer makes room, and the seats show any fork that they hold |
| A liar gives the seats its batches unsigned | They would drop the lane, and all others would find it overdue | They let go of what is unsigned, and verify that author's batches from then on |
| Liars send their complaints to all but the seats, or date them ahead | Others would see a verdict that no leader can carry | A verdict is passed on, and a complaint counts only once its view has come |
| Liars end epoch after epoch, by replacing their keys | Each began with a new lease and without hindsight | A new lease must be earned by a renewal, and what waits through a whole epoch is overdue |
| Liars hold old complaints back until the lease has lapsed | Each of their blocks could take the next honest leader's turn | Beyond the lease a verdict takes no turn that is fixed |
| Five lying seats all let their views fail | They kept the turns for 12 views, and commits paused for 14 s | After five views without a block the rotation has the turn |
| A liar gives everybody large batches that it has not signed | Voters announced them as waiting, and the seats fetched them and threw them away, in every view. A validator of `liars-long` took in 1 MB a second of answers, and a forecast put 740 KB down to this | A batch is verified before it is announced |
| Liars fail several views at once | The honest leader after them has no acknowledgements | Whoever finds a lane overdue acknowledges it to everybody. Otherwise that is [CO32](bugs/co32-a-sudden-leader-lacks-acknowledgements.md) |

The first two and the last three showed in runs, and the others were found by reading.

Three things in the prototype would have evicted honest leaders. An idle leader waits 200 ms for work, so an idle view gets that much more. In an outage every validator would complain of the leader of the moment, so one that does not hear a quorum does not.
And with a third silent, views on [small machines](where-the-time-goes.md) took 371 ms, which is over 1.4Δ. Liars who vote only for each other would then have got every honest leader evicted. So the allowance follows the median of the last 15 leaders.

## What the product does

These are from `forecast --members --validators 31 --batch-period-ms 50 --seconds 600 --seed 7201`, just before the roster's commit. Each ran once, and none had a lapse or evicted an honest leader.

| Liars | The worst member's p99 in ms: first 20 s; 600 s; second half | `slow_seconds` | Evictions |
|---|---|---|---|
| `last-moment-leader` | 2,960; 1,256; 1,224 | 2.7 | 3 |
| `concealer` | 4,288; 1,544; 1,224 | 5.0 | 3 |
| `sitter` | 5,248; 1,904; 1,320 | 5.3 | 4 |
| `worst` | 2,544; **2,112**; 1,664 | 7.9 | 4 |

Captures cost more. Among 31, with an epoch ending meanwhile, the worst second took 6 s beside a `captor` and 13 s beside a `tyrant`, and no batch was kept out for more than 23 views. Among 100, with all 33 liars in a row in the order, it was 42 views, of the 58 allowed.

The next are of real processes at 594ba74e, on a machine with 32 EPYC cores, once each. `liars-long` had 12 of the cores, and the last two kinds ran for 290 s.

| `liars-long` | The worst member's p99 in ms: first 20 s; after the first minute | `slow_seconds` | Verdicts; lapses |
|---|---|---|---|
| Mixed | 2,992; 1,768 | 2.9 | 0; 0 |
| `last-moment-leader` | 2,080; 1,544 | 0.5 | 1; 0 |
| `sitter` | 4,992; **2,032** | 16.3 | 4; 0 |

Without liars there was no verdict and no lapse. In three alternating runs of 30 s, `jitter` had a p99 of 1,872, 1,376 and 1,376 ms before the roster, and 1,416, 1,368 and 1,360 with it. In one of 25 s, `quayline-local` had 1,336 and 1,320.
Twelve scenarios of faults ran with their 16 validators on four cores. Ten met their limits. `restart-all` took 5,728 ms to recover and `partition-firewall` 5,774, and the build before was not run there. Outages brought up to two verdicts against honest leaders.

## The long runs

These came after [the client's trials](one-lead.md#trials). The first are `forecast --members --validators 100 --seconds 1200` with seeds 8101 to 8103, before a lead's mean delay aged. Each took a core for 43 to 54 minutes. No envelope expired, no lease lapsed, and no honest leader was evicted.

| Liars | The worst member's p99 in ms: first 20 s | 20 minutes | `slow_seconds` |
|---|---|---|---|
| `concealer` | 4,480; 4,928; 6,304 | 1,656; 1,312; 2,272 | 10.8; 6.9; 13.7 |
| `sitter` | 4,928; 4,896; 3,248 | 1,424; 1,520; 1,384 | 3.6; 6.2; 2.6 |
| `worst` | 4,352; 5,600; 2,848 | 2,096; 1,848; 1,976 | 14.7; 8.7; 11.4 |

The next are `forecast --members --validators 31 --batch-period-ms 50 --seconds 1800 --seed 8201`, before blocks were [put off for a bare quorum](bare-quorum.md#later-blocks-and-more-batches). [Another seed](#the-releases-forecasts) has the other kinds.

| Liars | The worst member's p99 in ms: first 20 s; 30 minutes | `slow_seconds` | Evictions of liars + of honest leaders; lapses |
|---|---|---|---|
| `bad-signer` | 2,272; 1,352 | 1.1 | 0+0; 0 |
| `baiter` | 3,168; 1,368 | 5.8 | 8+0; 0 |
| `captor` | 5,440; 1,616 | 3.9 | 1+0; 1 |
| `client-liar` | 1,688; 1,136 | 0.3 | 0+0; 0 |
| `clock-stopper` | 5,216; 1,344 | 1.1 | 1+0; 1 |
| `concealer` | 3,024; 1,472 | 12.8 | 8+0; 0 |
| `framer` | 1,448; 1,352 | 0.0 | 0+0; 0 |
| `glutton` | 2,368; 1,240 | 3.2 | 8+0; 0 |
| `junk` | 2,176; 1,360 | 0.6 | 5+0; 0 |
| `laggard` | 2,960; 1,768 | 8.9 | 1+0; 1 |
| `lane-forker` | 2,144; 1,360 | 0.7 | 0+2; 0 |
| `last-moment-leader` | 2,256; 1,240 | 3.2 | 8+0; 0 |
| `phantom` | 1,976; 1,360 | 0.2 | 1+0; 0 |
| `picker` | 1,816; 1,512 | 0.8 | 0+0; 0 |
| `saboteur` | 2,960; 1,360 | 5.5 | 8+0; 0 |
| `sitter` | 4,080; 1,472 | 5.0 | 5+0; 0 |
| `sitting-concealer` | 5,984; 1,488 | 11.8 | 5+0; 0 |
| `skimmer` | 1,784; 1,632 | 0.0 | 0+0; 0 |
| `sleeper` | 2,912; 1,232 | 2.1 | 3+0; 0 |
| `spender` | 3,536; 1,352 | 2.8 | 3+0; 0 |
| `starver` | 1,696; 1,440 | 0.0 | 0+0; 0 |
| `turncoat` | 2,528; 1,448 | 1.1 | 0+0; 0 |
| `tyrant` | 7,968; 1,568 | 13.5 | 12+0; 0 |
| `withholder` | 2,560; 1,400 | 1.8 | 5+0; 0 |
| `worst` | 3,568; 1,584 | 4.6 | 3+0; 0 |

The last are of real processes at e4657c51, with seed 9201, once each, on 16 EPYC cores. The first 20 s of 0.4.1 are of `liars --validators 40 --loss 0.1 --seconds 20`.

| `liars-long` | The worst member's p99 in ms: first 20 s of 0.4.1; first 20 s | After the first minute | `slow_seconds` |
|---|---|---|---|
| Mixed | 3,744; 2,832 | 1,800 | 1.8 |
| `sitter` | 6,272; 5,472 | 1,688 | 7.5 |
| `last-moment-leader`, for 20 s only | 4,512; 1,456 | | |

In the calms of `bad-day` the worst member's p99 was 1,896 ms, and 2,112 under 0.4.1. Its slowest recovery took 3,644 ms, and 3,496 under 0.4.1.

## The release's forecasts

These are `forecast --members --validators 31 --batch-period-ms 50 --seconds 1800 --seed 974101` at dfe9cccf. Of 51 cases, 42 ran to their end, and **two missed 2 s.** The aim was three seeds of each, which would have taken some 30 hours of a core.
These did not run with this seed, and have only the figures above: `bad-signer`, `client-liar`, `clock-stopper`, `framer`, `junk`, `lane-forker`, `phantom`, `spender`, `withholder`.

| Liars | The worst member's p99 in ms: first 20 s; 30 minutes | `slow_seconds` | Evictions of liars + of honest leaders; lapses |
|---|---|---|---|
| `baiter` | 4,992; 1,440 | 8.9 | 11+0; 0 |
| `bender` | 2,048; 1,344 | 0.3 | 1+0; 0 |
| `boycotter` | 5,472; 1,840 | 3.0 | 2+0; 1 |
| `captor` | 5,504; 1,976 | 13.7 | 2+0; 1 |
| `censor` | 3,296; 1,504 | 1.9 | 7+0; 0 |
| `clogger` | 4,928; 1,368 | 8.4 | 11+0; 0 |
| `concealer` | 4,928; **2,040** | 18.4 | 11+0; 0 |
| `costly` | 2,576; 1,480 | 1.2 | 7+0; 0 |
| `double-voter` | 1,576; 1,400 | 0.0 | 10+0; 0 |
| `equivocator` | 1,584; 1,496 | 0.0 | 0+0; 0 |
| `eraser` | 3,728; 1,328 | 0.3 | 2+0; 0 |
| `false-certifier` | 1,600; 1,488 | 0.0 | 0+0; 0 |
| `false-root` | 2,336; 1,360 | 0.5 | 6+0; 0 |
| `flooder` | 1,616; 1,544 | 1.8 | 4+0; 0 |
| `glutton` | 3,616; 1,312 | 6.1 | 11+0; 0 |
| `laggard` | 2,976; **2,320** | 71.6 | 2+0; 1 |
| `large-forker` | 2,208; 1,328 | 0.6 | 0+0; 0 |
| `last-moment-leader` | 3,328; 1,312 | 5.7 | 11+0; 0 |
| `masker` | 3,008; 1,240 | 4.0 | 7+0; 0 |
| `mixed` | 2,192; 1,440 | 1.0 | 8+0; 0 |
| `mute-leader` | 2,640; 1,208 | 1.4 | 11+0; 0 |
| `picker` | 2,112; 1,512 | 0.5 | 0+0; 0 |
| `saboteur` | 4,384; 1,384 | 8.2 | 11+0; 0 |
| `shunner` | 1,696; 1,240 | 0.0 | 2+0; 1 |
| `sitter` | 2,544; 1,360 | 3.6 | 5+0; 0 |
| `sitting-concealer` | 3,776; 1,368 | 9.3 | 5+0; 0 |
| `skimmer` | 1,824; 1,648 | 0.1 | 0+0; 0 |
| `sleeper` | 3,680; 1,224 | 4.0 | 6+0; 0 |
| `starver` | 1,704; 1,472 | 0.0 | 0+0; 0 |
| `time-bomb` | 2,032; 1,224 | 0.3 | 11+0; 0 |
| `turncoat` | 2,160; 1,416 | 0.9 | 0+0; 0 |
| `tyrant` | 8,000; 1,472 | 13.3 | 11+0; 0 |
| `uncertifier` | 2,720; 1,240 | 2.3 | 2+0; 1 |
| `usurper` | 3,744; 1,552 | 6.2 | 7+0; 0 |
| `worst` | 3,760; 1,776 | 5.4 | 3+0; 0 |

`answer-bender`, `chatterer`, `copier`, `link-abuser`, `misleader`, `share-liar`, `smuggler` all gave 1,008 ms, so they have no effect in a forecast, and it says nothing about them.

**With this seed `laggard` kept results above 2 s for good:** the second half took 2,352 ms. We have not traced why. The code is not the cause of the difference, since seed 8201 still gives 1,768, and seed 974102 gives 1,696. With that seed `concealer` gives 1,232.

## What it costs

A block carries the consents themselves, as Ed25519 signatures, which are 3.6 KB among 100 in about every fourth block. One sum of BLS signatures would be 100 bytes. But it needs all consents to be of one view, and a search when the sum is bad, so it was not built.
