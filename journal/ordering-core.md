# The shape of the ordering core

**The problem.** Every message delay on the way of a trade costs about 170 ms. A model of the delays alone gave the
textbook HotStuff protocol a p99 of 3.2 s at 100 validators, where we need under 2 s.

**The answer.** Votes are sent to all, leaders propose before the last block has its QC, each validator spreads its own
clients' data in a *lane*, and a client is answered as soon as a quorum has endorsed the result. That brought the model
to 1.2 to 1.4 s. The two choices with a real trade-off have pages of their own, [votes](votes.md) and [lane
tips](lane-tips.md). This page has the smaller choices that were settled by argument, and what measurement then said of
them.

**Since then,** [the choice of leaders and the treatment of misbehaving peers](liveness.md#what-was-deleted) have been
replaced, as two sections below say. The rest stands.

## Certificates are checked on the ordering thread

The plan was a second thread for BLS signatures. But the core has nothing to do until the QC that it is waiting for
is checked, and a hop between threads costs a wake-up for each of 2,000 messages a second. So the core
adds signatures up and verifies them by itself, and stays a plain function from events to actions.

At 9 blocks a second and 100 validators all BLS, signing included, takes 3.5% of a core (`perf` over `quayline-local
--rate 10000 --delays continents-half`). Each block needs two pairings, for its QC and for its state certificate. The
certificate that the block carries would need a third. But a block's id leaves out who signed that one, so a voter can
put in the one that it has verified already.

What we overlooked is that a peer can then spend the thread's time. We dropped all messages from a peer that had sent a
bad signature, but that did not cover well-formed junk. So we made the peers share three quarters of that thread's CPU
time evenly. Today they share half, and no message is dropped.

## Checkpoints are chained

If each height needed a certificate of its own, an endorsement that was lost in a restart would have to be asked for
again, by a protocol of its own. Instead each checkpoint names the one before, so any later certificate proves it, and
nothing need be sent again. A proof grows by about 150 bytes for each height in between, and on a healthy network there
are none.

## One leaf for each envelope

A block's results are the leaves of a Merkle tree. A leaf for each transaction would have cost a hash and a proof for
each. A member wants its whole envelope's outcomes anyway, so each envelope is one leaf. At ten transactions an envelope
this is a tenth of the hashing.

## Work is bytes

Blocks and lanes are limited in bytes. A limit in transactions would need the core to parse envelopes, or to believe
their author. A signature is 96 bytes with its key and a transaction about 20, and their costs are in roughly that
proportion.

## Reputation is in the block

All validators must compute the same leaders, although they commit at different moments, restart, or start from a
snapshot. So we keep no running summary of history beside the chain. Each block carries all that the choice depends on,
a byte for each validator, and voters check that it follows from the parent's. A block is then all that a snapshot needs.

The usual way counts only missed turns. That makes each of 33 dead validators fail once, over some 100 views, and it
cannot see a leader that is merely late. So leaders also wrote down whom they *doubted*, and the chain averaged these
opinions. We rejected letting one block's word keep anybody from leading, because a liar would then remove the honest
leaders ahead of its friend, for ever. With 33 of 100 killed, the chain lost 5 views and its longest gap between commits
was 1.8 s (`crash-third --validators 100`). [The simulator](simulator.md) found what this first form got wrong. Doubt is
now gone, but the block still carries the state of the election.

## Batches are signed, and the signature is seldom checked

Links are authenticated, so at first batches were to be unsigned. But a leader could then make up batches in an honest
lane, and so cut off its true ones. Checking every batch would cost 2,000 signatures a second. Batches are hash-chained,
so only the last that a block orders of a lane, its *tip*, is checked. A voter does that only if the batch came from
somebody other than its author, and a leader does it for each tip that it names.

If every validator told every other how far it holds each of 100 lanes, that would be more bytes than the batches. So
these acknowledgements go to the next leaders only.

## The least time between blocks

Blocks are at least 25 ms apart, or a fast network would spend its CPU on certificates. We counted that
from when the leader *saw* the parent, and assumed that it could not matter at these delays. It did: a
leader that was waiting for a far parent then waited 25 ms more. It now counts from the time written in the parent.
The table shows `forecast --cases healthy --seconds 8`, for seeds 0, 1 and 2.

| Delays | p99, ms | Blocks/s |
|---|---|---|
| `continents`, before | 1,258 / 1,273 / 1,267 | 5.1 / 5.0 / 5.0 |
| after | 1,249 / 1,236 / 1,246 | 5.2 |
| `continents-half`, before | 682 / 683 / 684 | 9.4 |
| after | 661 / 660 / 667 | 9.9 / 10.0 / 9.9 |

## A bound on all lanes together

Of 100,000 seeds of the simulator, 9 took over 5 s after the faults had ended to commit something new from every lane.
In 8 of them every lane was full, and new work waited behind the old. So we made an author keep to an equal share once
three blocks' worth was waiting in all lanes together. That left 2 slow seeds, both with f liars at work.

That sum included liars' junk, with which seven of them could have capped every honest lane for good. It
now leaves out the f fullest lanes, and the bound is two blocks' worth. [How it is tested](../docs/internals/how-it-is-tested.md) has
the count of seeds since.

## Getting ahead of an envelope

Every validator reads an envelope before it is ordered. In a trial of the first version, one validator got a transaction of its own ahead of 10 to 23% of the batches that it answered, and f together got ahead of half. That is why the promises rule out an order book.
