# The fault scenarios with their limits

CI runs the scenarios small, and without their limits on time. `.ci/all-scenarios` runs them whole. This is what it has shown so far.

## Release 0.5.0

These runs are of dfe9cccf, under protocol 3, with fresh seeds, on a virtual machine of 32 EPYC cores. **All 121 runs that `.ci/all-scenarios --list` names were made. 94 met all their limits the first time, and 27 did not.**
None lost data, forked or gave a wrong answer. The checker reported one violation, of the 5 s that P4 allows, in `partition-firewall-100`. All 308 points of `crash-points` were reached and recovered, at idle priority.

The machine was not idle, as the limits suppose. To save time, two to five runs shared 16 cores, while the check from outside used the other 16. Runs with 100 validators mostly shared all 32 cores with one other run.
Compilers and simulators ran on the same cores at idle priority, where they take no core from a run, but do share its caches and its disk. The host took up to 4% of a run's time.

*Load* says how busy the shared cores were on average, without the work at idle priority. After that come the seconds in which they were at least 90% busy, and the seconds of the whole run. Times are in ms.
A star marks a run in which the emulator of packets fell behind, so that the network was worse than asked for.

### What missed

Each miss was repeated once with its own seed, mostly on emptier cores, and 14 of the 27 missed again. **A repeat that passes does not undo the miss.** The known issue is a judgement from the report, unless its page says more.

