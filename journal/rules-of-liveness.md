# What each rule of liveness is worth

**The problem.** A review of adf62e6 turned off 40 rules of liveness one by one, and for twelve no test noticed. Meanwhile the simulator
had seeds that recovered too slowly, new networks benched a validator for starting late, and slow liars sometimes led half of the views.

**The answer.** `experiments/weakened-rules/liveness.py` turns off each rule, and a transcript must fail. The election and the
clock got small changes, and a fault in the start was mended. Two rules that were meant to speed up a recovery were built, measured and dropped.

## Rules that no test missed

Our first run had 22 survivors among 49, five of them rules that were new that day. Before writing a test, we asked a forecast what the doubtful ones are worth. These are the
p99 in ms at the worst of 25 validators, for two seeds. `--loss 1` loses messages for good.

| Rule turned off | A third killed, `--loss 1` | Healthy | Verdict |
|---|---|---|---|
| None | 2,204; 2,285 | 977; 980 | |
| A new certificate goes to two near peers | 3,078; 3,194 | | Kept |
| A leader sends its block again | 2,747; 2,342 | | Kept |
| A batch goes at once after a quiet spell | 2,657; 2,615 | 975; 979, with a fifth fewer packets | Kept, since on an idle chain no vote would take the batch along |
| A leader proposes before its own vote | 2,224; 2,276 | 985; 1,002, and 5.4 blocks a second for 5.8 | Kept, for [the rate of blocks](block-rate.md) |

One rule went without a forecast, in which signatures cost nothing. The next leader checked each batch's signature as it came, so as not to check a hundred when it
proposes. By arithmetic that saved about 5 ms of a view of 170.

Another went once suspects got no vote as leaders. Their proposals are now dropped, so a validator no longer counts each peer's bad ones.

Writing the test for the quiet spell found a fault. After a pause, a new batch passed for an overdue one while it waited for the disk, so a lane
with little traffic sent every batch twice.

## Late starters

In five of seven new networks of four, a validator missed its first turn, and waited 1,024 blocks for a pardon. We took it for the last one to start, and mended that
first. Then we started one of four real cores late by every multiple of 50 ms up to 2 s, and in 65 of 312 networks somebody was still benched. It was not the late one.

After a start, rule 6 keeps a leader from building on a block if it may have done so before and forgotten it. That depends on the block's parent, which the code
looked for among the uncommitted blocks alone. On an idle chain the first block commits before the second is due, so its parent was gone, and the second leader of
every start kept silent to be safe. It now looks in the history too, and none of the 312 benches anybody.

One who really is late still misses its first turn, because a network begins as soon as a quorum is there.

| Option | Why not, or why |
|---|---|
| Wait a moment for everybody before the first view | It helps only those who are less late than that moment, and a dead validator delays every such start |
| Count everybody as absent until a block says otherwise | A liar who writes the first block could then choose who leads after it |
| Empty the bench at height 16 | We built this first. Mute liars then fail a second time, and three tests of the election said so |
| **In the first 16 blocks, bench nobody whom the block before or after its turn calls absent** | Chosen |

A liar can feign a late start too, since nothing tells the two apart. It then fails one more view, once in a network's life, and only if its turn falls among those blocks.
It writes no more blocks for it. A validator that restarts later, just as its turn comes, is still benched.

## Slow liars led half of the views

In one forecast of `sitter`, 13 liars of 40 wrote half of the first 30 blocks, and one of them wrote four of the first 17. The cause was the spacers. Two proven leaders went
between any two unproven ones, so whoever happened to lead first got most of the first hundred turns. Spacers are only needed once somebody has failed, so they now begin then.

| 40 validators, worst p99 in ms | Always spacers | **Once somebody is benched** | Never |
|---|---|---|---|
| `mute-leader`, eight seeds | 1,954 to 2,091 | 1,986 to 2,102 | 2,666 to 3,416 |
| `last-moment-leader`, eight seeds | 3,075 to 4,162 | 3,147 to 4,095 | the same |
| Its blocks a second | 1.6 to 2.5 | 1.7 to 1.9 | the same |
| The liars' blocks under `sitter`, seed 28465 | 50% | 34% | |

We had expected the wait to fall, and it did not. The spacers were a lottery that the honest won more often than they lost it, and the mean of those eight seeds rose from 3,450 to 3,770. We kept the
change because the share is now the same in every seed. That seed of `sitter` still gave 10 s, so most of its wait is not the leaders'. A gang can still start the lottery, by missing one turn.

## Clocks that are put right

In seed 9748 of `sim --epochs`, two clocks of four had been slow. Both disbelieved the correction, and refused the blocks of the one honest leader whose clock had been right.
From where they stand, that leader looks exactly like a liar who makes use of a false jump, so no rule can be right in both cases.

| Option | Why not, or why |
|---|---|
| Let block time follow a jump gradually | Liars can then move it on by a step in each of their blocks, for as long as the false jump lasts |
| Believe small jumps at once | One validator whose clock alone jumps would lose its turn, and that is the commoner fault |
| **Keep the old time for our own blocks, but vote for a block that makes a jump of up to 30 s** | Chosen. Being wrong costs an envelope half of its usual life |

A larger correction was still disbelieved for up to ten minutes. [K5](bugs/k5-slow-clocks.md) has since changed that.

