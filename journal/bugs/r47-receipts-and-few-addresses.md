# R47: A client that lacked some validators' addresses could read from below a true receipt

State: fixed

**How it showed.** A review of [K11](k11-receipts-and-lists.md) gave a client two addresses of four. One validator gave a true receipt at height 9, and had no certificate yet. The other
was at height 3. The client dropped the receipt, and read the account at height 3. So did one whose list had a lagging host at several addresses.

**Cause.** A receipt was refuted by the status of all but f of the client's addresses. A status is not signed, so that is a quorum only if the list has each validator exactly once.

**Fix.** Only a proof refutes a receipt: its envelope's certified result at another height, or a certified block below its height that is later than the envelope's expiry.
Block times only grow, so the envelope cannot be above such a block. One honest address is enough to get either, and no clock of the client's has a part. A read that a receipt holds up asks
one validator after another for both. A validator that is caught is not listened to again by that client, and nobody is asked for a status any more. The rule is `policy/claims.rs`,
which Java uses too, and `_claims.py`.

**Tests.** `a_client_with_two_addresses_reads_nothing_older_than_a_true_receipt`, which was the expected failure, `a_host_with_many_addresses_refutes_no_true_receipt`,
`a_false_receipt_holds_up_reads_only_until_its_envelope_settles_or_expires`, and the shared transcript `heights.txt`.

**Cost.** A false receipt holds up reads until its envelope has settled, which standbys see to within a second or two. If the caller has given up and no honest validator has the envelope,
that is until its expiry, a minute by default, where it used to be 1.2 s. So `a_false_receipt_blocks_no_read` no longer holds, and the third test has replaced it.
A liar that names a height which the chain reaches before the envelope settles or expires is not caught, and can delay reads by that much again.
A receipt that answers a lookup by id alone no longer counts, since nothing bounds it; no caller is shown one.

**What lost.** Counting a true quorum of different seats still believes a host that names a seat which is not its own. A signed status would be sound and quick, but is a new kind of signed statement,
and of no use to a client with fewer addresses than a quorum.

**Review.** Reading the rule in Rust and Python found no way to have a true receipt dropped, or an honest validator taken for a liar. The cost above is a bug of its own, [R52](r52-false-receipt-holds-up-reads.md).
The third test is not as strict as the one that it replaced, so `a_false_receipt_blocks_no_read` is back, as R52's expected failure. The fix requires the other changes of tests. `heights.txt` has lost its
cases of statuses with that rule, and has the new one's on both sides of an expiry. Python's test looks up the envelope in place of its id, and gives the false receipt's envelope 5 s to live; its assertion and deadline are as before.

**Since then.** [R52](r52-false-receipt-holds-up-reads.md)'s fix hands no caller a receipt without its proof, so nothing needs refuting. It has replaced this rule and its tests.
