# Retired keys

**An epoch that has ended is proven by hashes alone, from its closing checkpoint down a skip list. No signature counts for it
any more.**

## The problem

A validator's key matters only while its epoch lasts, so nobody guards it afterwards. In time somebody may hold a quorum of
some past epoch's keys. The second version (adf62e6) went on believing such a quorum, on conditions: only for heights of its own
epoch, only for envelopes that could have been made by then, only for endings above a height that the caller named, and only
for expiries before its end.

A review showed what those conditions were worth. The height was checked on the certified checkpoint, but the answer was taken
from the first of the proof's links, and links were checked by their hashes alone. So a retired quorum signed height 1 of its own
epoch, and called a made-up checkpoint of height 1,000,000 the one before it. Three honest validators took a snapshot with that
seal, and a client that had verified every epoch then read a balance of 0. Without any link, the same keys could give one of
their own heights today's time, and a new client took that state for the present one.

It was the second fault of its kind. The first had been mended by adding the condition on endings (8414702).

## The options

| | Proof of an old height | What each validator must keep | Left to remember |
|---|---|---|---|
| More conditions: links rise by one, and no time is after the epoch's end | as before | nothing | Retired keys can still rewrite their own epoch, and every new kind of answer needs its own condition |
| Hashes along `previous` alone | up to a million links, 200 MB | nothing | nothing |
| **Hashes along a skip list** | 35 links on average, 8 KB | some 20 checkpoints, in the state | nothing |
| An accumulator of all checkpoints, as in Diem | 0.8 KB | the hash of every checkpoint, 14 MB a day, which must come with a snapshot too | nothing |

We built the skip list. The accumulator was not built. Its proofs are a tenth of the size, and it could renew a receipt whose
block has been pruned, but it needs a store of its own that grows for ever and a way to fetch it.

Which earlier checkpoint to name matters more than we expected. These are the links from a closing checkpoint to a random height
up to a million below it, in 20,000 trials (`experiments/run skip-lists/lengths`):

| Rule | On average | At most |
|---|---|---|
| Clear the height's lowest bit, which was our first thought | 99 | 184 |
| Clear one or two bits, as Bitcoin's index of blocks does | 63 | 115 |
| **Skew-binary numbers** (Myers, 1983) | 35 | 54 |

## What follows from the rule

- **One function, and a type that only it can make.** `Epochs::prove` gives a `Proven`. It has two halves, because a client
  checks one certificate for all the answers of a height. What the client remembers of those is dropped whenever it learns of an
  epoch, since it lives in the same object as the epochs.
- **One place learns an unknown epoch.** The Rust client had a call for that in each kind of question, and two of the five had
  forgotten it, so followers of notices stopped at every change. Now the verifier's own error sets it off.
- **An honest answer can be overtaken** by the end of its epoch. Nothing tells it from a forgery, so it is called stale and not
  false, and the same validator is asked once more a quarter of a second later. That is the longest delay by which validators learn
  of the end apart. If it is too short, the client asks another validator. A liar gains that quarter of a second.
- **The checkpoints that later ones skip to are part of the state, but not of its root.** Under the root they would change it in
  every block, and a read on an idle chain could no longer be answered from the last committed state while an empty block is
  tentative. A snapshot carries them whole, and its own checkpoint vouches for them.
- **A seal is renewed when it is offered,** not when its epoch ends, so no file is ever rewritten.
- **A seal is checked again when its snapshot has arrived.** A node that returns after long may choose an offer a moment before it
  hears of the later epochs. An honest download that an epoch's end overtakes is wasted that way, but epochs are rare.
- **Signatures of an ended epoch are still checked where they are stored,** in blocks and seals. That proves nothing. It only keeps
  a liar from planting false ones, for which we would later be blamed by a peer that does not know of the end yet.
- Every proof now takes the short way, so a seal can no longer be too long for a frame, and the limit for that has gone. So have
  `could_have_ordered`, and the argument `since` in three SDKs and the command line.

## What a trusted checkpoint did not vouch for

