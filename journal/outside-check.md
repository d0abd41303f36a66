# The check from outside

[The check](../tests/outside/README.md) was first run at 732dbe8, where 23 of 58 runs broke a promise and one forked the chain. This is its next run, with the fresh seed 910118693.
It is not one run of one commit: fixes landed meanwhile, so it went from 58a49c8 over 851e34c to dcc5a49, and later commits have not been checked. Each run had three or four cores
of a shared machine, which was saturated at times.

Going by each run's first verdict, **44 of the 60 were clean, 14 broke a rule, 2 were inconclusive, and 0 were not run.**
One forked the chain, which is mended. In no other, the controls apart, did a receipt or result move, an envelope apply twice, or an outcome or read differ from the serial ledger.

With the repeats and without the controls, there were 3,591,767 requests, 776,801 envelopes, 5,998,074 transactions replayed and 3,718 faults. Among those were
1,371 power cuts, 646 kills, 280 pauses, 250 cuts of links, 106 empty and 111 old disks, 58 damaged files and 482 ends of epochs.

## What it found

| Bug | What | State |
|---|---|---|
| [O13](bug-o13-proofs-came-too-late.md) | Founders whose whole machines were rolled back forked the chain | fixed |
| [O15](bug-o15-damaged-index.md) | A damaged index is not rebuilt, and submissions get `internal` | open |
| [O17](bug-o17-taken-and-then-catching-up.md) | A validator refuses with `catching_up` what it has taken | fixed since; that run was not repeated |
| [O14](bug-o14-only-signers-are-asked.md) | Old copies of all disks can stall for good | fixed after dcc5a49 |
| [O12](bug-o12-refusal-beside-a-lost-lead.md) | `Unknown` named a refusal although a lost lead had taken the envelope | fixed before dcc5a49 |
| [O16](bug-o16-refusals-of-other-envelopes.md) | `Unknown` names the refusals of other envelopes | fixed |

## Every verdict

A run was repeated only after a change to the product or the check, or if it was inconclusive.

