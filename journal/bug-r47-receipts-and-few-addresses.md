# R47: A client that lacks some validators' addresses can read from below a true receipt

State: open

**How it shows.** A review of [K11](bug-k11-receipts-and-lists.md) gave a client two addresses of four. One validator gave a true receipt at height 9, and had no certificate yet. The other
was at height 3. The client dropped the receipt, and read the account at height 3.

**Cause.** A receipt is refuted by all but f of the addresses that the client has, which is a quorum only if it has them all. By our reading, an address that is listed twice, or
whose host has lost its seat and claims another, also counts when it should not, since a status is not signed.

**Why it is open.** By heights alone, such a client cannot tell this case from a false receipt beside an honest validator that is up to date. If it always waited for a quorum, one liar could
block its reads for good.

**What is left to try.** Keep each receipt's envelope, and drop the receipt only at that envelope's verdict. A liar could then hold up reads for an envelope's life. We have not tried it.

**Test.** `a_client_with_two_addresses_reads_nothing_older_than_a_true_receipt`, which is expected to fail.

## Known issue

A client that is given only some of the validators can be talked out of a true receipt's height by those that lag or lie, and then reads a state without that payment.
Give it each validator's address once, or wait for the certified result before you read. The test is `a_client_with_two_addresses_reads_nothing_older_than_a_true_receipt`.
