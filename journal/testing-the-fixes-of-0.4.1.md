# Testing the fixes of 0.4.1

Each group of fixes went to a tester who had not written it. Their finds are among [the bugs](bugs/README.md#found-in-release-040-and-in-its-fixes).
This page has how far each got, what the fixes cost, and the leads that nobody has tried.

## The testers

| Part | Finds | What held |
|---|---|---|
| 0.4.0: the clients' record | RE5 to RE13 | 1,010,267 requests in 20 runs with faults: no loss, and no false certified answer. Three runs were inconclusive |
| 0.4.0: lying validators | LI4 to LI6 | Three audits agreed after junk, forgeries and nine kills |
| 0.4.0: storage and the operator's tools | OP7 to OP10, ST5 to ST7. OP9 is a part of FE2 | 819 power cuts among deltas, 75 restores, and the runbooks with TLS |
| The fixes of files and the export | FI22 to FI32 | About 70 kills of folders, and a migration under 14 |
| The fixes of doubt and clocks | OP11 to OP14 | 124 faults over 164 epochs, in one run beside 0.4.0, without a false `FORKED` |
| The fixes of clients and groups | CL12 to CL15 | None of 2,472 groups that were signed settled by half |
| The second fixes of files, and those of the console and of LI4 to LI6 | FI40 to FI42, CN11, CN12 | The recorded cases, and cutting off two abusive observers |
| The fixes of forks | None, but it was mostly reading. Its leads brought three more fixes, and LI7 and LI8 | The proof's changes against the code, and four recorded attacks |
| The fixes of the settler | None, but it was only reading and the recorded cases | |
| The clients' record, with restores and mixed releases | RE14 to RE16 | 340,072 requests in nine runs: no loss, fork or false answer. Six say nothing of time |
| Lying validators again, with the fixes of forks | LI9 to LI13 | About 170 restores, 100 kills and 10,000 receipts, of which none moved |
| The ledger and the settler | LE9 to LE17 | 139 random days with 1,318 kills, in which no debt rose by over 1.16 units. Release 0.4.0 had 13 rises in three days |
| The fixes of the core and the settler | CO7 to CO12, LE18, LE19 | 96 random days, and 31 changes to and from 0.3.1 |
| The fixes of storage | ST20 to ST25 | About 350 power cuts, 48 damaged files and 54,000 certified answers |
| The fixes of the export | EX30 to EX36, CN30 | Three random runs with 15 failovers and 31 freezes, all equal to the chain |
| The third fixes of files | FI50 to FI61 | Two random days with 246 kills, and ten false answers to a renewal |
| The fixes of the API | SR20 to SR23 | 95 stalls in which 9,200 blocks were undone, with 23,763 true balances |
| The second fixes of clients | CL30 to CL37 | About 19,300 payments amid faults, 636 forks, and 14 kills of an outbox |
| The later fixes of files, clients and the export | FI70 to FI73, CL50, EX50 | A random day with 111 kills, and an export through two failovers |
| The later fixes of the validator and the settler | CO20 to CO22, LE20, LE21 | Three forks, and 27 rounds of damaged snapshots |
| The clients' record, with changes of validators and pruning | OP20, ST50, RE20 to RE22 | 2.27 million transactions in 17 runs with 215 faults: no loss, and no false certified answer |
| Lying validators and observers, a third time | LI20, and OP20 with observers | 3,834 receipts amid 62 faults. False chunks and false history were not exercised |
| The container, the manifest, upgrades and clocks | OP20 to OP22, ST40 | 39 losses of two or three disks, 40 false jumps, and 138 steps between releases |
| The rule for lost journals | FI81 to FI94, CN32 | 1,449 trades that matched once, through 558 kills and 130 lost or old journals |
| The last fixes of the settler, the export and Java | Regressions for which the fixes of LE20, LE21, LE30, LE31, EX38, EX51 and CL50 were undone, and EX52 | Twelve stops with a recovery key, and five migrations beside readers |
| The last fixes of the validator | A dropped payment and a false `FORKED`, for which [RE15's fix](bugs/re15-restart-in-a-long-stall.md) and [a part of CO20's](bugs/co20-runbook-discards-the-chosen-chain.md) were undone | 175 faults under load, and 14 runs of the runbook with `choose-chain` |
| The clients' record, a fourth time | RE25, CL59, OP25 | 14 runs with about 240 faults. 14,125 verdicts and 9,627 reads agreed with the chain, and none of 835,000 statements of expiry was false |
| Lying validators, a fourth time | LI21 to LI24 | 276 faults and 206 changes of epoch beside a liar, in which no receipt moved |
| Storage, backups and upgrades, with the fixes of OP20 to OP22, ST40, ST42 and ST50 | OP26, OP30 to OP32 | 410 steps between releases under load, 2,517 damaged backups, and 38 losses of disks |
| The clients, with their untried fixes | OP24 to OP26, CL53 to CL58, LE36, CN33, FI110 | 288,000 rows and 1,585 killed commands. `chaos.py` passed three times, and CL1 five |
| Those fixes of the client | CL60 to CL63 | The argument of LI21, and the rule for few addresses in `Panel::tally` |
| The fixes of FI85, FI89, FI90 and FI95 to FI97 | FI111 to FI114, for which FI89's was undone | 25 runs under pruning, and 48 random days with a note |
| The fixes of RE20 to RE22, RE24 and EX52 | Regressions for which those of RE21 and EX52 were undone | 33 pauses, cuts and stalls without a false health, and four changes of epoch without an `unknown` |
| The fixes of LI22 to LI24 | LI25, and a regression for which that of LI24 was undone | About 30 runs without a crash, also on narrow uplinks |
| The fixes of OP30 to OP32 | OP33 to OP35 | 191 rounds of glitches and restarts, and 174 kills at an epoch's end |
| The fixes of CL60 to CL63, FI111 to FI114 and OP33 to OP35 | What was left of CL60 and CL61 | The recorded cases |

The readers judged some changed tests to be weaker. Two tests of clocks wait longer for a true correction, as the new rule does.
EX50's test allows deadlocks among readers, which its script did not. FI70's no longer checks delivery, and FI73's lacks the case with a `CmonId`.
The outside check does not record a refusal after which a member calls again, and `healing_ms` leaves out faults across machines.

Readers also found the tests of CO20, of certificates, of a request after a withdrawn stop and of the roll call weaker than before. Each has been made as strict again.
The `eraser` scenario's envelopes now live 100 s in place of 30, as one reader advised and another checked: its liar cuts honest links for as long as a payment waits. In ten runs the longest wait was 12 to 22 s, and in one of CI's 27.

Nobody else has yet tried the second fix of CL60, or those of FI40 and CN12. Those of ST41, CL12, CL32 and CN33 were only read. Nearly each tester of fixes found a bug that one had brought.

## The first reproductions

On the programs of 313f346, 107 of the 117 scripts that came with the first reports pass. LI1 to LI3 and PR1 passed three times each, with liars that were built from 74a70c5.

| Scripts | Result |
|---|---|
| SU14 | Shows, and is a known issue |
| OP6 | Shows, since it follows the old runbook |
| EX2, EX15, FI19, SU7 | Cannot run, since they do not name their dividend with `--event` |
| FI20, LE4, LE6, and one of U2's | Stop before their verdict, which is no pass |

## What the fixes cost

Both ran on a quiet machine of 32 EPYC cores, in turns, with the seeds 7109101 to 7109103.

| | `quayline-local --seconds 30`: the worst member's p99, ms | `lose-a-third`: the worst second's p99, ms | Processor time of both, s |
|---|---|---|---|
| 74a70c5 | 2,368; 1,296; 1,264 | 2,032; 1,688; 1,608 | 1,385; 1,294; 1,230 |
| e53d9d6 | 1,312; 1,272; 1,376 | 1,792; 1,672; 1,584 | 1,316; 1,275; 1,260 |

Later the same was run on 6de108e, with the seeds 7109201 to 7109203, after one run of each that did not count.

| | `quayline-local --seconds 30`: the worst member's p99, ms | `lose-a-third`: the worst second's p99, ms | Processor time of both, s |
|---|---|---|---|
| 74a70c5 | 1,280; 1,264; 1,280 | 1,744; 1,800; 1,576 | 1,264; 1,268; 1,286 |
| 6de108e | 1,256; 1,264; 1,304 | 1,584; 1,888; 1,776 | 1,253; 1,263; 1,293 |

No cost shows. The machine's first run missed again, with 2,736 ms on 74a70c5, while its cores waited 20 s for their host. In the first table, the first run of 74a70c5 was the machine's first. In an earlier comparison its first run missed too, with 18,176 ms, and neither miss was traced.
The rates of the settler and the export were not measured again.

## Leads

All come from reading, or were seen once.

| Part | Lead |
|---|---|
| Settler | Five members together could use up the day's work: [LE35](bugs/le35-pairs-use-up-the-work.md). A restart still lets each have half of the rest |
| | A home that serves blocks 0.9, 3 or 8 s late is left after the first trade, which took up to 4.4 s. One that is 0.45 s late is kept, and trades took 2.8 s instead of 0.6. A hold of 8 s did not show again |
| | The outside check's ceiling does not fall when a loss is paid (`gains.py`). Now it does |
| Validator | A `FORKED` note that retired keys have caused may stay, if the own checkpoint is pruned |
| | A source of time that climbs 30 s every 3 s is followed |
| | Liars can name an honest validator's address, and use up its handshakes |
| | Parked proposals in a leader's name cost 5 views in 110 kills, against none without them |
| | Mended: `small_budget --churn` gave seven answers without a proof, which is [RE24](bugs/re24-unknown-between-epochs.md) |
| | Tried: a replayed QC of a chain that was given up does stop the chosen one, which is [CO30](bugs/co30-replayed-qc-of-a-given-up-chain.md). Release 0.4.0 ignores a `FORKED` note |
| | A validator that has been expelled holds a question about an expired envelope for its whole timeout |
| | A liar may confirm a clock that has booted slow, and then fall silent |
| | Read, and left: on a full disk a slow clock makes an original folder count as a copy (`Judge::fetching`). Only that note takes no room. It errs towards doubt, and goes once the validator has joined and has room |
| | Mended: `audit --backup` did not read the snapshots, which is [ST40](bugs/st40-backup-without-a-state.md) |
| | Read, and left: `/v1/endings` answers `null` for an ending in a gap, which `/openapi.json` says. An id has no date, so a validator that prunes would have to refuse every wait for a pending instruction |
| | Mended: a restart could delete a spare snapshot ([ST41](bugs/st41-restart-deletes-a-spare.md)), and computing results again never fell back from a damaged one ([ST42](bugs/st42-no-fallback-from-a-damaged-snapshot.md)) |
| Clients | `NO_PROXY=host:port` was not matched: [CL52](bugs/cl52-no-proxy-with-a-port.md). After `set-clock`, a client that signs before its first read gets `Expired` |
| | A liar could feed `Client::fails` endless pages: [CL51](bugs/cl51-endless-fails.md) |
| | Tried: a liar's empty page did not slow the agreement on a long and busy list, among 4, 10 or 16 validators |
| | Tried: a liar can hand a follower spoilt signatures, as `wire.md` says. No harm showed |
| | Mended: `sign` did not check a draft's stop for other trades in the net, which is [LE36](bugs/le36-sign-stops-a-whole-net.md) |
| | `iso advices` takes one validator's count of notices when it looks for parts before an export's snapshot |
| | The present height may count a quorum of the old committee, if the client knows only an epoch's closing checkpoint |
| | `notices --follow` of a pruned notice may wait in silence while one validator is down |
| | Proofs of expiry took 5 to 6.6 s after some healings |
| | Before `ANALYZE`, `entitlements` took 45 s for 20,000 nets |
| | A `pin=` after some separators, such as `/` or a tab, is shown in an error. `NO_PROXY` matches a range only without a port |
| Folders | `abandoned.rs` pools the trade dates of all dropped files, and so may wrongly advise against sending one anew |
| Storage | On a full disk, a damaged end of `results/` may stop the start, since its copy needs room |
| | A liar that alone holds recent results may cause a new log under `recomputed/` in each round |
| | The 2 s that a page of 900 checkpoints may take (`links.rs`) may starve linking on a line of 150 kB/s |
| Links | On a narrow line with loss that comes and goes, a third fewer blocks were certified after the fixes of RC2 and RC5, in two runs on a busy machine |
| Snapshots | A liar that offers in alternate rounds may keep resetting the patience with a lone, slow source |
| Operators | Mended: the runbook's `AHEAD=` took the first row of `status`, which is OP31 |
| | On Kubernetes a lost volume takes `balances.csv` with it, and the pod `tallyrun-files` does not mount the volume of proofs |
| Settler | On a full core it once stood still for 7 s, and left 23 funded trades. That seed was clean twice on four cores |
| Lab | On real processes, `withholder` and `concealer` still serve history |