## Recoveries that take over 5 s

58 of 100,000 seeds of `sim --epochs` had failed. In one, a validator dropped its waiting envelopes on losing its vote, and got it back in the next epoch. They now wait in
memory, which also made the rule shorter.

To see the others, `--stricter-ms 1500` fails 23 seeds of 4,000, and we read them all. We had suspected that a new epoch forgets who has failed, or that the timers grow across a
boundary. Neither happens. In nearly all of them the quorum needs a validator that has just started or caught up, because the liars withhold their votes or were suspects. Rule 6 keeps
it out of two views, or four if its start found a closing block. The others cannot tell its timeout from a liar's, and so they sit out 5.5Δ and then 7.5Δ, which is 3.2 s.
In the rest, a newcomer fetches five epochs at two round trips each, or a faulty leader's view comes on top of restarts.

We tried to shorten those views. These are 5,000 seeds with `--validators 4`, in ms.

| | Mean | p99 | p99.9 | Over 5 s |
|---|---|---|---|---|
| With both new rules | 1,044 | 3,160 | 4,420 | 1 |
| Without: give up a view as soon as its leader does | 1,072 | 3,200 | 4,420 | 1 |
| Without: after a TC, wait only as much longer as the block really took | 1,045 | 3,060 | 4,220 | 2 |

Neither pays, so neither is in the code. A third idea was to give up a view once the silent and those who have timed out are more than f. But with one broken link between two
honest validators, the liars could then fail every view.

[P4](../docs/start/promises.md#p4-commits-stop-without-a-quorum-and-resume-within-5-seconds) counts its 5 s from when a quorum of honest validators holds the chain, and
[P9](../docs/start/promises.md#p9-a-change-of-validators-changes-no-promise) allows twice that at a boundary. The simulator counts from the healing, and allows 5 s in all, so it demands more than
either. We left it so.

The rate has therefore hardly moved. At 1757b5f, seeds 430,000 to 435,999 had three misses, all with liars. No seed broke any other promise.

### Five of them never recovered

At a3be706, 55 of the seeds 700,000 to 799,999 missed the 5 s, and none broke another invariant. A seed ends at its first miss, so until then we had taken every such seed for a slow one. Played on for 20 s, fifty
recovered within 7.2 s, and **five did not.**

- **One was a halt that liars could cause** (742728). Two suspects completed an epoch's last certificate with their own endorsements. The honest were behind, and skipped the closing block by a snapshot,
  so they never endorsed it again. And they dropped the suspects' proof unread, "since the honest pass on the true ones too". A proof that was asked for is now read, and the seed recovers in 3.2 s.
- **In four, more than f were faulty** (703423, 704845, 705450, 799485). The simulator gives observers their votes on a fixed schedule, also those that have never caught up. Such a one has an empty disk and answers
  no probe, so with the liars or a lost disk they were too many. [The runbook](../docs/operate/epochs.md#add-and-remove-validators) said to wait, but the ledger did not enforce it. The simulator now
  counts them among the faulty, and [the ledger now gives them no vote](bugs/c13-vote-before-catching-up.md).

## Dead leaders in a row

When a third go silent, the first dead leader costs 3Δ of silence, and each one a round of timeouts. Absence then takes eight blocks to show in the chain, and until it does every third
view fails. These are forecasts of `--members --cases killed` at 89fee4e, for seeds 81401 to 81405, and give the p99 of the worst second in ms. The aim was 2,500.

| | `--loss 0.1` | `--loss 1` |
|---|---|---|
| **100 validators** | 2,732; 2,452; 3,188; 2,560; 2,444 | 3,468; 2,964; 2,724; 3,620; 4,680 |
| The same, the worst member from 10 s later | 1,624 to 2,132 | 2,252 to 2,488 |
| **300 validators** | 3,196; 4,696; 5,880; 2,824; 3,268 | 10,892; 10,316; 6,252; 5,952; 4,904 |
| 100 validators with deputies | 2,336; 2,220; 2,112; 2,116; **3,428** | 2,544; 2,716; 2,484; 2,344; 2,504 |

A forecast loses its messages for good, where the links would repair them, and a bare quorum needs every one. 100 real machines gave 2,016. In the run that gave 5,880, the longest gap
between commits was 1.8 s, and we have not found where the rest went.

The leader of a view follows from the block before it, and that block is older than the crash. So no election on which all agree can know who has died.

| Option | Why not |
|---|---|
| Let the first block after a failed view make the absent count at once | Four liars in a row could then skip the honest leaders that follow, and lead some sixteen views in a row. Today that takes eight |
| Choose the leader among the signers of the TC | Validators hold different TCs for one view |
| Time out for several views at once | It breaks the bound of rule 6 |
| **Deputies:** if the leader is silent, vote for the first one after it who is not | Built (`experiments/run deputies/deputies`), and not taken yet |

Deputies make the dead cost almost no timeouts, in about 40 lines. While the view's own leader is honest and up, all agree on it as before. But once it is not, each validator goes by what it hears itself.
Some can then time out while the others vote for the deputy, and a bare quorum has to sit out the whole view. We think that this is the 3,428, which is worse than that seed without deputies. The prototype
also lets eight validators make a valid block for each view, and no liar has been written against it. It is the most promising way to 2 s that we know.