| Run | Seed | Load | What it missed (limit) | Known issue |
|---|---|---|---|---|
| `execution-overload` | 3116431719 | 77% of 16; 43 of 146 | `matched_goodput` during five times: **5,794** (6,000) | [K17f](bugs/k17f-matched-overload.md) |
| again | 3116431719 | 62% of 16; 16 of 148 | Nothing |  |
| a fresh seed | 1800960254 | 36% of 16; 0 of 148 | Nothing |  |
| a fresh seed | 1002632879 | 56% of 32; 5 of 146 | Nothing |  |
| `lines-overload` | 638606505 | 78% of 16; 49 of 170 | `matched_goodput` during twice: **6,610** (7,500). `matched_goodput` during afterwards: **5,414** (6,000) | [K17f](bugs/k17f-matched-overload.md) |
| again | 638606505 | 65% of 16; 3 of 174 | Nothing |  |
| a fresh seed | 3665447805 | 57% of 32; 9 of 176 | Nothing |  |
| a fresh seed | 1746294320 | 61% of 32; 14 of 169 | `matched_goodput` during twice: **5,832** (7,500). `matched_goodput` during five times: **7,415** (7,500) | [K17f](bugs/k17f-matched-overload.md) |
| `plain-overload` | 778135724 | 88% of 16; 46 of 82 | `certified_p99_ms` during five times: **3,344** (3,000) | [K17f](bugs/k17f-matched-overload.md) |
| again | 778135724 | 74% of 16; 2 of 81 | `certified_p99_ms` during five times: **3,504** (3,000) | [K17f](bugs/k17f-matched-overload.md) |
| `narrow-uplink` | 2754290798 | 68% of 16; 1 of 72 | `expired`: **421** (1) | [K17e](bugs/k17e-narrow-lines-pause-commits.md) |
| again | 2754290798 | 73% of 16; 0 of 73 | `rival_fair_share`: **0.205** (0.25). `expired`: **1,054** (1) | [K17e](bugs/k17e-narrow-lines-pause-commits.md) |
| `narrow-curve` | 3496102636 | 84% of 16; 97 of 161 | `goodput` during four times: **2,945** (3,150). `longest_commit_gap_ms`: **5,700** (5,000) | [K17e](bugs/k17e-narrow-lines-pause-commits.md), [K17h](bugs/k17h-rationing-outlasts-narrow-lines.md) |
| again | 3496102636 | 65% of 16; 18 of 161 | Nothing |  |
| `shrunk` | 250310576 | 84% of 16; 1 of 32 | `recovery_ms`: **5,512** (5,000) | [E10](bugs/e10-line-that-grows-again.md) |
| again | 250310576 | 76% of 16; 4 of 32 | `recovery_ms`: **6,788** (5,000) | [E10](bugs/e10-line-that-grows-again.md) |
| `bad-day` | 2388414577 | 76% of 16; 43 of 170 | `recovery_ms`: **7,599** (5,000). `worst_member_p99_ms` from 10 s until 3 s in each calm: **infinite** (2,000) | [E10](bugs/e10-line-that-grows-again.md), [K17h](bugs/k17h-rationing-outlasts-narrow-lines.md) |
| again | 2388414577 | 64% of 16; 3 of 174 | `recovery_ms`: **6,170** (5,000) | [E10](bugs/e10-line-that-grows-again.md) |
| `usurper` | 796288156 | 84% of 16; 16 of 66 | `worst_member_p99_ms`: **2,960** (2,500) | [K20](bugs/k20-slow-results.md) |
| again | 796288156 | 79% of 16; 10 of 66 | Nothing. The p99 was 2,304 |  |
| `costly` | 1665488840 | 71% of 16; 8 of 72 | `worst_member_p99_ms`: **2,912** (2,500) | [K20](bugs/k20-slow-results.md) |
| again | 1665488840 | 72% of 16; 3 of 70 | Nothing. The p99 was 2,352 |  |
| `large-forker` | 1098295465 | 83% of 16; 16 of 65 | `worst_member_p99_ms`: **2,544** (2,500) | [K20](bugs/k20-slow-results.md) |
| again | 1098295465 | 80% of 16; 12 of 65 | Nothing. The p99 was 2,208 |  |
| `worst` | 2488785378 | 90% of 16; 54 of 67 | `worst_member_p99_ms`: **2,976** (2,500) | [K20](bugs/k20-slow-results.md) |
| again | 2488785378 | 79% of 16; 10 of 68 | `worst_member_p99_ms`: **3,744** (2,500) | [K20](bugs/k20-slow-results.md) |
| `chatterer` | 1646864309 | 90% of 16; 54 of 66 | `worst_member_p99_ms`: **2,656** (2,500) | [K20](bugs/k20-slow-results.md) |
| again | 1646864309 | 76% of 16; 2 of 66 | `worst_member_p99_ms`: **2,768** (2,500) | [K20](bugs/k20-slow-results.md) |
| `liars-matched` | 1496690048 | 88% of 16; 58 of 75 | `worst_member_p99_ms`: **2,704** (2,500) | [K20](bugs/k20-slow-results.md) |
| again | 1496690048 | 77% of 16; 12 of 74 | `worst_member_p99_ms`: **2,544** (2,500) | [K20](bugs/k20-slow-results.md) |
| `backlog-heeding` | 1082726976 | 80% of 16; 28 of 98 | `worst_member_p99_ms` from 10 s after all slow until 2 s before a third slow: **infinite** (2,000) | [K17h](bugs/k17h-rationing-outlasts-narrow-lines.md) |
| again | 1082726976 | 75% of 16; 0 of 98 | `worst_member_p99_ms` from 10 s after all slow until 2 s before a third slow: **infinite** (2,000) | [K17h](bugs/k17h-rationing-outlasts-narrow-lines.md) |
| `narrow-uplink-heeding` | 3624433188 | 63% of 16; 5 of 70 | `throughput` during narrow: **4,953** (6,000). `worst_member_p99_ms` from 10 s after narrow: **infinite** (2,000) | [K17h](bugs/k17h-rationing-outlasts-narrow-lines.md) |
| again | 3624433188 | 72% of 16; 3 of 70 | `throughput` during narrow: **5,070** (6,000). `worst_member_p99_ms` from 10 s after narrow: **infinite** (2,000) | [K17h](bugs/k17h-rationing-outlasts-narrow-lines.md) |
| `liars-with-loss` | 1285864932 | 77% of 16; 15 of 67 | `worst_member_p99_ms`: **2,528** (2,500) | [K20](bugs/k20-slow-results.md) |
| again | 1285864932 | 65% of 16; 0 of 66 | Nothing. The p99 was 1,896 |  |
| `clearing-day` | 2166756077 | 88% of 16; 105 of 155 | `worst_member_p99_ms`: **infinite** (2,000). `worst_member_p99_ms` during settlement: **infinite** (2,000) | [C21](bugs/c21-hundred-recover-late.md) |
| again | 2166756077 | 65% of 16; 16 of 134 | Nothing. The p99 was 1,472 |  |
| `clearing-day-crash` | 3477719999 | 89% of 16; 106 of 155 | `worst_member_p99_ms`: **infinite** (2,000). `worst_member_p99_ms` during settlement: **infinite** (2,000) | [C21](bugs/c21-hundred-recover-late.md) |
| again | 3477719999 | 62% of 16; 17 of 132 | `worst_member_p99_ms`: **3,104** (2,000). `worst_member_p99_ms` during settlement: **3,504** (2,000) | [C21](bugs/c21-hundred-recover-late.md) |
| `partition-long-100` | 1381201963 | 78% of 32; 85 of 336 | `recovery_ms`: **5,042** (5,000). `worst_member_p99_ms` from 10 s after partition: **infinite** (2,000) | [C21](bugs/c21-hundred-recover-late.md) |
| again | 1381201963 | 53% of 32; 3 of 342 | Nothing |  |
| `partition-firewall-100` \* | 866386475 | 80% of 32; 24 of 75 | `recovery_ms`: **7,900** (5,000). `worst_member_p99_ms` from 10 s after one way: **3,040** (2,000). The checker reported P4 | [C21](bugs/c21-hundred-recover-late.md) |
| again \* | 866386475 | 71% of 32; 9 of 79 | `recovery_ms`: **5,007** (5,000) | [C21](bugs/c21-hundred-recover-late.md) |
| `disk-full-100` | 1782152723 | 75% of 32; 12 of 77 | `recovery_ms`: **10,479** (5,000). `worst_member_p99_ms` from 10 s after all full: **3,936** (2,000) | [F12](bugs/f12-disks-freed-one-by-one.md) |
| again | 1782152723 | 58% of 32; 3 of 76 | `recovery_ms`: **10,551** (5,000). `worst_member_p99_ms` from 10 s after all full: **2,320** (2,000) | [F12](bugs/f12-disks-freed-one-by-one.md) |
| `snapshots-100` | 680859925 | 61% of 32; 9 of 109 | `answer_again_ms`: **17,696** (15,000) | [C21](bugs/c21-hundred-recover-late.md) |
| again | 680859925 | 72% of 32; 23 of 110 | `answer_again_ms`: **18,950** (15,000) | [C21](bugs/c21-hundred-recover-late.md) |
| `backfill-100` | 2081481477 | 74% of 32; 14 of 119 | `answer_again_ms`: **18,721** (15,000) | [C21](bugs/c21-hundred-recover-late.md) |
| again | 2081481477 | 65% of 32; 4 of 120 | Nothing. The p99 was 2,240 |  |
| `loss-bursts-100` | 509360283 | 85% of 32; 38 of 58 | `worst_10s_p99_ms`: **2,000** (2,000) | [C21](bugs/c21-hundred-recover-late.md) |
| again | 509360283 | 86% of 32; 46 of 61 | Nothing. The p99 was 1,904 |  |
| `link-outages-100` | 2310079024 | 77% of 32; 38 of 69 | `worst_member_p99_ms` until 2 s before several links: **2,112** (2,000) | [C21](bugs/c21-hundred-recover-late.md) |
| again | 2310079024 | 73% of 32; 0 of 70 | Nothing. The p99 was 1,400 |  |
| `mixed-execution-100` | 2673338123 | 71% of 32; 22 of 137 | `healing_ms`: **5,384** (5,000) | [C21](bugs/c21-hundred-recover-late.md) |
| again | 2673338123 | 50% of 32; 4 of 134 | Nothing |  |
| `liars-100` | 3424125897 | 79% of 32; 18 of 70 | `worst_member_p99_ms`: **3,984** (2,500) | [K20](bugs/k20-slow-results.md) |
| again | 3424125897 | 79% of 32; 46 of 67 | `worst_member_p99_ms`: **3,024** (2,500) | [K20](bugs/k20-slow-results.md) |

