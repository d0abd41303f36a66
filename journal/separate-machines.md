# Separate machines

## The first trial of release 0.4.0

**The questions.** One machine of 32 cores cannot answer these, since 33 flooders or 100 restarts take its cores from the honest validators.

1. Do 33 link abusers still stop a chain of 100 validators that each have a machine?
2. What does a member wait when 33 go silent, when all restart, and beside false certifiers or mixed liars?

The smallest network that answers them is that of the figures for 0.3.0: 100 machines of 2 cores in five sites, with the `continents` delays, packets of 1,500 bytes of which 0.1% are lost,
and socket buffers of 4 MiB. Their traffic goes through tunnels that use the same two cores.

**The results,** at 5a46c5f on virtual EPYC machines, with 40,000 transactions a second. One run each, of 25 s, or 60 s with restarts. There were 25M accounts, or 1M with liars. Times are in ms.

| Case | Seed | Worst member's p99 | 0.3.0 | Also |
|---|---|---|---|---|
| Healthy | 1799428925 | 1,216 | 1,296 | A validator takes 0.28 cores, where it took 0.40. It sends 4,239 packets and 3.2 MB a second, where it sent 4,341 and 3.6 |
| 33 go silent | 1799428993 | 1,968 | 2,784 | **The worst second took 2,096, a miss** (2,992). No view failed. One machine left no findings, for a reason that we did not record, so the lab's checks are void |
| All restart, twice | 1799429068 | 13,824 | 13,120 | **Commits again after 6,248 and 8,463, a miss** (5,316 and 7,267) |
| 33 liars, mixed | 1799429173 | **4,576, a miss** | 3,456 | Four views failed |
| 33 `false-certifier`s | 1799429241 | 2,096 | 4,064 | No view failed |

The link abusers were left out, since the lab's abuser of that commit aborts on a padded datagram. No run with whole records broke a promise of safety.
In the second restart, one log shows a vote after 1.6 s, but the genesis took 4.3 s to build, and the replay 4.8 s more. No snapshot had been saved yet: the first took 9.5 s to write, and came later.

## The second trial

**The questions.** The link abusers are still to be run. Deltas now stand on a saved genesis, and standbys no longer come in lumps: do the restart of all and the mixed liars meet their limits?
These need the same 100 machines of 2 cores. And does `national` meet 2 s? Its 100 validators need 2 TB of memory, so it takes 100 machines of 8 cores, for one run.

**The results,** at 5eb2e27, built without LTO. Otherwise they are as above.

| Case | Seed | Worst member's p99 | Also |
|---|---|---|---|
| 33 `link-abuser`s | 1799439480 | 1,904 | All was certified, and the longest gap between commits was 1,053. With 0.3.0 the chain stopped |
| 33 liars, mixed | 1799439565 | **3,664, a miss** | Seven views failed |
| 33 go silent | 1799439635 | **2,160, a miss** | **The worst second took 2,288.** No view failed |
| All restart, twice | 1799439710 | 7,264 | Commits again after **5,584, a miss,** and 4,847. The second time, a state loaded in 1.9 s. Some machines began late, and the last answered after 22.8 s |

We had cut `--linger` to 22 s, to save machines. That was too short for three machines among the abusers and four among the silent, which had to read the chain from others. The lab counts both runs as failed for it.
Their members' waits are in the figures, but were not checked against the whole chain. No other promise was broken.

### National

**It was not carried** (seed 1799440010, on 8 cores). Of some 51 million messages, 31.8 million had been executed two minutes after the load's end. No machine had finished by then, and we gave them back,
so there is no report of the lab's and no check, only each validator's log and metrics.

- **Memory fits.** The validators that we looked at took 22.3 to 23.0 GiB. One built the genesis in 10 s, and saved it in 30.
- **The network was not the target's.** The load is 185 Mbit/s each way before any copy. The tunnels carry a few hundred Mbit/s on one thread, which took some 130 s of processor time on each machine. The target is 1 Gbit/s.
  Five validators kept losing their links, the first of them 6 s into the load.
