# The ground for protocol 3

Before protocol 3 was built, four things stood in its way. CI had refused two submissions of four without a fault in the product. Admission never ran in the simulator. The simulator and the validator each decided when to sync.
And the election had no version, so its last change had needed a release of its own.

## Admission as a crate

`node/admission` read the clock in eight places, and the ordering thread fed its status field by field. So the simulator had a substitute, which knew only a stall and a full lane.

The crate takes the time as an argument, and a lint bans clocks in it. Two types carry what the validator and the simulator would otherwise both write: `Gauge` turns commits and executions into the status, and `Budgets::check` decides on an envelope.

| Option for the time | Verdict |
|---|---|
| `Instant` as an argument, as in quinn | Chosen. The API's threads already have one, and the simulator counts from an arbitrary origin |
| The core's milliseconds everywhere | Every request would have to know when the ordering thread started |

In 1,500 seeds with members, honest validators now refuse for these reasons: `no_quorum` 25,031 times, `lines` 2,750, `lane` 2,680, `execution` 390, `credit` 340, `catching_up` 187 and `backlog` 38. No promise broke.
The simulated links still have no limit on their rate, so `lines` comes only from late lanes, and a collapse on narrow uplinks cannot show there yet.

## One decision to sync

The simulator synced after each commit, and the validator once a second, which had hidden [CO21](bugs/co21-follower-writes-nothing.md). The core's outbox now asks for a sync half a second after a commit, unless a signature has brought one sooner.
A sync after every commit would have been simpler, but a vote's sync would often have waited behind it.

**It cost the pinned seeds their meaning.** Each sync draws a random time, so every seed took another course, and the twenty that had once failed no longer repeat the schedule that showed their bug. They were not searched for anew.
We looked for a way to keep the old draws, and found none that did not keep the old rule. Those seeds had run under protocol 1, whose election is that of 2.

The new draw showed two misses of time, and no fork or loss: [U24](bugs/u24-restart-beside-a-mute-leader.md) in another seed, and the new [CO31](bugs/co31-a-withheld-child-delays-results.md).
Recovery itself did not change. In 3,000 seeds with a mute leader it took 1,146 ms on average before and 1,136 after, and its 99.9th percentile was 4,020 and 3,820.

## The election by version

`Election::of` picks the rule by the epoch's protocol. A test pins what 0.4.1 decides in 4,000 views of each old version. Protocol 3 has the same rotation without a dead byte for each seat, so the branch is real, and `sim --epochs --raise` crosses it.

The network's id covers the version and draws the order of leaders. So the tests of `node/tests/cluster` keep their genesis of protocol 2.
With the order that protocol 3 draws, one of them took 5,850 ms to commit beside 33 liars, where 5,000 are promised. That is [K20](bugs/k20-slow-results.md).

## The gate

| Change | Why |
|---|---|
| The small scenarios have a fixed seed | A submission could fail for an old bug. `.ci/all-scenarios` draws fresh ones |
| `.ci/repeat` | Three of the four chance failures were of tests that were new |
| The run checks for 20 GB of disk | One submission had filled it |
| The open bugs get five minutes, and a miss is inconclusive | One case could take 67 minutes, and CI failed if a race did not show |
| Old releases are built once, into the user's cache | Each clean run compiled three of them |
| `.ci/quick` runs the model checker | Without it, the check against the fork could be taken out and every transcript passed |

No failed test is run again. Two scenarios are run once more if their liar never got to its point, but a violation in either run fails the gate.
