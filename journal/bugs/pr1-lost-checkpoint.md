# PR1: one skipped checkpoint made an epoch's earlier results unprovable

State: fixed

**Who found it.** The tester of the safety proofs.

**How it showed.** A liar brought [LI2](li2-snapshot-erases-a-block.md) about at height 63, and the epoch then ended. The proofs of all 62 earlier heights lead through that one. Honest validators
that held those heights called them `pruned`, and a certified payment `unknown`.

**Cause.** The checkpoint of a fetched snapshot was never put into history, and only the liar could supply it. And a search skipped a result that it could not prove.

**Fix.** With LI2 mended, that height is executed. A fetched snapshot's checkpoint is now durable before the snapshot is kept. A result that is held but cannot be proven gets a receipt, once peers have been
asked for the missing checkpoints. Before that it might be [of another chain](u2-second-chain-goes-on.md).

**Test.** `a_gap_that_stays_takes_neither_the_snapshots_checkpoint_nor_the_receipts_below_it` gets `unknown` with the fix taken out.

**Cost.** One sync for each fetched snapshot.
