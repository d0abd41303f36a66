# The figures of 0.5.0, run by run

These are the timings on a quiet machine behind [Performance](../docs/reference/performance.md), the misses too. Other pages have the runs [on separate machines](separate-machines.md#the-final-code-of-release-050)
and [on shared cores](all-scenarios.md#release-050). The new commit is dfe9cccf. It took turns with an older one for three rounds, the older one first, and each used its own lab and scenario files:

    cargo build --release --locked -p tallyrun -p tallyrun-lab
    target/release/tallyrun-lab run scenarios/NAME.toml --out DIR OPTIONS

Each comparison had a new virtual machine of 32 AMD EPYC cores and 128 GiB, of which 80 to 112 GiB were written after the build, and 32 for `lose-a-third`. We read the model only on the first: family 25, model 1, without IFMA.

Times are in ms, and a miss is in bold. *p99* is the worst member's. *CPU* is the busiest validator's µs for each transaction, and *cores* is the sum of a validator's `cores_by_use`. *Held* is how many seconds, over all cores,
the host kept the machine waiting. *Evicted* counts the views in which the logs say that a leader was evicted. Nobody lied, so all of those were honest.
No report lists a violation, and everything was certified unless it says otherwise. A run that we stopped has no report, and was not checked.

## The main job against 0.4.1

The rounds were held for 172, 83 and 6 s at dc3af2a9, and for 3.2, 1.9 and 2.9 s at dfe9cccf. So only the third round compares the waits fairly.

| `quayline-local` | Seed | p99 | Median | Worst second | CPU | Cores | Evicted |
|---|---|---|---|---|---|---|---|
| dc3af2a9 | 1177708534 | **2,864** | 1,112 | 3,616 | 6.48 | 0.239 | |
| | 583473926 | **15,296** | 1,256 | 17,536 | 6.44 | 0.243 | |
| | 3353702710 | 1,296 | 1,004 | 1,336 | 6.38 | 0.234 | |
| dfe9cccf | 1323181592 | **1,352** | 1,032 | 1,424 | 6.31 | 0.235 | 0 |
| | 3516750946 | **1,936** | 1,080 | 2,080 | 6.08 | 0.231 | 1 |
| | 3754646106 | **2,160** | 1,096 | 2,288 | 6.21 | 0.233 | 2 |

**Both aims were missed.** By the medians a validator takes **0.96** of the processor time, where the aim is 0.8. No run was under 1,200, and the last also missed the scenario's own limit of 2,000.
The one quiet run of dc3af2a9 was faster than all six of dfe9cccf on this page, as in [the comparison before](one-side.md#the-last-comparison).
No view timed out. The two slow runs had 251 and 243 views where the first had 280, and we have not traced whether their evictions were a cause or an effect.

In the third round a validator's thousandths of a core went from 90 to 96 for ordering, from 63 to 61 for execution, from 54 to 49 for signatures, and from 20 to 18 for the API.

| `restart-all --validators 100` | Seed | Commits resume after | p99 from 15 s after | p99 of the whole run | Evicted |
|---|---|---|---|---|---|
| dc3af2a9 | 3478906623 | **5,314** and **7,955** | 1,464 | 11,200 | |
| | 3056391951 | **5,166** and **6,208** | 1,280 | 8,704 | |
| | 3724571716 | 4,071 and **6,473** | 1,280 | 9,088 | |
| dfe9cccf | 3625629074 | 3,562 and 3,535 | 1,144 | 5,440 | 2 |
| | 1137009969 | 3,620 and 3,738 | 1,488 | 5,568 | 2 |
| | 2606584723 | 3,641 and 3,850 | 1,320 | 5,632 | 2 |

| `jitter` | Seed | p99 | Median | CPU | Timeouts | Evicted |
|---|---|---|---|---|---|---|
| dc3af2a9 | 1605506648 | 1,152 | 912 | 48.3 | 0 | |
| | 2069258196 | 1,144 | 900 | 38.8 | 0 | |
| | 2774067065 | 1,152 | 900 | 41.9 | 0 | |
| dfe9cccf | 599068382 | 1,152 | 904 | 39.6 | 0 | 0 |
| | 3980404844 | 1,144 | 904 | 40.0 | 0 | 0 |
| | 4276504094 | 1,152 | 908 | 39.8 | 0 | 0 |

## High rates against 0.4.1

These are runs of `peak --seconds 60`, each checked to its end. At dfe9cccf that scenario turns `large_blocks` on and raises `admission.max_lag_work`, which it did not at dc3af2a9.
The rounds were held for 1.0, 207 and 15 s at dc3af2a9, and for 1.6, 30 and 18 s at dfe9cccf. The checks take minutes, so the two higher rates did not run three times.

| Options | Commit | Round | Seed | p99 | Median | CPU | Cores | Certified |
|---|---|---|---|---|---|---|---|---|
| `--matched --rate 300000` | dc3af2a9 | 1 | 1982223072 | 1,528 | 684 | 7.62 | 3.82 | All |
| | | 2 | 3586782008 | **2,384** | 792 | 7.74 | 3.91 | All |
| | | 3 | 142473843 | 1,464 | 740 | 7.06 | 3.54 | All |
| | dfe9cccf | 1 | 425423330 | 1,112 | 676 | 5.07 | 2.47 | All |
| | | 2 | 2785811608 | 1,088 | 688 | 5.40 | 2.64 | All |
| | | 3 | 2940596346 | 1,216 | 712 | 5.49 | 2.67 | All |
| `--matched --rate 600000` | dc3af2a9 | 3 | 797555834 | **infinite** | 4,992 | 5.93 | 4.94 | **50,353,115** of 60,948,324 |
| | dfe9cccf | 1 | 2656255113 | **infinite** | 1,776 | 5.14 | 4.61 | **56,497,513** of 60,948,475 |
| | | 3 | 1134031225 | **infinite** | 1,560 | 5.45 | 4.74 | **54,542,379** of 60,945,782 |
| `--rate 3000000` | dc3af2a9 | 3 | 2058742913 | **infinite** | 8,032 | 1.67 | 4.64 | **168,276,430** of 180,000,000 |
| | dfe9cccf | 2 | 2708984714 | **infinite** | 1,128 | 1.98 | 5.61 | **172,005,574** of 180,000,000 |

**All three aims were missed.** At 300,000 a validator takes **0.71** of the processor time by the medians, where the aim is 0.6. Execution fell from 2.72 cores to 1.54, and the API rose from 0.45 to 0.61.

What was not certified expired at dc3af2a9, and was refused at dfe9cccf. We kept the p99 of every fifth second. At 600,000, dfe9cccf was over 2 s at the start and again from second 15, and refused from second 25.
At three million it stayed under 1,600 up to second 30, took 5,568 in second 35, and refused from second 40. We have not traced why. It also took more processor time there than dc3af2a9, in one run of each.

## A third lost, against 0.4.1

No run was held for more than 1.3 s, and the emulator kept up. The limit of 2,000 is on the worst second, and all met it. The p99 and the worst seconds of the two commits overlap.

| `lose-a-third` | Seed | p99 | Median | Worst second | Commits resume after | CPU |
|---|---|---|---|---|---|---|
| dc3af2a9 | 3493889391 | 1,560 | 1,012 | 1,608 | 1,670 | 20.3 |
| | 1765605339 | 1,752 | 1,008 | 1,824 | 1,721 | 19.1 |
| | 1934349151 | 2,024 | 1,012 | 1,784 | 1,562 | 19.7 |
| dfe9cccf | 3050839583 | 1,832 | 984 | 1,992 | 1,964 | 20.2 |
| | 47966545 | 1,712 | 1,020 | 1,848 | 1,717 | 19.9 |
| | 1556411449 | 1,624 | 996 | 1,632 | 1,795 | 19.6 |

`bad-day` was not compared.

## The main job against the first version

The rounds were held for 0.9, 109 and 52 s at 761c62f, which overloads the machine with 100 validators, and for 1.4, 18 and 6.5 s at dfe9cccf. No leader was evicted.

| `quayline-local` | Commit | Seed | p99 | Median | Worst second | CPU | Cores |
|---|---|---|---|---|---|---|---|
| As it is | 761c62f | 1406489733 | **15,232** | 1,488 | 15,232 | 7.13 | 0.273 |
| | | 3427397230 | **stopped after 190 s** | | | | |
| | | 1866338404 | **stopped after 190 s** | | | | |
| | dfe9cccf | 2721665336 | **1,312** | 1,016 | 1,352 | 6.16 | 0.234 |
| | | 364191170 | **1,376** | 1,024 | 1,456 | 6.42 | 0.238 |
| | | 536802077 | **1,432** | 1,024 | 1,544 | 6.33 | 0.238 |
| `--validators 64 --seconds 20` | 761c62f | 3672627043 | 1,328 | 1,048 | 1,368 | 7.80 | 0.296 |
| | | 3562442153 | 1,440 | 1,128 | 1,448 | 8.44 | 0.325 |
| | | 2998462852 | 1,392 | 1,096 | 1,400 | 8.41 | 0.323 |
| | dfe9cccf | 262780962 | 1,112 | 864 | 1,080 | 5.91 | 0.219 |
| | | 550799206 | 1,104 | 864 | 1,088 | 6.46 | 0.235 |
| | | 4234064190 | 1,120 | 880 | 1,096 | 6.28 | 0.229 |

With 64 validators, which both can carry, the p99 is 0.80 as long by the medians, on 0.75 of the processor time.

## The new commit alone

These ran on the machine of the comparison with the first version, after the runs above in each round.

| Run | Seed | p99 | Median | Cores | Also |
|---|---|---|---|---|---|
| `regional --one-per-envelope --rate 100000` | 1624371243 | **infinite** | infinite | 1.31 | It has 16 validators. 3,008,184 of 6,000,000 were refused |
| the same with `--validators 4`, as for 0.4.0 | 1148563728 | 1,136 | 720 | 3.10 | |
| | 3616738891 | 1,168 | 732 | 3.33 | |
| `long-absence` | 4249313064 | no figure | | | We stopped it after 400 s, which was too soon: with its check it took 508 s [on shared cores](all-scenarios.md#release-050), and passed |

`tallyrun-lab exec --threads 8` ran once for each workload, with its default seed of 0, and matched the serial loop. The figures in brackets are those that the manual gave for 0.4.0, from another machine.

| Workload | Serial, a second | On 8 threads |
|---|---|---|
| `market --accounts 25000000 --block 300000` | 1,255,851 (1,160,000) | 6,123,902 (4,940,000) |
| `booked --accounts 1000000` | 591,256 (700,000) | 2,127,258 (2,850,000) |

So `booked` was a quarter slower than that. The two were not run in turns, and we do not know whether the code or the machine is the cause.

## Earlier commits

The manual gave these figures until it was confined to one commit. They are of cdc0e43, which has the code of release 0.4.0, unless a row names another commit.
On the 100 separate machines, `quayline` lasted 25 s, and a run with a star was [not checked to the end](separate-machines.md#release-050).

| Scenario | Cores | Aim | Worst member's p99 | Median | Also |
|---|---|---|---|---|---|
| `quayline` | 8 | 1,500 | 1,152 | 904 | A validator takes 0.26 cores, and sends 26 Mbit/s |
| the same for 600 s, [at a4173aa7](where-the-time-goes.md) | 3 | 1,500 | 1,440 | 976 | The worst 10 s take **2,032** |
| `silent-third --rate 40000` for 40 s, at 1f837935 | 4 | 2,000 | **2,384** \* | 1,424 | That is from 10 s after the crash |
| `liars-long --rate 40000` for 130 s, likewise | 4 | 2,000 | 1,696 \* | 1,192 | That is from 13 s on. The first 20 s take 3,616, and there are 2.1 `slow_seconds` |
| `quayline --rate 1000000` | 8 | 2,000 | **2,432** | 1,096 | A validator sends 180 Mbit/s. Release 0.3.0 is faster there, with 1,848 |
| the same for 60 s, at 3f8b237c | 8 | 2,000 | **infinite** \* | 3,536 | The hosts held a sixth of the machines back by a third, and members turned 28% back |
| `national`, at 84d6c8ce | 8 | 2,000 | **2,400** \* | 1,096 | Everything was certified. A validator takes 2.1 cores, and sends 79 Mbit/s |
| `quayline-300` on 300 machines, at 3f8b237c | 2 | 1,500 | **infinite** \* | | [The links broke](bugs/u25-three-hundred-on-two-cores.md) for want of cores |

These ran on one quiet machine of 32 EPYC cores.

| Scenario | Validators | Aim | Worst member's p99 | Also |
|---|---|---|---|---|
| `lose-a-third` | 64 | 2,000 | 1,840; 1,752; 1,816 | The worst seconds take 1,896; 1,832; 1,936 |
| `peak --rate 2000000 --seconds 60` | 4 | 2,000 | 1,720 | On a virtual machine whose memory has never been touched it can be **20,000** |
| `peak --matched --rate 300000 --seconds 60` | 4 | 2,000 | 1,480 | |
| [release 0.5.0](one-side.md#the-last-comparison) at 600,000 a second | 4 | 2,000 | **infinite** | Members turn 11% back. At 300,000 it takes 0.7 of the processor time of release 0.4.1 |
| likewise, `peak --rate 3000000` for 12 s | 4 | 2,000 | **infinite** | The machine is full, and members turn 6% back |
| `closing-burst` | 16 | 5,000 | 2,432 | The small members wait 1,528 |
| `liars --loss 0.1 --seconds 20 --liars link-abuser` | 40 | 3,500 | 2,448 | |
| the same with `--liars false-certifier` | 40 | 3,500 | 1,928 | |
| the same with `--liars costly` | 40 | 3,000 | **4,320; 6,816; 3,088** | |
| `quayline-local`, at 858a1af | 100 | 1,500 | 1,328; 1,280; 1,280 | Release 0.3.0 overloads the machine |
| `regional --one-per-envelope --rate 100000`, at 858a1af | 4 | 2,000 | 1,096 | |
| `restart-all --validators 100`, at 84d6c8ce | 100 | 2,000 | 1,272; 1,152; 1,160, from 15 s after | Commits resume within 4,098; 3,566; 4,075, where the aim is 5,000 |
| `long-absence`, likewise | 4 | 2,000 | 1,216 | After two minutes away, a validator answers again in 20.7 s |
| `huge-restart`, at 3585415 | 1 | | 2,032 | With 250 million accounts, a validator answers again after 3.1 s |
| [`clearing-day`](settler.md), on lines, three runs | 16 | 2,000 | 1,176 to 1,704 | A million nets have settled 37 to 44 s after their date |
| [`large-join`](deltas.md), likewise | 4 | | 1,264 | An empty disk answers after 19.5 s |

With 40 validators and an earlier commit, commits resumed within 3,675 of the end of each fault in `restart-all`, `partition`, `pause-leaders`, `old-disk` and `empty-disk`.

[Another page](where-the-time-goes.md) says where the wait arises, and [how far a validator is from the roofline](figures-0.4.md#the-distance-to-the-roofline).

### Where it was slower than promised

These are the cases behind the [known issues](../docs/start/known-issues.md) K14, K17 and K20. Each costs time. Most figures after the first three are of release 0.3.0.

- Slow leaders cause [one burst](roster.md#what-the-product-does) of results that take 2 to 13 s, and are then evicted. [Without a roster](../docs/internals/liveness.md#the-rotation) the wait stays at 3 to 9 s. The governors can [see who they are](../docs/operate/operating.md#slow-leaders), and remove them.
- Liars that flood with true messages cost [15 s](bugs/k14-flooding-liars.md) if the validators have no cores to spare.
- If bandwidth is short for minutes, copies and expired envelopes use up the lanes' credit, and the network [carries far less than it could](separate-machines.md#national).
- At five times the matched rate that can be executed, [about 95% as many trades settle](steady-shares.md) as at the peak.
- Liars can make one check of a timeout certificate take a pairing for each of them, some 50 ms among 100 validators, once in a view that has failed.
- 33 validators that flood another can still keep its honest peers' messages waiting for up to about 200 ms.
- A stranger who sends handshakes from very many addresses can delay new links. After a line has really been full, the links take up to five
  seconds to notice that it has grown, and a policer is handled well only if the operator [states its rate](../crates/net/README.md#for-operators).
  Unless it is stated, a TCP flow that starts on a full line gets a sixth to a half of its share.
- Liars that ask for everything again can make a validator send 1.7 times as much, and [2.3 times](full-lines.md#what-lying-reports-could-do) within one building.
- While liars use up their budgets, an honest peer that sends far more than most can [seem over its own](full-lines.md#what-lying-reports-could-do) for a moment. Its lane then waits for acknowledgements.
- Ten seconds after a fault of the network has ended, the worst member can still wait 2.7 s.
- When every line suddenly becomes too small, commits pause for up to about 3 s, and [the first ten seconds](full-lines.md) go to what was admitted just before.
  While one member overloads execution, small members wait about 2.6 s.
- A validator that is heard but cannot lead when its turn comes, because it is catching up after a partition or its disk is full, loses its turns until a pardon, which can take minutes. It votes and serves its members meanwhile.
- If a client's own line is too small, its standbys still take half of it or more.
- Liars whose members pay can keep about a core of every validator busy, until those members' quotas are used up. Validators that
  have no core to spare then [take up to 12 s](heavy-lanes.md#what-is-left). With a quarter of a core each, envelopes [expire or stay without a proof](all-scenarios.md) for over a minute.
- Payments between accounts with many securities can take [about three times](work.md#what-is-still-open) as long for their quota as ordinary envelopes do.
- Liars who give large batches to a third of the honest validators can still [fail honest leaders' turns](overload.md#what-is-left) on lines of little bandwidth.
  While lines are full they can hold up an honest validator's lane by 5 s.
- Liars who ask for history share the [budget for it](../crates/store/README.md#what-peers-are-sent) with those who catch up. A large snapshot then takes minutes, and on a chain
  far busier than 40,000 transactions a second a validator may not catch up until its peers raise the budget.

## The last fixes of recovery

These compare 624eaafd with c5db5ad7, which adds the changes to [starved links](starved-links.md), [a line that has grown](grown-line.md) and [the pace](steady-shares.md). They took turns for three rounds, and no run had a violation.
`restart-all` had the whole machine. The others ran side by side, `bad-day` on 16 cores and the rest on 8 each. The rounds were held for 19, 28 and 5 s at the old commit, and for 6, 3 and 6 s at the new one, which favours the new.

| | 624eaafd | c5db5ad7 |
|---|---|---|
| `restart-all --validators 100`: seeds | 2625256813; 2462576016; 2620937394 | 1379453923; 3653340163; 3690648852 |
| The slower recovery | 4,636; 3,793; 3,746 | 3,579; 3,498; 4,147 |
| `bad-day --seed 2388414577`: the slowest recovery | **6,462; 7,684; 7,275** | **5,747; 5,078; 5,384** |
| Its p99 in the calms | **infinite** in all | Under 2,000 in all |
| `narrow-curve`: seeds | 3383819123; 1084843222; 1188062950 | 3988114487; 1902626321; 931359674 |
| Its limits | met; **missed; missed** | All met |
| `lines-overload`: seeds | 3390989824; 456081927; 2999486363 | 730381441; 1713320; 2887325807 |
| Turned back at the usual load | **1.1%; 18%; 10%** | **2.1%;** none; none |
| The p99 at that load | **5,920; 5,696; 5,472** | **7,136; 5,952; 4,736** |
| Its limits | met; **missed;** met | met; met; **missed** |

So `bad-day` is back about 2 s sooner, and still misses its 5 s. The new commit's miss in `lines-overload` is the worst of the six: 4,646 trades a second afterwards, where the limit is 6,000. We have not traced it.
