# Snapshots: when to take one, and when to take a peer's

## The problem

With 25M accounts under 40,000 tx/s, a restarted validator must answer within 15 s, and one with an
empty disk within 90 s. Snapshots must not show in the latency, and a third of those who offer one
may lie.

## Decisions

These were reasoned and then measured as a whole. The alternatives were not built.

- **Cohorts, rather than all at once or each on its own.** If all write together, a whole quorum is
  slowed together. If each picks its own height, no two hold the same bytes, and a download depends on
  one peer. Cohorts of four or more, at heights that follow from the chain, avoid both. Beginning at
  the same height everywhere and writing later was the other way, but a snapshot that waits keeps a
  copy of every account that changes meanwhile.
- **By block time, not by work.** A bound on work would be the natural bound on replay, but at
  400,000 tx/s it would write the whole state every few seconds. The price is that a restart at such
  rates replays up to ten times as much.
- **Only certified snapshots are kept,** so a restart cannot build on a divergence.
- **A random peer's offer, not the newest.** A liar can always have the newest.
- **The old state stays while the new one is fetched.** Dropping it would save memory, but after a
  failed download the validator would have to go back to an older height than it had answered from.

## Measured

Four validators, 25M accounts, `continents` delays, 40,000 tx/s, two threads each for execution and
for signatures. All shared one 32-core Xeon with other heavy work (load average above 100) and were
not confined to four cores each. Files were in the page cache. One run each.

    A: tallyrun-lab run scenarios/rejoin.toml --set history.max_replay_mib=64 \
           --set execution.threads=2 --set execution.signature_threads=2
    B: the same for 230 s, with history.retention_mib=200 in place of max_replay_mib,
       restarts at 100, 125 and 150 s, and the empty disk at 185 s

| | A | B |
|---|---|---|
| Writing a snapshot of 309 MB, rests included | 5.3-5.9 s | 7.5-16.8 s |
| Loading one | | 1.2-2.6 s |
| Answering again after a restart | 6.8 s (no snapshot yet) | 7.6, 8.6 and 5.0 s |
| Fetching one from three peers | 16.1 s | 16.5 s |
| Answering again after an empty disk | 6.7 s (by replay) | 30.1 s (by snapshot) |
| Worst member's p99, faults included | 1,336 ms | 1,456 ms |
| Worst 10 s of p99 | 1,664 ms | 2,000 ms |
| Peak memory, with two states | 3,802 MiB | 3,720 MiB |

The restart of 8.6 s is close to the worst case: it came 56 s after the snapshot's height.

B gives times only. Every validator had pruned, so the checker could not read the chain back and
failed the run. The promises are checked by `scenarios/snapshots.toml`, in which only the victims lack
history: 16 validators, 26 restarts, 10 snapshots fetched, no violation.

## Wrong guesses

- We expected a snapshot to beat replaying 80 s of history. In A the replay was done in under 7 s,
  and the download went on for ten more, for nothing. A download now ends when execution passes it.
  At that speed of replay, the default `max_replay_mib` of 512 is about where the two cost the same.
- A peer could delete a snapshot between offering it and being asked for it, which a test with a
  period of 500 ms hit every time. An offer now keeps the file open.
- The API took "absent" from the store without asking up to which height. Straight after a snapshot
  from peers the state is ahead of the stored results, so that could have signed a false expiry. It
  was found by reading, before there was any way to restore.
