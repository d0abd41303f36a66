# The fault scenarios with their limits

CI runs the scenarios small, and without their limits on time. `.ci/all-scenarios` runs them whole. This is what it has shown so far.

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
