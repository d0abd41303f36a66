# Deltas, and a new disk

**The problem.** With 250 million accounts at 400,000 transactions a second, a snapshot outlasted its period, and a restart executed two and a half minutes of blocks
on two threads: 106 s (`huge-restart`, at 9f4fade). A new disk with 100 million accounts built the genesis, built the fetched state beside it, and encoded that
again: 66 s, in twice the memory (`large-join`).

**The decision.** A delta of the changed holdings is sealed every five seconds. A state is loaded, and served to peers, one chunk at a time: the snapshot's chunk with
each delta's patch for it. [Storage](../crates/store/README.md#deltas) has the rules.

## What a delta is made of

| Option | Execution waits | Size for 5 s at 400,000 tx/s | |
|---|---|---|---|
| Segments that changed | | The whole state | One block touches all of them |
| A bit for each changed account, encoded when the delta is due | 26 to 54 ms, and 120 with portfolios | 40 to 85 MiB | A prototype. It also needs the tentative blocks undone and run again each time |
| **A log of the values that each block wrote** | For the manifest alone | About 30 MiB, whatever accounts hold | Another thread drops the repeats, in 0.3 to 0.4 s: 0.05 cores |

Instructions log only their slots, and are encoded on all threads when the delta is due. Their values take over 100 bytes a write, and sharing their pages would make the next
block copy every page that it touches, which took 1.3 s with 41 million pending.

Whether a delta is due follows from a block and its parent, so it is made while the block is still tentative, and is dropped with it.

## How a peer gets one

It does not. A delta from a liar can be checked only by applying it, which spoils the state, and deltas are about as large as the blocks that they replace. Instead each delta carries
a manifest, which costs 0.5 MB at 250 million accounts, and the peer patches each chunk as it is asked for. The download and its checks stay as they were, and no stranger's bytes
reach the parser of patches. All validators have deltas at the same heights, so a download is no longer held to one cohort. A source spent about 3 s of a core on 400 MB.

## Loading

Loading the snapshot and then applying the deltas would hash everything twice, and wait for memory at each change. Patching a segment while it is in the cache does neither. With the deltas
of 200 s, the load took 8 s on five busy cores: 35% for decoding the snapshot, 16% for the patches, 13% for hashing and 13% for the system's clearing of pages.
Generating the genesis alone took 6 s there.

On five cores of a busy machine, which they shared with the load, `huge-restart` answered after 14 and 16 s, and `large-join` after 57 and 61 s. These are single runs on an EPYC with 32 cores:

| | First answer | Limit | Peak memory | |
|---|---|---|---|---|
| `huge-restart` (ee2ac51c, seed 2649512483) | **3.6 s** | 10 s | 21,222 MiB | The load took 2.5 s. The host withheld a third of the time that our threads asked for, so only 370,000 transactions a second were carried |
| Its folder again, from a cold cache | 7.5 s | | | It read up to 3,862 MiB. This is the time until it was healthy, without load |
| `large-join` (4ceecd17, seed 2708004982) | **19.5 s** | 30 s | 8,252 MiB | The download took 15.2 s |

## Snapshots while execution never rests

A snapshot got one turn of 3 MiB between two blocks, and so took 80 s for 100 million accounts on starved cores. A turn now lasts for an eighth of the wait for it, if that is longer. And accounts are encoded four bytes at a
time, which saved 50 million in 2.9 s instead of 4.3. We did not measure the longer turns by themselves. On the starved host above, 250 million still took 59 and 79 s. Its blocks were small, so the waits were short, and the writer rests for half its time.

## A young network

When 100 validators with two cores each restarted 15 s after a genesis of 25 million accounts, they built that for 4.3 s and replayed for 4.8 s, since deltas had nothing to follow. Patching the genesis as it is built would
not help a real one, whose file is the slow part. So a large genesis is saved as soon as it is built, and deltas follow that.

One such validator, on two cores that it shared with a load of 40,000 a second and with its first snapshot put off, answered after 6.0 and 3.8 s before, and after 2.8 and 2.7 s now. A transaction that was sent after the restart committed after 8.0 and 4.7 s, and now after 5.7 and 3.8 s. We have not run the hundred again.

## A new disk

The figures are for `large-join --accounts 50000000 --rate 5000 --seconds 60` with `max_replay_mib = 0`, all four validators on five cores, one run each.

| | Download | First answer | Peak memory |
|---|---|---|---|
| Chunks go to the disk as they came, and no genesis is built first | 20 s | 22.7 s | 7,880 MiB |
| A window by bytes, and gaps filled from peers | 8.1 s | 11.5 s | 4,094 MiB |

Checking chunks on one thread takes 8 s for 100 million accounts, and their sources need 13 s to send them. So it stays on one thread.

A download used to be thrown away whenever it would take over a minute, even if that was for its size. Now it must bring 5 MB a second, and a slower one is kept if more than f peers serve it.
We did not keep partial downloads in general: liars who alone offer a height could then stretch it for ever.

## Wrong guesses

- **That the budgets limited a download.** Sixteen pieces of 200 KB a round trip did, to a third of the budgets.
- **That a new disk was rid of its second state.** It fetched the blocks while it waited, and then the filling of gaps built the genesis to compute their results.
- **That 64 bits of its hash could name a page of seen ids.** A member chooses what is in a page, and could have made two collide. Every validator would then have served a false chunk. The key has 128 bits.
- **That a list could stand for any small fork of a portfolio.** A transfer between two deep trees then allocated more than twice what its work allows, which `tests/costs.rs` caught. Only the top is kept flat.

## A real genesis

The file is read and hashed on one thread, cut where records end, and parsed and built on all. A row of plain digits does not go through `serde`.