- **K17h is new.** It is the worst of these: after narrow lines have recovered, members with a patience turn most of their work back for another 20 s. An infinite p99 in this table means that over 1% of a member's work was turned back.
- **The liars' misses** come from a few slow seconds, mostly near the start. Everything was certified in all of them, also beside `costly`.
- **Both clearing days** first ran side by side with a third run, which filled the cores during the settlement. The nets then took 80 s to settle, and 53 and 57 s in the repeats. In the repeat of `clearing-day-crash` the slow seconds
  are the five in which the killed validators start again and catch up, and the cores were full then too.
- **With 100 validators** a run takes 10 to 17 cores on average, and up to 27 in a recovery, so two runs filled the machine at times. `snapshots-100` missed twice although the cores were seldom full, and that it is C21 is only a guess.
  `disk-full-100` mostly measures the lab, which is the new F12.

### The overloads

The figures are settled trades a second, and the p99 of what was certified. One in bold misses its limit. A seed that appears twice is a repeat.

| Run | Seed | Turned back at the usual load | Usual | Twice | Five times | Afterwards |
|---|---|---|---|---|---|---|
| `execution-overload` | 3116431719 | 0.0% | 6,345; 2,416 | 6,067; 2,512 | **5,794**; 2,464 | 6,475; 1,448 |
| `execution-overload` | 3116431719 | 0.4% | 6,137; 2,784 | 6,312; 2,240 | 6,313; 2,160 | 6,879; 912 |
| `execution-overload` | 1800960254 | 2.8% | 5,908; 3,392 | 6,629; 2,288 | 6,514; 2,080 | 6,839; 932 |
| `execution-overload` | 1002632879 | 2.2% | 5,972; 3,232 | 6,395; 2,272 | 6,294; 2,368 | 6,700; 1,408 |
| `lines-overload` | 638606505 | 8.9% | 5,191; 6,400 | **6,610**; 3,472 | 8,336; 3,520 | **5,414**; 4,000 |
| `lines-overload` | 638606505 | 8.4% | 5,442; 5,184 | 9,161; 4,448 | 8,994; 3,216 | 6,065; 2,800 |
| `lines-overload` | 3665447805 | 8.4% | 5,432; 6,048 | 9,724; 3,376 | 9,254; 3,376 | 6,089; 3,280 |
| `lines-overload` | 1746294320 | 21.4% | 4,412; 6,144 | **5,832**; 4,544 | **7,415**; 4,896 | 6,006; 5,184 |

### What passed

The p99 is the worst member's over the whole run, outages included, and most limits apply only to a part of the run. The recovery is the slowest, or the slowest healing where the scenario limits that.