| Run | Seed | Verdict (commit) |
|---|---|---|
| `mixed -n 7 --churn` | 910118693 | **violation:** O12 (851e34c) |
| `rot_index` | 910118694 | **violation:** O15 (dcc5a49) |
| `absences` | 910118695 | clean (dcc5a49) |
| `epochs --closed` | 910118696 | **violation:** O12 (58a49c8); then clean (dcc5a49) |
| `epochs -n 7` | 910118697 | **violation:** O12 (851e34c) |
| `epoch_disks` | 910118698 | **violation:** O12 (58a49c8) |
| `epoch_witness --closed` | 910118699 | **violation:** O12 (851e34c) |
| `epoch_absence` | 910118700 | clean (851e34c) |
| `mixed` | 910118701 | **violation:** O12 (851e34c) |
| `weather` | 910118702 | clean (dcc5a49) |
| `weather -n 7` | 910118703 | **violation:** see below (dcc5a49) |
| `healing_epoch` | 910118704 | clean (dcc5a49) |
| `healing_epoch -n 7` | 910118705 | clean (dcc5a49) |
| `healing_epoch_bare` | 910118706 | clean (dcc5a49) |
| `healing_epoch_bare -n 7` | 910118707 | clean (dcc5a49) |
| `healing_bare -n 10` | 910118708 | **violation:** 5.2 s to a result and 5.0 s to a receipt, with ten validators on three cores that were 87% busy, and the checker 1.0 s late. Cause not found (dcc5a49) |
| `restarts --churn` | 910118709 | clean (dcc5a49) |
| `restarts -n 10` | 910118710 | clean (dcc5a49) |
| `crashpoints --churn` | 910118711 | **violation:** O12 (851e34c) |
| `crashpoints -n 7` | 910118712 | clean (dcc5a49) |
| `disks --churn --closed` | 910118713 | clean (58a49c8) |
| `disks -n 7` | 910118714 | clean (58a49c8) |
| `rot` | 910118715 | clean (58a49c8) |
| `pauses` | 910118716 | **violation:** see below (dcc5a49) |
| `partitions` | 910118717 | clean (dcc5a49) |
| `partitions -n 7 --churn` | 910118718 | clean (dcc5a49) |
| `clocks` | 910118719 | clean (851e34c) |
| `full_disks` | 910118720 | clean (851e34c) |
| `bare_quorum` | 910118721 | clean (dcc5a49) |
| `abandoned` | 910118722 | clean (dcc5a49) |
| `witness` | 910118723 | clean (dcc5a49) |
| `witness -n 10` | 910118724 | clean (dcc5a49) |
| `lost_qc --churn` | 910118725 | clean (dcc5a49) |
| `bare_power -n 7` | 910118726 | clean (dcc5a49) |
| `standbys --churn --closed` | 910118727 | **violation:** O16 (dcc5a49) |
| `deaf` | 910118728 | clean (dcc5a49) |
| `twins` | 910118729 | clean (dcc5a49) |
| `twins -n 7 --churn` | 910118730 | **violation:** O17 (dcc5a49) |
| `overload` | 910118731 | clean (dcc5a49) |
| `backlog` | 910118732 | clean (dcc5a49) |
| `reroute` | 910118733 | clean (dcc5a49) |
| `brownout` | 910118734 | clean (851e34c) |
| `resend` | 910118735 | clean (58a49c8) |
| `calm -n 7` | 910118736 | clean (dcc5a49) |
| `clock_step` | 910118737 | clean (58a49c8) |
| `fresh_snapshot` | 910118738 | clean (dcc5a49) |
| `lone_snapshot` | 910118739 | clean (dcc5a49) |
| `new_key` | 910118740 | clean (851e34c) |
| `clocks_put_right` | 910118741 | clean (851e34c) |
| `sabotage` | 910118742 | **inconclusive:** O14 (851e34c); then caught (dcc5a49) |
| `sabotage_sync` | 910118743 | caught (851e34c) |
| `laggard` | 910118744 | **inconclusive:** 5.5 s without a result, as in [K6](bug-k6-laggard.md), on a saturated machine (dcc5a49); then **violation:** 5.6 s, which is K6, and O16 (dcc5a49) |
| `narrow` | 910118745 | clean (dcc5a49) |
| `dead_home` | 910118746 | clean (851e34c) |
| `clock_step_in_outage` | 910118747 | clean (58a49c8) |
| `new_signers` | 910118748 | clean (58a49c8) |
| `founders` | 910118749 | clean (58a49c8) |
| `slow_clocks` | 910118750 | clean (58a49c8) |
| `founders_machines` | 910118751 | **violation:** a fork, O13 (58a49c8); then clean (58a49c8); then clean (851e34c) |
| `founders_trusting` | 910118752 | clean (58a49c8) |

**`pauses` and `weather -n 7`** broke "P5 a healthy validator left a request without an answer". In the first, two reads that were sent as a validator resumed had no answer in 2 s. The cores were 91% busy and the checker 0.8 s late, so late that none of its samples of the load fell
in those seconds, and the judge then takes the machine for idle. In the second it was one submission, with no sample for 7 s and the checker 1.01 s late.
We think that it should have said "inconclusive" of both. We have changed no rule for it and have not repeated them, so they stand as violations.

## The check's own faults

- Its TCP relay closed both halves of a half-closed connection, and took every caller for process 1. Both were mended after the first `founders_machines`, which was then repeated on the same commit.
  The runs that began before that are `founders`, `founders_trusting`, `resend`, `new_signers`, `epoch_disks`, `rot`, `disks --churn --closed` and the first `epochs --closed`.
- `selftest` missed one of its 41 planted faults on the first record of `epochs --closed`: it had planted a denial below the validator's `oldest`, where that is allowed. On the second it crashed on a planted refusal that lacked a field.
  With those two plants mended and the judge unchanged, it catches all 41 on both records.
- The control `sabotage` counts only if the chain goes on from the old disks. The first time it stalled (O14). The judge objected to the results that were denied, but that is not what the control asks for.

## The short runs

`.ci/outside` ran once, at 851e34c, two runs at a time on five cores. It took 191 s and was clean, with 22,866 envelopes and 78 faults. It then had `sabotage` as a sixth run, which we took out because it can miss by chance.

## Not tried

100 validators, 25 million accounts and 40,000 a second. Liars other than twins, quotas, `send_by`, proven assets, remedies during a suspension, the export, bulk files and Java. A second seed.
