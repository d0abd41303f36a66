# R52: One liar's false receipt holds up a client's reads until the envelope has settled or expired

State: open

**How it showed.** It is the price of [R47](bug-r47-receipts-and-few-addresses.md)'s fix, and a review counted it as a bug: no liar is to block reads. One validator of four gives a receipt at a height
that never comes, for an envelope that no honest validator has. That is so if they refuse it, if the caller has given up early, or if it was only looked up. Every read of the state by that client then
times out until a block is later than the envelope's expiry. That is a minute by default, and longer for an envelope with a later expiry, also one too late for any validator to accept.
By reading only: a liar that names a height which the chain reaches before that expiry is not caught, and can do the same with the next such envelope. No answer is wrong.

**Cause.** A read must not be older than a true receipt, and a receipt carries no proof. Only a proof refutes it, and none exists before the envelope has settled or expired.

**Why it is open.** Three quicker refutations were thought through, and none was built, since each can drop a true receipt. That is a wrong answer, and worse, so R47's fix stays too.

- *The statuses of a quorum of different seats, from all but f of the client's addresses.* That is sound if the list has every validator of the present epoch, which a client cannot check: the chain holds
  no addresses of APIs. With a list that is one change old, the newcomer, one other and a liar commit in the new epoch, while the liar and two that lag are a quorum of the old one, and have seen no such block.
  And to a client, this bug's test looks just like `a_host_with_many_addresses_refutes_no_true_receipt`, where the receipt is true, so no rule on unsigned statuses passes both.
- *A certified block below the receipt's height that is later than the moment of the receipt.* That moment is by the client's clock, and no wrong clock may make an answer wrong.
- *Sending the envelope again, so that it settles.* A read must not pay, and validators may refuse it.

A receipt that carries its block's proof of commit would mend it. That changes the wire format and every client.

**Test.** `a_false_receipt_blocks_no_read`, which passed before R47's fix, and is expected to fail.

## Known issue

If a lying validator gives a false receipt for an envelope that never commits, that client's reads time out until the envelope has expired, which is a minute by default. No answer is wrong, and other clients
are not affected. Choose a short `lifetime`, or read with a new client that is given the old one's `min_height`. The test is `a_false_receipt_blocks_no_read`.
