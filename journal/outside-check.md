# The check from outside

[The check](../tests/outside/README.md) has been run seven times. This page has the seventh run, and [the earlier ones](#the-earlier-runs) in brief.

## The seventh run

It was on the release build of f30f2c2, with the fresh seed 970932513. A run's seed is that plus its place in `RUNS`, counted from 0. The check had the fix of [O25](bug-o25-check-shares-ports.md), and no ports collided.
About five runs went at a time, and shared 12 cores, which were 76% busy on average and 96% at times. It took 33 minutes, while the machine's other cores compiled and tested. This run says nothing about later commits.

Of the 67 runs, **63 were clean, 4 broke a rule, and none was inconclusive.** Both controls were caught, and so were all 65 faults that `selftest` planted. These are first verdicts, and nothing was repeated.
In none, the controls apart, did the chain fork, a receipt or result move, an envelope apply twice, or an outcome or a proven read differ from the serial ledger.

Without the controls, there were 4,134,402 requests, 849,703 envelopes, 6,916,479 transactions replayed and 4,055 faults.
Most runs prune history after 3 MiB. So 6,637 envelopes that f+1 validators called expired got no quorum's word, and their fate stays unknown.

### What it found

| Run, and its seed | Rule | What the record shows |
|---|---|---|
| `laggard`, 970932564 | P4 nothing new was certified for over 5 s | [K6](bug-k6-laggard.md). After two minutes away, a new envelope had its receipt 3.6 s after the healing, and its certified result after 10.0 s. The cores were 85% busy |
| `twins -n 7 --churn`, 970932550 | P5 refused an envelope that it had taken | Once, by a process whose key was running twice. At that instant it answered another waiting submission with *unknown*, as it does when its twin's batch has taken the place of its own. The envelope then committed once, through another validator. P5 is promised only of honest validators, so we take this for [a fault of the rule](#the-checks-own-faults) |
| `healing_epoch -n 7`, 970932525 | P5 a healthy validator left a request without an answer | Two questions were given up after 2.0 and 2.2 s, just after a pause and an epoch's end. The cores were 96% busy and the checker 1.1 s late, but the note of that came too late for the judge |
| `healing_bare -n 10`, 970932528 | The same | One submission was given up after 3.6 s, just after a pause of all and a power cut of three. The cores were 89% busy and the checker 0.9 s late, each just short of making it inconclusive. That validator answered dozens of others meanwhile |

The last two fit a checker that was starved by the runs beside it. We have not proved that.

## Larger networks

On 87363c8, `crowd -n 16` (seed 539099905) and `crowd -n 25` (117671056) were clean. `crowd -n 100` gave **no verdict** in three tries on twelve cores.
We ended two for faults of the checker, which are mended. In the third, beside a compiler, the validators did not become healthy in time.

On f30f2c2, `crowd -n 100` (seed 750502242) gave its first verdict, after 443 s on 32 cores that also ran compilers. It made 148,477 requests and 237 faults, and replayed 143,172 transactions.
No rule of safety was broken, but **two limits on time were.**

| Rule | What the record shows |
|---|---|
| P4 nothing new was certified for over 5 s | All lost power, and exactly 67 came back. The first new result came 6.4 s after the last of them had started, with the cores 70 to 85% busy. That fits [C21](bug-c21-hundred-recover-late.md) |
| P5 a healthy validator left a request without an answer | Eight requests, and 16 more that were inconclusive, all while dozens of validators were starting or catching up. The checker was 1.1 to 2.5 s late then, and for the eight the judge had no note of the load |

Since then the validators of a large network run at a lower priority than the checker. With that, `crowd -n 13` (seed 833612633) was clean on the same build.

## Not tried

100 validators with 25 million accounts and 40,000 a second. Liars other than twins, a payer whose key is replaced, the quota of assets, proven assets, instructions in bulk files, and one member's export.

## The check's own faults

**Its power cuts keep the machine's boot id.** So the file `CLOCK` outlasts them, as it would not outlast a real one.

**A checker that is starved can report a violation.** It gives up on a request 1.5 s after the validator should have answered, whether or not it has read the socket. And it notes the load after every ten sleeps, so when it is late,
the note that covers a request can come too late to be counted, and the judge takes the machine for idle. We have left that rule as it is, since it errs towards a violation.

**"P5 refused an envelope that it had taken" also holds twins to their word.** A twin can lose what it has taken, and may then refuse it. That rule too errs towards a violation, and is unchanged.

**One rule has been changed.** In the third run, `quotas` broke "P5 a healthy validator left a request without an answer". That validator was catching up, and held a submission meanwhile, as docs/wire.md allows. Its status named the age of block time
as the reason, which the check takes for no excuse. The rule now lets one case pass: health fails for that reason, the request is a submission, and the same process answers a later request with `catching_up` while it is held.
Somebody who did not write that change has read it.

## The earlier runs

| Run | Commits | Seeds | Runs | Clean | Broke a rule | Inconclusive | Requests | Faults |
|---|---|---|---|---|---|---|---|---|
| First | 732dbe8 | | 58 | | 23, and one forked the chain | | | |
| Second | 58a49c8, 851e34c, dcc5a49 | 910118693 | 60 | 44 | 14 | 2 | 3,591,767 | 3,718 |
| Third | 5292157; then 91c8130, 053e59a, d47d1e5 | 398701018; then 245219296 | 65 | 61 | 4 | 0 | 4,987,832 | 4,797 |
| Fourth | f46814a | 926303556 | 41 | 37 | 3 | 1 | 3,016,270 | 2,800 |
| Fifth | 87363c8 | 1046167415 | 65 | 62 | 3 | 0 | 4,222,554 | 4,092 |
| Sixth | 997a10b | 749715522 | 67 | 63 | 2 | 2 | 4,391,784 | 4,413 |

The third left out `witness -n 10` and `narrow`, and ran two schedules twice. The fourth had no time for numbers 0, 1, 4, 33 to 35, 40 to 42, 44 to 46, 48, 50, 51, 53 to 55, 57 and 60 to 64.
From the second on, these were all that were not clean at first:

| Run | Schedule | Verdict |
|---|---|---|
| Sixth | `laggard` | [K6](bug-k6-laggard.md): a receipt after 3.1 s, and a certified result after 7.6 s |
| | `partitions -n 7 --churn`; inconclusive, `healing_epoch` with 4 and with 7 | [O25](bug-o25-check-shares-ports.md), a fault of the check. The author of some of the fixes ran these and the five about clocks again with the same seeds, at 13cd2a1 and on an idle machine. All eight were clean |
| Fifth | `standbys --churn --closed` | [O23](bug-o23-unknown-after-a-long-catch-up.md), with the seed 1046167449. On efd3870, which has the first fix, that seed broke "P5 a healthy validator left a request without an answer". It was clean on 7bdf160, with the second fix |
| | `clocks_put_right` | [O24](bug-o24-taken-beyond-the-horizon.md), with the seed 1046167463. That seed was clean on efd3870, after the fix |
| | `laggard` | [K6](bug-k6-laggard.md): a receipt after 5.3 s, and a certified result after 8.7 s |
| Fourth | `witness -n 10` | P4. After a power cut exactly seven could reach each other, and nothing new committed for 8.1 s, with the cores 81% busy. Five views timed out, and honest peers waited up to 1.8 s for their share of the ordering thread |
| | `epoch_witness --closed` | P4. Three of four lost power as an epoch ended, and two came back. Nothing new committed for 6.2 s, with the cores 77% busy. Four views timed out, two of them led by the one that was down |
| | `mixed` | P5. One read had no answer after 2 s, between notes that the cores were 100% and 92% busy |
| | `epoch_absence` | Inconclusive: 48 requests were unanswered on saturated cores |
| Third | `mixed -n 7 --churn` | [O19](bug-o19-unknown-of-what-it-executed.md). Clean on 91c8130, with the other seed |
| | `full_disks` | [O21](bug-o21-no-start-on-a-full-disk.md). Clean on 053e59a, with the same seed |
| | `laggard` | [K6](bug-k6-laggard.md): a receipt after 3.7 s, and a certified result after 7.5 s |
| | `quotas` | The check's own fault, as above. Its logs also showed [O20](bug-o20-damaged-clock-file.md), and a trial of `suspensions` showed [O18](bug-o18-parties-by-the-wrong-clock.md) |
| Second | `founders_machines` | A fork, [O13](bug-o13-proofs-came-too-late.md). Clean twice after the check's TCP relay was mended, which had closed both halves of a half-closed connection, and taken every caller for process 1 |
| | `mixed`, `mixed -n 7 --churn`, `epochs --closed`, `epochs -n 7`, `epoch_disks`, `epoch_witness --closed`, `crashpoints --churn` | [O12](bug-o12-refusal-beside-a-lost-lead.md) |
| | `rot_index` | [O15](bug-o15-damaged-index.md) |
| | `standbys --churn --closed` | [O16](bug-o16-refusals-of-other-envelopes.md) |
| | `twins -n 7 --churn` | [O17](bug-o17-taken-and-then-catching-up.md) |
| | `pauses`, `weather -n 7`, `healing_bare -n 10` | Two reads and a submission unanswered, and 5.2 s to a result, with the checker 0.8 to 1.0 s late. Each was clean with its seed on 5292157, with more cores |
| | `sabotage` | Inconclusive, [O14](bug-o14-only-signers-are-asked.md); then caught |
| | `laggard` | Inconclusive; then a violation, with 5.6 s, which is K6, and O16 |

The fourth run's four all fall in the same ten seconds, just after eight runs had begun together, when each noted its cores as 97 to 100% busy. So they fit a machine that was short of processor time, but we have not proved that.
[O22](bug-o22-slow-return-of-a-bare-quorum.md) has more. The same schedules were clean in the fifth run, with other seeds.
