# Crash points: killing a validator at each system call

**The problem.** The first version survived 66 runs of random faults. Yet a kill aimed at one system call could stop it for
good.

**The answer.** The lab now watches a validator's system calls from outside, and kills it before each one that
snapshots, state transfer, the filling of gaps and pruning make. It finds the first version's stalls, and
today's code recovered from every kill. [The lab's manual](../crates/lab/README.md#crash-points) says how to run it.

## Why random kills miss

A snapshot is saved in a dozen calls, once a minute. A kill at a random time almost never falls between two
of them. Even then the harm shows only if the network needs that very validator afterwards, because with
one to spare the others carry on and soon heal it. So a test must choose the moment, and then take away the
slack: it leaves only a quorum running, or wipes one disk.

## How to choose the moment

Only the last of these was built.

- **Marks in the product,** such as `fail_point!("after rename")`, are the usual way. They cover only the
  places that their author thought of, and both stalls were in places that nobody had thought of. They also
  cannot be put into a binary that has shipped.
- **A file system behind a trait** can lose unsynced data too, but every file access must go through it, for
  the sake of a test.
- **`ptrace`** sees every call of any binary, with no change to the product. Its price is that it needs Linux,
  and that timing is real, so a point may not come about again.

A point is named by its thread, its call, its file without the numbers, and the call before it. "The n-th
call" would be simpler, but names another place in every run.

## Results

At `6b1c946`, in a build for tests, on a shared 32-core machine, with four networks at a time:

    tallyrun-lab crash-points

| Story | Points | Recovered both ways | Failed | Not reached |
|---|---|---|---|---|
| `saving` | 54 | 50 | 0 | 4 |
| `fetching` | 52 | 52 | 0 | 0 |
| `budget` | 100 | 100 | 0 | 0 |

The stories overlap: there are 117 different points. The four that were not reached need the snapshot's own
sync to be the one that opens a new segment of the chain. `budget` reached all four. The run took 9.5 minutes.

The first version, `14c52b3`, fails all five points of the small run
(`experiments/run first-version/crash-points`):

| Story | Killed | With only a quorum | With one disk lost |
|---|---|---|---|
| `saving` | at any of three points around the naming of a snapshot | no payment settles | no payment settles |
| `fetching` | just before the fetched snapshot gets its name | no payment settles | the victim never catches up |
| `fetching` | just after | history begins at height 23 | the same |

The first two rows are [the two stalls](snapshots.md#two-stalls-and-the-rule-that-removes-them), and the third
is [the gap that was never filled](backfill.md).

## What went wrong on the way

The first full run recovered at 155 of 155 points, and meant less than it seemed to. The command line had
changed how an asset is named, so all of the stories' load was refused, and the chain grew by empty blocks
alone. No results were ever pruned, no index was merged and no filled-in history was dropped. We saw it only by
reading the list of points for what was missing. Each story now has *landmarks*, calls that it must pass, and
the run fails if it does not.

The index of envelopes was out of reach for another reason. It wrote a file for every 65,000 envelopes or
more, whatever the retention budget, so one such file could also be larger than a small budget. Its files
now shrink with the budget as the segments do.

## What it cannot find

A kill leaves the system's cache intact, so a missing sync goes unnoticed. One was found by reading instead.
A validator killed between naming a snapshot and syncing that name would start from the snapshot and prune
behind it, and a power cut could then still have taken the name. A start now syncs the folder. No test covers
that. Nor is a second kill aimed at the recovery from the first.

**Since then,** the history of the full run's set-up is 64 MiB and may take 600 s, where it was 14 MiB in 120 s. With the larger
writes of 150b927 it had no longer reached a merge. What is judged has not changed.
