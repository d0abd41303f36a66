# Protocol 2: the gate, the genesis, empty state and the export's format

Release 0.3.0 could switch a network's version at an epoch, but nothing that computes the state looked at it. With one more kind of transaction in half the validators, a single envelope from any member stopped all certification.
So the means to add a rule came before the first new rule. [Upgrading](../CONTRIBUTING.md#changing-the-rules) says how to use them.

## The gate

To 0.3.0 an envelope with an unknown kind is bytes that do not parse. It gets no result, counts only as its bytes, and its signatures are never checked. Under protocol 1 every later release must do exactly that.

| Option | Verdict |
|---|---|
| An outcome such as "not yet" | Wrong: the envelope would have a result, be paid for and be seen |
| Drop it where the state admits envelopes | Too late in two ways. A forged signature in it would void its whole batch, and so would work that the batch does not state. The other payments in that batch would settle in one release only |
| `Envelope::parse` takes the version | Right, but clients, drafts and journals parse envelopes too, and have no block to go by |
| **An envelope knows its first version, and `Batch::open` takes the block's** | Chosen. Every reader of a batch goes through that function, and cannot leave the argument out |

Signatures are checked before the block is known. The epoch that a batch states is only a guess at its version, so each verdict is kept with the version that it was reached under, and a block of another version checks again.
The same holds for a validator's own batches, which skip that check because the ingress has made it.

The ingress goes by the executed state and not by the latest proven epoch, which can be ahead of the epoch that the lane is still in. Its refusal is `malformed`, but with a `retry_after_ms`:
the envelope may already have settled at a validator that is past the raise, so "for good" would be false.

**The made-up kind.** A variant of `Transaction` behind the feature `next-protocol` would need that feature, and an arm, in every crate that matches on transactions. A transfer of nothing needs neither, and is the same to the gate:
one build parses it and the other does not. It is also the shape of a new form of an old kind, which is the easier case to forget.

`tests/test_protocol_gate.py` was run against six faults, each planted in the later release alone:

| Planted fault | What the test saw |
|---|---|
| No gate in `Batch::open` | The network stalls before the raise |
| The gate comes after the work is counted | The same |
| The gate comes after the signatures | The same |
| The ingress has no gate | The envelope is taken |
| The API's history opens batches under the newest version | An old block can no longer be served |
| The audit does | It reports a fault in a true chain |

**The gate tells versions apart, and not builds.** This build already declares protocol 2, which has no kind of its own yet. If it is released so, the next kinds must be of version 3, and the rehearsal's of 4:
otherwise two builds that both have 2 would differ on an envelope, which is the fault that the gate is to prevent.

## A network that begins with 2

| Option | Verdict |
|---|---|
| Begin with 1, and have the governors raise it at once | Every test and benchmark would begin with a change of epoch, and a ceremony with a motion |
| A setting in each validator's config | The network's id would not cover it, so two operators could disagree |
| Hide it in a field that exists, such as the name or a mandate that names nobody | Clients of 0.3.0 would go on working. But validators of 0.3.0 would run a marked name as protocol 1, and every reader of the mandates would have to know the trick |
| **A last field, which is left out if it is 1** | Chosen. Every existing genesis keeps its bytes and its id |

The price is that a client of 0.3.0 cannot join a network that is founded with 2. `--protocol 1` founds one that it can.

The network's id draws the leaders. With the new field in the development genesis, every seed of the simulator had another schedule, and one transcript failed. Seeds that once found a bug would have gone on passing without meeting it.
Neither runs a ledger, so both keep protocol 1 in their genesis.

## State that hashes to nothing

Clients open the summary and the registry's outline, but take `instructions` and `content` as they are. Later sections hang under `instructions`, because the registry is copied in each block and travels whole in a snapshot's manifest.
Folding them in "under version 2" would change the root at the raise, and make the root a function of the version. Folding in only those that are not empty needs no version at all, and a later section can be added in the same way.
No section exists yet, so `state/src/sections.rs` is only that rule and the two places that must apply it.

## The export's format

"Export anew" loses history once validators have pruned it. Now a list of steps leads from format 10 on, in the transaction that opens the database. The list is empty, since no table has changed, and a format 11 without a reason
would only lock out exporters of 0.3.0. A test migrates a filled database with made-up steps, under a running exporter. Another pins a hash of the schema to the format, so that a change without a step fails.

Each step first updates the row of `progress`. That waits for a run that is being written, and the writer's next run, which names its format, then finds no row.