- **Some machines were slow.** A block was executed 94 ms after its commit on the median validator, but over 700 ms after on ten.
- **The overload fed itself, and that is ours.** Batches waited 1.4 to 7 s for a proposal. The lanes had 974 MB of work ordered that nobody paid for, which is over a quarter of the chain:
  copies and expired envelopes. That used up their credit, which became the commonest reason for a refusal. At the end the network executed 16,000 a second, with idle cores.

We have not traced which copies came first. Standbys admitted 25,000 of the 555,000 envelopes: they judge a burst's large envelope by their own small batches, which are ordered sooner.
And a client gives an envelope a further lead, outside its budget, once a younger one has passed it. Among uneven lanes that is nearly always so.

## The third trial

**The questions.** One machine cannot run 100 validators at 200,000 a second, and with 16 the members' own lines fill first. Do [packed batches](packed-batches.md) let the tunnels carry `national`'s rate?
And without them, where do the copies come from, and do [two limits in the client](bugs/k17-bad-lines.md#a-lasting-overload) end the collapse? A million accounts do for that, so each machine has 4 cores.

Four cores could not execute the load, and standbys made copies of a quarter of it. So on 8 cores: what do a longer wait of standbys on busy lanes, and ordering on trust under a steady load, each gain?
[The answers](packed-batches.md#each-part-by-itself) are on their own page. A first run on 4 cores was void, since the machines began 110 s after its start time, and the second had no report, since four of them were stopped too early.

## The release's figures

**The question.** What does the finished code give for the README's five cases? `national` and a million a second need 8 cores, and the other three are taken on 2, as before.

**The results,** at cdc0e43 with the default build. All five miss their aims.

| Case | Seed | Worst member's p99 | Median | Also |
|---|---|---|---|---|
| Healthy | 1799453042 | 1,616 | 988 | The first 17 seconds took 1,152 to 1,240. It was 1,216 at 5a46c5f |
| 33 go silent | 1799453152 | 2,368 | 1,288 | The worst second took 2,048. Commits resumed after 1,672. No violation |
| 33 liars, mixed | 1799453262 | 3,856 | 1,616 | Three views failed |
| A million a second | 1799452735 | 13,632 | 1,760 | All was certified. For 13 seconds the p99 fell from 2,976 to 1,648, and then it rose to the end. Two views failed |
| `national` | 1799452201 | infinite | 2,688 | 45.0 million messages had been executed after 145 s, of about 49 million |

- **One machine of 2 cores left no record** of the healthy run or of the liars, so the lab counts both as failed, and its member's 0.6% of the load is not in their figures. Its host took a fifth of its time, and it had little to spare.
  That may be why the healthy run's last seconds were slow, but we have not shown it.
- **A million a second is far worse than [an earlier release's](figures-until-0.3.md) 2,080.** A validator sent 210 Mbit/s, and a machine's tunnel dropped 6,700 packets on average.
  Two machines could not read the chain afterwards.
- **`national` has the records of only 89 machines.** The heaviest members' are missing, and so is the serial replay, so the median flatters it. Of what the 89 sent, 0.8% expired. Three validators had not caught up at the end, which the lab reports as P2.
  On four of the missing machines the host took a quarter to two fifths of the time. The p99 of a second stayed within 1.9 to 6.3 s for 66 s, and then rose to 30. Validators refused for lag and for full lanes far more than for lines.
  The largest took 24.9 GiB. It did not collapse as before: 421 MB of work went unpaid, where it was 974.

### Is it the release or the machines?

**The question.** Is this release slower than 0.3.0 at a million a second? Both run on the same 100 machines of 8 cores. The healthy run follows, since its record was not whole.

| Case | Seed | Worst member's p99 | Median | Also |
|---|---|---|---|---|
| A million a second, 9f4fade | 1799453950 | 1,848 | 988 | Most seconds took 1,200 to 1,400. A validator took 1.96 cores |
| A million a second, cdc0e43 | 1799454070 | **2,432** | 1,096 | Most took 1,450 to 1,750, and one view failed. It took 1.73 cores |
| Healthy, cdc0e43 | 1799454190 | 1,152 | 904 | No envelope was rescued |

Each ran once, with whole records and no violation. So the 13.6 s were mostly the machines', but **this release is slower at that rate,** by about 270 ms in a usual second. Its batches wait 25 ms longer to be sealed, and 66 ms longer
for a proposal. The [gentle start of bursts](heavy-member.md#what-it-costs) is our guess for the latter.

## Release 0.5.0

**The questions.** One machine can run `national` only at a tenth of its rate, with 16 validators.

1. What do the lines carry when 100 machines all send at once?
2. With the window, one hold, spreading by the chain's rate and batches by columns, does `national` meet 2 s? If not, is it the lines, the slowest machines, or we?
3. Is a million a second under 2 s on the same machines?
4. Do 300 validators meet 1.5 s, and what does a validator take then?
5. Does the roster keep 100 validators under 2 s beside 33 liars, and with 33 silent?

The first three need 100 machines of 8 cores for their memory, with one more for the heaviest member and one for the replay. The fourth takes 300 of 2 cores, and the last 100 of 4.

### The machines

All are virtual EPYC machines in five sites, with the `continents` delays, packets of 1,500 bytes of which 0.1% are lost, and socket buffers of 4 MiB. The heaviest member is 50 ms from its validator, which is worse than the target has it.

**The lines are not the limit.** With 102 machines all sending at once, every line carried 200 Mbit/s without loss beyond the 0.1%, and at least 389 of 400. Of 800 they delivered 564 to 798, and took in 742.

**The hosts are.** They withhold processor time, and differently for each set of machines. In the second set a sixth of the machines lost 19% or more of all their cores' time, and that of the heaviest member got a fifth of what it asked for.
From the third set on we started 12 to 20% more machines, ran eight seconds of short bursts on each, and left out those of each site that were held back most. That was decided before any validator ran.

### National

Just after b1613ae4, with the seed 1799580620, **the load was carried for the first time.** Nothing was refused or expired, a usual second had a p99 of 1,400 ms, and a validator took 1.9 cores and 65 Mbit/s. But the worst member took **2,960 ms.**
Only 84 machines had finished their check when we stopped, and the heaviest member's was not among them. The report now lists the slowest members' waits by second, and that showed three causes.

| What was slow | Why | The remedy |
|---|---|---|
| Every member, at 38, 69 and 135 s, for up to 5 s | The heaviest member could not read its notices as fast as they came. A page had 1 MiB, which is one block's worth, and a follower that was behind asked a random validator for each. So the lab's table of its open instructions grew, and each doubling stopped its sending | Packed pages have 4 MiB, and a follower keeps a source that gains on the chain |
| Six members, again and again, for 3 to 4 s | Their own validators fell behind in execution. Such a validator has news all the time, only late, so it won every race for the next notice | A follower goes by the age of a notice ([`trail.rs`](../crates/client/src/policy/trail.rs)). And the state's tables, which all doubled in the same blocks, now grow one after another |
| Every member, in the first three seconds | We think that the heaviest member's envelopes of 125 KB took four round trips on a new connection. They also took half of a fresh lane's credit | Among 100 validators a batcher cuts envelopes at 16 KiB of work |

Our first guess for the pauses at doubling times was the validators' tables. But only a part of each member's trades was slow, and all alike, which pointed at one counterparty.
The first rule for late notices blamed the validator that had just come to the rescue, since its notice was late too, and went back to the slow one. The second let a liar hold a follower back with pages that were full but slow.

The second run, at 3f8b237c with the staggered tables (seed 1799582250), had all three remedies, so their gains are not known apart. It was on the worst set of machines, where 21 validators fell over 2 s behind.
The first second went from 4,064 to 2,400 ms, the pauses were gone, and the heaviest member's memory stayed flat. Two members were over 2 s, the worst with **2,416 ms.** We stopped it before its check, and without the heaviest member's record, which was still cancelling its last instructions one envelope at a time.

The third run, at 84d6c8ce (seed 1799585622), had the heaviest member's record. Its notices kept up, and its machine sent 130 Mbit/s. All was certified, but the worst member took **2,400 ms,** and the heaviest 2,320.
The median was 1,096, and most seconds had a p99 of 1,400 to 1,700. We stopped it before its check, with the records of 96 machines. The hosts withheld 1.0 core for each 2.9 that a machine used, although we had left out the worst sixth.

A p99 over 150 s allows one and a half slow seconds, and the worst member had 3.8. They were the first three, five after one view had failed, and two spells that we have not traced, from 69 and from 132 s.
In those the median did not move. A member that spreads over all lanes meets the slowest machine all the time, so we suspect a few starved lanes. Every validator was also saving a snapshot of its 250 million accounts, for the first 85 to 105 s.

### A million a second

On that second set, and with that build, it **collapsed** (seed 1799582492): 28% were turned back, and the median was 3.5 s. Fifteen machines lost over a third of their time, and some dropped 300,000 packets. Two of those led in the fourth second, and their views failed.
Standbys then made copies of a sixth of the envelopes, which were a third of the ordered work, and blocks were full. That is [K17a](bugs/k17a-overload-feeds-itself.md). In the last eight seconds the median was back at 1.4 s.

### Three hundred validators on two cores each

With the build of `national`'s second run, **the network stopped** within seconds of the load's start (seed 1799583075). Even idle, a validator sent 7,000 packets a second, and with its tunnel that took 1.6 of the two cores, counting what the host withheld.
Under load the sockets overflowed, links went down, and after a minute a validator had 33 of its 299. It did not recover while members kept trying. The target's machine has 8 cores, so this shows that two such cores are too few, and that the links do not bear it well ([U25](bugs/u25-three-hundred-on-two-cores.md)).

### A third silent, and a third lying

These ran at 1f837935 on 100 machines of 4 cores, with 40,000 a second and a million accounts. We stopped both before their checks had ended.

| Case | Seed | Worst member's p99 | Median | Also |
|---|---|---|---|---|
| `silent-third` | 1799583900 | **2,384** from 10 s after the crash | 1,424 | No view failed. Every vote is needed, so the slowest machine sets the pace: 3.4 blocks a second |
| `liars-long` for 130 s | 1799584000 | 1,696 after 13 s, and 3,616 in the first 20 | 1,192 | 2.1 `slow_seconds`. Release 0.4.0 stayed at 3,856 |

## The final code of release 0.5.0

**The questions.** The runs above are of several commits, and none was checked to its end. What does the finished code give, with whole checks?

1. On 100 machines of 4 cores: the healthy network, a third silent now that a bare quorum is helped, and 33 liars for the whole ten minutes.
2. On 100 machines of 8 cores: `national`, and a million a second.
3. Do 300 validators meet 1.5 s once each has 4 cores?

All runs are of dfe9cccf, once each, under the conditions above. For the two sets of 100 we again started 15% more machines, and left out those that their hosts held back most before any validator ran. The 300 had no spares.
The hosts still withheld 0.3 cores for each 0.8 that a machine of the first set used, and 0.4 for each 2.8 in the second.

### One hundred machines of 4 cores

All three met their limits, certified everything, and were checked to the end without a violation. The load was 40,000 a second.

| Case | Seed | Worst member's p99 | Median | Also |
|---|---|---|---|---|
| `quayline --seconds 120` | 1799591931 | 1,472 | 928 | A usual second took 1,144. One honest leader missed its turn in the seventh second, which took 2,112 |
| `silent-third`, a million accounts | 1799592103 | 1,728 from 10 s after the crash, and 3,280 over the whole run | 1,168 | Commits resumed after 2,380. It was 2,384 before [a bare quorum was helped](bare-quorum.md), but on other machines |
| `liars-long`, likewise, for 600 s | 1799592198 | 1,880 after the first minute, 6,208 in the first 20 s, and 2,080 over the whole run | 1,144 | 7.1 `slow_seconds`. Members with an honest home took 1,672 |

### One hundred machines of 8 cores

**`national` missed again, with 2,176 ms** (seed 1799593508). The heaviest member was now next to its validator, on a machine of its own that sent 138 Mbit/s. All 50.8 million messages were certified, with a median of 1,004 ms. Four members were over 2 s.
Eight seconds had a p99 above that: the first five, in which one honest leader missed its turn, and three from the 33rd on, which we have not traced. From the 38th second on, none took over 1,544. A validator took 1.9 cores and 22.5 GiB, and sent 70 Mbit/s.

The serial replay read the whole chain and found no violation, and neither did the 97 other machines that finished their checks. We stopped the validators four minutes after the load, when three machines were still checking and the heaviest member's had read only half of the chain.
One of the three had lost half of its processor time to its host, and its validator had not caught up ([U16](bugs/u16-three-did-not-catch-up.md)). So this run too was **not checked to the end,** and there was no second.

**A million a second was carried for 60 s, but took 2,960 ms** (seed 1799593945). Everything was certified, no view failed, and the median was 1,056. Four members were over 2 s, and the host of the worst one's machine withheld three cores.
A validator took 2.1 cores and sent 117 Mbit/s. We stopped before the replay had ended.

An earlier run of it (seed 1799593296) was void, since our command reached the machines 5 s after the start time. It still showed how slowly such a backlog clears: members turned 7% back, and the p99 of a second was not under 2 s until the 45th.

### Three hundred machines of 4 cores

**We have no figure for the wait, and the network stopped after the crash** (seed 1799594430). The chain grew by about four blocks a second until then, and reached height 609. Then 99 validators were killed, so that all of the other 201 were needed.
But about a dozen of those kept losing their links, and nothing was committed in the 90 s that followed. Members were still waiting for their verdicts when we had to give the machines back, and the lab writes their waits only after that.

| A machine, each second | Packets in | Dropped at the socket | Cores used | Withheld by the host |
|---|---|---|---|---|
| The median, idle | 6,900 | 0 | 1.1 | 0.4 |
| The median, in the second minute | 9,400 | 0 | 1.7 | 0.3 |
| Five of the 19 that dropped packets then | 11,700 to 27,700 | 4,100 to 5,100 | 1.3 to 2.4 | 0.9 to 2.2 |

So a validator whose socket overflows is sent up to three times as much as the others, and does not get out of that. It is [U25](bugs/u25-three-hundred-on-two-cores.md), and four cores did not mend it. We [later traced it](starved-links.md) in a simulation.

## One machine of 32 cores

**The questions.** Neither fits a machine of 8 cores, or a timed run of a quarter of an hour.

1. Does `steady-day` keep memory flat and the folder within its budget for half an hour at its full rate?
2. Why does `quayline-local` evict honest leaders in some runs?

The code was that of dfe9cccf, and the machine had 32 EPYC cores with IFMA and 64 GiB.

**`steady-day` met all its limits** in its one run (seed 527203370), checked to the end. All 609 million instructions and transfers were certified, with a worst member's p99 of 924 ms. A validator took 1.5 cores.
The folder took at most 0.959 of its budget. Memory peaked at 1,671 MiB, and in the second half at 1.036 of the first, where the limit is 1.05. **It had not quite stopped rising:** samples of the four validators grew by about 85 MiB from the 14th minute to the 29th, and fell to 1,000 MiB after the load.
One validator's folder was on a second disk, for lack of room. The lab's own checker fell seven minutes behind, and took 13 GiB.

**`quayline-local` evicts honest leaders when the machine is short of cores.** We gave it fewer and fewer, with `taskset`. No run had a violation.

| Cores | Seeds | Worst member's p99 | Blocks a second | Complaints and evictions |
|---|---|---|---|---|
| 32, about half of them busy | 2062528149, 4215380286, 4220363785, 844405334 | 1,192; 1,208; 1,264; 1,208 | 4.9 to 5.1 | None |
| 20 | 1825378287 | 1,960 | 3.5 | One verdict, after a view in which a validator timed out for lack of a proposal |
| 18 | 281951531 | infinite | 1.5 | At least eight evictions, and 9 failed views |
| 16 | 2282067345 | infinite | 1.2 | At least eight evictions, and 12 failed views |

So an evicted leader is most likely an effect of the slow runs, and not their cause: with 20 cores the median was 1,296 ms, and the only verdict came in view 177 of about 210. [The earlier machine](figures-0.5.md#the-main-job-against-041) had no IFMA, needed 23 of its cores, and gave waits like those on 20 here.
We did not run it there again, nor 0.4.1 here. A validator that must wait for a core is slow, and its peers cannot tell that from a lie.