A new client takes a recent closing checkpoint from somebody it trusts, and accepts only epochs that lead there. A second review found
that this pinned the validators but not the history. A record of an epoch says nothing of how the one before it ended. So a retired
quorum could close its epoch on a block of its own and name the *true* next record. Every later change still verified, up to the trusted
one, and the client then proved invented results by hashes, for good, and called the honest ones stale.

Each checkpoint now names the one that closed the epoch before (`opened_by`), and a change is believed only if that is the end which
the reader knows. It costs 32 bytes in every checkpoint. We did not build the two alternatives. Trusting a hash of all changes in place
of a checkpoint needs no new field, but somebody who was deceived in this way would never notice, and would pass the deceit on. Links
down the skip list from each end to the one before would add 8 KB to every change, and need history that may be pruned.

## Around the proofs

A third review found no false proof that verifies, but four faults in what readers do around the check.

- **The command line kept whichever list of epochs was longer.** A command that began before a change, and was then fed invented epochs,
  replaced the true ones that another command had kept meanwhile. One that has missed a kept end now leaves nothing behind, not even its height.
- **An audit knew only the epochs in the folder that it was auditing,** which a made-up folder would leave out. It now begins with those
  that the command line remembers.
- **Invented epochs verify too.** The search for a trusted checkpoint checked a liar's whole page, of up to 8 MiB, before it looked at anybody
  else's answer. The validators now take turns, one change at a time.
- **Python did not look at the signatures on a closing checkpoint that it knew.** They prove nothing to it, but a liar could spoil them, and the saved
  answer then convinced nobody else. Python now checks them. Rust already put its own in their place.

A fourth review looked for the same faults in other readers, and found four more.

- **The Rust client forgot a closing checkpoint if the next epoch's proof was withheld.** It called that answer stale, and then believed
  the same keys when they said that a settled payment had expired. It now remembers the end, as Python did and as a validator does.
  The command line and the export stored only whole changes, so they remembered such an end only while they ran.
- **`epoch --trust` succeeded although it had kept nothing,** if a deceived command had ended first or the folder could not be written.
  Later commands then believed the retired keys. It now keeps the epochs at once, and fails if it cannot.
- **`verify --epochs` passed over true epochs** that contradicted remembered ones, and verified a forgery. It now says that they differ.
- **A deceived exporter added its invented epochs** to the true ones that another had stored, and no exporter could use that database again.
  One that finds an epoch stored already now compares it with its own.

A fifth review found that the clients remembered *that* such an epoch had ended, but not *how*. Its retired keys could then sign another
end, and any epochs after it. The clients now keep the closing checkpoint and refuse a change that names another, as a validator does.

## What it costs

A saved receipt stops counting when its epoch ends, and must be renewed once by a validator that holds the heights between it and
that end. A validator with an unfilled gap there cannot prove what lies below the gap. A saved expiry has no hash to rest on, so it
must be asked for again in every epoch, and cannot be once its window is pruned everywhere.

A reader that has not heard of an epoch's end is no better off than before. It needs a recent checkpoint from somebody it trusts.

## Measured

In a made-up chain of 100 validators, whose first epoch has a million blocks and is followed by 100 more, a client with only the
genesis verified a checkpoint of height 5 in 403 ms on a busy machine. Nearly all of that goes on the 100 changes of epoch, which
are 1.5 MB. The proof itself has 7,270 bytes, and no proof in that epoch has more than 43 links.

    cargo test --release -p tallyrun-protocol --test epochs million -- --nocapture

At 3b97e18, on one quiet machine of 32 cores, `reconfigure` gave the worst member 2,144 ms with 4 validators and 1,896 with 16, and `upgrade` 1,792.
With 100 validators, which fill that machine, `reconfigure` **missed its 3,000 ms with 3,072**, and broke no promise. At adf62e6 it gave 2,032. We do not know how
much of that is the quarter of a second for overtaken answers, and how much the processor time of the new links.

## A wrong guess

We expected one function to end the matter. No review has broken that function. But each of four in a row found something in what
a reader *remembers* around it: which end it has seen, what it saves, and what `trust` pins. That memory lived in the Rust verifier, the Python
verifier, the command line's files and the export's table, and each had its own rule for a rival end. [One type](readers-memory.md) has since replaced them, and the mends above with them.
