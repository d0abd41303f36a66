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

The readers judged three changed tests to be weaker. Two tests of clocks wait longer for a true correction, as the new rule does.
The old network fakes its files' times of birth, and so does not test the rule that reads them.
The new random test of a folder excuses a missing rejection for any version of an accepted `TxId`, which only retries need.

Nobody else has yet tried the fixes of OP11 to OP14, CL12 to CL15, FI40 and CN12, or the later ones of stranded blocks.

## What the fixes cost

`quayline-local --seconds 30` on a quiet machine of 32 EPYC cores, in turns, with the seeds 7109101 to 7109103. It includes the fixes of LI1 to LI6 and SR1.

| | The worst member's p99, ms | Processor time, s |
|---|---|---|
| 74a70c5 | 18,176; 1,680; 1,488 | 1,156; 889; 892 |
| With the fixes | 1,400; 1,688; 1,544 | 885; 893; 878 |

No cost shows. The first run of 74a70c5 was the machine's first, and its miss was not traced.

## Leads

All come from reading, or were seen once.

| Part | Lead |
|---|---|
| Settler | A few members together, or restarts, may use up the day's work, since each pair gets half of what is left (`budget.rs`) |
| | The search for rings skips tied nets (`groups.rs`) |
| | One liar's `pruned` before a timeout counts as pruning everywhere (`history.rs`) |
| | A member that keeps changing its appointment forces two agreed reads before each pass |
| | A key without work left stays the payer (`authority.rs`) |
| | The outside check's ceiling does not fall when a loss is paid (`gains.py`) |
| Validator | A `FORKED` note that retired keys have caused may stay, if the own checkpoint is pruned |
| | A source of time that climbs 30 s every 3 s is followed |
| | OP7 may also come of a healthy validator's hot backup |
| | A second end of an epoch on a full disk makes a validator exit |
| | Pruning stops while a snapshot waits for its certificate |
| | Liars can name an honest validator's address, and use up its handshakes |
| | Parked proposals in a leader's name cost 5 views in 110 kills, against none without them |
| | With a `memory_mib` under 40, a reading client's group can be reset without being counted |
| | `small_budget --churn` gave seven answers without a proof |
| Clients | `obligations --limit` over 1,000, and the hints of `--due`, can mix heights |
| | A pass that was signed during a glitch of over a day stays cached |
| | A PIN's file that is given in place of another file has its first line quoted |
| Lab | On real processes, `withholder` and `concealer` still serve history |