| Run | Seed | Load | p99 | Recovery |
|---|---|---|---|---|
| `crash-third` | 1908071621 | 80% of 16; 0 of 45 | 1,432 | 1,449 |
| `silent-third` | 417638348 | 77% of 16; 0 of 45 | 2,048 | 2,188 |
| `silent-leader` | 3696111105 | 91% of 16; 37 of 45 | 1,312 | 1,266 |
| `pause-leaders` | 1510041161 | 84% of 16; 33 of 66 | 1,744 | 2,030 |
| `restart-all` | 2065377439 | 88% of 16; 39 of 65 | 5,184 | 3,636 |
| `jitter` | 2591701750 | 89% of 16; 39 of 65 | 1,272 |  |
| `partition` | 4267182993 | 88% of 16; 56 of 98 | infinite | 2,859 |
| `partition-long` | 265892610 | 89% of 16; 212 of 338 | infinite | 2,888 |
| `partition-mute` | 3175305712 | 86% of 16; 31 of 68 | infinite | 3,599 |
| `partition-firewall` | 2617787882 | 89% of 16; 47 of 75 | infinite | 3,123 |
| `old-disk` | 1166933078 | 90% of 16; 43 of 65 | 3,968 | 3,292 |
| `empty-disk` | 3267140274 | 93% of 16; 65 of 75 | 4,544 | 3,889 |
| `disk-full` | 1533099703 | 92% of 16; 55 of 65 | infinite | 2,584 |
| `snapshots` | 712775727 | 91% of 16; 73 of 105 | 3,744 | 3,058 |
| `backfill` | 764950305 | 90% of 16; 75 of 114 | 2,848 | 2,763 |
| `fast-clocks` | 1433679629 | 83% of 16; 11 of 35 | 1,144 | 995 |
| `reconfigure` | 2267935139 | 79% of 16; 14 of 66 | 1,928 |  |
| `loss-bursts` | 1429025596 | 83% of 16; 19 of 56 | 1,136 | 928 |
| `link-outages` | 498374780 | 89% of 16; 46 of 68 | 1,320 | 1,023 |
| `mayhem` | 3412896472 | 87% of 16; 73 of 126 | infinite | 3,014 |
| `mixed-execution` | 1042221028 | 84% of 16; 62 of 126 | infinite | 3,312 |
| `liars` | 1852868452 | 90% of 16; 51 of 66 | 1,968 |  |
| `lose-a-third` | 1820852680 | 54% of 16; 0 of 38 | 1,744 | 1,861 |
| `smoke` | 1062580569 | 39% of 16; 0 of 13 | 2,320 | 1,677 |
| `upgrade` | 3854829939 | 78% of 16; 29 of 94 | 1,392 |  |
| `power-loss` | 447070990 | 34% of 16; 0 of 122 | 7,360 | 3,352 |
| `rejoin` | 1289617088 | 78% of 16; 42 of 191 | 1,304 | 1,156 |
| `burst` | 1243848429 | 88% of 16; 39 of 78 | 1,752 |  |
| `overload` | 1812589011 | 89% of 16; 47 of 76 | infinite | 957 |
| `matched-overload` | 673005131 | 59% of 16; 0 of 94 | infinite | 716 |
| `heedless-overload` | 3778963590 | 75% of 16; 27 of 114 | infinite | 3,502 |
| `crash-overload` | 1299966685 | 75% of 16; 23 of 104 | infinite | 1,967 |
| `backlog` | 2502938397 | 91% of 16; 73 of 99 | infinite | 1,647 |
| `mass-expiry` | 2263951521 | 66% of 16; 1 of 91 | 888 |  |
| `detour` | 3198423264 | 68% of 16; 0 of 105 | 1,096 | 683 |
| `narrow-one-uplink` | 995127836 | 85% of 16; 21 of 57 | 2,416 | 1,035 |
| `loss-50` | 3835241436 | 78% of 16; 4 of 26 | 5,248 | 3,053 |
| `loss-50-half` | 3152648779 | 72% of 16; 2 of 25 | infinite | 4,581 |
| `loss-twice` | 2196080067 | 62% of 16; 1 of 33 | infinite | 3,937 |
| `pause-address` | 746767025 | 71% of 16; 2 of 25 | 7,296 | 2,643 |
| `closing-burst` | 3628653174 | 71% of 16; 1 of 40 | 2,224 |  |
| `huge-restart` | 2301066035 | 70% of 16; 4 of 310 | infinite | 5,242 |
| `large-join` | 1217641384 | 72% of 16; 29 of 158 | 1,208 | 984 |
| `long-absence` | 1957032318 | 60% of 16; 5 of 508 | 1,344 | 1,109 |
| `liars-long` | 1256836665 | 74% of 16; 48 of 598 | 1,784 |  |
| `misleader` | 1640027450 | 35% of 16; 0 of 62 | 2,656 |  |
| `eraser` | 1766628737 | 39% of 16; 1 of 71 | 11,456 | 994 |
| `bender-restarts` | 3357570250 | 73% of 16; 2 of 61 | 3,232 | 1,554 |
| `lying-servers` | 3288312615 | 79% of 16; 1 of 101 | 776 | 750 |
| `equivocator` | 305716600 | 83% of 16; 16 of 65 | 2,400 |  |
| `double-voter` | 1427571527 | 83% of 16; 16 of 65 | 2,040 |  |
| `mute-leader` | 2770047171 | 84% of 16; 16 of 65 | 1,440 |  |
| `last-moment-leader` | 2031048843 | 84% of 16; 17 of 65 | 2,240 |  |
| `censor` | 1731311915 | 83% of 16; 18 of 66 | 2,320 |  |
| `withholder` | 495581456 | 83% of 16; 18 of 65 | 2,008 |  |
| `lane-forker` | 2878579711 | 83% of 16; 18 of 65 | 2,112 |  |
| `bad-signer` | 177822012 | 82% of 16; 17 of 65 | 1,992 |  |
| `false-certifier` | 3331875624 | 85% of 16; 35 of 65 | 1,952 |  |
| `false-root` | 3150662889 | 85% of 16; 35 of 65 | 1,760 |  |
| `flooder` | 2708288536 | 92% of 16; 55 of 66 | 2,224 |  |
| `time-bomb` | 2319853078 | 85% of 16; 35 of 65 | 2,336 |  |
| `phantom` | 1468586045 | 85% of 16; 35 of 65 | 2,192 |  |
| `junk` | 1272449627 | 84% of 16; 16 of 65 | 1,864 |  |
| `client-liar` | 3256057927 | 84% of 16; 16 of 65 | 2,496 |  |
| `sitter` | 1328540449 | 84% of 16; 17 of 65 | 2,464 |  |
| `copier` | 3586715894 | 84% of 16; 17 of 65 | 1,088 |  |
| `concealer` | 238043279 | 85% of 16; 17 of 65 | 1,968 |  |
| `bender` | 1144437522 | 85% of 16; 17 of 65 | 2,256 |  |
| `link-abuser` | 4258002777 | 90% of 16; 54 of 67 | 1,936 |  |
| `costly-gang` \* | 2246835601 | 74% of 16; 11 of 70 | 2,432 |  |
| `mayhem-matched` | 2094839111 | 90% of 16; 112 of 136 | 6,144 | 3,075 |
| `snapshots-matched` | 3792219997 | 87% of 16; 72 of 116 | 3,856 | 3,332 |
| `client-liar-matched` | 2194491488 | 88% of 16; 57 of 75 | 1,808 |  |
| `overload-heeding` | 2250412897 | 78% of 16; 12 of 76 | infinite | 931 |
| `disk-full-heeding` | 1409717986 | 84% of 16; 25 of 66 | infinite | 2,082 |
| `narrow-one-uplink-heeding` | 4186019668 | 63% of 16; 5 of 59 | 2,288 | 986 |
| `crash-third-with-loss` | 311977953 | 83% of 16; 14 of 47 | 1,712 | 1,401 |
| `partition-with-loss` | 3926115349 | 84% of 16; 29 of 96 | infinite | 3,318 |
| `disk-full-with-loss` | 1792692738 | 79% of 16; 15 of 66 | infinite | 2,273 |
| `crash-third-100` | 2669192307 | 63% of 16; 4 of 48 | 2,144 | 1,498 |
| `silent-third-100` | 3779617457 | 71% of 32; 6 of 52 | 2,112 | 2,181 |
| `silent-leader-100` | 4083865042 | 79% of 32; 13 of 47 | 1,424 | 1,135 |
| `pause-leaders-100` | 1373333712 | 79% of 32; 17 of 68 | 2,016 | 1,534 |
| `restart-all-100` | 313394931 | 56% of 32; 2 of 68 | 5,440 | 3,872 |
| `jitter-100` | 3048647409 | 77% of 32; 13 of 69 | 1,672 |  |
| `partition-100` | 2815202170 | 83% of 32; 36 of 98 | infinite | 4,642 |
| `partition-mute-100` | 3920185341 | 80% of 32; 24 of 73 | infinite | 3,671 |
| `old-disk-100` | 2002648813 | 57% of 32; 3 of 68 | 4,224 | 2,928 |
| `empty-disk-100` | 185791940 | 55% of 32; 5 of 79 | 4,192 | 2,893 |
| `fast-clocks-100` | 568515014 | 77% of 32; 2 of 38 | 1,912 | 1,144 |
| `reconfigure-100` | 3900819958 | 77% of 32; 18 of 69 | 2,576 |  |
| `mayhem-100` | 926266460 | 56% of 32; 5 of 147 | infinite | 2,865 |
| `quayline-crash-100` | 1342601145 | 51% of 32; 2 of 142 | 1,552 | 1,793 |

