# Recovery at speed

**The problem.** After a second restart of all 100 validators, commits resumed in 5.8 to 6.7 s, where the promise is 5. Nobody had measured a return at 200,000 matched trades a second.
And at that rate a folder took five times its budget, and memory had not been seen to level off.

**The answer.** Most of the time went to work that was done for nothing: replaying a young chain from its genesis, repeating handshakes that were only late, and fetching batches in front of the snapshot that made them needless.
No rule of the protocol has changed, and every root is still checked.

The figures are from an EPYC with 32 quiet cores and without IFMA, unless they say otherwise.

## A restart of all

We sampled all cores with `perf` during the second restart of 34 validators on four cores. For six seconds the execution threads took as much as the ordering threads, 40% each, and the scrub took 5%.

**Replay.** Every validator had loaded height 0. Deltas need a base, a genesis of 100,000 accounts was not saved, and the first snapshot waits for up to 480 MiB of chain, by cohort. So the time grew with the chain.
Every genesis is now saved. A restart then executes at most the 5 s since the last delta.

**Handshakes.** The ordering threads spent their time on key exchange, several times as much as one handshake for each link takes. A dialler began a new attempt every 500 ms. On full cores an answer takes longer than
that, so each peer did the work again, which made the next answer later still. QUIC repeats a lost first packet by itself, after 300 and 900 ms. So just after a start an attempt now gets a second.

These are single runs of `restart-all --validators 100`, all with the genesis saved. The times are in ms.

| An attempt gets | First restart | Second | Until a quorum votes | Links replaced, in three starts |
|---|---|---|---|---|
| 500, as before | **5,428** | **5,058** | 2,408; 2,146 | 7,864 |
| 1,000, which was chosen | 4,390 | 4,376 | 1,920; 1,739 | 4,186 |
| 2,000 | 4,062 | 4,459 | 1,951; 1,829 | 4,596 |

We also tried not to dial a peer whose own attempt was being answered. `handshakes_from_forged_addresses_keep_no_validator_out` failed at once: anybody can begin a handshake in another's name.

**The scrub** took three or four of the 32 cores in those seconds, and now waits for five. We did not measure that by itself.

With all of that, three runs at 4ca70d4b recovered in **5,143** and 4,920 ms, in 4,353 and 4,440, and in 4,389 and 4,802. The first is a miss. In it the host withheld 68 s of processor time, and in the others 27 and 17.
They did not alternate with release 0.4.1. So the margin was thin.

### The first blocks

We then logged each step at all 100 validators, in three runs. These are the medians of one second restart, in ms from the first start.

| | |
|---|---|
| 235 | The process has opened its store |
| 660 | It has replayed |
| 1,300 | It has listened for its second, and takes envelopes |
| 1,740 | Rule 6's two views are over |
| 1,850 | The first block comes, and orders few of the lanes |
| 2,410 | The second comes, 560 ms later, where 150 are usual |
| 2,820 | The own lane has a new commit |
| 3,360 | The member has one. The slowest has it at 3,560 |

From 1.0 to 2.5 s about six cores were idle, and then the backlog's signatures filled them all. So the backlog was ordered too late, for two reasons.

- **What no block had ordered was on its author's disk alone.** Everybody had to ask for it, lane by lane. An author now sends it once, unless more than f others are voting.
- **One late starter forbade an early block** after the failed views, and among 100 there are up to 14. It now takes half of the votes that the view can spare.

The two were switched off and on in turns at 84d6c8ce, in `restart-all --validators 100`. Each pair is the first restart and the second.

| | | | | The host withheld |
|---|---|---|---|---|
| Without | 4,085; 4,253 | 3,879; 4,006 | 3,766; 4,088 | 11, 4 and 12 s |
| With | 3,707; 4,098 | 3,566; 3,563 | 3,696; 4,075 | 3, 2 and 1 s |

That is 230 ms less on average. But the ranges overlap, and the host was busier in the runs without, so the gain may be smaller. Most of the way from 5.1 s is a quieter host.
The first change by itself ran once among ten validators on four busy cores, which the second does not affect. The last lane committed after 2,258 and 2,392 ms, and after 2,667 and 2,762 without it. The slowest member gained nothing there.
We did not measure the second by itself, and none of these runs alternated with release 0.4.1.

