# Filling in the history that a snapshot skipped

**The problem.** A validator that takes a snapshot from its peers skips some blocks. In the first version it never got them,
and so a network could lose its history without anybody choosing to prune.

**The answer.** A background thread fetches
what was skipped, from the top down, and checks it by its hashes without executing it.
[Storage](../crates/store/README.md#filling-in-skipped-history) describes how it works.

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

That is 2 to 3 MiB/s, far below the 16 that we allowed for, and about what a chain of 40,000 tx/s grows by. So an absence
of an hour took about an hour to fill in.

## Many pages at once

The thread hardly used its core. It waited: one page of 2 MiB was fetched at a time, each from another peer over a link that
had yet to get up to speed, and was synced and followed by a rest before the next was asked for.

A page can be *verified* only after the one above it, but it can be *fetched* at any time. So up to 16 are now on their way, three for each
peer at most on average, and their replies wait unread for their turn. The asker says which heights it wants, by the size of the last ones.
If a page comes short or its source fails, the hole is asked of another. Pages are written 16 MiB at a time, or once a second.

We did not fill from several certified checkpoints at once, which we had planned. It would have needed a stretch and a proof for each
point, and the time was in the waiting and not in the hashing.

The price is memory: liars who are asked ahead can each make the validator hold an unread answer of 8 MiB for each of their pages, 128 MiB in all.
A source that is slow holds up the pages behind its own, so it is charged that time, and is asked that much less.
A liar who answers each page promptly with one true height makes a hole each time, and so can bring filling back to about its old pace. We did not measure that.

Each row is one run of `scenarios/backfill.toml` with 40,000 tx/s, the fault at 55 s of 75, and `--loss 0.1`, on twelve cores of a busy machine.
The times run from the first write, so we add a second for the pages before it.

| | Heights | Filled in within | Times the live rate |
|---|---|---|---|
| 2 of 7 validators | 200; 213 | 4.0; 5.5 s | 8.4; 6.6 |
| 5 of 16, before | 151 to 201 | none had finished after 16 s | under 2.5 |
| 5 of 16 | 187; 186; 219; 142; 52 | 7.1; 7.8; 8.6; 4.9; 2.6 s | 5.5; 5.0; 5.3; 6.0; 4.2 |

The gaps are short, so much of each time goes on the links getting up to speed. When a third fill in together, the peers'
[budgets](flooding.md#a-budget-that-falls-with-the-size-of-the-network) are the limit: from 32 validators on, each then gets 8 MiB/s, about three times the live rate.

## A liar that outlasts the others

A peer that had failed was not asked again until all others had failed too. A review showed what that allows. If the honest peers' replies
are lost for some seconds, a liar is left as the only source, and it never fails as long as it gives one true height in every 30 s. With two scripted
peers, 5 of 60 heights had come after 139 s, and the honest one had not been asked again. Now a peer comes back, with the time that it has taken, as soon as a source has taken
30 s more. All 60 then came within 112 s, of which the loss lasted 40. Beginning afresh with all peers would have been simpler, but it forgets which of them are slow.

The download of a snapshot had a fault of the same kind. Its patience doubled with every failure, also with a false chunk, which takes no time. Ten of those
in a row let the next liar be silent for two hours. Now only a download that has run out of time doubles it.

## One schedule

**The problem.** A gap had come to be filled in six ways: by pages, from footholds, by checkpoints, by recent results, by ids, and by computing again. Each had its own list of peers, its own patience and its own idea
of a turn, and forgot at the end of a call who had been slow. So a liar needed only find the way with the weakest rule, and did, four times ([LI22](bugs/li22-dripped-gap.md) to [LI25](bugs/li25-sole-holder-with-many-holes.md)).

**The decision.** Every request goes through one fetcher, which charges the wait to one account for each peer. Each way is a task that does about a second's work and returns. The next turn goes to the
peer that has taken the least, for the latest heights that it has not failed. That is fair queueing by peer, and three special rules fall out of it:

- Lower gaps wait for one that all are supplying, since the same peers would serve both. They do not wait for one that only a liar supplies.
- Checkpoints and recent results are fetched alone just when some peer lacks the whole heights. Nobody has to count whether more than f are supplying.
- A peer that was silent for one way is the last to be asked for another.

| Option | Why not |
|---|---|
| Equal time for each task (on paper) | A liar makes tasks, by cutting history into pieces |
| A rest for a peer that was slow (on paper) | The only source on a slow line would rest too, while the thread had nothing else to do |
| All tasks at once, on an executor (on paper) | Nothing would wait, but the ways would fetch the same heights side by side, and a thousand gaps would each hold pages in memory |

**Costs.** The code is no shorter to speak of: 1,904 lines without tests, from 1,906. What the common rules saved went into making every way resumable. A block that is wanted by its id is asked of one peer after another, where it was asked of all at once. A turn that changes the task drops the pages that were on their way. Computing again still keeps the thread until it is done,
but no peer can draw that out.
