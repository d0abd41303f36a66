# RE7: After a snapshot, a validator can say `committed` for ever to a client that keeps asking

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** A validator was cut off between a block's commit and its certificate, and came back by a snapshot. Clients that kept asking were still told `committed` 30 s after it was healthy.

**Cause.** A restore dropped the uncertified blocks from the window without telling those who waited for their proofs. A ticket keeps its block for as long as anybody asks.

**Fix.** A block that leaves the window unproven says so, and its proof then comes from the store. That holds for all who wait: single envelopes, groups, notices and reads.

**Tests.** `a_client_that_keeps_asking_gets_its_proof_though_a_snapshot_has_overtaken_its_receipt` and `nobody_waits_for_the_proof_of_a_block_that_a_snapshot_has_overtaken`.

**Cost.** None.
