# Why flooders slowed the chain

With 33 `flooder`s among 100 validators the chain made 2.2 blocks a second, and the worst member's p99
was 5,024 ms, on 50 machines. Ten times a second each flooder sends a burst to one common victim and to
one other honest validator: a junk batch of 48 KB, a junk proposal, signatures for the far future, and
requests for all blocks and all batches since the genesis.

The figures below are from one machine of 32 cores that other work kept between half and fully busy, so
they are noisy. Each is one run of

    tallyrun-lab run scenarios/liars.toml --validators 100 --liars flooder --seed S --seconds N

## The cause

`forecast --cases flooder`, where CPUs are free, gave 4.9 blocks a second, so it was not the protocol.
In a real run the thread that answers queries was the busiest of an honest validator, ahead of ordering.

An answer is up to 8 MiB of batches and 128 blocks. Each peer had a budget, but it is charged after the
answer, and a flooder comes back to the same validator only every seven seconds, by when its debt is
paid. So every honest validator read, hashed and encrypted five such answers a second, within its
budget, and the flooders, whose votes the others counted on, decoded them.

## Options

**A smaller budget** would slow those who really catch up, most of all when a third return together. We
did not build it.

**Send nobody what it has shown that it holds.** A validator votes only when it has the block's ancestors
and their batches. So a voter's request for blocks is trimmed to what was not committed when it voted,
and one for committed batches is ignored. A validator that is catching up does not vote. The only question
is when to stop believing the vote, since its sender may lose its disk:

| | Seconds | Queries, cores | Blocks/s | Worst p99, ms |
|---|---|---|---|---|
| Before, on a full machine | 25 | 0.080; 0.068 | 1.7; 1.5 | 20,864; 21,248 |
| For 2 s | 25 | 0.001 | 4.4 | 2,496 |
| | 60 | 0.001 | 3.8; 3.9 | 2,448; 3,376 |
| For 2 s, or until a probe, believed once in 10 s | 25 | 0.066 | 3.9 | 3,536 |
| Until it counts as silent, about 0.7 s | 60 | 0.001; 0.002; 0.004 | 3.9; 4.2; 4.2 | **4,960**; 2,352; 2,112 |
| The same, counting votes for blocks that we lack (chosen) | 60 | 0.000; 0.000 | 4.2; 4.3 | 2,496; 2,480 |

Consensus and the client also changed between these runs. Two seconds keeps a validator waiting that
comes straight back with an empty disk. Believing its probe cures that, but a flooder probes too. The last
row closes a gap that showed as bursts of dropped queries, which we put down to the victim: it shuns the whole
gang, so it often lacks their blocks, and votes for those did not count.

The 4,960 is a miss, and all from its last ten seconds, in which the queries took no more than before.
A compiler and another network were running then, and the machine was 11% idle. We think that was the reason, but did not
prove it. The 3,376 is from a machine that was 1% idle.

Catching up is as fast as it was. In `empty-disk`, with old and new side by side, the five answered again
after 2,464-3,639 ms and 2,748-3,574 ms, and with the chosen rule after 2,337-3,638 ms. In `rejoin --accounts
5000000 --seconds 90` the empty one answered after 4,778 ms before, and 5,106 ms with the first rule.

## Found on the way

These came from reading the code. They have tests, but no run shows what they gain.

- The vote that completed a quorum paid for checking it, and for the search if a signature was bad. In a
  busy turn a peer's share is under 1% of the thread, so 4 ms got an honest peer's frames dropped. A
  signature now costs its sender no more than filing it.
- A peer over its share was still read and decrypted, at no charge. Bytes now count, and its link is
  paused, so an honest peer loses nothing unless it is far over.
- A search of the archive that found nothing cost its asker 16 KiB. It now costs its time.
- Unfinished frames could hold 48 MiB for each liar. The links now take no frame longer than an honest
  message, which makes it 6.4 MiB at this size.

## Wrong guesses

We expected the victim's ordering thread to drown in junk. Where we looked, after the fix, no frame was
dropped in any validator. And a forecast of 16 s made the protocol look untouched, while one of 60 s does not.

## What is left

The chain still falls from 5 to 4 blocks a second within a minute, and the aim of 2 s is missed. That is
the protocol's part. `forecast --cases flooder --seconds 60 --seed 2`, with parts of the liar turned off,
before the later changes to leaders and shunning:

| The flooder sends | Blocks/s | p99, ms |
|---|---|---|
| everything | 3.7 | 2,809 |
| no junk batches | 3.9 | 2,281 |
| nothing that gets it shunned | 4.4 | 2,016 |
| neither | 4.5 | 1,468 |

A flooder that never votes cannot be told from a validator that is catching up, and is served up to the
budget of 64 MiB/s and half a core. On one machine 67 validators cannot all afford that: with the flooder's
votes left out, and the machine full, the chain made 0.7 blocks a second and the p99 was 25,344 ms. We have
not tried it on separate machines. A voter that asks only for uncommitted batches is served up to the budget too.

## Since then

The rule that a voter is sent no history is gone, since 81242f7. It answered this one script, and the last
paragraph above shows that a liar only had to stop voting. All queries now share one budget, with a queue for each
peer ([liveness](liveness.md#what-was-deleted)). The budget is a setting, and validators that share a machine share it too.
