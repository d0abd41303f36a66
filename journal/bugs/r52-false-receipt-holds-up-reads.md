# R52: One liar's false receipt held up a client's reads until the envelope had settled or expired

State: fixed

**How it showed.** It is the price of [R47](r47-receipts-and-few-addresses.md)'s fix, and a review counted it as a bug: no liar is to block reads. One validator of four gives a receipt at a height
that never comes, for an envelope that no honest validator has. That is so if they refuse it, if the caller has given up early, or if it was only looked up. Every read of the state by that client then
times out until a block is later than the envelope's expiry. That is a minute by default, and longer for an envelope with a later expiry, also one too late for any validator to accept.
By reading only: a liar that names a height which the chain reaches before that expiry is not caught, and can do the same with the next such envelope. No answer is wrong.

**Cause.** A read must not be older than a true receipt, and a receipt carries no proof. Only a proof refutes it, and none exists before the envelope has settled or expired.

**Fix.** A client tells its caller no height that is not proven, and only proven heights bound its reads. So an envelope's place reaches the caller with its certified result, which raises the client's
height before it is handed out. A bare receipt only shows the client that a validator has the envelope. Python, Java and the command line never handed one out, and Rust's `submit_with_receipts` is gone.
So are the lists of claims, their refutation and the marking of liars, in both SDKs. The API and its bytes are as before, and the lab still checks every honest receipt, which it now takes from the observer.

**Cost.** A Rust caller hears of its envelope's place with the result, and no sooner. That is little later, since the certificate is usually what commits the block. With 7 validators across continents at 1,000 tx/s,
in one run of 20 s each, the median was 700 ms for a result and 696 ms for a receipt (`quayline`), and 980 against 972 ms with two crashed (`crash-third`). The 99th percentiles were 4 and 16 ms apart.
The gap is longer while a quorum's execution lags. A read may now be older than a receipt that the client got and told nobody of, or that only `Config::observer` saw, which sees forgeries too.

**Tests.** `a_false_receipt_blocks_no_read`, which was the expected failure, and now also has a height that is just ahead, the lists, and no delay at all. The shared transcript `heights.txt`, which Rust and Python now
play to a whole client. Those failed before. `test_a_false_receipt_blocks_no_python_read` asks real validators.

**Tests that changed.** Those of K11 and R47 gave the caller a bare receipt and forbade an older read. They now forbid a read below any place that the caller was told, and check that it is told none without a proof:
`no_read_is_older_than_a_place_that_the_caller_was_told`, `a_read_rather_fails_than_goes_back_behind_a_place_that_the_caller_was_told`, `a_client_with_two_addresses_reads_nothing_older_than_it_has_told`
and `test_a_python_read_is_not_older_than_a_place_that_the_caller_was_told`. The two tests of how a receipt is refuted have gone with that rule.

**What lost.** None of these was built. *A receipt with its block's proof of commit* would keep those milliseconds. But that proof is either the certificate, which gives the result too, or two QCs and their blocks, which every SDK
would have to decode and verify, with a pairing each. *The same receipt from f+1 validators* takes 34 questions among 100, and signatures, or one host can be them all. And three quicker refutations can each drop a true receipt:

- *The statuses of a quorum of different seats, from all but f of the client's addresses.* That is sound if the list has every validator of the present epoch, which a client cannot check: the chain holds
  no addresses of APIs. With a list that is one change old, the newcomer, one other and a liar commit in the new epoch, while the liar and two that lag are a quorum of the old one, and have seen no such block.
  And to a client, this bug looks just like a true receipt beside a lagging host with many addresses.
- *A certified block below the receipt's height that is later than the moment of the receipt.* That moment is by the client's clock, and no wrong clock may make an answer wrong.
- *Sending the envelope again, so that it settles.* A read must not pay, and validators may refuse it.

**Review.** We read every way by which a caller hears of a place. In Rust and Python a result, a notice, a block and a list raise the height before they are handed out, and Java and the command line
go through Rust. *Unknown* has no field for a receipt, and no document tells a back office to act on one. The command line saves the height before it prints or writes a bulk file's results. Java's outbox did not,
which is [R59](r59-outbox-forgets-heights.md). Three ways bind no read: `Config::observer` and `unverified`, which show raw answers, lies included, and `tallyrun verify`, which takes nothing from a file into its memory.
P3 said "every height", and now names them. It promises all that it did before K11, when only verified heights counted, and the lists as well.

The changed tests are as strict about what a caller can see: each forbids a read below what the caller was told, and fails if a bare receipt is told. They no longer cover a receipt that nobody was told of, which is the fix itself.
With the floor of Python's reads taken out, the transcript and both tests of old reads fail. The two deleted tests were of a rule that is gone. Their cases live on: a false receipt now may cost no time at all, and `a_read_rather_fails_than_goes_back_behind_a_place_that_the_caller_was_told` has every address behind.
