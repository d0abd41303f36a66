# The check from outside

[The check](../tests/outside/README.md) has been run five times. This page has the fifth run, which is the first to put one commit through all 65 schedules, and [the earlier ones](#the-earlier-runs) in brief.

## The fifth run

It was on 87363c8, with the fresh seed 1046167415 and one release build, without link-time optimisation. Three to five runs went at a time, and shared twelve cores, which were 66% busy on average.
It took 35 minutes, while the machine's other cores were compiling.

Of the 65 runs, **62 were clean, 3 broke a rule, and none was inconclusive.** Both controls were caught, and so were all 55 faults that `selftest` planted. These are first verdicts, and nothing was repeated.
In none, the controls apart, did the chain fork, a receipt or result move, an envelope apply twice, or an outcome or a proven read differ from the serial ledger.

Without the controls, there were 4,222,554 requests, 900,174 envelopes, 7,461,019 transactions replayed and 4,092 faults. Among those were
1,555 power cuts, 712 kills, 359 pauses, 300 cuts of links, 118 empty and 136 old disks, 37 damaged files and 501 ends of epochs.
Most runs prune history after 3 MiB. So 5,696 envelopes that f+1 validators called expired got no quorum's word, and their fate stays unknown.

### What it found

| Bug | Rule | What the record shows |
|---|---|---|
| [O23](bug-o23-unknown-after-a-long-catch-up.md) | P1 denies a result that it holds | A validator gave an envelope's certified result, was paused, and woke three epochs behind. Sent again, the envelope got `unknown`. [O19](bug-o19-unknown-of-what-it-executed.md)'s fix waits 1.5 s, and catching up took 1.8 |
| [O24](bug-o24-taken-beyond-the-horizon.md) | P5 taken in good time by a sound validator, and dropped | Slow clocks had just been put right, and block time was still 8 s behind. An envelope 2 s beyond the blocks' horizon got `pending`, and execution dropped it. Admission let 5 s pass ([K12](bug-k12-dropped-and-pending.md)) |
| [K6](bug-k6-laggard.md) | P4 nothing new was certified for over 5 s | After two minutes away, a new envelope had its receipt 5.3 s after the healing, and its certified result after 8.7 s. The cores were 81% busy |

### Every verdict

A run's seed is the one above plus its number.

| | Run | Verdict | | Run | Verdict |
|---|---|---|---|---|---|
| 0 | `mixed -n 7 --churn` | clean | 33 | `bare_power -n 7` | clean |
| 1 | `rot_index` | clean | 34 | `standbys --churn --closed` | **violation:** O23 |
| 2 | `absences` | clean | 35 | `deaf` | clean |
| 3 | `epochs --closed` | clean | 36 | `twins` | clean |
| 4 | `epochs -n 7` | clean | 37 | `twins -n 7 --churn` | clean |
| 5 | `epoch_disks` | clean | 38 | `overload` | clean |
| 6 | `epoch_witness --closed` | clean | 39 | `backlog` | clean |
| 7 | `epoch_absence` | clean | 40 | `reroute` | clean |
| 8 | `mixed` | clean | 41 | `brownout` | clean |
| 9 | `weather` | clean | 42 | `resend` | clean |
| 10 | `weather -n 7` | clean | 43 | `calm -n 7` | clean |
| 11 | `healing_epoch` | clean | 44 | `clock_step` | clean |
| 12 | `healing_epoch -n 7` | clean | 45 | `fresh_snapshot` | clean |
| 13 | `healing_epoch_bare` | clean | 46 | `lone_snapshot` | clean |
| 14 | `healing_epoch_bare -n 7` | clean | 47 | `new_key` | clean |
| 15 | `healing_bare -n 10` | clean | 48 | `clocks_put_right` | **violation:** O24 |
| 16 | `restarts --churn` | clean | 49 | `sabotage` | caught |
| 17 | `restarts -n 10` | clean | 50 | `sabotage_sync` | caught |
| 18 | `crashpoints --churn` | clean | 51 | `laggard` | **violation:** K6 |
| 19 | `crashpoints -n 7` | clean | 52 | `narrow` | clean |
| 20 | `disks --churn --closed` | clean | 53 | `dead_home` | clean |
| 21 | `disks -n 7` | clean | 54 | `clock_step_in_outage` | clean |
| 22 | `rot` | clean | 55 | `new_signers` | clean |
| 23 | `pauses` | clean | 56 | `founders` | clean |
| 24 | `partitions` | clean | 57 | `slow_clocks` | clean |
| 25 | `partitions -n 7 --churn` | clean | 58 | `founders_machines` | clean |
| 26 | `clocks` | clean | 59 | `founders_trusting` | clean |
| 27 | `full_disks` | clean | 60 | `repeats` | clean |
| 28 | `bare_quorum` | clean | 61 | `quotas` | clean |
| 29 | `abandoned` | clean | 62 | `suspensions --churn` | clean |
| 30 | `witness` | clean | 63 | `bulk` | clean |
| 31 | `witness -n 10` | clean | 64 | `export --churn` | clean |
| 32 | `lost_qc --churn` | clean |  | |  |

## What is new in the check

Three schedules were written afterwards, and tried on the same build. No rule was made weaker. `unknown_signer` is still an error, except of an envelope of `rotations` whose key comes and goes.

| Run | Seed | Verdict |
|---|---|---|
| `java --churn` | 224070145, 945582543 | clean twice. The first compared 106 payments of an outbox and 178 reads, while the program was killed 9 times |
| `rotations` | 486556404 | clean, with 146 keys replaced |
| `crowd -n 16` | 539099905 | clean |
| `crowd -n 25` | 117671056 | clean |
| `crowd -n 100` | 252809449, 509394770, 606139304 | **No verdict.** Twelve cores are too few |

Of the three with 100, we ended two for faults of the checker, which are mended: it ran out of sockets, and later hung while it sought a quorum. In the third, beside a compiler, the validators did not become healthy in time.
`selftest` caught the 7 faults that it planted in `java`, and the 3 in `rotations`.

`.ci/outside` is now the last stage of CI. It was clean five times out of five on that build, in 75 to 86 s. Four of those ran two at a time on the twelve cores. A sixth run, on a later build, was clean too.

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

The third left out `witness -n 10` and `narrow`, and ran two schedules twice. The fourth had no time for numbers 0, 1, 4, 33 to 35, 40 to 42, 44 to 46, 48, 50, 51, 53 to 55, 57 and 60 to 64.
From the second on, these were all that were not clean at first:

| Run | Schedule | Verdict |
|---|---|---|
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
