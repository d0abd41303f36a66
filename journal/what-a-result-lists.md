# What a block has moved: legs in the transaction, postings in notices

A block must tell all its movements to a reader that knows no balance. The export depends on that, and so does whoever begins at a snapshot or keeps one member's part.
Today a transaction spells its movements out, with two exceptions: a sweep's amount is in the result's `swept`, and the other account of a matched instruction is in its ending.

Obligations will break that. A `settle` names obligations by their ids, so the accounts, assets and amounts are in the state and not in the transaction. A later rule may move something with no transaction at all.
**This page decides how such movements are listed.** The first half, `Transaction::legs()`, was built with it, and the second with [the obligations](obligations.md).

## One function for what a transaction moves

Five places each had their own list of the kinds that move something, and each ended in `_ =>` or was a `matches!`. A new kind compiled, ran as upkeep, was `settled`, moved nothing, and was missing from the export.

`legs()` now gives the delivery and the payment against it, each with its two ends, its asset and its amount. The ledger debits and credits by it, takes its hints and its holdings from it, and the export and the audit read it.
What is not a matter of legs stays in a match without a wildcard: who must consent, who pays for a holding, a row's name, and whose part a row is in. `clippy::wildcard_enum_match_arm` is denied in the ledger,
in the export's `batch` and `part`, and in `state/src/divergence.rs`.

| Option | Verdict |
|---|---|
| A list of legs in a `Vec` | Not tried: it allocates for each payment. Nor would it serve a `settle`, whose legs are not in the transaction |
| A trait for each kind | No. The rules would no longer read in the order of their outcomes |
| **A delivery and an optional payment, inlined** | Chosen. It is the shape of every kind that there is, and of the export's columns |

An instruction's legs have the end `Counterparty`. The ledger does not move by those, since what a match debits depends on what either side has on hold.

### What a new kind must decide

A variant `Lend { from, to, asset, quantity }` was added, and `cargo check --workspace --all-targets --keep-going` was run until it passed. A crate is checked only once those below it compile, so after each round
the matches that it had named got a placeholder.

| Round | Fails to compile |
|---|---|
| 1 | `protocol`: `gate.rs`, `legs.rs`, `work.rs`, and `check`, `creates_an_id` and `new_keys` in `transaction.rs` |
| 2 | **`ledger`: `payment.rs` (`is_payment`, `pay`), `holdings.rs`,** `matching.rs`, `upkeep.rs`. `rulebook`: `transactions.rs`, `work.rs` |
| 3 | **`state/divergence.rs`,** which is the audit |
| 4 | **`export`: `batch/row.rs`, `batch/upkeep.rs`, `part.rs` (twice).** `lab/costs/cases.rs` |
| 5 | `cli`: `linked.rs` (twice), `report.rs`, `review.rs`, `signers.rs` |

Those in bold were silent before. The compiler cannot name the SDKs of Python and Java, `docs/reference/wire.md` or the check from outside.

### Nothing else changed

`tallyrun-lab soak --transactions 2000000 --jobs 1` gave the same state root and results root as 9f4fade in each of its 4,863 blocks. Both builds were patched to print them, and this one to begin with protocol 1, since the state holds the version.

`tallyrun-lab exec --transactions 1000000 --threads 4`, in thousands of transactions a second. Each figure is the median and range of five alternating runs, on five cores of a Xeon with a load average of about 30 from other work.
The new build also has the gate.

| Workload | Serial, 9f4fade | Serial, now | 4 threads, 9f4fade | 4 threads, now |
|---|---|---|---|---|
| `uniform` | 699 (665 to 737) | 695 (667 to 699) | 2,003 (1,979 to 2,045) | 1,996 (1,882 to 2,068) |
| `market` | 625 (594 to 652) | 608 (601 to 652) | 1,952 (1,904 to 1,972) | 2,001 (1,892 to 2,009) |
| `mixed` | 643 (598 to 662) | 623 (588 to 677) | 1,141 (1,078 to 1,192) | 1,174 (1,108 to 1,216) |

The medians differ by at most 3.1% either way, which is within the ranges.

## How the rest will be listed

`EnvelopeResult`, `Notice` and `CertifiedBlock` have no field names in their bytes, and are hashed as they are encoded. A new field would change every proof that exists.

| Option | Verdict |
|---|---|
| A field `moved` in `EnvelopeResult` | It changes the leaf of every old result, or needs a second encoding of all. A movement without a transaction has no result to be in |
| Pack the legs into `swept` | The bytes stay, but a reader that counts sweeps then takes a wrong amount and notices nothing. It too needs a transaction, and the members concerned may not know the settler's envelope |
| Readers work it out from the obligations | Each would repeat the ledger's rounding, and need all obligations since the genesis. A reader that began at a snapshot or keeps one part could not |
| A third kind of leaf in the results tree | It needs a field in `CertifiedBlock`, a new proof in every SDK, and its own numbering for a member to know that none is missing |
| Events in notices, each kind with its own amounts | It fits the bytes. But each reader needs a rule for each kind of event, and one for counting once what both members are told |
| **Events in notices, which all begin with their postings** | Chosen |

A notice of protocol 1 has 1 to 128 endings, so a count of zero is free to say that *events* follow. Such a notice keeps the numbering and the proof of any other.

    Notice  { member: u64, number: u64, 00, events: list<Event> }                    1 to 128 events
    Event   { index: option<u32>, postings: list<Posting>, what: list<u8> }
    Posting { account: u64, other_account: option<u64>, asset: u64, amount: i128 }

- `index` is the transaction that brought the event about, and is absent if the block did so by itself.
- **A member's event has the postings of that member's own accounts, and no others.** So each debit and credit is in the block exactly once, and a member's numbered notices prove that it has all of its own.
  The postings of a block add up to zero in each asset, unless the supply changes.
- `what` is the event's kind and its fields, with a length. A reader that does not know the kind steps over it, and still has the right balances.
- A `settle` has no legs, and its result has only its outcome. It gives each member one event for each obligation, with the gross amounts, although the ledger checks and moves only their sums. So a balance is
  meaningful after all postings of one `index`, and not between them. A gross amount can exceed 64 bits while the sum does not, hence `i128`.
- **A movement is in a transaction's legs or in postings, never in both.** The kinds of protocol 1 get no events, so their results and notices stay as they are.

The export then has two sources for its view `postings`: the rows of settled transactions, as now, and one table of the events' postings. It needs nothing more for a further kind.

The price is room. By reasoning, and not measured, a posting takes 10 to 30 bytes and a settled obligation has four, in place of two copies of two amounts. The work of a `settle` and the limits on a block's bytes must be derived with that.
A follower of 0.3.0 cannot decode such a notice, which is why followers are upgraded before the raise.
