# Disks in doubt

**The problem.** [C15](bugs/c15-whole-machines.md): founders whose whole machines came back from backups started a second chain. We had argued that no rule could mend that. A restored machine and one that restarts
on the day of the backup have the same bytes and hear the same messages, and "only the date differs, and an outage can last any time". The argument is sound, and its conclusion was wrong. It shows only
that a network cannot both refuse backups and come back from *every* outage without a person. We had taken the second as fixed, although a fault may cost time and never a right answer.

Two limits had the same root, and were bugs by that standard: [old copies outvoted a survivor](bugs/c47-copies-outvote-a-survivor.md), and [a boot under fast clocks](bugs/c48-boot-under-fast-clocks.md) moved block time for good.

**The decision** is [rule 12](../docs/internals/reconfiguration.md#old-disks-across-epochs). A node whose folder is empty, a copy, or without a block of the last hour answers no probe until f+1 others have answered its own.
A node that has not met rule 6 casts no vote and answers no client anyway, so there is no new message and no rule of the ledger. The price is that f+1 operators must run `tallyrun confirm` after an outage of nearly all that lasts over an hour.

## The options

| Option | Result |
|---|---|
| A limit in the ledger on how fast the committee changes | Not sufficient, on paper. "Present f plus leavers stay below an old quorum" lets 4 grow to 7, where two restored founders and one that was merely down are a quorum of the first epoch. A sufficient limit forbids every growth of f, and then the same three founders are most of the *present* committee |
| Apply the age to running validators too, or wake only on a fresh certificate | No certificate forms while f+1 are in doubt, so every long partition would need 67 operators of 100 |
| A longer `start_wait_ms` | Makes the fork rarer, and every restart of all slower |
| The date alone | Misses the restore that the runbook describes, if it is made within the hour. A file's time of birth catches that at any age |
| An hour, or a week | A week would catch no nightly backup |
| `confirm` as a setting | A backup would bring it back. As a dated note in the folder it ages as a block does |
| **f+1 witnesses, for a node in doubt at its start** | Chosen |

## Wrong guesses

- **The age by the system clock.** Then validators whose processes restart during a false jump were all in doubt, although each had kept the right time, and a test of `clocks` failed. The age goes by the time that the validator keeps.
- **Judging anew for as long as a node waits.** The prototype did. Then f+1 validators that return within the hour fall into doubt if the rest take longer, each having only f witnesses. The same would happen to founders that wait for a slow one at
  the first start, and 34 operators would all have to confirm within one hour. A doubt now only ends. The proof already counted a node that started within the hour as one that has run ever since.
- **Judging each start by what the folder holds then.** A review showed that [a restart ended the doubt](bugs/c49-restart-ends-a-doubt.md) of an image that had fetched blocks meanwhile.
- **Exiting on a large jump, and then starting by the system clock.** On paper, that only delays the jump. Clocks do not jump at one moment, so validators exit one by one, and each gets its witnesses from the rest and goes on with the false time.
  So the next start keeps to the old time, and a note in `ORIGIN` puts it in doubt all the same.
- **Exiting on every such jump.** A validator whose slow clock is put right has the chain's recent blocks, and its next start would not be in doubt. So it exits only if that start would be.
- **The first version of the simulator's mode** found the fork without the rule in 14 of 200 seeds, but only with one or two founders. Random faults seldom leave three of four alone for long enough. Half of the seeds now begin with that.

## What was measured

| Check | Without the rule | With it |
|---|---|---|
| The simulator, `--epochs --growth --whole-machines` | 45 of the seeds 0 to 199 fork, seven with four founders | None of the seeds 0 to 9,999 does, in 331,824 faults and 67,141 changes of epoch |
| The model checker, three views, three whole machines go back | A committed block is abandoned | No fork in 1,756,278 states |
| The check from outside, `founders_alone` | 15 broken rules at 9f4fade | Clean |

Four of those 10,000 seeds missed the 5 s of a recovery, each with liars. In 1014 and 1225 an epoch ends just as the network recovers, as in [C12](bugs/c12-slow-epoch-ends.md), and the survivors' doubts had ended at the healing.
In 6529 the late lane's validator was not in doubt. In 8075 views fail while restored validators catch up, as in [K6](bugs/k6-laggard.md). We read their logs, and did not time them further.

The new schedule `doubts` was clean in two of three runs. In the other, on cores that were fully busy, a healthy validator that was not in doubt left four requests without an answer for 2 s. The checker was itself up to a second late, and had no sample
of the load for two of them, so it took the cores for idle and reported a violation. The same seed, 543400160, is clean on free cores.

## What is left

f+1 of an ended epoch's validators are false witnesses, and hear nobody who knows better. In practice that is images less than an hour old, of which the epoch has ended within that hour. The model checker shows this rest with one liar and one validator that missed the end.
Machines that boot one by one under fast clocks get their witnesses, and a quorum of them still moves block time. Files that are written over a folder in place keep its `ORIGIN`, so only the date protects there.
