# The shape of the ordering core

Every message delay on the way of a trade costs about 170 ms, so the design began by counting them. A
model of delays alone gave the textbook protocol a p99 of 3.2 s at 100 validators. Votes sent to all,
early proposals, lanes, and answering on a quorum's endorsements brought it to 1.2 to 1.4 s. The two
choices with a real trade-off have pages of their own: [votes](votes.md) and [lane tips](lane-tips.md).
This one has the choices that were settled by argument, and what measurement then said of them.

## Certificates are checked on the ordering thread

The plan was a second thread for BLS. But the core has nothing to do until the QC that it is checking
is checked, and a hop between threads costs a wake-up for each of 2,000 messages a second. So the core
adds up and verifies by itself, and stays a plain function from events to actions.

At 9 blocks a second and 100 validators all BLS, signing included, takes 3.5% of a core (`perf`
over `quayline-local --rate 10000 --delays continents-half`). A block's id leaves out who signed its
state certificate, so a voter can put in the one that it has verified already and save a third pairing.

What we overlooked is that a peer can then spend the thread's time. Shunning covers bad signatures,
but not well-formed junk. Peers now share three quarters of that thread's CPU time evenly.

## Checkpoints are chained

With a certificate for each height, an endorsement lost in a restart would have to be asked for again,
by a protocol of its own. Each checkpoint names the one before instead, so any later certificate proves
it, and nothing is ever resent. A proof grows by about 150 bytes for each height in between, and on a
healthy network there are none.

## One leaf for each envelope

A leaf for each transaction would have cost a hash each, and a proof each. A member wants its whole
envelope's outcomes anyway. At ten transactions an envelope this is a tenth of the hashing.

## Work is bytes

A limit in transactions needs the core to parse envelopes, or to believe their author. A signature is
96 bytes with its key and a transaction about 20, and their costs are in roughly that proportion.

## Reputation is in the block

Leaders must be computed alike by validators that commit at different moments, restart, or start from a
snapshot. Rather than keep a fold over history beside the chain, each block carries the whole state of
it, a byte for each validator, and voters check the step. A block is then all that a snapshot needs.

Counting only missed turns, as is usual, makes each of 33 dead validators fail once, over some 100
views. And it cannot see a leader that is merely late. So leaders also write down whom they doubt. We
rejected letting one block's word bench anybody: a liar would bench the honest leaders ahead of its
friend, for ever. With 33 of 100 killed, the chain lost 5 views and its longest gap was 1.8 s
(`crash-third --validators 100`). [The simulator](simulator.md) found what this first form got wrong.

## Batches are signed, and the signature is seldom checked

Links are authenticated, so at first batches were to be unsigned. But a leader could then make up
batches in an honest lane, and orphan its true ones. Checking every batch would cost 2,000 signatures a
second. Only a tip that comes second-hand is checked, and each tip by the leader that names it.

Marks from all to all, 100 tips each, would have been more bytes than the batches. They go to the next
leaders only.

## The least time between blocks

Blocks are at least 25 ms apart, or a fast network would spend its CPU on certificates. We counted that
from when the leader *saw* the parent, and assumed that it could not matter at these delays. It did: a
leader that is waiting for a far parent then waited 25 ms more. It now counts from the parent's time.

| `forecast --cases healthy --seconds 8`, seeds 0 / 1 / 2 | p99, ms | Blocks/s |
|---|---|---|
| `continents`, before | 1,258 / 1,273 / 1,267 | 5.1 / 5.0 / 5.0 |
| after | 1,249 / 1,236 / 1,246 | 5.2 |
| `continents-half`, before | 682 / 683 / 684 | 9.4 |
| after | 661 / 660 / 667 | 9.9 / 10.0 / 9.9 |

## A bound on all lanes together

Of 100,000 simulator seeds, 9 took over 5 s after healing to commit something new from every lane. In 8
of them every lane was full, and new work waited behind the old. An author now keeps to an equal share
once three blocks' worth is waiting in all. That left 2 seeds, both with f liars at work.

That sum included liars' junk, with which seven of them could have capped every honest lane for good. It
now leaves out the f fullest lanes, and the bound is two blocks' worth. [Testing](../docs/testing.md) has
the count of seeds since.
