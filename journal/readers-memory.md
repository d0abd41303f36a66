# What a reader remembers

**One type holds all that a reader knows: the ends of epochs and the highest height. Two rules say how it grows, and every reader saves it whole.**

## The problem

[Retired keys](retired-keys.md) prove nothing to a reader that knows their epoch has ended. So the promise is only as good as that knowledge.
Four reviews in a row found no fault in the check of a proof, but each found some in what was remembered around it, and each fault got a special case.

By then the knowledge was in three parts. The changes of epoch were in `Epochs`. An end that had been seen without the next epoch was in a field of
the Rust verifier and another of the Python one, and was never saved. The height was in the client, and in a file of its own. Five places compared two
ends of one epoch, each in its own way: both verifiers, the command line's file, `verify --epochs` and the export. Three faults were still open:

- A restart forgot an end whose successor had been withheld, and the retired keys counted again.
- A height that retired keys had signed outlasted `trust`, and every later read of a balance timed out.
- The only remedy for a deceived command line was to delete files, after which it knew of no end at all.

## What we did

`Epochs` now holds the end without a successor, so everything that asks it whether an epoch has ended gets the same answer, the audit and `verify` too.
`Memory` is those epochs and the height, and has one saved form in all languages. Whatever is learnt is added under two rules.

**An end is never forgotten or replaced.** Another end of the same epoch is an error that names the remedy, wherever it comes from.

**A height lasts as long as its epoch.** It rests on that epoch's signatures, like any other answer. When the epoch ends, the height of the closing
checkpoint takes its place. No true height of the epoch is above that, so an honest read never goes back, and an invented height goes without any `trust`.

Threads, commands and exporters all work on a copy and then merge it, which checks no signature. So no lock is held through a pairing. Before, one page
of epochs held up every answer of every client that shared the verifier.

## The options for `trust`

| | A deceived reader | A program that trusts the same checkpoint at every start |
|---|---|---|
| It only adds, as before | stays deceived until files are deleted | is unharmed |
| It always replaces the memory | recovers | forgets every later end, and believes those retired keys again |
| **It replaces a memory that does not lead through the checkpoint** | recovers, given a checkpoint from after the deceit began | is unharmed |

The second was our first plan. A deceit needs the keys of an epoch that has truly ended, so the latest closing checkpoint always contradicts it, and the third
loses nothing. The search for the checkpoint now begins at the genesis, since what is remembered may be false. An end's id vouches for all before it, so each
is verified once, where it used to be verified once for every validator that showed it.

## What it costs

- **A false end is kept as firmly as a true one.** A reader that retired keys reach first used to be stuck until it restarted, and is now stuck until it is given
  a checkpoint. We prefer that: it cannot tell the two cases apart, and in the other one a restart would hand it to the thief.
- **Clients that share a verifier share the height.** One's read may wait for a block that another has seen. In the lab, all members of one machine do.
- The command line rewrites the whole file after each command, which is 15 KB for each epoch of 100 validators.
- Java and Python programs choose when to save, so one that is killed forgets what it has learnt since. The command line saves an end before it goes on.

## What a later attack found

**One liar could change an amount.** The symbols and decimals of new assets were believed on the word of f+1 addresses, with the f of the last epoch
that the reader knew. One liar that was listed twice, or a network that had grown, made `transfer 1 NEW` pay 10,000 times as much. Counting better
would have left a second way to believe something, beside the one that all these rules guard. So the count is gone, and the list is a read like an account.

| The proof | Against it |
|---|---|
| The certified result that created the asset | A validator would need an index from symbols to envelopes, and pruning takes the proof away. It cannot show that a list is whole |
| A path to one asset | The state has no tree by symbol, and both callers want the whole list |
| **The whole list, under the state root** | It waits for a block's certificate, and is 15 KB for 1,000 assets and up to 17 MiB for the most that there can be |

The list was under the root already. Its digest only had to move up beside the rest of the registry's. The command line reads it before each payment,
which therefore waits for one more certificate. If it gets no proof in 3 s, it knows only the genesis's symbols.

**`trust` checked the signatures of invented epochs.** 33 liars with epochs of 1,024 seats made it time out. It now follows each validator's hashes to the
checkpoint first, and checks only the signatures on that way. It keeps just the ids and asks for the pages a second time. Keeping the pages would be shorter,
but then a liar without any key could fill the reader's memory as fast as its line allows. The test of this had counted the questions to the liar, which
is now asked for more; in its place, the truth is withheld until the client has passed over a false signature.

**A page can wait while its epoch ends.** A follower verifies a page and hands it out bit by bit. We first took the rest of such a page for a case of a
reader that had not heard of the end yet. But it has heard when it hands the item out, so every follower now looks again then, and asks anew if it must.
