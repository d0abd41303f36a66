# A whole day of instructions

The field `send_by` of this page let a trade [settle twice](bugs/l10-settled-twice.md), and has given way to a date in the trade's id.

**The problem.** The ledger remembered each instruction whole, in some 450 bytes, until its validity ended, so that it would know a repeat.
Brokers' instructions are valid for a day. At 56,000 a second that is 90 GB an hour, and the busiest member's quota lasted under two minutes. The lab's
instructions were valid for 8 s, which hid it. And half of an instruction's time was spent on one thread.

**The answer.** An instruction has a second time, [`send_by`](../docs/reference/ledger.md#sending-an-instruction-again). It can wait until `valid_until`, but
must arrive by `send_by`, so one that has ended need be remembered only until then, and only by the hash of its trade. Instructions lie in 16 shards.

## How to forget

These were weighed by arithmetic, and only the last was built.

| Way | Against it |
|---|---|
| Keep ended trades on disk | A day has 2.4 billion. At 16 bytes each that is 39 GB of agreed state, in every snapshot that a validator fetches. Nearly every lookup is for a new trade, so a filter would have to answer it, and that takes 3 GB of memory. Execution would wait for a disk |
| Keep short fingerprints in memory | Eight bytes each are still 19 GB, and a collision would refuse a good trade |
| A sequence number for each member | Gaps must be remembered, and all of a member's programs must share one counter |
| Forget when the member acknowledges its notice | It needs a new transaction, and a repeat must still be told from a new trade by something that it carries |
| A time that both sides must agree on | It is the safest. But after an outage, every pair of members would have to agree on new times |
| **A last time for arrival, which each side chooses** | If both sides send a settled trade again with new times, it settles again |

The disk is the only way that protects members who change an instruction and then call it a repeat. No rule can tell that from a new trade
without remembering the old one.

**There is no default from the clock.** We first meant the SDKs and the command line to fill in "two minutes from now". Then two back offices that restart after
one outage, and run the same files again, would settle the morning twice. So `send_by` defaults to the validity, which is as safe as before and
as costly. A busy member that overlooks it meets `instructions_quota`, which is loud and moves nothing. `--send-by` takes no duration, for the same reason.

**`duplicate_instruction` comes before `sent_too_late`.** So the second proves that the instruction is not pending and never will be, and the member's notices up to
that block say whether it ever was.

**The export** named an instruction by its trade, its members and its validity. A trade id can now be used twice within one validity, which would have stopped the exporter
on a duplicate key. Its key has the last time for arrival instead.

**References.** A pending instruction keeps its entry's reference, and its ending repeats it. The longest ending grew from 128 bytes to 175. To keep the largest block near its
size (55 MiB, from 53), an instruction counts 64 in lanes and blocks where it counted 48. A quota still counts 40.

## Shards

A pending instruction is kept behind a pointer, and a slot has only the hash of the trade, the member and a time. That hash chooses the shard, and a block changes each shard on one thread.
A member can aim all its trades at one shard, and then gets the speed that everybody had before.

`tallyrun-lab exec --workload matched --accounts 1000000 --threads 4`, alternately on four quiet cores, in thousands of transactions a second:

| | Serial | Four threads | Slowest block on four, ms |
|---|---|---|---|
| adf62e6 | 309, 248, 337 | 481, 481, 553 | 24, 39, 21 |
| ec0d499 | 272, 277, 302 | 656, 690, 762 | 42, 41, 51 |

So an instruction takes no less processor time than it did: it now has two hashes more, and the profile is as flat as before. Only more of it runs in parallel. We did not find out why the slowest block is slower.

A real validator had more serial work than that benchmark. With one validator on four cores that also served all hundred members, `matched` at 200,000 trades a second fell behind as soon as
removals began, and the busiest member waited 14 s. The largest item on the execution thread was the store's index of ids, a B-tree that got an entry for each ending. It is now a hash table. The next was merging the shards' queues,
which is now done only when more are overdue than the block may remove. We did not run that case again.

`matched --validators 2 --rate 200000 --seconds 25`, with each validator held to four cores and the lab on four others, is 339,000 transactions a second. Each validator serves half of the members.

| | Worst member's p99, ms | Cores of a validator | |
|---|---|---|---|
| adf62e6 | infinite | 1.4 | The median was 6.0 s, and 66,725 expired |
| 83a83b9 | 820 | 2.7 | **The run failed:** members never learnt the end of 715 instructions |
| 6aa5c69, the same seed | 1,352 | 2.9 | Passed |

The 715 were waiting to expire behind two million ended instructions, which an idle chain removes at about 60,000 a second. We had given both kinds one queue. Now pending ones go first.

## The hour

`scenarios/whole-day.toml` takes 4.6 cores in its first minutes, and more as holdings grow. On twelve quiet cores, 100 s of it refused nothing. The worst member's p99 was 824 ms, and
a validator took 733 MiB, which is 0.69 of [the formula](../docs/operate/operating.md). The formula's numbers are the sizes of the structures, rounded up, and were fixed before these runs.

**The whole hour at that rate has not been run.** We had five cores of a busy machine, and two attempts ran out of them. In the better one the ledger kept 1.8 to 1.9 million instructions for six minutes, as
the formula expects, before refusals set in. The other shows what a long overload costs. The busiest member is refused first, so its instructions miss their `send_by`, and its counterparties' stay pending for the whole
day: ten million after a quarter of an hour. A `send_by` should be longer than the overloads that a member means to ride out.

Holdings are what grows, by a million a minute. A snapshot copied 32 segments of accounts while execution waited, however many securities they held. It now counts those too.
In `tallyrun-lab state --seconds 1500`, one run each on a busy machine, the longest block during the snapshot went from 1.1 s to 180 ms. A block usually
takes 10 ms there, so snapshots may still show in the last minutes of a long run.

One hour at 25,000 transfers and trades a second, on five cores of a busy machine, certified all of its 152 million transactions with no violation, in 2,426 MiB, which is 0.82 of the formula. But it **missed** the rest.
398,919 transactions were refused once, the worst member's p99 was 2,096 ms, and that of the last ten minutes was 3.4 times that of the first. Other work shared those cores unevenly, so the hour
at 40,000 on a quiet machine is still to be run.

## At 200,000 a second

`whole-day --rate 200000 --seconds 420` ran once on a quiet EPYC with 32 cores (77c20ea6, seed 298509830). To save time, members sent their closing cancellations 16 envelopes at a time, and the checker stopped when they had. It had
found nothing in the first 1,672 blocks, which is about 265 s.

| | |
|---|---|
| Certified | All 142 million, of which 98.3% settled |
| Worst member's p99 | 1,088 ms. In the last sixth it was 0.78 of the first's |
| The median second's p99, in each 35 s | 824 to 852 ms |
| The index's files, each minute | 8, 6, 7, 6, 14, 6, 8 |
| A search of all history, with HTTP | 0.8 to 1.6 ms |
| All files | They rose to between 218 and 247, where retention held them |
| Peak memory | 2,509 MiB after 70 s, and 3,758 at the end. Holdings grow by three million a minute in this load. As far as the checker counted them, it was at most 0.94 of the formula |
| Refused once | 70,684 transactions, which **misses** the scenario's limit of none. We did not record when |

**Ten minutes** ran on such a machine too (775f6827, seed 2150777972), with the usual closing. All 203 million transactions were certified. The worst member's p99 was 972 ms, and in the last sixth it was 0.79 of the first's.
The index had 5 to 10 files, a search took 1.0 to 1.3 ms, and there were 212 to 262 files from the fifth minute on. Memory rose with the holdings from 2,629 MiB at 100 s to about 4,180. The checker was stopped after 3,246 blocks, some 520 s, and had found nothing.
It **missed** two limits: 48,414 transactions were refused once, and within the first 50 s memory reached 1.04 of the formula. An earlier attempt met a starved host, and gave no report.

**The refusals are those of a new lane's credit.** In a run with slowed clocks all came between 0.5 and 1.1 s. Each of the four lanes then takes about 8 MB of work a second. Its first credit is 8 MiB, of which its heaviest
party gets to see half, and the first results earn more only after 0.8 s. Twice the credit would do, but it is a rule of validity, and the bound on what a liar's junk can cost. So it stays, and so does this **miss**.

**The formula had no term for the rate.** Memory rises by 120 MiB a second for the first seven seconds, and then by 50. The difference fits the notices of the 40 kept blocks and the changes that wait for a delta. After seven seconds a validator had
436 MiB at 68,000 transactions a second, and 1,276 at 340,000, which was 1.15 of the formula. Without the larger state that is about 2,500 bytes for each transaction a second. Later the slack in the instructions' figures hides it.
The manual now adds those bytes above 200,000 transactions a second, so at the scenario's own rate the limit is what it was. A run of 36 s on 32 cores (36cd4acb, seed 4057330206) then reached 0.85. Validators take no less than before.
**The lab's limit is the old formula again.** The term was fitted to the run that had failed, through two rates, and checked only at one of those. Nobody has shown that the memory is bounded by it.
The manual keeps it as advice. So `whole-day --rate 200000` misses that limit again (U21); it has not been run since.
Doing without huge pages saved 80 MiB, and giving freed memory back sooner 16. Keeping fewer blocks would save up to 270, but a member that was a second behind would then cost a whole block's unpacking for each page.

The folder took 9 to 13 GB although its budget is 2,000 MiB. Retention keeps all blocks since the older snapshot, and snapshots of this size last for two minutes.

The memory formula keeps its 500 and 200 bytes for instructions, although they hold only 208 and 121. With those it would have been a fifth below the peak.
