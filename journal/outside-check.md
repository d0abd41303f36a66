# The check from outside

[The check](../tests/outside/README.md) has been run fourteen times. This page has the last seven runs, and [the earlier ones](#the-earlier-runs) in brief.

## The fourteenth run

**It is complete, and not clean: two runs broke the 5 s of P4, and one planted fault went unnoticed.** No receipt moved, nothing was lost, and no certified answer was false.
Somebody who wrote none of the code ran it on the release build of dfe9cccf, which is release 0.5.0, with a fresh seed. It took 56 minutes on 16 EPYC cores, four for each run.
Compilers and simulators of the idle class shared those cores, so the judge's `busy` overstates what the validators used.

| Seed | Runs | Clean | Broke a rule | Inconclusive | Requests | Envelopes | Transactions replayed | Faults |
|---|---|---|---|---|---|---|---|---|
| 915172368 | 98 | 96 | **2** | 0 | 7,080,229 | 1,371,229 | 10,490,989 | 8,406 |

These are first verdicts. All four controls were caught, and so were 128 of 129 planted faults. Among the clean runs the slowest call took 4.9 s, in `witness -n 10`.

| Run | Seed | Result | Cause |
|---|---|---|---|
| `healing_epoch -n 7` | 915172380 | Three calls took **5.0 to 5.4 s** | [E10](bugs/e10-line-that-grows-again.md), after packet loss |
| `lost_qc --churn` | 915172400 | One call took **5.2 s** | [O48](bugs/o48-an-open-request-holds-back-an-offer.md), a new bug in the client |
| The plants in `suspensions --churn` | 915172430 | One of three was missed, so that control is **inconclusive** | A fault of the plant |
| `weather -n 7`, three more times | 492793460 | Five calls took **up to 5.4 s** in the first. The others were clean, with 4.8 s each | E10, after packet loss |
| `--validators 100` | 638865387 | Clean | |

### The runs that were not clean

**`healing_epoch -n 7`.** Packets were lost for one second, in which an epoch ended. Blocks went on, but for 5.5 s afterwards validators refused work because "the lines between validators are full".
The record has each link's rate. It fell to between 9 and 21 kB/s at all seven, rose by about a third each second, and jumped only 4.5 to 6 s after the loss. The refusals ended as it jumped.
That is shown. We infer that the loss passed for a small line, so that the rate rose gently as E10 describes, and did not double.

**`weather -n 7`** was asked to be clean three times with `--seed 492793450`, and was not. The three ran side by side, on four cores each. In the first, the late calls began as 8 s of loss ended, on cores that were 55% busy.
The same refusals lasted 5 to 6 s, but here the rates of the two validators that were sampled then had passed 140 kB/s within 2 s, and none was reported as slow after that. Blocks held 103, 187, 501 and 626 envelopes in successive seconds.
So the links' rate does not explain this one. By reading, `room_on_lines` allows twice the recent results while any is overdue, which fits those figures. We have not shown that.

**`lost_qc --churn`.** The chain had stood still for 3.7 s, and nobody heard the member's home, which still took envelopes. The cores were 39% busy. Two envelopes committed only a second after that home was heard again, in one block with twelve other old ones.
For half a second after the stall, the other three refused such envelopes with `expiry_too_far`. If f+1 do so while the request to the primary is still open, the client offers the envelope to nobody until that request returns, after 5 s.
A transcript of the client's policy shows that. The record has no requests of the SDK, so that it happened to these two is inferred.

A schedule of four such stalls repeated it with real validators, at the idle priority. These are the slowest calls, counted from the quorum's return:

| Horizon, and the envelopes' lifetime | Seed 1 | Seed 2 |
|---|---|---|
| 12 s and 9 s | **5.9 s** | **5.4 s** |
| 40 s and 30 s, so that none is refused | 4.2 s | 3.6 s |

**The plant** takes the results away from the calls of the six members whom the governors keep suspending. Only three of their 29 calls had a sound quorum for 5 s, and the judge excused all three, because their payers were stopped meanwhile.
So the plant could change no verdict. With the results of all members' calls taken from the same record, the rule objects 128 times. The plant is unchanged, and can miss again.

### 100 validators, and 19 on full cores

`crowd -n 100` was clean after 220 s on 32 cores, which were 58% busy. It made 122,805 requests and 237 faults, and replayed 97,592 transactions. The slowest call with a sound quorum took 2.6 s. That is one run, at 1,000 transactions a second and without liars.
The final audits used to share the checker's one core, which probably explains the earlier try that had no verdict after 420 s. They now run on the validators' cores. No rule has changed.

The pauses of `crowd -n 19` come again when other programs take its cores. The check gives so many validators a lower priority, so a compiler or a busy loop leaves them next to nothing. These runs had the seed 70123 and four cores:

| Beside | Verdict | Longest wait for a new result | Taken, and never committed |
|---|---|---|---|
| Only programs of the idle class | Clean | 2.0 s | None |
| Eight busy loops throughout | P4 and P5 | **52.7 s** | 1,817 answers of `pending` |
| Eighteen busy loops for 80 s | P3, P4 and P5, all on time or progress | **79.8 s,** from 1.7 s after they began until 1.5 s after they ended | 286 answers of `pending` |

Links went down some thousands of times in both. No answer was wrong, and every validator recovered by itself. That is [C21](bugs/c21-hundred-recover-late.md) and [U15](bugs/u15-no-proof-on-few-cores.md). The earlier run's record is gone, so that it had the same cause is inferred.

### What the newest rules would miss

[The list](../tests/outside/PROMISES.md#added-in-release-050) has 38 more promises. The same tester read `patience.py`, `statements.py` and `shares.py`, and planted further faults in this run's records.
They catch a payment that ran although it was turned back, a changed order, a false result, a false balance and a forged share. They miss the following, and are unchanged.

| Missed | How we know | In this run's record |
|---|---|---|
| A call that is turned back too early or too late | Planted | All 6,329 came 0 to 0.44 s after the longer limit. So **`overload_patience` turned nothing back,** and this run did not test it. We have not traced why |
| A sender that pays another amount or account | Read | All 16,351 rows were as asked |
| An old close, if no `--at` is given | Planted | 37 of 46 were the latest. The other nine were of the close before, and were asked for before the check had seen the latest one certified |
| A `verify` or a renewal that never answers. No renewal need happen either | Planted | All 91 statements verified |
| A statement of a height beyond the chain | Planted | None was |
| A share that is listed for over 5 s | Read | The oldest was 1.3 s old |

A sender's call that hangs ends the run as inconclusive, and not as a violation.

## The thirteenth run

Somebody who wrote none of the fixes ran all of it on 313f346, on 32 idle Xeon cores, with the seed 528400962. That was 6,266,561 requests, 9,400,363 transactions and 6,615 faults.
79 of 82 runs were clean, and the judge caught 87 of 88 planted faults. No receipt moved, and no certified answer was false.

| Run | Result | Cause |
|---|---|---|
| `witness -n 10` | Nine calls took 5.00 to 5.05 s | [RE26](bugs/re26-lead-that-is-cut-off-after-a-power-cut.md), in the client |
| `clocks_put_right` | Three answers of `unknown` | [O44](bugs/o44-a-clock-hides-a-start.md), by reading a fault of the check |
| `quotas` | One call without a result | [O42](bugs/o42-timed-call-of-a-stopped-member.md), a fault of the check |
| The plants in `epochs --closed` | One of 43 was missed | [O43](bugs/o43-a-plant-without-a-request.md), a fault of the check |
| `--validators 100`, with the seed 766515049 | 5.7 s without a new result, before any fault | [O45](bugs/o45-the-check-sends-nothing.md), a fault of the check |

Among 100 validators no other rule broke in 113,992 requests and 237 faults. The slowest call took 2.4 s.

## The check without excuses

**The problem.** A missed limit made a run inconclusive if the cores were 90% busy or the checker a second late, and three changes had widened that. So `weather` first passed for inconclusive, and nobody knew
whether healthy validators leave requests unanswered (U17). P4 was timed by the first result at any validator, which no member sees.

| Change | Why |
|---|---|
| The kernel times each request | A clock that stops while the checker is late would lengthen the limit. `TCP_INFO` says when the request left and the answer came, however late it is read |
| The checker's loop has a core, and `--jobs` is gone | It competed with the validators just when they were busiest, after a restart |
| It compares each pair of validators once, and makes no full collection of garbage under load | With ten validators it compared the 49 pairs of each of 120 quorums, fifty times a second |
| A member at each validator pays through the SDK, in turn and at each healing | Each call has 5 s |
| The ceiling of a debt falls when a loss is paid | A window of time would have to be 72 s, for `--max-age` and the horizon. But a plan knew of all its legs, so it may have missed only what came after the last of them fell due |
| The house's 13 accounts are in the general load again, and their nets no longer count towards what a run must reach | They alone met "parts", "sets" and five more of those counts |

**Two of our own rules were wrong at first.** Without a top-up the general load left the house too poor to pay any gain early, and a planted fault was missed. And five calls in `grouped` ended with `expiry_too_far`
just after an outage, as the guide says that they may. A member now calls again, within the same 5 s.

These are the old seeds on 8d4a58a3. Times are in seconds, with a sound quorum. Compilers shared the cores at times.

| For | Run | Seed | Cores | Verdict | Longest gap | Slowest call |
|---|---|---|---|---|---|---|
| U17 | `healing_bare -n 10` | 826472827 | 4 | Clean, and so it was with the old check | 2.5 | 3.1 |
| U17 | `healing_epoch_bare -n 7` | 826472826 | 4 | Clean | 1.9 | 2.3 |
| U25 | `dead_home` | 33863069 | 2 | Clean | 1.1 | 1.9 |
| U25 | `grouped` | 277880304 | 2 | Clean, once members called again | 2.4 | 2.5 |
| U25 | `epochs --closed` | 826472815 | 2 | Clean. It took 387 s, most of them to judge its 43 planted faults | 1.7 | 2.1 |
| | `small_budget --churn` | 11 | 2 | **11 answers without a proof, and 36 requests unanswered** | 1.2 | 3.6 |
| | `clearing` | 77 | 2 | **The settlers left 23 funded trades** | 1.2 | 1.4 |
| | `clearing`, twice | 77 | 4 | Clean | 1.3 | 1.9 |

- **U17.** No request went unanswered in any run on four cores. The 36 are real: all fell in four seconds in which four validators had one core, which was full. 100 validators were not tried.
- **The answers without a proof** were all `unknown`, and all came between an epoch's last block and the next one's first certificate, which took 0.1 to 1.0 s. A validator states an expiry only
  by a block of its present epoch (`fate_without_place`), and does not wait for one. So retention is not the cause, and a client must ask again. That was [RE24](bugs/re24-unknown-between-epochs.md).
- **The funded trades** are not traced. After a set was refused as `unauthorized`, their settler got nothing more into a block for the last 7 s of the load, on a core that was 96% busy.

## The twelfth run

**It is complete, and not clean: three runs were inconclusive, and one of them broke P4 when it was repeated.** It was on the release build and the jars that CI had made of cdc0e43, with a fresh seed.
Fourteen runs at a time shared 32 cores, for 17 minutes.

| Seed | Runs | Clean | Broke a rule | Inconclusive | Requests | Envelopes | Transactions replayed | Faults |
|---|---|---|---|---|---|---|---|---|
| 826472812 | 81 | 78 | 0 | **3** | 4,799,201 | 1,000,271 | 8,296,702 | 5,417 |

These are first verdicts. Both controls were caught, and so were all 80 faults that `selftest` planted. Each of the three went over a limit on time while the checker was itself over a second late.

| Run | Seed | What the record shows |
|---|---|---|
| `weather` | 826472821 | P4. After 4 s of heavy packet loss, the first new receipt and certified result took **6.5 s**. The cores were 79% busy, and the checker up to 1.1 s late. The run's other eight returns took at most 2.5 s |
| `healing_epoch_bare -n 7` | 826472826 | P5. Two requests to one validator were given up after 2.4 and 3.5 s, of which 1.8 and 3.2 s were the checker's own delays. The cores were 83% busy |
| `healing_bare -n 10` | 826472827 | P5. Twenty requests had no answer. The three that we read were given up after 2.3 to 2.7 s, with the checker's own delays at 1.5 to 3.0 s and the cores about 80% busy |

The last two fit [the check's own delays](bugs/o40-the-checks-own-delays.md). **We have not shown that of `weather`.** Its chain gained 19 blocks in about the first 4 s of that wait, while one validator was passed over as leader
and late batches held up votes. So blocks were being made, and we have not traced why no new envelope had a receipt.

`epochs --closed` was clean, but took 665 s with its planted faults, where we had expected 300. We have not traced that either.

An author of the code repeated the three with their seeds, on eight cores each. **`weather` broke P4,** with 6.2 s on cores that were 29% busy; it is listed under K17, and not traced. `healing_epoch_bare -n 7` was clean,
and `healing_bare -n 10` inconclusive as before. `crowd -n 100` (seed 130503710; 109,263 requests and 237 faults) was inconclusive on P5, and broke no other rule.

Before this run, one of the code's authors made 16 of the 81 runs on 5e13d62, with the seed 880034994. All were clean.

## The eleventh run

**It is not complete, and not clean.** It had five cores for two runs at a time, often beside a compiler or a fuzzer of the lowest priority, and at times beside a third run. These are first verdicts.

| Binary | Seed | Clean | Broke a rule | Inconclusive | Not run |
|---|---|---|---|---|---|
| CI's of 5852b83 | 717354749 | 25 | 1 | 0 | 52 |
| The same | 33863016 | 50 | **1** | 10 | 17 |
| b2d6e17 without link-time optimisation, with the SDK of 5852b83 | 340368977 | 3 | 0 | 1 | 77 |
| CI's of 77c20ea | 799088462 | 10 | 0 | 1 | 70 |

| Run | Seed | Verdict |
|---|---|---|
| `mixed -n 7 --churn` | 717354749 | A request without an answer, which was [the check's own delay](bugs/o40-the-checks-own-delays.md) |
| `standbys --churn --closed` | 33863050 | "P5 a client reported a refusal, yet it committed". The verdict was `Unknown`, which is true. Block time had stood still, and all were refusing such envelopes with `expiry_too_far`. By reading that is [E21](bugs/e21-refusal-beside-a-lost-request.md), whose fix came after all these runs |
| `mixed -n 7 --churn`, `rot_index`, `epochs --closed`, both of `weather`, `healing_epoch_bare -n 7`, `healing_bare -n 10`, `quotas --clearing`, `founders` | 33863016 plus each one's place | Inconclusive: unanswered requests on a saturated machine. During the first three, the host took over half of all processor time |
| `dead_home` | 33863069 | Inconclusive: 5.3 s to a result, with the checker 1.8 s late. The validators voted 1.3 s after their start |
| `clearing` | 340369049 | Inconclusive: two unanswered requests. The judge also missed a planted fault, since it took a block's waivers in no order. It now catches that one in the same record |

With 33863016 both controls were caught, and `export --clearing` and `deltas --clearing` were clean for the first time. It left out `disks -n 7`, `partitions -n 7 --churn`, `witness -n 10`, `bare_power -n 7`, `twins -n 7 --churn`, `calm -n 7`,
`clock_step`, `clock_step_in_outage`, `clocks_put_right`, `slow_clocks`, `new_key`, `new_signers`, `repeats`, `quotas`, `suspensions --churn`, `export --churn` and `rotations`.

On 77c20ea these were clean: `grouped`, `deputies -n 10`, `clearing`, `disks --churn --closed`, `rot`, `fresh_snapshot`, `lone_snapshot`, `small_budget`, `bulk_again` and the control `sabotage`. All 13 planted faults were caught.
`deltas --clearing` (799088538) broke no rule, but was inconclusive, since it never saw "fetched a snapshot".
The empty disk had replayed the chain before the state came. So the schedule now ends with one more lost disk, whose execution is slowed until it has fetched a state.
On 5e13d62 that seed was then clean, and so was `deltas` with 1021635160.

**A double settlement in the product is caught.** A copy of 5bce948 let a `settle` take neither of its obligation's counters, and lost the assertion that would then stop it. In 30 s of `clearing` (seed 268821274), six obligations
settled in full twice within a block. Six rules were broken, among them "P2 outcomes differ" and "P11 a leg settled, and no member was told". That last one is new: the rules that need no model went by events alone,
and a second settlement has none.

`small_budget` breaks its rule on 5852b83, which pruned recent results, and was clean with that mended.

## The schedules for obligations, deltas, deputies, groups and bursts

These nine of the 78 runs were made on CI's release build of 5a46c5f. Each had only two cores, on a crowded machine. None had a violation, and all ten planted faults were caught, among them a double settlement.

| Run | Seed | First verdict | Again, with the same seed |
|---|---|---|---|
| `clearing` | 55320363, 126730876, 159853400 | Clean | |
| `clearing` | 277880307 | Inconclusive: unanswered requests on saturated cores | |
| `grouped` | 277880304 | The same, and 5.4 s without a result | Clean |
| `export --clearing` | 277880310 | Inconclusive: one unanswered request on saturated cores | |
| `deltas --clearing` | 277880311 | Inconclusive: funded trades were left, on saturated cores | Inconclusive: no validator fetched a snapshot |
| `deltas`, `deputies -n 10`, `quotas --clearing`, `suspensions --clearing --churn`, `spread` | 277880235 plus each one's place | Clean | |

**The trades that were left** were a fault of the settler's, L17 in [the list](bugs/README.md). Eight were still due 11 s after all validators were back from a power cut, and one had been due for 45 s of repeated cuts. The settler had printed nothing for 14 s.
It was resting for as long as its last pass had taken, and that had spanned the outage.

## The tenth run

It was on the release build and the jars that CI had made of 19e02f8, with a fresh seed, and took 21 minutes on 32 idle cores. Seven schedules about old disks and restarts then ran with two more fresh seeds, on 16 cores each:
`founders_alone`, `founders_machines`, `disks` and `restarts` in both their forms, and `doubts`.

| Seed | Runs | Clean | Broke a rule | Inconclusive | Requests | Envelopes | Transactions replayed | Faults |
|---|---|---|---|---|---|---|---|---|
| 980127165 | 69 | 68 | 0 | **1** | 4,992,502 | 975,123 | 7,675,412 | 4,859 |
| 282235735 | 7 | 7 | 0 | 0 | 520,453 | 83,734 | 644,075 | 940 |
| 617823087 | 7 | 7 | 0 | 0 | 557,687 | 84,989 | 634,664 | 1,055 |

These are first verdicts. `sabotage_sync` was caught, and so were all 65 faults that `selftest` planted. In the whole run, the longest wait for a new certified result with a sound quorum was 4.0 s, in `epoch_witness --closed`,
and pruning left the fate of 42,433 envelopes unknown (W27).

**The control `sabotage` was inconclusive,** with the seed 980127214, and no `clean` counts until it is caught. It rolls back every disk so that data is lost. But [rule 12](disks-in-doubt.md) kept all four copies in doubt,
so the network waited, and the judge saw only validators that did not recover and envelopes without a final answer. The product did as it promises, and the control was out of date.
A trial in which it also runs a false `tallyrun confirm` on each copy was caught, on the same binary and with the same seed: 18 rules were broken, among them "P1 a receipt or result is not where the chain has it".
That is the control since 6f92970. No rule has changed, and somebody who did not write the change has read it.

**What the two new schedules show.** The rules that compare blocks, checkpoints and receipts apply to both, so a second chain or a lost payment that any answer shows is a violation. They leave these gaps:

- Every old disk is a copy. No schedule has an old image, an outage of over an hour, or the exit on a jump of the clock.
- `doubts` takes health's word that a validator is in doubt. "P4 a new envelope committed without a quorum" counts such a validator as able to vote, and is off while `founders_alone` restores.
- After a restore or a confirmation, the limit is 15 to 45 s to recover, and P4's 5 s begin only then.
- `doubts` does not try whether f confirmations are too few, and `founders_alone` does not demand that its founders were in doubt.

[The list](../tests/outside/PROMISES.md#added-since-release-030-at-19e02f8) has 13 more promises, and names the other tests for what this check leaves out.

## The eighth and ninth runs

They were on the release build and the jars that CI had made of 1888d9f, with two fresh seeds. A run's seed is that plus its place in `RUNS`, counted from 0.
The runs of both went in one queue, about 15 at a time, and shared 32 cores, which were mostly 60 to 90% busy and 96% at times. All but one control had ended after 24 minutes.

| Seed | Runs | Clean | Broke a rule | Inconclusive | Requests | Envelopes | Transactions replayed | Faults |
|---|---|---|---|---|---|---|---|---|
| 558437795 | 67 | **67** | 0 | 0 | 4,763,862 | 973,017 | 7,537,989 | 4,627 |
| 902911241 | 67 | **67** | 0 | 0 | 4,723,871 | 972,311 | 7,690,323 | 4,403 |

These are first verdicts, and nothing was repeated. With each seed both controls were caught, and so were all 65 faults that `selftest` planted. The last four columns leave out the controls.
`sabotage_sync` took 320 and 469 s, because validators that had lost synced data refused to start, and the check waited for them.

With a sound quorum, the longest wait for a new certified result was 4.2 s, in `narrow`. In `laggard` it was 3.7 and 2.3 s. That does not close [K6](bugs/k6-laggard.md): other seeds have missed the 5 s since its second fix, and a longer absence still does.
Most runs prune history after 3 MiB. So the fate of 79,144 envelopes stays unknown, which the check counts and does not fail (W27 in [the list](../tests/outside/PROMISES.md)). Of those, f+1 validators had called 12,260 expired, but no quorum.

These runs say nothing about later commits. The payer of bulk files has changed since, for [R70](bugs/r70-journal-repeats-false-results.md). So `bulk` alone ran once more, on 227c772 with the seed 253998672, and was clean.

## Larger networks

On 87363c8, `crowd -n 16` (seed 539099905) and `crowd -n 25` (117671056) were clean. `crowd -n 100` gave **no verdict** in three tries on twelve cores.
We ended two for faults of the checker, which are mended. In the third, beside a compiler, the validators did not become healthy in time.

On f30f2c2, `crowd -n 100` (seed 750502242) gave its first verdict, after 443 s on 32 cores that also ran compilers. It made 148,477 requests and 237 faults, and replayed 143,172 transactions.
No rule of safety was broken, but **two limits on time were.**

| Rule | What the record shows |
|---|---|
| P4 nothing new was certified for over 5 s | All lost power, and exactly 67 came back. The first new result came 6.4 s after the last of them had started, with the cores 70 to 85% busy. That fits [C21](bugs/c21-hundred-recover-late.md) |
| P5 a healthy validator left a request without an answer | Eight requests, and 16 more that were inconclusive, all while dozens of validators were starting or catching up. The checker was 1.1 to 2.5 s late then, and for the eight the judge had no note of the load |

Since then the validators of a large network run at a lower priority than the checker. With that, `crowd -n 13` (seed 833612633) was clean on the same build.

On 1888d9f, `crowd -n 100` (seed 769671594) ran for 261 s on 32 cores, with only the idle end of one control beside it. It made 116,689 requests and 237 faults, and replayed 116,022 transactions.
Again no rule of safety was broken, but **the verdict is a violation.**

| Rule | What the record shows |
|---|---|
| P4 nothing new was certified for over 5 s | All lost power, and exactly 67 came back, and had a new result after 3.7 s. Then the other 33 started, and nothing new committed for 8.1 s. The cores were 88% busy by the judge's mean, and 94 to 100% for nearly all of the gap. Seven views timed out: four whose leaders were not up yet, and then three whose leaders were running. The logs have about 500 lines of links that were taken for dead |
| Inconclusive: P5 a healthy validator left a request without an answer | Three submissions to one validator were given up after 3 s, in that same gap, with the cores 98 to 99% busy. Its log is empty for 2.7 s just then, and the others took it for a silent leader |

Both fit [C21](bugs/c21-hundred-recover-late.md), in which the machine has no time for the work that follows an outage. Here, though, commits had already resumed, and stopped again as the last third returned.
We have not proved that it would not happen with more cores.

On 0.5.0 the check runs any schedule among more than 12, and six of its usual runs have 16 validators. With the seed 70123, on five idle cores each, five were clean. In `restarts` a block was pruned before the checker had read it, so it now reads sooner at that size.
`crowd -n 100` was stopped after 420 s, without a verdict. `crowd -n 19` ran twice on four cores. Beside compilers, with those cores full, links flapped, commits paused for 20 and 29 s, envelopes that had been taken did not commit, and the epoch did not end.
No answer was wrong. On a lighter machine and a later build the same seed was clean. [The fourteenth run](#100-validators-and-19-on-full-cores) has followed up both.

## Not tried

100 validators with 25 million accounts and 40,000 a second. Liars other than twins, a payer whose key is replaced, the quota of assets, proven assets, instructions in bulk files, and one member's export.

## The check's own faults

**Its power cuts keep the machine's boot id.** So the file `CLOCK` outlasts them, as it would not outlast a real one.

**A pause of the checker's loop can lengthen a time under P4.** That errs towards a violation, which names the pause.

**"P5 refused an envelope that it had taken" also holds twins to their word.** A twin can lose what it has taken, and may then refuse it. That rule too errs towards a violation, and is unchanged.

**One rule has been changed.** In the third run, `quotas` broke "P5 a healthy validator left a request without an answer". That validator was catching up, and held a submission meanwhile, as docs/reference/wire.md allows. Its status named the age of block time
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
| Seventh | f30f2c2 | 970932513 | 67 | 63 | 4 | 0 | 4,134,402 | 4,055 |

The third left out `witness -n 10` and `narrow`, and ran two schedules twice. The fourth had no time for numbers 0, 1, 4, 33 to 35, 40 to 42, 44 to 46, 48, 50, 51, 53 to 55, 57 and 60 to 64.
From the second on, these were all that were not clean at first:

| Run | Schedule | Verdict |
|---|---|---|
| Seventh | `laggard` | [K6](bugs/k6-laggard.md), before its second fix: a receipt after 3.6 s, and a certified result after 10.0 s. The cores were 85% busy |
| | `twins -n 7 --churn` | "P5 refused an envelope that it had taken", once, with the seed 970932550, by a process whose key was running twice. At that instant it answered another waiting submission with *unknown*, as it does when its twin's batch has taken the place of its own. The envelope then committed once, through another validator. P5 is promised only of honest validators, so we take this for [a fault of the rule](#the-checks-own-faults) |
| | `healing_epoch -n 7` | "P5 a healthy validator left a request without an answer", with the seed 970932525. Two questions were given up after 2.0 and 2.2 s, just after a pause and an epoch's end. The cores were 96% busy and the checker 1.1 s late, but the note of that came too late for the judge |
| | `healing_bare -n 10` | The same rule, with the seed 970932528. One submission was given up after 3.6 s, just after a pause of all and a power cut of three. The cores were 89% busy and the checker 0.9 s late. That validator answered dozens of others meanwhile |
| Sixth | `laggard` | [K6](bugs/k6-laggard.md): a receipt after 3.1 s, and a certified result after 7.6 s |
| | `partitions -n 7 --churn`; inconclusive, `healing_epoch` with 4 and with 7 | [O25](bugs/o25-check-shares-ports.md), a fault of the check. The author of some of the fixes ran these and the five about clocks again with the same seeds, at 13cd2a1 and on an idle machine. All eight were clean |
| Fifth | `standbys --churn --closed` | [O23](bugs/o23-unknown-after-a-long-catch-up.md), with the seed 1046167449. On efd3870, which has the first fix, that seed broke "P5 a healthy validator left a request without an answer". It was clean on 7bdf160, with the second fix |
| | `clocks_put_right` | [O24](bugs/o24-taken-beyond-the-horizon.md), with the seed 1046167463. That seed was clean on efd3870, after the fix |
| | `laggard` | [K6](bugs/k6-laggard.md): a receipt after 5.3 s, and a certified result after 8.7 s |
| Fourth | `witness -n 10` | P4. After a power cut exactly seven could reach each other, and nothing new committed for 8.1 s, with the cores 81% busy. Five views timed out, and honest peers waited up to 1.8 s for their share of the ordering thread |
| | `epoch_witness --closed` | P4. Three of four lost power as an epoch ended, and two came back. Nothing new committed for 6.2 s, with the cores 77% busy. Four views timed out, two of them led by the one that was down |
| | `mixed` | P5. One read had no answer after 2 s, between notes that the cores were 100% and 92% busy |
| | `epoch_absence` | Inconclusive: 48 requests were unanswered on saturated cores |
| Third | `mixed -n 7 --churn` | [O19](bugs/o19-unknown-of-what-it-executed.md). Clean on 91c8130, with the other seed |
| | `full_disks` | [O21](bugs/o21-no-start-on-a-full-disk.md). Clean on 053e59a, with the same seed |
| | `laggard` | [K6](bugs/k6-laggard.md): a receipt after 3.7 s, and a certified result after 7.5 s |
| | `quotas` | The check's own fault, as above. Its logs also showed [O20](bugs/o20-damaged-clock-file.md), and a trial of `suspensions` showed [O18](bugs/o18-parties-by-the-wrong-clock.md) |
| Second | `founders_machines` | A fork, [O13](bugs/o13-proofs-came-too-late.md). Clean twice after the check's TCP relay was mended, which had closed both halves of a half-closed connection, and taken every caller for process 1 |
| | `mixed`, `mixed -n 7 --churn`, `epochs --closed`, `epochs -n 7`, `epoch_disks`, `epoch_witness --closed`, `crashpoints --churn` | [O12](bugs/o12-refusal-beside-a-lost-lead.md) |
| | `rot_index` | [O15](bugs/o15-damaged-index.md) |
| | `standbys --churn --closed` | [O16](bugs/o16-refusals-of-other-envelopes.md) |
| | `twins -n 7 --churn` | [O17](bugs/o17-taken-and-then-catching-up.md) |
| | `pauses`, `weather -n 7`, `healing_bare -n 10` | Two reads and a submission unanswered, and 5.2 s to a result, with the checker 0.8 to 1.0 s late. Each was clean with its seed on 5292157, with more cores |
| | `sabotage` | Inconclusive, [O14](bugs/o14-only-signers-are-asked.md); then caught |
| | `laggard` | Inconclusive; then a violation, with 5.6 s, which is K6, and O16 |

The seventh run had 12 cores, beside compilers. Its last two fit a checker that was starved by the runs beside it, but we have not proved that.

The fourth run's four all fall in the same ten seconds, just after eight runs had begun together, when each noted its cores as 97 to 100% busy. So they fit a machine that was short of processor time, but we have not proved that.
[O22](bugs/o22-slow-return-of-a-bare-quorum.md) has more. The same schedules were clean in the fifth run, with other seeds.
