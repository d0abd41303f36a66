# K10: validators signed a statement of expiry for any expiry that the asker named

State: fixed

**How it showed.** Anybody could get f+1 statements for the id of a settled envelope, by naming an expiry whose window does not hold it.
Only each SDK's care kept that from becoming a second payment.

**Cause.** The id was one hash of the whole content, so a validator could not tell which expiry belonged to it without the envelope.

**Fix.** The id is now the hash of the network, the expiry and a hash of the rest ([the wire formats](../../docs/reference/wire.md#envelopes)). The asker
gives that last hash, and a validator signs only if its own network and the named expiry then give the id.

**Tests.** `an_expiry_is_stated_only_for_the_network_and_the_expiry_that_the_id_covers`, which fails with that check taken out.

**Cost.** Every envelope's id has changed, so the vectors and the recorded formats were made anew, and other clients must follow. An envelope takes
one more hash, of some 90 bytes, and 32 more bytes of memory. We did not measure the time.

**What lost.** Sending the whole content with each question keeps the id, but uploads up to 256 KiB to a third of the validators in every
round. Writing the expiry into the id keeps the API, but leaves fewer bits against a collision in what is signed.

**Review.** We read the one place where a validator signs a statement, and the clients' checks of its subject, and found no way to get one for another network or expiry.
