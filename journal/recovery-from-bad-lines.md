# Recovery from bad lines

After heavy loss the chain was back within a second, and members waited 7 to 13 s. Traces showed five causes of one kind: something learnt during the fault outlasted it. They are
[RC1](bugs/rc1-refused-hold-bars-a-lead.md), [RC2](bugs/rc2-vain-tests-cut-the-rate.md), [RC3](bugs/rc3-window-doubles-once-a-second.md), [RC4](bugs/rc4-stall-narrows-admission.md) and
[RC5](bugs/rc5-reordering-passes-for-a-full-line.md). Each figure is one run on four cores, at times beside a build of the lowest priority.

## What each gains

| The slowest member, s | Before | With all five, seeds 21 to 23 |
|---|---|---|
| `loss-50` | 5.3, 7.2, 7.2 | 3.3, 2.9, 3.1 |
| `loss-50-half` | 7.0, 8.1, 8.1 | 3.4, 2.6, 3.9 |
| `loss-twice` | 9.7, 9.5, 10.5 | 4.1, 3.4, 4.1 |
| `pause-address` | 4.2, 4.7, 6.4 | 2.7, 2.5, 2.6 |
| `shrunk` | 8.1, 12.8, 11.9 | 4.0, **6.3**, 4.4 |

"Before" is 74a70c5 with the seeds 1 to 3. Trial builds took 3.8 to 10.7 s in `shrunk`, so [E10](bugs/e10-line-that-grows-again.md) stays open.

In `loss-50-half` with the seed 11, no fix gave 7.1 s, RC1 alone 6.3, RC3 alone 3.5, and RC4 alone 7.0. RC4 is for stalls, and was not run alone in `pause-address`. Without RC2, `loss-twice` still took 6.3 s.

## The rate

These are the worst of 12 double spells of loss, and of 16 spells of reordering by up to 1 s, in the links' simulation.

| | Loss, s | Reordering, s | |
|---|---|---|---|
| As it was | 9.2 | 8.3 | |
| Double when the weather ends | 2.9 | 3.2 | |
| **That, and undo a vain test of loss without a queue** | 2.7, mostly 0.4 | 3.2 | Chosen |
| Free the rate when the weather ends, and undo | 1.5 | 2.8 | A line that stays full is used by 0.28, not 0.45 |
| Undo, and double after each vain test | 7.8 | | |

An earlier trial stayed in doubt for as long as the loss lasted, queue or no queue. It left TCP a tenth of its share, and overflowed a lossy, full line by 21%. Doubting once, at the end, overflows it by 2.6%, as before.
A full line that also reorders by 100 ms is used by only 4% while that lasts, with these fixes and without.

## Lines that are really full

`narrow-uplink`, with the seeds 11, 12 and 13 as far as they were run. All trials have RC3 and undo vain tests, but do not yet double when the weather ends.

| | TCP's share (0.25) | tx/s (6,000) | Longest gap, s (3) |
|---|---|---|---|
| As it was | 0.29, 0.249, 0.23 | 5,463, 6,081, 765 | 2.9, 2.5, 5.1 |
| **RC1; the bound by results only while work is overdue** | 0.21, 0.26, 0.34 | 5,072, 5,000, 5,449 | 2.5, 2.4, 3.2 |
| RC1; no such bound | 0.21 | 6,753 | 3.4 |
| RC1; the bound also while the own line has a queue | 0.30, 0.32, 0.31 | 4,796, 5,143, 5,550 | 3.1, 3.0, 4.7 |
| As chosen, but the 5 s stay, and bar only holds | 0.22, 0.22 | 5,669, 6,577 | 3.5, 3.2 |

On four cores no row meets all limits, and runs differ by more than the rows do. The chosen one may cost a tenth of the throughput there. It has the shortest gaps, and keeps a guard against others' full lines.
A refused hold that closes nothing for leads left TCP 0.11 in a smaller scenario, against 0.18 before and 0.17 as chosen. `narrow-one-uplink` meets its limits, but TCP's share was 0.31, against 0.53.

## At full size

These ran in turns on a quiet machine, with the seeds 7109001 to 7109003, on 16 cores each, and `restart-all` on 32. Bold misses a limit. The host was noisy in the third turn, and the emulator fell behind in five of the six runs of `bad-day`.

| | 74a70c5 | 6b90864 |
|---|---|---|
| `bad-day`: recovery, s | **6.0**, 3.6, 4.6 | 3.6, 3.8, 3.6 |
| `narrow-uplink`: longest gap, s | **3.1**, 2.5, **3.03** | 2.4, **3.4**, **3.5** |
| tx/s while narrow | 6,317; **5,715**; 6,789 | 6,330; **5,739**; 6,255 |
| The worst member's p99 afterwards, s | **2.3**, 1.5, 1.6 | 1.1, 1.3, 1.2 |
| TCP's share | 0.33, 0.26, 0.30 | 0.33, 0.27, 0.33 |
| `narrow-one-uplink` | Meets all limits | Meets all limits |
| `restart-all --validators 100`: the slower recovery, s | **6.4**, **6.1**, **8.3** | **6.8**, **7.2**, **7.0** |

In `narrow-uplink`, 26% more transactions were refused at least once. In `bad-day`, peak memory rose by 3 to 13%.