`liars-long` had 3,344 in its first 20 s, 2.6 `slow_seconds`, and 1,568 for members with an honest home. The worst second of `lose-a-third` took 1,896. A validator answered again after 4,841 in `huge-restart`, 16,823 in `long-absence`
and 19,671 in `large-join`. In `huge-restart` members turned back 3.6%, which no limit forbids. Two fifths of that was in half a minute well before the restart, and we have not traced it.

`liars-long --liars last-moment-leader` is not on the list. With the seed 1496820573, on 32 cores that were 67% busy, it met its limits: 1,528 over the whole run, 2,512 in the first 20 s, and 0.8 `slow_seconds`.

## A limit on recovery for three more

`mayhem`, `mixed-execution` and `power-loss` passed with recoveries of up to 22 s, since they set no limit. They now expect `healing_ms` below 5,000. `recovery_ms` would not do for the first two, since it counts
from a fault's end although a partition goes on for up to 4 s. These runs were of 8d4a58a3, at full size on four cores. The figures are those of their reports that the new limit takes.

| Scenario | Seed | Healings | Over 5 s, in ms | |
|---|---|---|---|---|
| `power-loss` | 1158979996 | 3 | None; the worst took 3,267 | |
| `mayhem` | 34567201 | 13 | **5,105 and 5,211** | |
| `mixed-execution` | 170418655 | 13 | **34,353, 26,843 and 21,398**, and the checker reported P4 | Compilers could use the same cores |
| The same again | 170418655 | 13 | **13,638 and 6,572** | The cores were about 87% busy, and full during that recovery |

In `mixed-execution` five validators lose their disks, and soon afterwards all 16 are killed. All then execute the chain again from the genesis, on a quarter of a core each, and the later figures are the rest of that one recovery.
That fits [C21](bugs/c21-hundred-recover-late.md). We have not shown that they pass with cores to spare.

## At their default size, at 5e13d62

62 scenarios ran once each, on two to seven cores of a Xeon whose other cores were compiling and testing. **37 met all their limits, and 25 did not. One of those, `costly`, also broke P5.** None lost data or gave a wrong answer.
All 256 points of `crash-points` were reached and recovered, in 19 minutes on three cores.

The limits suppose cores to spare, and 16 validators with their load take about four. So each row says how busy its cores were on average, and for how many of its seconds they were *full*, at 95% or more.
Times are in ms. The p99 is the worst member's over the whole run, outages included, and is infinite if over 1% of its transactions were not certified. Most limits apply only to a part of the run.

### The misses

