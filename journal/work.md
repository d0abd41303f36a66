# Work: what a transaction is charged, and how large a block can be

**The problem.** Every limit counted bytes, and a byte's cost varied 200-fold. A review found two ways to use that, both
within one member's quota. We ran both again at adf62e6.

- A `replace_credentials` with a false proof took a pairing on the execution thread, and a member could pay for it.
  8 GiB bought ten hours of execution, and 40 of 40 honest payments had no result after 55 s.
- Each cancellation, even one that failed, let one more overdue instruction expire. 3 MB of them made a block of 43 MB.
  A link's queue dropped part of it, so a validator that filled in its history called its six honest peers liars, 20 times,
  before the block got through by luck. The review's block of 67 MB never did. The Python SDK could read neither.

**The answer.** An envelope's *work* is the larger of its bytes and its time, which a fixed table gives
([`work.rs`](../crates/protocol/src/work.rs)). Quotas, lanes and blocks all count that one number. A block has at most 8 MiB
of it, and no transaction brings about more than two endings, so its results are bounded too. Pairings are checked with
the signatures. [One thing is still open](#what-is-still-open).

## The choices

**The larger of the two, not their sum.** A sum would have made every honest envelope dearer. With the larger, an envelope of
payments of 16 bytes or more counts exactly what it did. An instruction counts 48. One with a real trade id and a reference
is longer than that, but the lab's take about 43 bytes, so its large envelopes of instructions needed up to an eighth more quota than
before. Its time allows 40, but the largest block would then grow by a sixth, and the export needs 443 of its 512 MiB already. So lanes and
blocks count 48, and a quota counts 40 (`Envelope::charge`).

**The author states the work.** Ordering must know a batch's work, and must not parse two million transactions a second. We
considered three ways, and built only the last.

| Way | Why not |
|---|---|
| The envelope states its work, as with gas | Every SDK would need the table |
| The author pads a costly envelope with bytes | Honest instructions would pay in bandwidth |
| **The batch states what its envelopes have beyond their bytes** | One byte in most batches. A batch that states too little is dropped once it is parsed, before any signature is checked |

So what no party pays for, such as a replay or a false signature, uses up its lane's credit by its true cost. A failed
transaction and a suspended party's count like any other. An author parses its own envelopes once more, to weigh them.

**A false proof of a voting key is a forgery.** The review proposed that a validator's key must be the payer. That closes one
door, and leaves a pairing in serial execution. Now the API refuses such an envelope, and a batch with one is dropped. The API
checks it on the threads that each address has a share of, so it cannot hold up other submissions.

**Expiries are earned by pending instructions.** Removal must keep up with arrival, so some of it must follow a block's contents.
One removal for each instruction would give three endings for a match: two sides and an expiry. Every trade begins with a
pending side, so that side now earns both of its trade's removals, and a match earns none. That is known only after the
transactions have run, so those removals come at the block's end.

Endings have since gained references, and an instruction [counts 64](whole-day.md#how-to-forget) in lanes and blocks. The figures below are from before that.

**The largest block** has 365,908 endings of at most 128 bytes, and 53 MiB in all. Our test makes one of 39.6 MB, with 361,384
endings. To keep the bound under a link's queue of 32 MiB, an instruction would have had to count 96, twice its bytes. To raise the queue would have let each
liar make us hold more. So a page of history now comes 8 MiB at a time, and each reply says where it belongs: one that is
lost is asked for again, and no longer looks like a lie. The API keeps a block as canonical bytes and turns it into JSON as it leaves.

## What each kind takes

    tallyrun-lab costs --accounts 25000000 --rounds 9

Each case fills a batch. *Checking* is parsing and signatures; *executing* is the rest, up to the roots and the encoded results,
and the later block in which its instructions expire. The ledger has 1,023 seats, 16 governors, 448 open motions, 129 venues
and half a million assets. The figures are one thread's processor time, the median of nine, without link-time optimisation
on a very busy 32-core machine. Each round also times the yardstick, and the last column is the median of those ratios. To
repeat a transaction that works only once, a case links it to one that fails: that is *undone*.

| Case | Work of each | Checking, ns a unit | Executing, ns a unit | Times the yardstick |
|---|---|---|---|---|
| The yardstick: envelopes of one trade | 281 | 59 | 9 | 1.00 |
| `transfer` that opens a holding | 16 | 6 | 85 | 1.35 |
| `transfer` that opens a holding, one to an envelope | 184 | 47 | 13 | 0.88 |
| `transfer` that opens a holding, 128 signers | 17 | 12 | 82 | 1.39 |
| `transfer` that opens a holding, 128 signers, one to an envelope | 12380 | 86 | 0 | 1.25 |
| `transfer` that reshapes two trees | 16 | 7 | 141 | 2.18 |
| `transfer` that reshapes two trees, all undone | 16 | 6 | 42 | 0.71 |
| `transfer` between two deep trees | 16 | 9 | 146 | 2.30 |
| `trade` that opens a holding | 16 | 6 | 80 | 1.28 |
| `trade` by the last of 129 venues, 128 signers | 83 | 8 | 93 | 1.43 |
| `trade` that reshapes two trees | 16 | 7 | 184 | 2.73 |
| `trade` that reshapes two trees, all undone | 16 | 6 | 50 | 0.80 |
| `sweep` that moves a holding | 16 | 6 | 117 | 1.74 |
| `sweep` that reshapes two trees | 16 | 6 | 189 | 2.67 |
| `instruct` that holds and expires | 40 | 4 | 88 | 1.26 |
| `instruct` that holds and is matched | 40 | 4 | 60 | 0.95 |
| `cancel` of nothing | 48 | 2 | 3 | 0.07 |
| `cancel` of the instruction before | 44 | 3 | 32 | 0.51 |
| `open_account` | 32 | 2 | 7 | 0.13 |
| `open_account`, all undone | 32 | 2 | 3 | 0.08 |
| `freeze` | 32 | 2 | 28 | 0.44 |
| `unfreeze` between payments | 24 | 3 | 51 | 0.80 |
| `create_asset` | 96 | 2 | 27 | 0.42 |
| `create_asset`, each undone | 56 | 2 | 26 | 0.41 |
| `issue` of any asset | 96 | 1 | 84 | 1.24 |
| `redeem` of any asset | 96 | 1 | 75 | 1.12 |
| `rotate_key`, each undone | 121 | 95 | 11 | 1.51 |
| `set_recovery_key`, each undone | 121 | 93 | 11 | 1.54 |
| `grant_mandate` | 32 | 3 | 7 | 0.14 |
| `revoke_mandate`, each undone | 24 | 3 | 6 | 0.13 |
| `approve`, each undone | 523 | 2 | 18 | 0.29 |
| `withdraw`, 128 signers | 1075 | 7 | 3 | 0.15 |
| `replace_credentials`, each undone | 12315 | 47 | 18 | 0.97 |
| `declare_protocol` | 1026 | 0 | 2 | 0.03 |
| `admit_party`, carried out, each undone | 618 | 12 | 15 | 0.40 |
| `set_quotas`, carried out, each undone | 521 | 1 | 17 | 0.26 |
| `suspend`, left open, each undone, 128 signers | 546 | 8 | 13 | 0.31 |
| `reinstate`, carried out, each undone | 521 | 1 | 18 | 0.27 |
| `change_governors`, carried out, each undone | 1034 | 1 | 52 | 0.77 |
| `admit_observer`, carried out, each undone | 16940 | 34 | 28 | 0.93 |
| `change_validators`, carried out, each undone | 8725 | 0 | 53 | 0.80 |
| `expel`, carried out, each undone | 8725 | 0 | 52 | 0.78 |
| `set_parameters`, carried out, each undone | 8725 | 0 | 52 | 0.78 |
| `raise_protocol` | 17427 | 0 | 2 | 0.04 |

The command exits with 1 for the four rows above 2. `crates/lab/tests/costs.rs` runs the same cases, and counts
allocations, signatures and bytes of results instead of time. Neither compiles if a kind of transaction is left out.

The first table had four faults that the weights alone would have hidden, or made dear for everybody:

| Case | At first | Cause and cure |
|---|---|---|
| A trade with 128 signers, for a member with 129 venues | 10.2 | Each venue was looked for among all signers. Now each signer is looked up, and counts half a unit in each trade |
| `withdraw` and `propose` with 128 made-up signers | 4.1 | Each unknown key was looked for among all seats, although only a governor's could matter |
| One holding that comes and goes, at the 21st | 4.3 | The account's tree was rebuilt each time. Now it shrinks only when it is hashed |
| A few envelopes of many signers or pairings | | Signatures went to more threads only from 128 *envelopes* on, however many each had |

Weighing adds a pass or two over each envelope's entries. We have no fair measurement of that yet. `exec --workload market` ran 0.75 to 0.77 million
transactions a second serially, and 1.01 to 1.11 million at adf62e6. But only the old build had link-time optimisation, and the machine was very busy.

I had guessed that instructions would be the hard case, at 6.4 µs each. With their expiry they take about 4.4 here, and are
well within the bound. I had not thought of the accounts' trees at all, until I read their code for something else.

## The fuzzer

`fuzz/fuzz_targets/costs.rs` keeps an input if it executes more slowly for its work than any before it of the same kind.

    tallyrun-lab costs --write-inputs fuzz/corpus/costs
    cargo fuzz run -O --sanitizer none --no-trace-compares costs -- -len_control=0 -max_len=600 -max_total_time=1800
    tallyrun-lab costs --accounts 200000 fuzz/artifacts/costs/*

After 481,140 runs, in its full half hour at 1694f79, the slowest input of any kind took 0.71 times the yardstick. That is weak evidence. The fuzzer
repeats a few entries on a ledger that we prepared, so it cannot build a costly state of its own, and it did not find the large accounts below.

## What is still open

**Large accounts.** An account's securities are hashed as a tree, by the digits of their ids. A member can choose 21 whose ids
share four octal digits, if the ledger has 86,000 assets, and then move one between two such accounts. Each payment built
five levels and took down five, which was 5.6 times the yardstick. Now a tree that has shrunk to a page is hashed as one, but kept
until it has lost four more holdings, and forks are hashed where they lie. No digest has changed. That leaves 2.2 to 2.7 times, so **the
bound of twice is still missed**. The test's allowance for these cases is gone, since they no longer allocate much.

The table's deep accounts lie side by side. Scattered among 25 million they would cost more, by our estimate 3.5 times. What remains
is hashing and fetching six nodes on each side, as the row *between two deep trees* shows. An ordinary payment between cold accounts
already takes 1.4 times, so no tree of that depth can meet the bound. We considered these ways, and built none:

| Way | Why not |
|---|---|
| Skip the levels at which nothing branches | One more holding for each level brings them back |
| Branch by a hash of the id, with or without a salt for each account | Members know the hash, and pick from the same half million assets |
| Keep holdings in the order of their arrival | The depth would follow their number alone. But a proof would need that order, and so would undoing a block |
| Charge every payment 32 | Honest members would need nearly twice the quota |
| Charge the account's member for the nodes that were hashed | Anybody can send it the assets that deepen its tree, and then pay into it |
| Charge the payer for the depth, at the block's end | It should meet the bound. But it needs a serial pass over all payments, and others can still make a member's own payments dearer |

We looked again with link-time optimisation, at 83a83b9 on a busy machine, and the four rows were at 2.1 to 2.6. Hashing is about a third of their time, and the rest has no peak.
A weight of 22 for payments in securities would bring those rows to about 2. But it would not cover the scattered accounts, and a short trade without a reference would need over a third more quota. So it stays open.

Liars who pay for all that they order are the subject of [Heavy lanes](heavy-lanes.md).
