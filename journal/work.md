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
the signatures. [Two things are still open](#what-is-still-open).

## The choices

**The larger of the two, not their sum.** A sum would have made every honest envelope dearer. With the larger, an envelope of
payments of 16 bytes or more counts exactly what it did. An instruction counts 48. One with a real trade id and a reference
is longer than that, but the lab's take about 43 bytes, so its large envelopes of instructions count up to an eighth more than
before. Its time would allow 40. We kept 48 because the largest block grows as that number falls.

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
| The yardstick: envelopes of one trade | 281 | 64 | 9 | 1.00 |
| `transfer` that opens a holding | 16 | 6 | 104 | 1.46 |
| `transfer` that opens a holding, one to an envelope | 184 | 52 | 13 | 0.89 |
| `transfer` that opens a holding, 128 signers | 17 | 20 | 122 | 1.49 |
| `transfer` that opens a holding, 128 signers, one to an envelope | 12380 | 93 | 1 | 1.24 |
| `transfer` that rebuilds two trees | 16 | 7 | 408 | 5.58 |
| `transfer` that rebuilds two trees, all undone | 16 | 5 | 61 | 0.92 |
| `trade` that opens a holding | 16 | 6 | 93 | 1.36 |
| `trade` by the last of 129 venues, 128 signers | 83 | 9 | 86 | 1.32 |
| `trade` that rebuilds two trees | 16 | 7 | 397 | 5.55 |
| `trade` that rebuilds two trees, all undone | 16 | 6 | 67 | 1.00 |
| `sweep` that moves a holding | 16 | 6 | 97 | 1.44 |
| `sweep` that rebuilds two trees | 16 | 7 | 545 | 5.70 |
| `instruct` that holds and expires | 48 | 4 | 87 | 1.22 |
| `instruct` that holds and is matched | 48 | 4 | 59 | 0.85 |
| `cancel` of nothing | 48 | 2 | 3 | 0.07 |
| `cancel` of the instruction before | 48 | 3 | 35 | 0.54 |
| `open_account` | 32 | 2 | 8 | 0.14 |
| `open_account`, all undone | 32 | 3 | 5 | 0.08 |
| `freeze` | 32 | 2 | 38 | 0.54 |
| `unfreeze` between payments | 24 | 3 | 66 | 0.95 |
| `create_asset` | 96 | 2 | 41 | 0.54 |
| `create_asset`, each undone | 56 | 3 | 32 | 0.46 |
| `issue` of any asset | 96 | 1 | 92 | 1.27 |
| `redeem` of any asset | 96 | 1 | 79 | 1.11 |
| `rotate_key`, each undone | 121 | 97 | 11 | 1.53 |
| `set_recovery_key`, each undone | 121 | 99 | 11 | 1.52 |
| `grant_mandate` | 32 | 3 | 7 | 0.13 |
| `revoke_mandate`, each undone | 24 | 3 | 6 | 0.13 |
| `approve`, each undone | 523 | 2 | 25 | 0.30 |
| `withdraw`, 128 signers | 1075 | 8 | 3 | 0.14 |
| `replace_credentials`, each undone | 12315 | 48 | 21 | 0.90 |
| `declare_protocol` | 1026 | 0 | 2 | 0.03 |
| `admit_party`, carried out, each undone | 618 | 13 | 15 | 0.39 |
| `set_quotas`, carried out, each undone | 521 | 1 | 15 | 0.22 |
| `suspend`, left open, each undone, 128 signers | 546 | 8 | 14 | 0.31 |
| `reinstate`, carried out, each undone | 521 | 1 | 18 | 0.26 |
| `change_governors`, carried out, each undone | 1034 | 1 | 53 | 0.75 |
| `admit_observer`, carried out, each undone | 16940 | 34 | 30 | 0.89 |
| `change_validators`, carried out, each undone | 8725 | 0 | 55 | 0.78 |
| `expel`, carried out, each undone | 8725 | 0 | 54 | 0.75 |
| `set_parameters`, carried out, each undone | 8725 | 0 | 55 | 0.77 |
| `raise_protocol` | 17427 | 0 | 3 | 0.04 |

The command exits with 1 for the three rows above 2. `crates/lab/tests/costs.rs` runs the same cases, and counts
allocations, signatures and bytes of results instead of time. Neither compiles if a kind of transaction is left out.

The first table had four faults that the weights alone would have hidden, or made dear for everybody:

| Case | At first | Cause and cure |
|---|---|---|
| A trade with 128 signers, for a member with 129 venues | 10.2 | Each venue was looked for among all signers. Now each signer is looked up, and counts half a unit in each trade |
| `withdraw` and `propose` with 128 made-up signers | 4.1 | Each unknown key was looked for among all seats, although only a governor's could matter |
| One holding that comes and goes, at the 21st | 4.3 | The account's tree was rebuilt each time. Now it shrinks only when it is hashed |
| A few envelopes of many signers or pairings | | Signatures went to more threads only from 128 *envelopes* on, however many each had |

We have not yet measured what weighing costs ordinary traffic. It adds one pass over each envelope's entries.

I had guessed that instructions would be the hard case, at 6.4 µs each. With their expiry they take about 4.4 here, and are
well within the bound. I had not thought of the accounts' trees at all, until I read their code for something else.

## The fuzzer

`fuzz/fuzz_targets/costs.rs` keeps an input if it executes more slowly for its work than any before it of the same kind.

    tallyrun-lab costs --write-inputs fuzz/corpus/costs
    cargo fuzz run -O --sanitizer none --no-trace-compares costs -- -len_control=0 -max_len=600 -max_total_time=1800
    tallyrun-lab costs --accounts 200000 fuzz/artifacts/costs/*

After 159,000 runs, in 18 minutes, the slowest input of any kind took 0.84 times the yardstick. That is weak evidence. The fuzzer
repeats a few entries on a ledger that we prepared, so it cannot build a costly state of its own, and it did not find the large accounts below.

## What is still open

**Large accounts.** An account's securities are hashed as a tree, by the digits of their ids. A member can choose 21 whose ids
share four octal digits, if the ledger has 86,000 assets, and then move one between two such accounts. Each payment then builds
five levels and takes down five: 6.5 µs, or 5.6 times the yardstick. The default quota of holdings allows 95,000 such payments in a block. The table
cannot see it, since the same bytes are an ordinary payment between other accounts. To charge every payment 48 would end two million
trades a second, and nearly treble what honest members need. A tree that skips the levels at which nothing branches would help, but one
more holding for each level defeats it.

**A liar who pays.** Work makes a unit cost about the same whatever it is. It does not limit how fast a party may spend. The
default parameters let the network order 40 MiB a second, which is three cores at the yardstick's own rate, and a third of the lanes may have
43 MiB ordered but not certified. An honest validator stops admitting long before that. A liar does not, so it keeps the backlog
up, and the honest go on refusing.

    tallyrun-lab run scenarios/liars.toml --liars costly --validators 4 --rate 2000 --seconds 30 --out out

| Parameters: block, lane, uncertified | Worst member's p99 | Longest lag | Violations |
|---|---|---|---|
| The defaults: 8, 16 and 64 MiB | 25.7 s and 29.8 s | 26 and 33 blocks | none |
| Fitted to the machine: 1, 1 and 8 MiB (`experiments/run work/small-blocks`) | 2.1 s | 3 blocks | none |

The machine had four times as many busy threads as cores, and `junk` gave 3.1 s on it. So for now the governors should set the
parameters by what their validators can execute; 1 MiB a block is still five times Quayline's load. With the default quota the liar
lasts for ten to fifteen minutes of one core a day, where it had ten hours, and the governors can set that quota to 0.

The cure is probably a lane's credit that grows only while blocks are certified promptly, as TCP's window follows delay. A block
carries the latest certificate, so all validators could agree on that lag. But it would also answer every honest burst, and we could
not measure that at a million transactions a second, so we did not build it.