| Scenario | Seed | Cores | Busy | Full, s | p99 | Recoveries | What it missed (limit) | We take it for |
|---|---|---|---|---|---|---|---|---|
| `restart-all` | 1419241230 | 4 | 80% | 17 of 66 | 12,672 | 6,066; 8,980 | `recovery_ms` 8,980 (5,000) | C21 |
| `partition-long` | 4146404493 | 3 | 81% | 85 of 347 | infinite | 18,945 | `recovery_ms` 18,945 (5,000); `worst_member_p99_ms` infinite (2,000) | Full cores |
| `old-disk` | 1382752072 | 4 | 83% | 17 of 66 | 12,992 | 2,495; 11,876 | `recovery_ms` 11,876 (5,000) | C21 |
| `empty-disk` | 4208239539 | 4 | 84% | 17 of 76 | 9,792 | 1,747; 8,411 | `recovery_ms` 8,411 (5,000) | C21 |
| `snapshots` | 104201362 | 4 | 86% | 35 of 107 | 9,216 | 2,167; 5,645; 2,040 | `recovery_ms` 5,645 (5,000); `answer_again_ms` 18,588 (15,000) | C21 |
| `liars` | 2458785244 | 4 | 83% | 2 of 68 | 2,976 |  | `worst_member_p99_ms` 2,976 (2,500) | K20 |
| `matched-overload` | 1388973536 | 3 | 84% | 52 of 114 | infinite | 23,243 | `matched_goodput` 0.542 (0.8) | Full cores |
| `mass-expiry` | 3866324337 | 3 | 81% | 32 of 95 | 20,480 |  | `worst_member_p99_ms` 21,376 (2,000) | Full cores |
| `equivocator` | 2388729293 | 3 | 91% | 60 of 68 | 3,856 |  | `worst_member_p99_ms` 3,856 (2,500) | Full cores |
| `last-moment-leader` | 1653997400 | 4 | 69% | 1 of 68 | 4,224 |  | `worst_member_p99_ms` 4,224 (2,500) | K20 |
| `withholder` | 2235412834 | 4 | 74% | 1 of 67 | 3,280 |  | `worst_member_p99_ms` 3,280 (2,500) | K20 |
| `lane-forker` | 2462452018 | 4 | 73% | 0 of 68 | 3,648 |  | `worst_member_p99_ms` 3,648 (2,500) | K20 |
| `phantom` | 2256356804 | 4 | 72% | 1 of 66 | 4,016 |  | `worst_member_p99_ms` 4,016 (2,500) | K20 |
| `usurper` | 488517227 | 4 | 70% | 0 of 66 | 2,816 |  | `worst_member_p99_ms` 2,816 (2,500) | K20 |
| `junk` | 2822549009 | 4 | 71% | 0 of 67 | 2,752 |  | `worst_member_p99_ms` 2,752 (2,500) | K20 |
| `costly` | 656681344 | 4 | 95% | 105 of 121 | infinite |  | `worst_member_p99_ms` infinite (2,500); `unanswered` 53,283 (1); `certified_share` 0.690 (1) | K14 |
| `large-forker` | 2472661769 | 4 | 84% | 25 of 66 | 7,040 |  | `worst_member_p99_ms` 7,040 (2,500) | K20, full cores |
| `sitter` | 3025775855 | 4 | 71% | 2 of 69 | 5,920 |  | `worst_member_p99_ms` 5,920 (2,500) | K20 |
| `copier` | 1163376629 | 4 | 90% | 47 of 67 | 3,952 |  | `worst_member_p99_ms` 3,952 (2,500) | Full cores |
| `concealer` | 1803426669 | 4 | 73% | 1 of 66 | 5,888 |  | `worst_member_p99_ms` 5,888 (2,500) | K20 |
| `chatterer` | 1545392832 | 7 | 81% | 1 of 66 | 2,976 |  | `worst_member_p99_ms` 2,976 (2,500) | K20 |
| `costly-gang` | 175991973 | 7 | 75% | 10 of 73 | 4,048 |  | `worst_member_p99_ms` 4,048 (2,500) | K20; the emulator fell behind |
| `liars-matched` | 1878364791 | 4 | 82% | 33 of 75 | 3,328 |  | `worst_member_p99_ms` 3,328 (2,500) | K20, full cores |
| `snapshots-matched` | 1039018096 | 4 | 88% | 56 of 117 | 18,048 | 2,333; 8,845; 2,280 | `recovery_ms` 8,845 (5,000) | C21 |
| `liars-with-loss` | 2576911441 | 7 | 50% | 0 of 68 | 2,976 |  | `worst_member_p99_ms` 2,976 (2,500) | K20 |

- **The slow recoveries** follow a restart of all, after which the cores were full for 10 s or more. That is [C21](bugs/c21-hundred-recover-late.md).
- **Liars that are marked only [K20](bugs/k20-slow-results.md) miss the limit although the cores were hardly ever full.**
- **`costly`** left 53,283 transactions without a verdict, and 39,765 expired. Some envelopes had committed, and their members had no proof when the run ended. That is of the kind of [K14](bugs/k14-flooding-liars.md).
- **"Full cores"** is a judgement from the load. We tested it only for these two, with more cores and fresh seeds. Neither had a violation then. Five short runs of the check from outside shared the cores during the partition.

| Scenario | Seed | Cores | Busy | Full, s | p99 | Recoveries | What it missed (limit) |
|---|---|---|---|---|---|---|---|
| `partition-long` | 1179925574 | 7 | 48% | 0 of 345 | infinite | 3,322 | Nothing |
| `costly` | 3361903637 | 7 | 73% | 23 of 78 | 5,056 |  | `worst_member_p99_ms` 5,056 (2,500) |

