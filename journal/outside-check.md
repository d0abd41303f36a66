# The check from outside

[The check](../tests/outside/README.md) has been run six times. This page has the sixth run, and [the earlier ones](#the-earlier-runs) in brief.

## The sixth run

It was on 997a10b, with the fresh seed 749715522 and the release build that CI had made. About ten runs went at a time, and shared 22 cores, which were 64% busy on average.
It took under 20 minutes. Later commits were not checked, and one of them changes how consensus treats a clock that steps back.

Of the 67 runs, **63 were clean, 2 broke a rule, and 2 were inconclusive.** Both controls were caught, and so were all 65 faults that `selftest` planted. These are first verdicts, and nothing was repeated.
In none, the controls apart, did the chain fork, a receipt or result move, an envelope apply twice, or an outcome or a proven read differ from the serial ledger.

Without the controls, there were 4,391,784 requests, 916,732 envelopes, 7,531,063 transactions replayed and 4,413 faults.
Most runs prune history after 3 MiB. So 6,239 envelopes that f+1 validators called expired got no quorum's word, and their fate stays unknown.

### What it found

| Run | Rule | What the record shows |
|---|---|---|
| `laggard` | P4 nothing new was certified for over 5 s | [K6](bug-k6-laggard.md), which is open. After two minutes away, a new envelope had its receipt 3.1 s after the healing, and its certified result after 7.6 s. The cores were 80% busy |
| `partitions -n 7 --churn` | A validator stopped by itself | For the first four seconds, six validators found their ports in use, said so and exited, as they should. Then they started, and no other rule was broken |
| `healing_epoch`, with 4 and with 7 | Inconclusive | The checker found a port of its own in use, and ended before any load. So these two schedules went unchecked |

The last two rows are a fault of the check, [O25](bug-o25-check-shares-ports.md). The lab was running on the machine's other cores, and it draws its ports from 10096 to 31999, where we had put the check's too.
That is the likely cause, though we did not see who held them. The later runs had ports from 32000, and none collided.

Afterwards the author of some of the fixes ran eight schedules again with the same seeds, at 13cd2a1, which has that change to the clock, and on an idle machine. They were those three, and the five about clocks. All were clean.

### Every verdict

A run's seed is the one above plus its number.

| | Run | Verdict | | Run | Verdict |
|---|---|---|---|---|---|
| 0 | `mixed -n 7 --churn` | clean | 34 | `standbys --churn --closed` | clean |
| 1 | `rot_index` | clean | 35 | `deaf` | clean |
| 2 | `absences` | clean | 36 | `twins` | clean |
| 3 | `epochs --closed` | clean | 37 | `twins -n 7 --churn` | clean |
| 4 | `epochs -n 7` | clean | 38 | `overload` | clean |
| 5 | `epoch_disks` | clean | 39 | `backlog` | clean |
| 6 | `epoch_witness --closed` | clean | 40 | `reroute` | clean |
| 7 | `epoch_absence` | clean | 41 | `brownout` | clean |
| 8 | `mixed` | clean | 42 | `resend` | clean |
| 9 | `weather` | clean | 43 | `calm -n 7` | clean |
| 10 | `weather -n 7` | clean | 44 | `clock_step` | clean |
| 11 | `healing_epoch` | inconclusive: O25 | 45 | `fresh_snapshot` | clean |
| 12 | `healing_epoch -n 7` | inconclusive: O25 | 46 | `lone_snapshot` | clean |
| 13 | `healing_epoch_bare` | clean | 47 | `new_key` | clean |
| 14 | `healing_epoch_bare -n 7` | clean | 48 | `clocks_put_right` | clean |
| 15 | `healing_bare -n 10` | clean | 49 | `sabotage` | caught |
| 16 | `restarts --churn` | clean | 50 | `sabotage_sync` | caught |
| 17 | `restarts -n 10` | clean | 51 | `laggard` | **violation:** K6 |
| 18 | `crashpoints --churn` | clean | 52 | `narrow` | clean |
| 19 | `crashpoints -n 7` | clean | 53 | `dead_home` | clean |
| 20 | `disks --churn --closed` | clean | 54 | `clock_step_in_outage` | clean |
| 21 | `disks -n 7` | clean | 55 | `new_signers` | clean |
| 22 | `rot` | clean | 56 | `founders` | clean |
| 23 | `pauses` | clean | 57 | `slow_clocks` | clean |
| 24 | `partitions` | clean | 58 | `founders_machines` | clean |
| 25 | `partitions -n 7 --churn` | **violation:** O25 | 59 | `founders_trusting` | clean |
| 26 | `clocks` | clean | 60 | `repeats` | clean |
| 27 | `full_disks` | clean | 61 | `quotas` | clean |
| 28 | `bare_quorum` | clean | 62 | `suspensions --churn` | clean |
| 29 | `abandoned` | clean | 63 | `bulk` | clean |
| 30 | `witness` | clean | 64 | `export --churn` | clean |
| 31 | `witness -n 10` | clean | 65 | `java --churn` | clean |
| 32 | `lost_qc --churn` | clean | 66 | `rotations` | clean |
| 33 | `bare_power -n 7` | clean |  | |  |

## Larger networks

On 87363c8, `crowd -n 16` (seed 539099905) and `crowd -n 25` (117671056) were clean. `crowd -n 100` gave **no verdict** in three tries on twelve cores.
We ended two for faults of the checker, which are mended. In the third, beside a compiler, the validators did not become healthy in time.

## Not tried

A whole run with 100 validators, 25 million accounts and 40,000 a second. Liars other than twins, a payer whose key is replaced, the quota of assets, proven assets, instructions in bulk files, and one member's export.

## The check's own faults

**Its power cuts keep the machine's boot id.** So the file `CLOCK` outlasts them, as it would not outlast a real one.

**A checker that is starved can report a violation.** It gives up on a request 1.5 s after the validator should have answered, whether or not it has read the socket. And it notes the load after every ten sleeps, so when it is late,
the note that covers a request can come too late to be counted, and the judge takes the machine for idle. We have left that rule as it is, since it errs towards a violation.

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

The third left out `witness -n 10` and `narrow`, and ran two schedules twice. The fourth had no time for numbers 0, 1, 4, 33 to 35, 40 to 42, 44 to 46, 48, 50, 51, 53 to 55, 57 and 60 to 64.
From the second on, these were all that were not clean at first:

| Run | Schedule | Verdict |
|---|---|---|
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
