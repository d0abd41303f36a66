# One model of the ledger, and one table of timings

Both come before new kinds of transaction and a new pace, so that each is written once.

## The model

**The problem.** The ledger's rules were written four times: in `ledger`, in the lab's rulebook (1,070 lines), in the state's `model.rs`
(1,396 with its generator), and in the check from outside. Each new kind would have been written into all four.

| Option | For | Against |
|---|---|---|
| Keep the tests' model | It knew epochs, seats and changes of governors | It copies all balances for each group, and searches a list for each instruction. It cannot follow a run with millions of accounts |
| **Keep the lab's rulebook** | It follows runs, with generated balances and an undo log | It knew no epoch, no expiry of motions and only a development genesis |
| Use the outside check's too | One fewer | It is the one that shares no types with the product |

The rulebook became a crate, since `state` cannot depend on `lab`, and gained seats, governors and openings from a file. `model.rs` keeps its generator and its
comparison, which is now stricter: whole parties and accounts, and the list of pending instructions, where it compared some fields and a count. About 900 lines went from it.

**What was lost.** The old model gathered all that was wrong with a transaction and chose by the table in `docs/reference/ledger.md`. The rulebook checks in that
table's order, as the ledger does. The two agreed with the ledger on every seed, so the order has been checked against the table once, but a new outcome's place is now read from the code.

**What was gained.** The checker of runs passed over envelopes about the validators. It now judges them, and the ends of epochs. One of its own tests had
a history in which a validator that did not exist was expelled, which it rightly refused. That test now uses a lawful change, and the unlawful one has a test of its own.

**Review.** Somebody else planted 20 wrong rules in `ledger`. The old model and the new one each failed on all 20. A soak of a million transactions failed on 8, and its workloads do not
reach eleven of the others. The last showed a gap as old as the soak: it compared outcomes and holds, but no balance, so a trade that paid its cash to the buyer passed. It now compares every
balance that a block touches.

## The timings

Thirteen constants counted blocks and meant time, in three crates, and five more were milliseconds fitted to the pace. They are in `protocol/src/timing.rs`, derived from
`BLOCK_INTERVAL_MS`, with those of a full uplink. The table is in `protocol` and not in `consensus`, because the client and the rules of a block's validity need it too.

No value changed: `sim --seeds 0..500` gave the digest `b9bd6f41…` before and after. The simulator's judge and the transcripts keep their own copy of the leader's pause, so that
a longer pause fails them and does not loosen them.