### Those that met their limits

| Scenario | Seed | Cores | Busy | Full, s | p99 | Recoveries |
|---|---|---|---|---|---|---|
| `crash-third` | 914353541 | 5 | 66% | 0 of 46 | 1,448 | 1,239 |
| `silent-third` | 1756161232 | 4 | 72% | 0 of 46 | 1,984 | 2,002 |
| `silent-leader` | 673379910 | 4 | 77% | 1 of 45 | 1,472 | 1,216 |
| `pause-leaders` | 3132243269 | 4 | 81% | 5 of 66 | 3,024 | 1,238; 1,208; 1,397; 2,295 |
| `jitter` | 2053638939 | 4 | 75% | 0 of 66 | 1,504 |  |
| `partition` | 454793411 | 4 | 78% | 6 of 96 | infinite | 4,091; 3,912; 1,769 |
| `partition-mute` | 2721623329 | 4 | 67% | 2 of 70 | infinite | 3,300 |
| `partition-firewall` | 2988561676 | 4 | 72% | 9 of 76 | infinite | 2,818; 4,448 |
| `disk-full` | 2536441681 | 4 | 78% | 2 of 66 | infinite | 1,383; 2,527 |
| `backfill` | 1151105327 | 4 | 83% | 13 of 117 | 4,576 | 1,552 |
| `fast-clocks` | 1534729214 | 4 | 75% | 0 of 35 | 1,224 | 1,062 |
| `reconfigure` | 107091004 | 4 | 81% | 3 of 66 | 2,384 |  |
| `loss-bursts` | 4125411955 | 7 | 50% | 0 of 55 | 1,040 | 1,032 |
| `link-outages` | 1836843537 | 7 | 54% | 0 of 66 | 1,576 | 950; 1,048; 1,103 |
| `mayhem` | 34567201 | 4 | 87% | 69 of 132 | infinite | 1,115; 1,987; 6,076; 3,210; 6,629; 4,467; 5,037; 3,014; 6,864; 4,969; 2,015; 1,671; 8,892; 6,465; 2,527; 10,903; 8,038; 1,729; 7,731; 4,823 |
| `mixed-execution` | 1994748758 | 4 | 84% | 47 of 128 | infinite | 6,413; 4,092; 2,401; 4,217; 2,383; 2,311; 1,865; 6,560; 3,874; 5,051; 2,306; 1,338; 5,918; 3,960; 4,783; 2,559; 6,174; 3,524 |
| `smoke` | 4273194976 | 2 | 64% | 0 of 13 | 2,960 | 1,804 |
| `upgrade` | 1680239275 | 3 | 71% | 0 of 95 | 1,440 |  |
| `power-loss` | 1158979996 | 2 | 80% | 27 of 127 | 16,192 | 7,810; 13,591; 5,818 |
| `rejoin` | 2658073240 | 3 | 74% | 10 of 197 | 1,248 | 1,213; 1,224 |
| `detour` | 2916310242 | 3 | 66% | 0 of 107 | 1,088 | 699 |
| `narrow-curve` | 831847908 | 3 | 85% | 17 of 164 | infinite | 3,656; 4,542; 4,485; 6,862 |
| `double-voter` | 712051153 | 4 | 73% | 0 of 66 | 1,824 |  |
| `mute-leader` | 4105357463 | 4 | 73% | 0 of 66 | 2,224 |  |
| `censor` | 4245951397 | 4 | 71% | 0 of 67 | 2,400 |  |
| `bad-signer` | 2639892875 | 4 | 78% | 0 of 66 | 2,304 |  |
| `false-certifier` | 3373960609 | 7 | 42% | 0 of 66 | 2,096 |  |
| `false-root` | 2558206097 | 4 | 77% | 0 of 66 | 2,112 |  |
| `flooder` | 3373065529 | 7 | 60% | 0 of 66 | 2,320 |  |
| `time-bomb` | 3538766426 | 4 | 75% | 0 of 66 | 2,240 |  |
| `client-liar` | 2871183043 | 4 | 75% | 0 of 66 | 2,024 |  |
| `link-abuser` | 2164221805 | 7 | 47% | 0 of 68 | 2,008 |  |
| `mayhem-matched` | 170418655 | 4 | 82% | 65 of 138 | infinite | 1,664; 1,395; 8,956; 2,849; 2,096; 2,898; 2,641; 2,575; 5,089; 3,583; 4,169; 2,183; 2,725; 22,480; 15,661; 9,955; 8,907 |
| `client-liar-matched` | 1011112379 | 4 | 73% | 0 of 75 | 2,192 |  |
| `crash-third-with-loss` | 2067450877 | 7 | 42% | 0 of 45 | 1,616 | 1,282 |
| `partition-with-loss` | 4153808464 | 7 | 53% | 0 of 96 | infinite | 2,759; 2,613; 1,855 |
| `disk-full-with-loss` | 3151579256 | 7 | 46% | 0 of 65 | infinite | 1,096; 2,288 |

**Too large for these cores** were `lose-a-third`, `burst`, `overload`, `backlog`, `narrow-one-uplink`, `narrow-uplink`, `bad-day`, `closing-burst`, `huge-restart`, `large-join`, `clearing-day`, `clearing-day-crash`, and all with 100 validators.
Three of them ran at the same commit on 32 EPYC cores, with no violation:

