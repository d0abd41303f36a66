# The simulator, and what it changed in the protocol

**The problem.** A fork needs a broken rule and then a rare order of events, so a test that waits for one may run for
ever and find nothing. And a protocol that is safe can still take far too long to recover from a fault.

**The answer.** [The simulator](../crates/lab/SIMULATOR.md#the-simulator) audits every honest signature against the rules, and
does not only compare what validators commit. It found the first core safe but slow to heal, and we changed its leaders,
timers and lanes.

**Since then,** the rules for leaders, for timers and for late lanes that are described here have been
[replaced](liveness.md). There is a seventh safety rule, and the simulator has gained [an adversary that
searches](../crates/lab/SIMULATOR.md#the-adversary).

## Audit each signature, or wait for a fork

The plain way to check safety is to compare what validators commit. We built that, and also an audit, which
follows every honest signature and asks which certificates could be made if the liars signed everything.
`experiments/weakened-rules/run.py` then broke the six rules in 20 ways. The audit caught all 20, each
within 700 seeds. Without it (`--no-audit --seeds 0..2000`) 12 did visible harm, and only 2 forked. So both
checks stay: the audit finds a rule that is broken, and the comparison would find a rule that is wrong.

*Twins* are two copies of a validator with one key, which together lie without any code for lying. They were weaker than
we expected. With two of four validators doubled, 300 seeds gave no fork at all, because the twins started side by side,
were caught signing twice, and were ignored from then on. Starting half the runs with the twins on opposite sides of a
partition gave 14 forks in 300.

BLS is replaced by a multiplication modulo 2^128, whose signatures add up in the same way. With real BLS in one seed
of 200 its arithmetic led the profile, so it is used in one of 1,000. A seed takes about 50 ms of
one busy core, over networks of all sizes; we had hoped for 30.

## The first core was safe, and slow to heal

Of the first 4,000 seeds none broke a safety rule, but 23 took over 5 s to commit again after the faults had ended. At
100 validators it was worse. The table is from `tallyrun-lab forecast` with seed 0, one run of 16 s for each figure. It
counts message delays only, at the worst honest validator. There are 33 [liars](../crates/lab/SIMULATOR.md#liars), who lie from
the start. A gap is the time between two commits.

| Case | p99 at 7b0c321, ms | p99 at adcde97, ms | Longest gap at 7b0c321, ms | Longest gap at adcde97, ms |
|---|---|---|---|---|
| healthy | 1,241 | 1,251 | 241 | 245 |
| jitter tripled | 1,367 | 1,400 | 273 | 260 |
| 33 killed, the next leaders among them | 2,216 | 2,868 | 1,723 | 2,333 |
| all restarted | 2,759 | 1,445 | 1,651 | 1,257 |
| after a partition | 3,131 | 1,622 | 1,700 | 696 |
| the same with mute leaders | 5,605 | 2,191 | 5,462 | 1,208 |
| equivocator | 3,433 | 1,385 | 3,171 | 265 |
| double voter | 1,738 | 1,397 | 835 | 595 |
| mute leader | 5,492 | 2,193 | 5,362 | 1,176 |
| last-moment leader | 3,715 | 2,255 | 2,862 | 1,222 |
| censor | 1,914 | 1,984 | 241 | 250 |
| withholder | nothing commits | 2,891 | 16,000 | 1,637 |
| lane forker | 2,565 | 3,771 | 833 | 2,085 |
| bad signer | 2,464 | 2,636 | 2,181 | 947 |
| false root | 2,208 | 2,177 | 1,236 | 1,263 |
| flooder | 2,299 | 1,397 | 756 | 366 |
| mixed | 4,353 | 2,839 | 2,213 | 1,129 |

New rules draw other leaders, so part of each difference is luck. Two rows got clearly worse. With
33 killed, seeds 0, 1 and 2 gave gaps of 2,323, 1,461 and 2,292 ms, and a p99 of about 1,400 ms from 8 s
later. Against lane forkers the p99 of the last 8 s fell from 2,642 to 2,056 ms, but the start is slower.

These were the changes between the two commits.

**Leaders.** A *mute* leader votes but never proposes, so nobody can know it until it has failed once. When leaders were
drawn freely, a third of the turns failed until all 33 were found, and a commit needed two good turns in a row. So while
anybody was barred from leading, we gave three turns in four to the authors of recent blocks, and failures no longer
came in runs. The price was that finding all 33 took four times as long. We rejected two simpler forms on paper. If the
leaders' [doubt](ordering-core.md#reputation-is-in-the-block) could remove any recent author, liars who once held most
of those turns would keep them, by doubting the honest ones. If it could remove none, each dead one would have to fail a
turn. So it could remove a third, and a test played that attack.

**Timers.** They grew by half with every proposal that led to no commit, and a liar can make two of those in
a view. We made them count failed views instead, forgive three, and grow with the square, slowly at first. We
considered measuring round trips with pings while a view drags, but a ping does not see a slow disk.

**Lanes.** An author whose lane stood still sent all its unordered batches to everybody again. That is up to 2
MiB times 99 each second. It also happens when blocks are empty because execution lags, which is the worst
time. Now a receiver asks for the gap that it sees, and the author repeats only its last batch.

**Late lanes.** Leaders waited for acknowledgements only in the lanes of which f+1 voters had complained. That let liars
take turns at making voters fetch. At 31 validators (`--validators 31`) we then waited for them in all lanes as soon as
f+1 complained of any. That took the chain from 2.6 to 4.9 blocks a second against lane forkers, and from 1.9 to 3.2
against withholders.

## Settings, on a healthy network of 100

The two settings are gone. [Endorsements](endorsements.md) and [lane tips](lane-tips.md) have the fuller comparisons.

| Setting | p50, ms | p99, ms | Writes a second, each validator |
|---|---|---|---|
| default | 1,040 | 1,251 | 1,755 |
| `--lazy-endorsements --seconds 6` | 1,069 | 1,308 | 1,352 |
| `--acknowledged-tips --seconds 6` | 1,253 | 1,452 | 3,145 |

## Fresh seeds for release 0.5.0

These ran at dfe9cccf under protocol 3, or across the raise to it. **None had a fork or a loss.** Four missed a bound on time, and each fits an open bug.

| `sim --seeds` | Options | Passed | Missed |
|---|---|---|---|
| 974000000..974005000 | | 4,999 | 974004156: a lane with a backlog took over 5 s to commit something new ([O41](bugs/o41-backlog-after-an-outage.md)) |
| 974020000..974021000 | `--epochs` | 1,000 | |
| 974030000..974035000 | `--epochs --raise` | 5,000 | |
| 974010000..974011100 and 974040000..974041000 | `--adversary` | 2,050 | 974010687, which ended its search of 50: a batch waited 2.2Δ ([CO32](bugs/co32-a-sudden-leader-lacks-acknowledgements.md)) |
| 974050000..974050200 | `--validators 16` | 200 | |
| 974060000..974060100 | `--validators 16 --epochs --raise` | 99 | 974060060: beside leaders that wait for the last moment, a lane took over 5 s ([C25](bugs/c25-slow-leaders-in-a-row.md), judged by its cast alone) |
| 974070000..974070050 and 974071000..974071200 | `--validators 16 --adversary` | 200 | 974070002, which ended its search: a batch waited 2.8Δ (CO32) |

The second range of the adversary was meant to cross the raise, and passed with `--epochs --raise`. But the search had always ignored those options. It now refuses them, and **the adversary has never played across an epoch's end.**
