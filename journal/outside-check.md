# The check from outside

[The check](../tests/outside/README.md) has been run four times. This page has the fourth run, then [the third](#the-third-run), and [the earlier ones](#the-earlier-runs) in brief. **No one commit has had all 65 schedules.**

## The fourth run

It was on f46814a, with the fresh seed 926303556 and the ordinary release build. Eight runs went at a time, on four cores each. First came the two schedules that the third run left out, then those that it ran only on 5292157.

There was time for 41 of the 65 schedules: **37 were clean, 3 broke a rule, and 1 was inconclusive.** The control `sabotage` is among the clean ones; the other control, `sabotage_sync`, was not run. These are first verdicts, and nothing was repeated.
Without the controls, there were 3,016,270 requests, 570,750 envelopes, 5,150,456 transactions replayed and 2,800 faults. A run's seed is the one above plus its number.

| | Run | Verdict |
|---|---|---|
| 2 | `absences` | clean |
| 3 | `epochs --closed` | clean. `selftest`: the judge caught all 41 planted faults |
| 5 | `epoch_disks` | clean |
| 6 | `epoch_witness --closed` | **violation:** P4, 6.2 s, as an epoch ended |
| 7 | `epoch_absence` | **inconclusive:** P5 on a saturated machine |
| 8 | `mixed` | **violation:** P5, one read |
| 9 | `weather` | clean |
| 10 | `weather -n 7` | clean |
| 11 | `healing_epoch` | clean |
| 12 | `healing_epoch -n 7` | clean |
| 13 | `healing_epoch_bare` | clean |
| 14 | `healing_epoch_bare -n 7` | clean |
| 15 | `healing_bare -n 10` | clean |
| 16 | `restarts --churn` | clean |
| 17 | `restarts -n 10` | clean |
| 18 | `crashpoints --churn` | clean |
| 19 | `crashpoints -n 7` | clean |
| 20 | `disks --churn --closed` | clean |
| 21 | `disks -n 7` | clean |
| 22 | `rot` | clean |
| 23 | `pauses` | clean |
| 24 | `partitions` | clean |
| 25 | `partitions -n 7 --churn` | clean |
| 26 | `clocks` | clean |
| 27 | `full_disks` | clean |
| 28 | `bare_quorum` | clean |
| 29 | `abandoned` | clean |
| 30 | `witness` | clean |
| 31 | `witness -n 10` | **violation:** P4, 8.1 s |
| 32 | `lost_qc --churn` | clean |
| 36 | `twins` | clean |
| 37 | `twins -n 7 --churn` | clean |
| 38 | `overload` | clean |
| 39 | `backlog` | clean |
| 43 | `calm -n 7` | clean |
| 47 | `new_key` | clean |
| 49 | `sabotage` | caught |
| 52 | `narrow` | clean |
| 56 | `founders` | clean |
| 58 | `founders_machines` | clean |
| 59 | `founders_trusting` | clean |

In none, the controls apart, did the chain fork, a receipt or result move, an envelope apply twice, or an outcome or a proven read differ from the serial ledger.

**What the records show.** The violations, and the examples that we read of `epoch_absence`, all fall in the same ten seconds, just after the first eight runs had begun together. In those seconds each of the four noted its own cores as 97 to 100% busy.
So they fit a machine that was short of processor time, but we have not proved that. **The two of P4 are open, and have no test.**

- `witness -n 10`: after a power cut, exactly seven of ten could reach each other, and nothing new committed for 8.1 s. The judge counted the cores as 81% busy, and the checker as 0.78 s late. Views 26 to 30 timed out: three for the restart or a leader that was cut off,
  one while batches of the absent lanes were missing, and one without a proposal. Honest peers were also made to wait for their share of the ordering thread (`over_share`), for up to 1.8 s. When the quorum needs everybody, such a wait can hold up all.
- `epoch_witness --closed`: three of four lost power as an epoch ended, and two came back. Nothing new committed for 6.2 s, with the cores counted as 77% busy. Views 1, 2, 3 and 5 of the new epoch timed out, two of them led by the one that was down.
  The run also had 26 requests unanswered on saturated cores, which prove nothing.
- `mixed`: one read of an ending had no answer after 2 s. No note of the load fell within it, so the judge took the machine for idle. The notes before and after say 100% and 92% busy, with the checker 1.15 s late. That is [the gap described below](#the-checks-own-faults).
  One more read was unanswered on saturated cores.
- `epoch_absence`: 48 requests were unanswered on saturated cores.

A compiler also ran on the same cores for some minutes, but it began after those seconds.

**Not run,** for lack of time: `mixed -n 7 --churn`, `rot_index`, `epochs -n 7`, `bare_power -n 7`, `standbys --churn --closed`, `deaf`, `reroute`, `brownout`, `resend`, `clock_step`, `fresh_snapshot`, `lone_snapshot`, `clocks_put_right`, `sabotage_sync`, `laggard`, `dead_home`, `clock_step_in_outage`, `new_signers`, `slow_clocks`, `repeats`, `quotas`, `suspensions --churn`, `bulk`, `export --churn`.

## The third run

It began on 5292157 with the fresh seed 398701018, and ran 32 schedules there. By then the ledger's rules and the consensus had changed, so it went on with newer commits and a second fresh seed, 245219296.
Two runs went at a time, on five cores each of a shared machine. The binary was a release build without link-time optimisation.

Of these 65 runs, **61 were clean, 4 broke a rule, and 0 were inconclusive.** 2 of the 65 schedules were not run, for lack of time.
In none, the controls apart, did the chain fork, a receipt or result move, an envelope apply twice, or an outcome or a proven read differ from the serial ledger.

With the four repeats below and without the controls, there were 4,987,832 requests, 1,009,440 envelopes, 8,146,781 transactions replayed and 4,797 faults. Among those were
1,841 power cuts, 774 kills, 516 pauses, 326 cuts of links, 135 empty and 144 old disks, 37 damaged files and 533 ends of epochs.

### What it found

| Bug | What | State |
|---|---|---|
| [O21](bug-o21-no-start-on-a-full-disk.md) | A validator that was restarted on a full disk exited | fixed. The same run and seed is clean on 053e59a |
| [O20](bug-o20-damaged-clock-file.md) | A damaged file of the time was believed. No rule saw it: it was in the logs of `quotas` | fixed |
| [O19](bug-o19-unknown-of-what-it-executed.md) | A validator that fell behind an epoch's end said `unknown` of what it had executed | fixed. The same schedule is clean on 91c8130, with the other seed |
| [O18](bug-o18-parties-by-the-wrong-clock.md) | The list of parties went by the validator's clock, and not by its height. A trial of `suspensions` with the seed 1 showed it | fixed. That schedule is clean on d47d1e5 |
| [K6](bug-k6-laggard.md) | After two minutes away, a new envelope had its receipt 3.7 s after the healing, and its certified result after 7.5 s | open |

### Every verdict

A run's seed is that of its column plus its number. These are first verdicts.

| | Run | 398701018, on 5292157 | 245219296 |
|---|---|---|---|
| 0 | `mixed -n 7 --churn` | **violation:** O19 | clean (91c8130) |
| 1 | `rot_index` |  | clean (91c8130) |
| 2 | `absences` | clean |  |
| 3 | `epochs --closed` | clean |  |
| 4 | `epochs -n 7` | clean | clean (91c8130) |
| 5 | `epoch_disks` | clean |  |
| 6 | `epoch_witness --closed` | clean |  |
| 7 | `epoch_absence` | clean |  |
| 8 | `mixed` | clean |  |
| 9 | `weather` | clean |  |
| 10 | `weather -n 7` | clean |  |
| 11 | `healing_epoch` | clean |  |
| 12 | `healing_epoch -n 7` | clean |  |
| 13 | `healing_epoch_bare` | clean |  |
| 14 | `healing_epoch_bare -n 7` | clean |  |
| 15 | `healing_bare -n 10` | clean |  |
| 16 | `restarts --churn` | clean |  |
| 17 | `restarts -n 10` | clean |  |
| 18 | `crashpoints --churn` | clean |  |
| 19 | `crashpoints -n 7` | clean |  |
| 20 | `disks --churn --closed` | clean |  |
| 21 | `disks -n 7` | clean |  |
| 22 | `rot` | clean |  |
| 23 | `pauses` | clean |  |
| 24 | `partitions` | clean |  |
| 25 | `partitions -n 7 --churn` | clean |  |
| 26 | `clocks` |  | clean (053e59a) |
| 27 | `full_disks` | **violation:** O21 |  |
| 28 | `bare_quorum` |  | clean (91c8130) |
| 29 | `abandoned` |  | clean (053e59a) |
| 30 | `witness` |  | clean (91c8130) |
| 31 | `witness -n 10` |  | **not run** |
| 32 | `lost_qc --churn` | clean |  |
| 33 | `bare_power -n 7` |  | clean (053e59a) |
| 34 | `standbys --churn --closed` |  | clean (91c8130) |
| 35 | `deaf` |  | clean (053e59a) |
| 36 | `twins` |  | clean (91c8130) |
| 37 | `twins -n 7 --churn` | clean |  |
| 38 | `overload` |  | clean (053e59a) |
| 39 | `backlog` |  | clean (053e59a) |
| 40 | `reroute` |  | clean (053e59a) |
| 41 | `brownout` |  | clean (053e59a) |
| 42 | `resend` |  | clean (91c8130) |
| 43 | `calm -n 7` | clean |  |
| 44 | `clock_step` |  | clean (053e59a) |
| 45 | `fresh_snapshot` |  | clean (053e59a) |
| 46 | `lone_snapshot` |  | clean (053e59a) |
| 47 | `new_key` |  | clean (053e59a) |
| 48 | `clocks_put_right` |  | clean (053e59a) |
| 49 | `sabotage` |  | caught (053e59a) |
| 50 | `sabotage_sync` |  | caught (053e59a) |
| 51 | `laggard` |  | **violation:** K6 (91c8130) |
| 52 | `narrow` |  | **not run** |
| 53 | `dead_home` |  | clean (053e59a) |
| 54 | `clock_step_in_outage` |  | clean (053e59a) |
| 55 | `new_signers` |  | clean (053e59a) |
| 56 | `founders` | clean |  |
| 57 | `slow_clocks` |  | clean (053e59a) |
| 58 | `founders_machines` | clean |  |
| 59 | `founders_trusting` | clean |  |
| 60 | `repeats` |  | clean (d47d1e5) |
| 61 | `quotas` |  | **violation:** the check's own fault, see below (d47d1e5) |
| 62 | `suspensions --churn` |  | clean (d47d1e5) |
| 63 | `bulk` |  | clean (d47d1e5) |
| 64 | `export --churn` |  | clean (d47d1e5) |

`selftest` caught all 41 faults that it planted in `epochs --closed`, and all 14 in the last five schedules.

### What is new in the check

The last five schedules are new. They compared 385 lists of parties, 134,869 rows of bulk files and 70 states of the export with the serial ledger, and saw 13 remedies during a suspension.
Short trials of four of them, while they were being written, are not counted above. Besides O18, those showed mistakes in the new code, and things that the documents did not say: when a new quota of instructions
begins to count, and that the exporter gives up if its database is away at its start. The schedule `export` therefore starts the exporter only while the database is up.

A proof of expiry now takes a quorum's statements. That has a price when history is pruned, as it is in most runs after 3 MiB: on the newer commits, 2,639 envelopes that f+1 validators
called expired got no quorum's word, so their fate stays unknown.

### The check's own faults

**`quotas` broke "P5 a healthy validator left a request without an answer".** The validator was not healthy. It was catching up, and held a submission meanwhile, as docs/wire.md allows. Its status named the age of block time
as the reason, which the check takes for no excuse. The rule now lets one case pass: health fails for that reason, the request is a submission, and the same process answers a later request with `catching_up` while it is held.
Somebody who did not write that change has read it. The run was not repeated.

**Its power cuts keep the machine's boot id.** So the file `CLOCK` outlasts them, as it would not outlast a real one.

**Three violations of the second run did not come again.** We repeated each with its old seed on 5292157, with five cores in place of three or four. The old records are gone, so we cannot prove their cause.

| Run | Seed | Then | Now |
|---|---|---|---|
| `pauses` | 910118716 | Two reads unanswered, with the cores 91% busy and the checker 0.8 s late | clean, with the cores 33% busy |
| `weather -n 7` | 910118703 | One submission unanswered, with the checker 1.01 s late | clean, with the cores 40% busy. The longest gap was 4.3 s |
| `healing_bare -n 10` | 910118708 | 5.2 s to a result, with the cores 87% busy and the checker 1.0 s late | clean, with the cores 41% busy. The longest gap was 3.1 s |

All three fit a checker that was starved. It gives up on a request 1.5 s after the validator should have answered, whether or not it has read the socket. And it notes the load after every ten sleeps, so when it is late,
the note that covers a request can come too late to be counted, and the judge takes the machine for idle. We have left that rule as it is, since it errs towards a violation.

## Not tried

100 validators, 25 million accounts and 40,000 a second. Liars other than twins, rotated keys, the quota of assets, proven assets, instructions in bulk files, one member's export, and Java.

## The earlier runs

**The first,** at 732dbe8: 23 of 58 runs broke a promise, and one forked the chain.

**The second** had the seed 910118693, and went from 58a49c8 over 851e34c to dcc5a49, on a machine that was saturated at times. Of 60 runs, 44 were clean, 14 broke a rule and 2 were inconclusive,
with 3,591,767 requests and 3,718 faults. Those that were not clean at first:

| Runs | Verdict |
|---|---|
| `founders_machines` | A fork, [O13](bug-o13-proofs-came-too-late.md). Clean twice after the check's TCP relay was mended |
| `mixed`, `mixed -n 7 --churn`, `epochs --closed`, `epochs -n 7`, `epoch_disks`, `epoch_witness --closed`, `crashpoints --churn` | [O12](bug-o12-refusal-beside-a-lost-lead.md) |
| `rot_index` | [O15](bug-o15-damaged-index.md) |
| `standbys --churn --closed` | [O16](bug-o16-refusals-of-other-envelopes.md) |
| `twins -n 7 --churn` | [O17](bug-o17-taken-and-then-catching-up.md) |
| `pauses`, `weather -n 7`, `healing_bare -n 10` | Violations without a known cause, as above |
| `sabotage` | Inconclusive, [O14](bug-o14-only-signers-are-asked.md); then caught |
| `laggard` | Inconclusive; then a violation, with 5.6 s, which is K6, and O16 |

The relay had closed both halves of a half-closed connection, and taken every caller for process 1. Two of `selftest`'s plants were mended too. `.ci/outside` ran once, at 851e34c, and was clean.
