# ISO 20022

## The problem

Members' systems send sese.023 and expect sese.024 and sese.025 back. The ledger matches by a trade id that both sides know, but the standard's `CmonId` is optional. The bulk payer's journal knew one fixed file, whereas a folder's files come and go.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| The XML library | Types generated from the schemas; `quick-xml` both ways; `roxmltree` to read | `roxmltree` to read and `quick-xml` to write. Generated types fit one version each. A pull parser leaves namespaces, entities and part of well-formedness to its caller. `roxmltree` recurses, so tags are counted first |
| What is not understood | A list of conditions to refuse; a list of remarks to skip | The second. A later version's new condition is then refused, and not dropped |
| Sending once | A journal for each file; one for the folder | One, which records each decision before anything is signed. A journal for each file would cost a sync and an envelope for each message |
| The id without a `CmonId` | Take that of a pending side that looks alike; hash the terms with a counter | The hash. Two sides that are sent at the same moment see nothing pending, and a list is one validator's word |
| A correction | The same `TxId` again; any later message with the same `CmonId`; a link to the old `TxId` | The link. The first breaks the standard's rule for duplicates, and the second would drop one of two trades that share a `CmonId` |
| A refusal | Try it again at each run; make it final | Final. A member that has read the rejection sends the trade anew |
| Advices | One for each event; one for each change of status | Each change. The reason for a fail changes with balances, of which there is no event |
| Writing once | Skip the files that exist; stage them, and record a number | The second, since the member's system takes files away |

## Speed

`tests/iso_costs.py COUNT`, with four validators, PostgreSQL and the command on the same four cores of a busy machine. One run each, in seconds:

| Step | 1 message | 100,000 |
|---|---|---|
| Instruct | 0.06 | 3.2 |
| The same folder again | 0.03 | 2.1 |
| Ask to cancel a tenth, all matched | | 5.6 |
| Advices: unmatched | 0.08 | 15 |
| Advices: all failing | 0.06 | 19 |
| Advices: all still failing, nothing to write | 0.07 | 8.0 |
| Confirmations | 0.08 | 23 |
| Statements | 0.06 | 4.0 |

No step took over 300 MB. Two changes mattered:

- **A join took 76 s for 10,000 unmatched instructions.** It joined the member's pending sides to the view of failed attempts, just after the export had loaded them. With a subquery by trade id, ten times as many take 15 s, of which 6 s create the files.
  The other queries now also look rows up by an index, or are joined in Rust. The plan was not looked at; stale statistics are the guess.
- **Eight envelopes at once.** With one at a time, 100,000 instructions took 5.1 s on loopback, but 32.6 s with `--delays continents`, in 43 round trips. With eight they take 3.2 s and 7.1 s.
  The journal still records fates in order. If the first envelope expires, its rows are [decided anew](folder-rule.md). A CSV file keeps to one, since its rows may depend on each other.

What is left in the advices is linear: about 50 µs for each open obligation in the view that gives its reason, and 60 µs of the kernel's for each file.

## What is still awkward

- A cancellation uses up its trade id. A counterparty that then sends the very same terms is rejected once. It cannot take the next id by itself, since `duplicate_instruction` is also what it gets after losing its journal.
- A tolerance needs a `CmonId`, since the hash has the amount in it.
- The journal of a folder only grows, by about 750 bytes for each message.
