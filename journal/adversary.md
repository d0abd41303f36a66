# An adversary that searches

**The problem.** Every liar in the lab followed a script, and the first design of liveness was tuned until it beat each
script. Reading the code then found three attacks that no script had tried, and one of them halted the chain. A new
design that was tested in the same way would have had the same kind of holes.

**The answer.** The simulator has an adversary that knows no attack. It draws strategies from a few generic moves, measures
the harm against [the stated bounds](../docs/internals/liveness.md#the-bounds), and varies what did most. It finds the core of all three
attacks in the old code. In the new code it found four ways to make an honest turn fail or its results late, and one bound
that was wrong. [Testing](../crates/lab/SIMULATOR.md#the-adversary) says how to run it.

## How it lies

Each liar runs the honest core, and a strategy says what becomes of its messages: they are delayed, kept from some, replaced
or doubled. A message is edited as a tree of named fields, which is built from its serialisation, so the adversary can change
a field that nobody told it about. It knows two things of the protocol: who signs what, and which fields of a block follow
from its parent. Without those, nearly every edit would only test a check on signatures.

A trial takes 70 to 110 ms, a third of it for real Ed25519. At first each seed ran a search of its own, which cost seconds.
Now fifty seeds share one, and 100,000 seeds should take two to three hours of one core, or under six minutes on 32.

We first meant to check the time between commits against the sum of the bounds on its views. Views are seldom all as long
as they may be, so that would let much pass. Each term is checked apart instead.

## The old code

    experiments/run old-liveness/adversary

This applies the adversary, as it was first written, to f357088, the last commit with the old liveness, and runs three
searches. There each seed is a whole search. The old design stated no bounds, so the limits were chosen by hand.

| Attack | Aim, validators, seeds | Found by | What is left of the strategy | Harm | CPU for all the seeds |
|---|---|---|---|---|---|
| Time bomb | `ignored-vote`, 10, 0..900 | 73, 189, 686, 868 | A liar's proposal has `block.time` set to its maximum. | An honest validator shuns another. In seed 868 nothing commits for 13.8 s. | 371 s |
| Phantom | `batch-wait`, 4, 0..16 | 12 | A liar's batch is given the largest length, and is not signed. | Honest leaders leave a batch out for 5.5 s. | 162 s |
| Usurper | `share`, 7, 0..10 | 9 | Each message from a liar is kept from the next leader. | 49 honest turns fail, and two liars write 141 of 143 blocks. | 94 s |

That is less than it may seem, in three ways.

- **It finds the flaw behind the time bomb, and not the halt.** The ten-minute halt also needs a decoy block, and the liars
  to fall silent at the right moment. A search for long gaps between commits found none of that in some 200 seeds. It found
  a different stall of 26 s instead, by silent liars who send the latest proposal again as their own.
- **We chose the aims and the sizes knowing what there was to find.** The time bomb needs spare voters, and did not show in
  the default mix, which is mostly of four validators.
- **The phantom was found only after we changed the measure.** With four validators it makes an envelope wait about 3 s, which
  passed a limit of 5 s on the whole wait. The measure is now the age of what an honest leader leaves out, as it is for the
  new code.

## What was wrong with the new design

| What | Found by | What was done |
|---|---|---|
| The timers left no room for the 25 ms that a leader may pause, so an honest turn could fail by a few milliseconds. | the search | They allow for it. |
| A waiting proposal was displaced by an older one from the same leader, which it had overtaken. | the search | A sender has room for six, and the oldest goes. |
| A validator that got a QC from the liars before it had voted sent the others neither a vote nor the QC. | the search | It sends the QC to all. |
| When the messages of a leader's answer overtook each other, the later ones were thrown away, and the voter timed out. | the search, in one of some 60,000 seeds | They wait, up to the block's own size. |
| One honest view need not commit: a validator that times out in the next view before it has executed endorses nothing early. | the search | The bound now says two honest views in a row. |
| **Eight liars in a row could keep every block for ever,** by always calling the next 33 honest leaders absent. In a test they had 500 of 500 turns. | working out the check on their share | A rotation skips at most f. |
| A validator that was catching up sent most of its requests to the one peer that never answered. | the new `withholder` | The line of peers has no ties, and each repeat goes to twice as many. |
| Entering a view put off a validator's sign of life, so it could be taken for silent. | reading | It no longer does. |
| When slow clocks were put right, those who disbelieved the jump kept the others' blocks from a QC. | ordinary seeds | More than f votes for a block's date end the disbelief. |

The worst of these is one that the search could not have found. It needs about 100 validators, and eight liars next to each
other in the order, which one order in 200 has by chance. The search is affordable for 4 to 16 validators and for seconds.
It says nothing about what takes a large network or minutes: pardons, a new order, or liars who save up their late batches.
It has no moves for clients, restarts or epochs, and CPUs cost nothing in it.

Rule 7 could be relaxed so that one honest view is always enough. The proof needs only that each of an endorser's timeouts,
from the block's view on, names a QC at least as high, and not that there were none. We left the rule alone, since a gain in a
rare case did not seem worth a change to a safety rule.

## A bound that was widened

The search checks how soon after an honest view everybody can prove its results. At first it allowed Δ. Commit cf0d470, whose
subject speaks of other things, made that 2Δ, and added 2Δ for each request that a fetch may take whenever any honest validator
fetched batches meanwhile. That is 8Δ in all with four validators, and more with more. It also moved the start of the clock to the
next view's end if anybody timed out in between. This page should have said so then. A review found it later, and found that the
old limit fails 19 of CI's 20 searches.

| Allowance | The reason for it |
|---|---|
| A second Δ | Liars' votes can end a view while its block is still on its way to some honest validators. That takes Δ, and their endorsements another. |
| 2Δ for each request | A block can have its QC while honest validators lack its batches. They ask the voters, the nearest of whom may be liars, and each request goes to twice as many. |
| The next view | A validator that times out before it has executed endorses nothing early, as the table above says. |

Each follows from a rule of the protocol, so we think that the old limit was wrong and not the code, and we have kept the new one.
But it was derived after the search had failed, and its second term is coarse: any fetch by anybody, for any block, grants all of
it. A liar who provokes one fetch can hide up to 6Δ of other delay from this check. The lengths of views are checked apart, and get no such allowance.

## What the scripted liars cost

The scripts were written against the old design, and several did little to the new one. Most now also send their votes and
endorsements too late to help, and five have [new tricks](../crates/lab/SIMULATOR.md#liars). With `forecast` at 100 validators, the worst
honest validator's p99 in ms went as follows. The two columns are from before and after the fixes above, and have different
orders of leaders, so a difference of a tenth means nothing.

| | `mute-leader` | `last-moment-leader` | `withholder` | `time-bomb` | `phantom` | `usurper` | `junk` |
|---|---|---|---|---|---|---|---|
| Old script | 1,852 | 2,381 | 1,972 | 1,942 | 1,161 | 2,185 | 1,007 |
| New script | 2,090 | 4,156 | 2,298 | 2,018 | 1,225 | 2,028 | 1,960 |

What counts is the worst member, who may sit next to a liar. These are from `forecast --members --seconds 36` at f405a0e: 100
validators on `continents`, 33 lying for all of 40 s, and one seed. They are simulated, with CPUs and bandwidth for free. The
target is 2,500.

| Case | Median | Worst member's p99 | With an honest home | Why it is over the target |
|---|---|---|---|---|
| no liars | 796 | 1,016 | 1,016 | |
| `flooder` | 1,004 | 1,296 | 1,280 | |
| `double-voter` | 1,008 | 1,308 | 1,308 | |
| `client-liar` | 832 | 1,696 | 1,012 | |
| `censor` | 1,020 | 1,816 | 1,816 | |
| `phantom` | 1,044 | 1,860 | 1,248 | |
| `equivocator` | 1,032 | 1,968 | 1,968 | |
| `usurper` | 1,084 | 1,992 | 1,992 | |
| `junk` | 1,184 | 2,144 | 2,128 | |
| `mute-leader` | 1,144 | 2,176 | 2,152 | |
| `time-bomb` | 1,212 | 2,276 | 2,268 | |
| `false-root` | 976 | 2,404 | 2,400 | |
| `lane-forker` | 1,220 | **2,652** | 2,316 | No view fails, but many are a fetch slower, and a rescue comes on top of that. |
| `withholder` | 1,288 | **3,352** | 2,956 | A withholder that leads keeps its own batches back. Each such view fails after about 1.2 s, once for each liar, and a rescue comes on top. |
| all mixed | 1,184 | **3,556** | 3,556 | The chain itself is slow, presumably where slow and failing leaders follow each other. We did not trace it. |
| `bad-signer` | 1,580 | **3,804** | 3,804 | No view fails, but they take up to 700 ms. It spoils its proposals and batches for half of the voters, who must fetch them. |
| `last-moment-leader` | 2,416 | **4,520** | 4,520 | Each of its views lasts 5Δ and succeeds, so it keeps its turns, and three or four in a row add up. |

So five cases miss. All are within the stated bounds, which allow a faulty view 13Δ. The liars had 42 to 49% of the blocks in
most cases, because this seed's first leaders are liars, and proven leaders get extra turns after the genesis.

With 33 validators losing power at once, the worst member's p99 was 2,592, and the worst second's 3,932. Nine of their turns
failed before they were skipped, and some members had a silent home during that time.

**One thing that no forecast shows.** In real runs of four validators at 200 tx/s, `junk` gave the worst member a p99 of about
5 s in every run, although the chain never slowed. For some seconds after its first burst, honest validators
took their execution for strained, and declined to be standbys. Since 2b1cea1 strain begins only once work has really waited,
and one run after that gave 2,256.
