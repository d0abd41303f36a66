# K11: A read could be older than a receipt, and the lists stated no height

State: fixed

**How it showed.** The promises admitted it. After a receipt at height 9, a validator that was cut off could answer from height 3. The lists of
parties, governors and motions took no `min_height`, and none said how old it was.

**Cause.** Only verified heights counted, since a liar could block all reads with a receipt for a height that never comes.

**Fix.** A client keeps the highest receipt of each validator, and reads from the highest of those. If that takes long, it asks everybody for the
highest block that they have seen. A block commits only after a quorum has seen it, so a quorum that has seen none so high refutes the receipt,
and all of that validator's are dropped. Only healthy voting validators count, since one that has just started may have forgotten a block.

Each list takes `min_height`, and states its height in the header `Tallyrun-Height`. Its validator must then prove a state that is as high, so the
list's height becomes a verified one, and is saved like any other.

We considered two other ways to refute a receipt. The time of a later block would rest on the client's clock. The envelope's own verdict can take
as long as its life, so the Rust client uses it only as a short cut.

**Tests.** The transcript `heights.txt`, which Rust and Python replay. `no_read_is_older_than_a_true_receipt`,
`a_read_rather_fails_than_goes_back_behind_a_receipt_that_no_quorum_refutes`, `a_false_receipt_blocks_no_read`,
`no_list_is_older_than_what_the_client_has_seen`, `the_height_of_a_list_counts_as_seen_and_a_false_one_is_passed_over`,
`test_a_python_read_is_not_older_than_a_receipt_unless_that_is_false`, `test_a_list_states_its_height_and_waits_for_the_least_that_is_asked` and
`test_no_list_is_older_than_what_a_reader_has_seen`.

**Cost.** A false receipt costs a read 1.2 s, or a quarter of its time if that is less, and a question to every validator. While fewer than a quorum are
healthy it cannot be refuted, and reads wait. A list waits for one certificate, and comes from another validator if the first is slow. A client
that lacks some addresses makes do with all but f of them, which can drop a true receipt. A receipt's height is not saved across a restart.

**Review.** A short list of addresses does lose a true receipt ([R47](r47-receipts-and-few-addresses.md)). A false receipt that no quorum is there to refute makes reads fail, and gives no wrong answer.

**Since then.** R47's fix refutes a receipt by proofs alone, in place of the quorum above, and has renamed or replaced the second and third of the Rust tests.
[R52](r52-false-receipt-holds-up-reads.md)'s then replaced that: a caller is told an envelope's place only with its proof.