| Option | Why not |
|---|---|
| Listen for 500 ms | One run took 2,844 and 3,458 ms. But that second is what lets newcomers reach an old image, so it guards against a second chain |
| Let a client's window open 16 times as fast for a validator that was only starting | Among ten validators the slowest member took 3,072 to 3,290 ms, and 2,991 to 3,237 without it, in two runs each. Refused holds close the window again |

What is left is the second of listening, rule 6's two views, and the signatures of the members' backlog, which take about 12 s of processor time. [C21](bugs/c21-hundred-recover-late.md) stays open for machines without cores to spare.

## Two minutes away

The first run of `long-absence` answered after 43 s, and was level after 63. Its log showed why.

| Seconds | |
|---|---|
| 0 to 2 | It loads its state, and takes an offer |
| 2 to 42 | It fetches the snapshot. Meanwhile it fetches all 1,100 blocks, some 2.7 GB, and replays 2.8 times as fast as the chain grows |
| 42 to 54 | The snapshot is now 270 blocks old, so it fetches another, which takes 11.5 s |
| 54 to 63 | It executes the rest |

A peer's requests shared one queue, in which a request for batches brings megabytes, and one for a piece brings a tenth of one. Sources now give a download as many bytes as the replay beside it.

At 4ca70d4b, which also executes faster, one run fetched one snapshot in 14.7 s. It answered after 19.5 s and was healthy after 30. The worst member's p99 was 1,264 ms, and 1,416 from the return on.
Its checker followed the chain, by `--set history.retention_mib=100000`. Three seconds were lost on a first download from the one peer that had offered by then. By reading, it was left as soon as others offered, as a liar's would be.
A second run, at 84d6c8ce, answered after 20.7 s, with a p99 of 1,216 ms, and 1,328 from the return on.
In one run each, side by side, `huge-restart` answered after 1.8 s, and `large-join` after 20.9 s in 8,466 MiB.

| Option | Why not |
|---|---|
| Stop replaying during a download (on paper) | With 250 million accounts, 512 MiB are replayed long before a snapshot is there. And a liar's slow download would stop the replay |
| Pieces always go first (on paper) | The first of those holds here too. With equal bytes, the quicker way takes at most about twice its own time |
| Deltas after 64 MiB instead of 128 (on paper) | It would halve a restart's replay. But at 3 million transfers a second they would come faster than they can be sealed |

## A day without growth

**Memory** rose in earlier runs because the ledger did: in `market` every account comes to hold each of 1,000 securities. `steady-day` gives each buyer four, so whatever still grows is the validator's.
At 200,000 a second its peak was 1,622 MiB after 80 s, and 1,665 after 280.

**The folder** had three things outside its budget: the snapshots, the deltas, and the output of a merge of the index. After 285 s it held 2,630 MiB of recent results, 1,348 of blocks, 581 of deltas and 272 of snapshots.
All are now counted. A snapshot for each quarter of the budget did not suffice, since the results took half of it: the folder reached 1.11 of 5,000 MiB. So a snapshot is also due whenever pruning can free no more.
To begin one deletes the older, which frees its blocks at once.

Counting the deltas made the room for history swing, and validators then fetched from each other what they had just pruned. The recent results had not been counted against filling, and now are.

The last of those changes has run only at a twentieth of the rate, on four cores that other work overloaded:

    tallyrun-lab run scenarios/steady-day.toml --rate 10000 --accounts 50000 --seconds 600 --set history.retention_mib=300 --set history.snapshot_min_mib=2

It **missed** both limits, and those on waits. From the third minute on the folder stayed between 0.93 and 0.98 of its budget, but reached 1.02 once. Memory stood at 447 to 463 MiB from 180 s to 570 s, and rose to 503
in the last half minute, when waits reached 30 s.

The whole half hour then ran once at b1613ae4, with the seed 1752476118, on ten cores that other work shared. Memory in the second half was 0.999 of the first, and the folder took at most 0.948 of its budget, over 31 snapshots.
But those cores carried only 128,000 of the 338,000 instructions and transfers a second, and the members turned the rest back. So the run **missed** its limits on waits and shares. It shows both bounds in a lasting overload, and not at the full rate.
On a quiet machine that load takes about ten cores, with the lab, and [it met its limits there](separate-machines.md#one-machine-of-32-cores).

**A restart of all four** at 200,000 a second loaded its state in 0.46 s, replayed 27 blocks, and answered after 2.7 s.
