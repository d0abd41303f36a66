# Catching up in an epoch that has ended

**A node that knows an epoch's end walks down from the closing block by hashes, keeps one id for each page, and then fetches the
pages again from the bottom. No QC of that epoch counts, not even one that it already holds.**

## The problem

[Retired keys](retired-keys.md) may be anybody's. The protocol's rule 9 said that an ended epoch's chain is fetched by its hash,
but the second version (adf62e6) fetched it as it does any other: upwards, a page at a time, each on the QC of its last block. A
review gave a node with an empty disk the proof that epoch 0 had ended at height 3, and then another chain with a QC from the
retired keys. The node committed it. It then opened epoch 1 on the forged block, because it compared only the height with the
proof's. A block with one tip too many made it panic, since a QC excused a block from every check.

The difficulty is the direction. Hashes vouch for a chain from the top down, blocks must be executed from the bottom up, and an
epoch of a day has nearly a million.

## The options

| | Memory for a million blocks of 100 validators | Blocks fetched | New messages |
|---|---|---|---|
| Fetch all the blocks downwards, and keep them | some 5 GB | once | none |
| **Walk down, keep an id for each page, and fetch the pages again** | 312 KB | twice | none |
| Prove each page's last block along the checkpoints' skip list | nothing | once, and 8 KB a page | a request and a proof |
| Take only snapshots in an ended epoch | nothing | none | none |

Only the second was built, so the other figures are arithmetic. The skip list would commit its first block at once and lose
nothing at a restart. But checkpoints exist only where a peer has executed that far, and at the boundary itself there may be no
honest one that has, so the walk would be needed too. Snapshots alone would make a validator that had missed the last three blocks
fetch the whole state. The walk's weakness is small, because by default a node that is more than 16,384 blocks behind takes a snapshot
anyway, and that is 128 round trips down. With empty blocks and no delays, 100,000 blocks took 4.1 s and a million 39 s, on a busy machine.

A part of a page does not move the walk on. Otherwise a liar could send one block at a time, and have us keep an id for each.
The price is that a page must come from one peer. If none has all of it, one of them has a snapshot above its gap.

## What we had not thought of

- **A node can know of the end before it has the proof.** It forms the last checkpoint's certificate from endorsements, but gets
  the next record only by executing the block. Our first version concluded the core at that moment, and still believed a proof of
  another end. The simulator's thief found that in 12 of its first 30 seeds.
- **One who has the proof must pass it on.** Liars can complete the last certificate and give it to one laggard alone. That one
  falls silent, the others lack its endorsement, and it cannot take their snapshot, which they cannot yet lead up to the end. We
  found this by reading. A node that is behind now sends its proofs to whomever it hears from an ended epoch.
- **Blocks in hand stay.** Dropping all that are not yet tied to the closing block would have been the simplest invariant, but a
  node may be one of the few that hold them. They lose their QCs' credit and nothing else.

## Old keys and early messages

The review also suspected, by reading, that messages for a later epoch were kept by seat across a change of that seat's key, and
that one nonce served for all epochs. Both were true. Two answers that were left in advance ended a node's start in an epoch
whose validators it had never asked, and an old key's offence made a suspect of the new one. The same held for frames that were
waiting in the ordering thread's queue. All are now dropped when the key changes, and each epoch's nonce is derived from a secret.

## Slow sources

Near liars could hold a place at the front of the line by sending one true block at a time, and 900 blocks then took 72 s for 3.2.
Only a long answer keeps that place now, as it already did for batches.

More seeds of `sim --epochs` than had ever been run then showed a second fault, which was also there at adf62e6. Nearly half of the
seeds that missed their 5 s had a newcomer that took several seconds over a hundred blocks. We first blamed the new walk, but that
took 170 ms. The time went on batches. A peer goes to the back of the line when it is asked, so with 32 requests open, the front of
the line is whoever has owed an answer for longest, and that is the liars. A peer that lets a request lapse now goes behind those
that are merely busy. To get enough misses to count, we lowered the limit to 3.5 s for this comparison alone.

| Seeds that missed 3.5 s | As before | **Lapses go last** |
|---|---|---|
| of 300 with `--long-epoch` | 11 | 4 |
| of 1,500 with `--epochs` alone | 6 | 11 |

The second row shows no gain. Its misses were failed views, and any change draws those anew.

## What 75,000 seeds found

Seeds 0 to 44,999 ran at a398df3, and those up to 74,999 with the first of the two mends below.

- In seed 40587 a validator lost its vote for an epoch, dropped its unordered envelopes, got its vote back and ordered later ones. Then
  an old disk brought the dropped ones back, out of their order, because it now knew that it would vote again. We made it drop them
  whatever it knows. That was too much: in seed 56409 a validator that was two epochs behind dropped an envelope that it had just taken.
  It now keeps them if the epochs began after its start, which is rule 10's test.
- 42 seeds missed their 5 s, or 0.6 in a thousand. At adf62e6 it was 8 of 7,400, and with our first version of the walk 15 of about
  as many. In those that we read, a change fell together with restarts and two or three failed views. One faulty view may take 3 s, so the
  protocol's bounds do not imply the limit. We left it as it is. Checking a suspect's signatures as soon as the others cannot make a
  quorum took the 11 misses in the table above to 2.
- Seed 9748 took 11.2 s. Two of four validators had had slow clocks and disbelieved the correction, so every turn of an honest leader
  whose clock was right failed. That has nothing to do with epochs, and is [mended for corrections of up to 30 s](rules-of-liveness.md#clocks-that-are-put-right).

## The model checker

It had its own version of what commits, and a lost disk was always an empty one. It now asks the real block tree, the real start-up
and the two rules that it had never called, and its root is an epoch's opening block. With a liar and restarts it visits exactly as
many states as before, 931,014 in three views and 6,744,773 in four, which is some evidence that neither version was wrong.

We expected one old disk to fork the chain under a weakened rule 6, and it cannot: two quorums of four share two validators, so one
that forgets is outvoted, and the checker can only report that it votes twice. A fork takes two old disks, one after the other has
recovered. `--only-forks` looks for that.
