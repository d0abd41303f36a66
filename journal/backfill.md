# Filling in the history that a snapshot skipped

**The problem.** A validator that takes a snapshot from its peers skips some blocks. In the first version it never got them,
and so a network could lose its history without anybody choosing to prune.

**The answer.** A background thread fetches
what was skipped, from the top down, and checks it by its hashes without executing it.
[Storage](../docs/storage.md#filling-in-skipped-history) describes how it works.

## How we knew

Let each validator be down once, for longer than it would replay. Each then has a gap, and the first version
called everything before a gap pruned, though it was still on the disk. With no retention budget and no disk
lost, nobody served height 1, and a new export could not start. The test
`after_each_validator_has_been_away_every_one_serves_the_whole_chain` does just that, and fails at `14c52b3`
(`experiments/run first-version/tests`).

## Decisions

These were reasoned. The alternatives were not built.

- **Fill it in, rather than always replay.** A validator that replays is of no use to the quorum until it has
  finished, and it cannot replay at all if its peers have pruned.
- **Fetch the results, rather than execute again.** Executing a gap takes a second copy of the state, and a
  snapshot from below the gap, which may be gone. Results are small, and a checkpoint holds their root.
- **From the top down.** The checkpoint above the gap is already trusted, and holds the hash of the one below
  it. So every height can be checked as it arrives, and a liar can make us hold little. The latest heights are
  also those that a statement of expiry needs, and that peers with a budget still have.
- **In logs of their own.** The chain's log grows only at its end, and the safety of voting rests on it, so we
  left it alone. A stretch reuses the same log and index, keyed by the distance from its top.
- **Equal time for each source, not equal pages.** Otherwise a liar who answers as slowly as it may would take
  nearly all of the time.
- **Stop at three quarters of a retention budget.** If filling and pruning had one limit, each would undo the
  other's work for ever.

## Measured

Seven validators under 5,000 tx/s, with `continents` delays through the emulator of packets. Two lose their
disks after 50 s. This was a build for tests, on a 32-core machine with a load average of up to 107, so the
times are rough. One run each, shortly after `6b1c946`:

    tallyrun-lab run scenarios/backfill.toml --validators 7 --loss 0.1

| Packets lost | Answering again, at worst | Heights filled in | Their size on disk | Filled in within |
|---|---|---|---|---|
| 0.1% | 4.9 s | 206 and 204 | 31 and 30 MiB | 14.6 and 10.7 s |
| 1% | 5.9 s | 218 and 191 | 32 and 26 MiB | 13.5 and 13.2 s |

The checker found no violation in either run.

## What is left

That is 2 to 3 MiB/s, far below the 16 that we allowed for. One page of 2 MiB is fetched at a time, from one
peer, and verified and synced before the next is asked for. At 40,000 tx/s the chain grows at about the same
rate, so an absence of an hour would take about an hour to fill in, and a lost disk as long as the chain is
old. The validator votes and answers meanwhile. To go faster, it could fill from several points at once,
each under a certified checkpoint of its own.