| Scenario | Seed | Result |
|---|---|---|
| `lose-a-third` | 2957778123; 3253417977; 4023992132 | The worst second took 1,944; **2,080, a miss**; 1,880. The recoveries took 1,923; 2,123; 1,816 |
| `overload` | 497953049 | Met its limits. The small members' p99 was 2,864 |
| `closing-burst` | 810365346 | Met its limits. The p99 was 3,280, and the small members' 1,896 |

All this was before packed batches, the standbys' grace, the budget for second leads, and the last changes to the executor and the state.

At 602d31b, four of those ran on four cores each, which are probably too few. **All failed.** `burst` and `bad-day` left accepted envelopes without a proof (P5). `narrow-one-uplink` (seed 1561087289) certified 0.909, with a gap of 6,216
between commits. `narrow-uplink` (2470388296) carried 1,608 a second while narrow, and 160,082 expired. We have not shown that more cores mend them.

## Sixteen validators on six cores

26 runs at efd3870, once each. Each had six cores, of a machine whose other cores were compiling and testing. The limits suppose cores to spare, so that is harsher than they were written for.
`recovery_ms` is [the slowest member's](bugs/f6-kind-figures.md), which it was not when its limit was set. **No run had a violation. 13 met all their limits, and 13 did not.** None was repeated.

These passed: `partition`, `partition-mute`, `disk-full`, `backfill`, `reconfigure`, `mayhem`, `mixed-execution`, `smoke`, `power-loss`, `pause-leaders`, `jitter`, `fast-clocks` and `upgrade`.

| Scenario | Seed | What it missed, in ms | Limit | We take it for |
|---|---|---|---|---|
| `partition-long` | 2236166276 | A recovery of 21,529, and the p99 after it | 5,000 | [K21](bugs/k21-inquiries-crowd-out.md) |
| `snapshots` | 1209064464 | A recovery of 8,715 | 5,000 | [C21](bugs/c21-hundred-recover-late.md) |
| `restart-all` | 3275449353 | A recovery of 8,624, and a p99 of 2,080 after it | 5,000; 2,000 | C21 |
| `old-disk` | 1901287071 | A recovery of 6,623 | 5,000 | C21 |
| `empty-disk` | 1056906697 | A recovery of 6,393 | 5,000 | C21 |
| `partition-firewall` | 3448505531 | A recovery of 5,265 | 5,000 | C21 |
| `link-abuser` | 3151083966 | A p99 of 25,984, and 11 transactions expired. The emulator fell behind | 2,500 | [K14](bugs/k14-flooding-liars.md) |
| `liars` | 1944571646 | A p99 of 3,200 | 2,500 | [K20](bugs/k20-slow-results.md) |
| `silent-third` | 3815477669 | A p99 of 2,176 | 2,000 | K20 |
| `crash-third` | 3702978013 | A p99 of 2,080 | 2,000 | K20 |
| `silent-leader` | 3889926578 | A gap of 1,667 between blocks with transactions | 1,500 | K20 |
| `link-outages` | 1065917907 | A p99 of 2,800 | 2,000 | [K17](bugs/k17-bad-lines.md) |
| `loss-bursts` | 3438051084 | A p99 of 2,064 | 2,000 | K17 |

Only the first was traced to its cause. The last column is otherwise a judgement from the reports.

On 32 idle cores `restart-all` missed its limit too, by less. That was [K22](bugs/k22-slowest-member-after-a-restart.md), and it [passes there now](cost-of-the-fixes.md).

**Not run:** the scenarios of 10,000 tx/s or more, each kind of liar alone, the runs with `--matched` or `--loss 1`, the whole of the crash points, and all with 100 validators.
[C21's page](bugs/c21-hundred-recover-late.md) has seven of those from an earlier commit.

## The simulator's long runs

| Options | Seeds | Commit | Failed |
|---|---|---|---|
| `--fast-clocks` | 300 to 19,999 | 7bdf160 | 16, all late. That found [C27](bugs/c27-doubted-way-back.md) |
| `--fast-clocks` | 0 to 19,999 | with C27's fix | 15909, late |
| `--epochs --growth` | 200 to 11,999 | 7bdf160 | 10498, late after an epoch's end, as in [C12](bugs/c12-slow-epoch-ends.md). None forked |
| `--epochs` | 0 to 19,999 | 0f85c6a | 6408, which is [K6](bugs/k6-laggard.md), and 11467, with slow leaders as in C12. None forked |
| `--epochs --growth` | 0 to 19,999 | 0f85c6a | 10498 again, and 19039, which has no liars. There the quorum needs founders that come back from old disks, six epochs behind, as in K6. None forked |

## The fuzzers

Each of the ten targets in `fuzz/` ran for five minutes on one core, with the product of f30f2c2, and none found a fault. That was between 12,820 runs of `consensus` and 15 million of `decoders`.

## With 40 validators, at 5852b83

One run each, on 32 quiet EPYC cores. All met their limits. `overload` and `backlog` had their own size.

| Scenario | Seed | Commits resume after, ms |
|---|---|---|
| `restart-all` | 3216421051 | 3,637; 3,675 |
| `partition` | 1175161649 | 2,174; 2,265; 1,141 |
| `pause-leaders` | 3663648467 | 1,035; 962; 1,144; 2,378 |
| `old-disk` | 3668329795 | 1,442; 2,991 |
| `empty-disk` | 450644738 | 1,359; 2,877 |
| `overload` | 2258317129 | 943 |
| `backlog` | 1659507193 | 1,595; 1,249 |
