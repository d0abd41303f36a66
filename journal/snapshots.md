# Snapshots: when to take one, and when to take a peer's

**The problem.** With 25M accounts under 40,000 tx/s, a restarted validator must answer within 15 s, and one with an
empty disk within 90 s. It cannot execute the chain from its beginning in that time, so it needs a *snapshot*, the whole
state after one block. Writing snapshots must not show in the members' waits, and a third of the peers who offer one may
lie.

**The answer.** Validators take snapshots in turns, keep only those that a quorum has certified, and store the
certificate in the same file. Nothing depends on a snapshot until it is on the disk.
[Storage](../crates/store/README.md#snapshots) describes how it works.

## Decisions

These were reasoned and then measured as a whole. The alternatives were not built.

- **Validators take them in groups, called cohorts,** and not all at once or each on its own. If all write together, a
  whole quorum is slowed together. If each picks its own height, no two hold the same bytes, and a download depends on
  one peer. Cohorts of four or more, at heights that follow from the chain, avoid both. Beginning at the same height
  everywhere and writing later was the other way, but a snapshot that waits keeps a copy of every account that changes
  meanwhile.
- **They are spaced by block time, not by work.** A bound on work would be the natural bound on *replay*, the executing
  of the blocks after a snapshot, but at 400,000 tx/s it would write the whole state every few seconds. The price is
  that a restart at such rates replays up to ten times as much.
- **Only certified snapshots are kept,** so a restart cannot build on a divergence.
- **A validator takes a random peer's offer, not the newest.** A liar can always have the newest.
- **The old state stays while the new one is fetched.** Dropping it would save memory, but after a
  failed download the validator would have to go back to an older height than it had answered from.

## Measured

There were four validators with 25M accounts, `continents` delays and 40,000 tx/s, each with two threads for execution and
two for signatures. All shared one 32-core Xeon with other heavy work (load average above 100) and were
not confined to four cores each. Files were in the page cache. A and B are one run each.

    A: tallyrun-lab run scenarios/rejoin.toml --set history.max_replay_mib=64 \
           --set execution.threads=2 --set execution.signature_threads=2
    B: the same for 230 s, with history.retention_mib=200 in place of max_replay_mib,
       restarts at 100, 125 and 150 s, and the empty disk at 185 s

| What was measured | Run A | Run B |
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

## Two stalls, and the rule that removes them

Kills [aimed at single system calls](crash-points.md) stopped the first version in two ways.

- **A snapshot without its certificate.** A peer proves a snapshot with a certificate, which normally reaches
  the disk a little later, inside a block. Validators that crashed in between came back with a snapshot that
  they could not offer. If the quorum needed a validator that in turn needed that snapshot, no further block
  came, and so no certificate.
- **A chain without its snapshot.** A validator that fetched a snapshot noted in its chain that it went on from
  there, and saved the snapshot afterwards. If it crashed in between, it needed that snapshot or a newer one.
  Those who had it might be down, and a newer one needed a certificate that only it could complete.

Each could have been patched, by offering older snapshots too and by accepting them. But both have one cause:
something depended on what was not yet durable. So the certificate and the block now go into the snapshot's
file as its *seal*, before the file gets its name, and a fetched snapshot is saved before anything else hears
of it. The price is that a validator which fetches a snapshot waits for it to be written before it goes on. The
table above is from before this change.

The rule for when to take a snapshot got simpler too. It used to take more than f peers who said that they had
pruned, since a snapshot cost history. Now that [gaps are filled in](backfill.md), standing still is reason enough.

## An error that was seen once

Once in 140 kills, just after a start, an envelope that was sent again got `internal`, and the log said that the
store lacked a part of a height. The store lacked nothing: the missing part was the *proof*. After a start the
first version knew only the certificate in its last block. If that block carried none, or one from below the
snapshot, the heights up to the snapshot had no proof until a new certificate formed.

`an_envelope_sent_again_just_after_a_start_gets_its_certified_result` keeps certificates out of all blocks and
restarts a validator, and gets that very error at `14c52b3`. We cannot show that the one sighting had this cause,
but it has the same symptoms. A start now takes the certificate from the seal. A proof can also be missing for
a moment because the nearest certificate is for a height not yet executed again, and that now gets
`catching_up` with a time to retry.

## Chunks of any length

The first version held at most 128 MiB of unchecked bytes from one source, and took more for a lie. One member
could spread a thousand assets over a segment's accounts, and from then on every honest peer was a liar to a
validator with an empty disk.

A higher limit only moves the attack, and a limit on holdings would tie a rule of the ledger to a detail of the
transfer. Cutting chunks by size would need a proof for each cut. Instead a long segment opens with the hashes of
its leaves, 128 KiB, which prove the accounts as they arrive. An ordinary segment carries one byte more than it
did. In `a_segment_of_any_size_arrives_and_a_false_one_is_cut_off_early` a segment of over 128 MiB arrives over
a lossy link, and a source that lies about it is dropped before we hold 10 MiB.

`experiments/run first-version/tests` runs the tests of these three sections on the first version, where all fail.

## Wrong guesses

- We expected a snapshot to beat replaying 80 s of history. In A the replay was done in under 7 s,
  and the download went on for ten more, for nothing. A download now ends when execution passes it.
  At that speed of replay, the default `max_replay_mib` of 512 is about where the two cost the same.
- A peer could delete a snapshot between offering it and being asked for it, which a test with a
  period of 500 ms hit every time. An offer now keeps the file open.
- The API took "absent" from the store without asking up to which height. Straight after a snapshot
  from peers the state is ahead of the stored results, so that could have signed a false expiry. It
  was found by reading, before there was any way to restore.
